package residents

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"referendum/federation"
	"referendum/internal/base/must"
)

const plain = "id,name,office\n007,José Müller,NORTH\n7,\"Rossi, Anna\",NORTH\n0100,Li Wei,SOUTH\n"

func check(t testing.TB, text string) (*Summary, []Fault, error) {
	var faults []Fault
	summary, err := Check(t.Context(), List{Reader: strings.NewReader(text), Fault: func(f Fault) { faults = append(faults, f) }})
	return summary, faults, err
}

func encoded(t *testing.T, e encoding.Encoding, text string) string {
	out, err := e.NewEncoder().String(text)
	if err != nil {
		t.Fatal(err)
	}
	return out
}

// generated returns a list whose ids are in no order, and whose offices take turns.
func generated(rows int, offices ...string) string {
	text := []byte("id,name,office\n")
	for i := range rows {
		text = fmt.Appendf(text, "%010d,Zoë van der Berg,%s\n", uint32(i)*2654435761, offices[i%len(offices)])
	}
	return string(text)
}

func TestSpreadsheetVariantsGiveOneResult(t *testing.T) {
	want := sha256.Sum256([]byte("007\tNORTH\tJosé Müller\n0100\tSOUTH\tLi Wei\n7\tNORTH\tRossi, Anna\n"))
	tabs := "ID\tName\tOffice\r\n007\tJosé Müller\tNORTH\r\n7\tRossi, Anna\tNORTH\r\n0100\tLi Wei\tSOUTH\r\n"
	for name, text := range map[string]string{
		"plain":            plain,
		"byte-order mark":  "\ufeff" + plain,
		"CRLF":             strings.ReplaceAll(plain, "\n", "\r\n"),
		"CR":               strings.ReplaceAll(plain, "\n", "\r"),
		"no last newline":  strings.TrimSuffix(plain, "\n"),
		"tabs":             tabs,
		"semicolons":       "sep=;\n" + strings.ReplaceAll(tabs, "\t", ";"),
		"UTF-16LE":         encoded(t, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), tabs),
		"UTF-16BE":         encoded(t, unicode.UTF16(unicode.BigEndian, unicode.UseBOM), plain),
		"empty rows":       "\n,,\n" + strings.ReplaceAll(plain, "\n", "\n,,\n \n\n"),
		"title":            "Residents on 1 March,,\n\n" + plain,
		"empty last cells": strings.ReplaceAll(plain, "\n", ",,\n"),
		"separate accents": strings.ReplaceAll(plain, "é", "e\u0301"),
		"no-break space":   strings.ReplaceAll(plain, "Li ", "Li\u00a0"),
		"other order":      "street, OFFICE ,name,id\n\"1 Quay\nPort\",SOUTH, Li Wei ,0100\n,NORTH, \"Rossi, Anna\",7\n,NORTH,José Müller,007\n",
	} {
		summary, faults, err := check(t, text)
		if err != nil || summary.Hash != want || summary.Residents != 3 || summary.Offices["NORTH"].Count != 2 {
			t.Errorf("%s: %+v, %v, %v", name, summary, faults, err)
		}
	}
	legacy := encoded(t, charmap.Windows1252, plain)
	if summary, err := Check(t.Context(), List{Reader: strings.NewReader(legacy), Encoding: "windows-1252"}); err != nil || summary.Hash != want {
		t.Errorf("a named encoding: %+v, %v", summary, err)
	}
}

func TestEveryFaultyLineIsListedInOrder(t *testing.T) {
	lines := []struct{ text, fault string }{
		{"9,Above the header,A", "header comes later"},
		{"id,name,office", ""},
		{"1,Ann,A", ""},
		{"1,Ann,B", `"1" is also on line 3`},
		{",Bo,A", "id is empty"},
		{"2,,A", "name is empty"},
		{"3,Cy", "office is empty"},
		{"2,Di,A", `"2" is also on line 6`},
		{"4,Rossi, Anna,A", "4 cells"},
		{`5,Jack "JJ" Ek,A`, "quotation mark"},
		{"1.23457E+15,Ed,A", "rounded"},
		{"ID,Name,Office", ""},
		{"name,id,office", "a second header"},
		{"1\u200b,Fay,A", "invisible"},
		{"7,Gil,North Side", "not an office's id"},
		{"77,Gus,North Side", ""},
		{"8,a\x1b[2J,A", "control character"},
		{strings.Repeat("9", 65) + ",Hal,A", "longer than"},
		{"01,Ida,A", ""},
		{" 1 ,Jo,A", `"1" is also on line 3`},
	}
	var text string
	for _, line := range lines {
		text += line.text + "\n"
	}
	_, faults, err := check(t, text)
	if !errors.Is(err, ErrFaulty) {
		t.Fatal(err)
	}
	for i, line := range lines {
		if line.fault == "" {
			continue
		}
		if len(faults) == 0 || faults[0].Line != i+1 || !strings.Contains(faults[0].Problem, line.fault) {
			t.Fatalf("line %d: want %q, but next come %v", i+1, line.fault, faults)
		}
		faults = faults[1:]
	}
	if len(faults) > 0 {
		t.Errorf("sound lines were listed: %v", faults)
	}
}

func TestUnreadableListsNameTheCause(t *testing.T) {
	for text, want := range map[string]string{
		"":                                       "empty",
		"id,name,office\n":                       "no resident",
		"id,name\n1,Ann\n":                       "no line names the columns",
		"id,name,office,ID\n":                    "two columns",
		plain + "8,M\xfcller,A\n9,M\xfcller,A\n": "line 5 is not UTF-8",
		oleStart:                                 "an old kind of workbook",
		"PK\x03\x04\x14":                         "workbook",
		"i\x00d\x00,\x00n\x00":                   "--encoding",
		plain + "8,\"Ann,A\n" + generated(5000, "A"): "line 5: the row is longer",
	} {
		if _, _, err := check(t, text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.40q: got %v, want %q", text, err, want)
		}
	}
}

func TestRepeatsAreFoundBeyondMemory(t *testing.T) {
	const rows = 2 * chunkBytes / 40 // each takes a little more
	_, faults, err := check(t, generated(rows, "A")+"0000000000,Again,B\n")
	if want := []Fault{{rows + 2, `the id "0000000000" is also on line 2`}}; !errors.Is(err, ErrFaulty) || !slices.Equal(faults, want) {
		t.Errorf("got %v, %v", faults, err)
	}
}

func TestImportGivesEachResidentACredentialOnTheRoll(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "north")
	list := "Name;ID;Office;Street\n=SUM(A1);007;NORTH;1 Quay\nLi Wei;8;SOUTH;2 Quay\nAnna Rossi;09;north\n"
	if _, err := Import(t.Context(), List{Reader: strings.NewReader(list), Office: "NORTH"}, 3, dir); err != nil {
		t.Fatal(err)
	}
	encodedRoll, letters := read(t, dir, RollName), read(t, dir, LettersName)
	roll, err := federation.ParseRoll(encodedRoll)
	if err != nil || roll.Electorate() != 2 || roll.Reserve() != 3 || bytes.Contains(encodedRoll, []byte("Rossi")) {
		t.Fatalf("the roll: %q, %v", encodedRoll, err)
	}
	rows, err := csv.NewReader(bytes.NewReader(letters)).ReadAll()
	want := [][]string{{"\ufeffname", "id", "office", "Street"}, {"'=SUM(A1)", "007", "NORTH", "1 Quay"}, {"Anna Rossi", "09", "north", ""}}
	if err != nil || !slices.EqualFunc(rows, want, func(got, want []string) bool { return slices.Equal(got[:4], want) }) {
		t.Fatalf("the letters: %q, %v", rows, err)
	}
	pollbook := string(read(t, dir, PollbookName))
	for _, row := range rows[1:] {
		credential, err := federation.ParseCredential(row[4])
		key := credential.Key()
		if _, found := roll.Index(key.Public()); err != nil || !found {
			t.Errorf("the credential of %s is not on the roll: %v", row[0], err)
		}
		if public := key.Public(); !strings.Contains(pollbook, fmt.Sprintf("\n%s,%s,%x,", row[1], row[0], public[:])) || strings.Contains(pollbook, row[4]) {
			t.Errorf("the poll book must have the key of %s, and not the code:\n%s", row[0], pollbook)
		}
	}
	for _, line := range strings.Fields(string(read(t, dir, ReserveName)))[1:] {
		credential, err := federation.ParseCredential(line[len("reserve-1,"):])
		key := credential.Key()
		if place, found := roll.Index(key.Public()); err != nil || !found || place < roll.Electorate() {
			t.Errorf("%s is not in the roll's reserve: %v", line, err)
		}
	}
	if info, err := os.Stat(filepath.Join(dir, LettersName)); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("the letters are not private: %v, %v", info, err)
	}
	_, err = Import(t.Context(), List{Reader: strings.NewReader(list), Office: "NORTH"}, 3, dir)
	if !errors.Is(err, fs.ErrExist) || !bytes.Equal(read(t, dir, LettersName), letters) {
		t.Errorf("a second import did not leave the first alone: %v", err)
	}
}

func TestImportIsAllOrNothing(t *testing.T) {
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	for name, c := range map[string]struct {
		ctx  context.Context
		list io.Reader
	}{
		"a repeat in another office": {t.Context(), strings.NewReader(plain + "0100,Li Wei,EAST\n")},
		"nobody in this office":      {t.Context(), strings.NewReader(generated(5, "EAST"))},
		"the letters as a list":      {t.Context(), strings.NewReader("id,name,office,credential\n1,Ann,NORTH,x\n")},
		"a read that fails":          {t.Context(), io.MultiReader(strings.NewReader(generated(5000, "NORTH")), iotest.ErrReader(io.ErrUnexpectedEOF))},
		"an interrupt":               {cancelled, strings.NewReader(plain)},
	} {
		parent := t.TempDir()
		_, err := Import(c.ctx, List{Reader: c.list, Office: "NORTH"}, 0, filepath.Join(parent, "north"))
		if left, _ := os.ReadDir(parent); err == nil || len(left) > 0 {
			t.Errorf("%s: error %v, and left behind: %v", name, err, left)
		}
	}
}

func read(t *testing.T, dir, name string) []byte {
	data, err := os.ReadFile(filepath.Join(dir, name))
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func FuzzCheck(f *testing.F) {
	for _, seed := range []string{plain, plain + "7,\"", "\xff\xfei\x00", "x\rid;name;office\r1;a;b"} {
		f.Add(seed)
	}
	f.Add(string(must.Get(os.ReadFile("testdata/residents.xlsx"))))
	f.Fuzz(func(t *testing.T, text string) {
		summary, faults, err := check(t, text)
		if errors.Is(err, ErrFaulty) != (len(faults) > 0) || err == nil && summary.Residents == 0 {
			t.Errorf("%+v, %v, %v", summary, faults, err)
		}
	})
}

func BenchmarkCheck(b *testing.B) {
	text := generated(2_000_000, "NORTH", "SOUTH")
	b.SetBytes(int64(len(text)))
	for b.Loop() {
		if _, _, err := check(b, text); err != nil {
			b.Fatal(err)
		}
	}
}

func TestFootersAndErrorsAreNoResidents(t *testing.T) {
	const list = "id,name,office,street\n0a1b2,Anna Rossi,NORTH,#4 Quay\n"
	for line, resident := range map[string]bool{
		"Total,2,NORTH":                    false,
		"TOTAL,2 Personen,NORTH,x":         false,
		"Page 1 of 9,Town hall,NORTH,x":    false,
		"05.01.2027,Einwohneramt,NORTH":    false,
		"合計,二人,NORTH":                      false,
		"9,2,NORTH":                        false,
		"#BEZUG!,Li Wei,NORTH":             false,
		"9,#N/A,NORTH":                     false,
		"9,Li Wei,NORTH,#DIV/0!":           false,
		"#####,Li Wei,NORTH,x":             false,
		"faced,Li Wei,NORTH,1 Quay":        true,
		"756.1234.5678.97,Li Wei,NORTH,#B": true,
	} {
		if _, faults, err := check(t, list+line); (err == nil) != resident || !resident && faults[0].Line != 3 {
			t.Errorf("%s: %v, %v", line, faults, err)
		}
	}
	if _, err := Check(t.Context(), List{Reader: strings.NewReader(list + "X,Li Wei,NORTH"), AnyID: true}); err != nil {
		t.Error(err)
	}
}

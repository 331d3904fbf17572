package residents

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"testing"

	"github.com/xuri/excelize/v2"

	"referendum/internal/base/must"
)

// workbook has the residents of plain below a title. One id is a number that is
// shown with a leading zero.
func workbook(change func(*excelize.File)) *bytes.Buffer {
	book := excelize.NewFile()
	for line, cells := range map[int][]any{
		1: {"Residents"}, 3: {"id", "name", "office"},
		4: {"007", "José Müller", "NORTH"}, 5: {7, "Rossi, Anna", "NORTH"}, 7: {100, "Li Wei", "SOUTH"},
	} {
		must.Do(book.SetSheetRow("Sheet1", fmt.Sprint("A", line), &cells))
	}
	must.Do(book.SetCellStyle("Sheet1", "A7", "A7", must.Get(book.NewStyle(&excelize.Style{CustomNumFmt: new("0000")}))))
	must.Get(book.NewSheet("Notes"))
	change(book)
	return must.Get(book.WriteToBuffer())
}

func TestAWorkbookReadsLikeItsCSV(t *testing.T) {
	want, _, _ := check(t, plain)
	got, err := Check(t.Context(), List{Reader: workbook(func(*excelize.File) {})})
	if err != nil || got.Hash != want.Hash || !slices.Equal(got.Offices["SOUTH"].Lines, []int{7}) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestNoSheetIsLeftOutInSilence(t *testing.T) {
	fillNotes := func(book *excelize.File) { must.Do(book.SetCellStr("Notes", "B9", "more")) }
	for sheet, want := range map[string]string{"": "--sheet", "Sheet1": "<nil>", "Notes": "no line names", "Other": "does not exist"} {
		if _, err := Check(t.Context(), List{Reader: workbook(fillNotes), Sheet: sheet}); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("sheet %q: got %v, want %q", sheet, err, want)
		}
	}
}

// edited returns the workbook with one text in its parts replaced, or with all from there on cut off.
func edited(from, to string, cutOff bool) *bytes.Buffer {
	whole := workbook(func(*excelize.File) {}).Bytes()
	parts := must.Get(zip.NewReader(bytes.NewReader(whole), int64(len(whole))))
	var damaged bytes.Buffer
	out := zip.NewWriter(&damaged)
	for _, part := range parts.File {
		text, rest, found := strings.Cut(string(must.Get(fs.ReadFile(parts, part.Name))), from)
		if found {
			text += to
		}
		if !cutOff {
			text += rest
		}
		must.Get(must.Get(out.Create(part.Name)).Write([]byte(text)))
	}
	must.Do(out.Close())
	return &damaged
}

func TestADamagedOrSwollenWorkbookIsRefused(t *testing.T) {
	for _, c := range []struct {
		from, to string
		cutOff   bool
		want     string
	}{
		{`<row r="7"`, "", true, "sheet1.xml\" is damaged"},
		{"<si><t>Li Wei", "", true, "sharedStrings.xml\" is damaged"},
		{"<si><t>Li Wei", "</sst>", true, "shared strings, and it has"},
		{"</sheetData>", strings.Repeat("<a>", maxNesting), false, "far more in it"},
		{"</cellXfs>", strings.Repeat("<xf/>", maxElements) + "</cellXfs>", false, "far more in it"},
		{"Li Wei", strings.Repeat("x", 2*maxRecordBytes), false, "is longer than"},
	} {
		if summary, err := Check(t.Context(), List{Reader: edited(c.from, c.to, c.cutOff)}); !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("got %+v and %v, want %q", summary, err, c.want)
		}
	}
}

func FuzzSheet(f *testing.F) {
	f.Add(`<row r="9"><c t="s"><v>99</v></c></row></sheetData>`)
	f.Fuzz(func(t *testing.T, end string) {
		if summary, err := Check(t.Context(), List{Reader: edited("</sheetData>", end, false), Sheet: "Sheet1"}); err == nil && summary.Residents < 3 {
			t.Errorf("%d of the 3 residents were read", summary.Residents)
		}
	})
}

func TestEachHiddenRowIsNamed(t *testing.T) {
	for line := 4; line <= 7; line++ {
		var faulty []int
		hide := func(book *excelize.File) { must.Do(book.SetRowVisible("Sheet1", line, false)) }
		_, err := Check(t.Context(), List{Reader: workbook(hide), Fault: func(f Fault) { faulty = append(faulty, f.Line) }})
		if empty := line == 6; empty != (err == nil) || !empty && !slices.Equal(faulty, []int{line}) {
			t.Errorf("with row %d hidden: %v, %v", line, faulty, err)
		}
	}
}

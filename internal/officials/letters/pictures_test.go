package letters

import (
	"fmt"
	"image"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/makiuchi-d/gozxing"
	"github.com/makiuchi-d/gozxing/oned"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/officials/clerk"
	"referendum/internal/officials/residents"
)

// decode draws some dashes as SVG says, and has another library read them.
func decode(dashes string) string {
	quiet := slices.Repeat([]byte{255}, 10)
	row := slices.Clone(quiet)
	for i, width := range strings.Fields(dashes) {
		row = append(row, slices.Repeat([]byte{byte(i % 2 * 255)}, int(width[0]-'0'))...)
	}
	row = append(row, quiet...)
	picture := &image.Gray{Pix: row, Stride: len(row), Rect: image.Rect(0, 0, len(row), 1)}
	return must.Get(oned.NewCode128Reader().Decode(must.Get(gozxing.NewBinaryBitmapFromImage(picture)), nil)).GetText()
}

func TestEachBarcodeLeadsToItsResidentHoweverTheCodesAreSorted(t *testing.T) {
	dir, roll := draw(t)
	path := filepath.Join(dir, residents.LettersName)
	lines := strings.SplitAfter(string(must.Get(os.ReadFile(path))), "\n")
	must.Do(os.WriteFile(path, []byte(lines[0]+lines[2]+lines[1]), 0o600))
	mailing, out := must.Get(NewMailing(federationtest.New(federationtest.Flat(2)).Manifest, 0, "M0", Pages{Voting: "https://vote.example.org/"}, "", time.Time.UTC)), dir+".out"
	must.Get(mailing.Print(t.Context(), Template, Codes{dir, roll, address}, out))

	text := string(must.Get(os.ReadFile(filepath.Join(out, "letters-0001.html"))))
	cards := must.Get(clerk.ReadCards([]string{filepath.Join(dir, residents.PollbookName)}))
	var ids []string
	for _, match := range regexp.MustCompile(`stroke-dasharray="([^"]+)"`).FindAllStringSubmatch(text, -1) {
		card := decode(match[1])
		if _, err := federation.ParseCredential(card); err == nil {
			t.Errorf("the card %s can vote", card)
		}
		ids = append(ids, cards.Scan(card).Row.ID)
	}
	if fmt.Sprint(ids) != "[008 007]" {
		t.Errorf("the barcodes are those of %q", ids)
	}
}

func TestALetterHasOnlyItsOwnQuestions(t *testing.T) {
	spec := federationtest.WithClasses(2, 1, 1)
	spec.Referenda[1].Classes = []int{federationtest.Citizen}
	const list = "id,name,class\n1,Ann,citizen\n2,Bob,abroad\n3,Cy,foreign\n4,Di,citizen\n"
	dir, classes := filepath.Join(t.TempDir(), "voters"), residents.Classes{}
	for _, class := range spec.Classes {
		must.Do(classes.Add(class.ID, class.ID))
	}
	must.Get(residents.Import(t.Context(), residents.List{Reader: strings.NewReader(list), Office: "M0", Classes: classes}, 0, dir))
	roll := must.Get(federation.ParseRoll(must.Get(os.ReadFile(filepath.Join(dir, residents.RollName)))))
	mailing := must.Get(NewMailing(federationtest.New(spec).Manifest, 0, "M0", Pages{Voting: "https://vote.example.org/"}, "", time.Time.UTC))
	const template = "{{range .Letters}}[{{.Name}}{{range $.Referenda}} {{.ID}}{{end}}]{{.Code}}{{$.Fingerprint}}{{end}}"
	printed := must.Get(mailing.Print(t.Context(), template, Codes{Dir: dir, Roll: roll}, dir+".out"))
	var got []string
	for _, file := range must.Get(filepath.Glob(dir + ".out/*")) {
		got = append(got, regexp.MustCompile(`\[.*?\]`).FindAllString(string(must.Get(os.ReadFile(file))), -1)...)
	}
	if strings.Join(got, "") != "[Ann federal local][Di federal local][Bob federal]" || printed != (Printed{Voters: 3, LeftOut: 1}) {
		t.Errorf("printed %+v: %q", printed, got)
	}
}

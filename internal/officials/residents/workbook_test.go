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

func TestASheetThatIsCutShortIsRefused(t *testing.T) {
	whole := workbook(func(*excelize.File) {}).Bytes()
	parts := must.Get(zip.NewReader(bytes.NewReader(whole), int64(len(whole))))
	var damaged bytes.Buffer
	out := zip.NewWriter(&damaged)
	for _, part := range parts.File {
		kept, _, _ := bytes.Cut(must.Get(fs.ReadFile(parts, part.Name)), []byte(`<row r="7"`))
		must.Get(must.Get(out.Create(part.Name)).Write(kept))
	}
	must.Do(out.Close())
	if summary, err := Check(t.Context(), List{Reader: &damaged}); !strings.Contains(fmt.Sprint(err), "is damaged") {
		t.Errorf("got %+v, %v", summary, err)
	}
}

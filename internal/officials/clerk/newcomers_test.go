package clerk

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"referendum/internal/base/must"
)

func TestAPastedIDGetsNoSecondLetter(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pollbook.csv")
	must.Do(os.WriteFile(path, []byte("id,name,key\n\u00e956 07,Anna,"+strings.Repeat("07", 32)+"\nreserve-1,,"+strings.Repeat("08", 32)+"\n"), 0o600))
	book := must.Get(ReadPollBook(path))
	for _, id := range []string{
		"\u00e956 07", "\u00e956\u00a007", "\u00e956\u202f07", "\u00e956  07", "e\u030156 07", "\ufeff\u00e956 07\u00a0", "\u00e956 \u200b07", "\u00e956\t07", "\u00e95607", "reserve-2",
	} {
		if row, err := book.Newcomer("reserve-1", id, "Anna"); err == nil {
			t.Errorf("%+q is admitted as %+q", id, row.ID)
		}
	}
	row := must.Get(book.Newcomer("reserve-1", "756\u00a008", "Zoe\u0308\u00a0Rossi"))
	must.Do(book.Add(row))
	if read, err := must.Get(ReadPollBook(path)).Find("756\u00a008"); err != nil || read != row {
		t.Errorf("%+v is read back as %+v, %v", row, read, err)
	}
}

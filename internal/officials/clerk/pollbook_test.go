package clerk

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"referendum/internal/base/must"
)

func TestFindingAResident(t *testing.T) {
	find := func(text, id string) (Row, error) {
		path := filepath.Join(t.TempDir(), "pollbook.csv")
		must.Do(os.WriteFile(path, []byte(text), 0o600))
		book, err := ReadPollBook(path)
		if err != nil {
			return Row{}, err
		}
		return book.Find(id)
	}
	key := strings.Repeat("07", 32)
	book := "\ufeffid,name,key\r\n0042,\"Anna Rossi\"," + key + "\r\n'-7,Bo," + key + "\r\n"
	for id, name := range map[string]string{"0042": "Anna Rossi", "-7": "Bo"} {
		for _, text := range []string{book, strings.ReplaceAll(book, ",", ";")} {
			if row, err := find(text, id); err != nil || row.Name != name || row.Key[31] != 7 {
				t.Errorf("%s: %+v, %v", id, row, err)
			}
		}
	}
	for _, c := range [][3]string{
		{book, "42", `has the id "42"`},
		{book + "9,Cy,07\r\n", "9", "is damaged"},
		{book + "0042,Cy," + key, "0042", "is repeated"},
		{"id,name,office,credential\r\n", "0042", "no line names the columns"},
	} {
		if _, err := find(c[0], c[1]); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("got %v, want %q", err, c[2])
		}
	}
}

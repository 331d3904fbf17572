package clerk

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"referendum/internal/base/must"
)

func writeNames(tb testing.TB, names ...string) string {
	path, book := filepath.Join(tb.TempDir(), "pollbook.csv"), []byte("id,name,key,card\n")
	for i, name := range names {
		book = fmt.Appendf(book, "%07d,%s,%064x,C%018d\n", i+1, name, len(names)<<32+i, len(names)*10_000_000+i)
	}
	must.Do(os.WriteFile(path, book, 0o600))
	return path
}

func TestResidentsAreFoundAsClerksTypeThem(t *testing.T) {
	town := writeNames(t, "Anna Müller", "Annabel Mueller", "Seán O’Dowd", "Ann Muller-Rossi", "Νίκος Παππάς", "")
	d := must.Get(ReadDirectory([]string{town, writeNames(t, "Anna Rossi")}))
	for query, want := range map[string]string{
		"ann": "4 1 2 of 4", "MÜLLER ann": "4 1 2 of 3", "mueller": "1 2 of 2", "rossi, a.": "4 1' of 2", "sean odowd": "3 of 1", "O'Dowd": "3 of 1",
		"νικος": "5 of 1", "1": "1 1' of 2", "0000003": "3 of 1", "c000000000060000001": "2 of 1", "6": "of 0", "nna": "of 0", "": "of 0", "-": "of 0",
	} {
		found, total := d.Search(query, 3)
		var got string
		for _, r := range found {
			got += strings.TrimLeft(r.ID, "0") + strings.Repeat("'", r.Book) + " "
		}
		if got += fmt.Sprint("of ", total); got != want {
			t.Errorf("%q finds %s, want %s", query, got, want)
		}
	}
	fresh := !d.Outdated()
	if must.Do(os.WriteFile(town+AddedSuffix, []byte("id,name,key\n"), 0o600)); !fresh || !d.Outdated() {
		t.Error("a new supplement goes unnoticed")
	}
}

// BenchmarkSearch is of a million residents. A clerk should wait no more than 0.2 s.
func BenchmarkSearch(b *testing.B) {
	random, names := rand.New(rand.NewPCG(1, 2)), make([]string, 1_000_000)
	for i := range names {
		surname := []byte{'M', 0, 0, 0, 0, 0}
		for j := range surname[1:] {
			surname[j+1] = 'a' + byte(random.IntN(14))
		}
		names[i] = []string{"Maria", "Marco", "Märta Maria"}[i%3] + " " + string(surname)
	}
	d := must.Get(ReadDirectory([]string{writeNames(b, names...)}))
	for _, query := range []string{names[999_999], "maria", "0999999", "m", "m ma mar mari maria"} {
		b.Run(query, func(b *testing.B) {
			for b.Loop() {
				if _, total := d.Search(query, 50); total == 0 {
					b.Fatal("nobody was found")
				}
			}
		})
	}
}

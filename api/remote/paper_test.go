package remote_test

import (
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/record"
	"referendum/record/recordtest"
)

func TestAGrowingBookIsFetchedFromItsLastPage(t *testing.T) {
	t.Parallel()
	n := publictest.Start(t, federationtest.New(federationtest.Flat(30, 30, 30)))
	client, top := n.Client(), n.Manifest.Top
	var mu sync.Mutex
	var pages []string
	for replica := range 3 {
		n.Wrap(federation.ReplicaID{Office: top, Replica: replica}, func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if mu.Lock(); strings.Contains(r.URL.Path, api.BookDir) {
					pages = append(pages, path.Base(r.URL.Path))
				}
				mu.Unlock()
				next.ServeHTTP(w, r)
			})
		})
	}
	var book *record.Book
	filed := 0
	for _, size := range []int{0, 2, 258, 258, 260} {
		for ; filed < size; filed++ {
			figures := recordtest.PaperCount(n.Federation, n.Manifest.Offices[filed%3].ID, 20, 10, 0)
			n.File(recordtest.Returned(n.Federation, recordtest.Revised(figures, 1+filed/3)))
		}
		if book = must.Get(client.Book(t.Context(), top, 0, book)); book.Len() != size {
			t.Errorf("it has %d of %d filings", book.Len(), size)
		}
	}
	mu.Lock()
	defer mu.Unlock()
	if !slices.Equal(pages, []string{"0-2", "0-256", "256-258", "256-260"}) {
		t.Errorf("it fetched %q", pages)
	}
}

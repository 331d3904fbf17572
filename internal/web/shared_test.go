package web

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/web/results"
)

func TestReadersShareAnAnswerAndOnlyOneWaitsForTheNext(t *testing.T) {
	const making = 4 * time.Second
	s := newSite(federationtest.New(federationtest.Flat(1, 1)).Manifest, true, must.Get(results.ReadTexts(nil)))
	synctest.Test(t, func(t *testing.T) {
		var made atomic.Int32
		shared := s.share(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			time.Sleep(making)
			w.WriteHeader(http.StatusOK)
			fmt.Fprint(w, s.editionFor(w, r).Tag, made.Add(1))
		}))
		read := func(address, want string, wait time.Duration) {
			w, began := httptest.NewRecorder(), time.Now()
			if shared.ServeHTTP(w, httptest.NewRequest(http.MethodGet, address, nil)); w.Body.String() != want || time.Since(began) != wait {
				t.Errorf("%s gave %s after %v, want %s after %v", address, w.Body, time.Since(began), want, wait)
			}
			if chose := address == "/?lang=it"; (w.Header().Get("Set-Cookie") != "") != chose {
				t.Errorf("%s has the header %v", address, w.Header())
			}
		}
		go read("/", "en1", making)
		read("/", "en1", making)
		read("/?anything", "en1", 0)
		read("/?lang=it", "it2", making)
		read("/?in=it", "it2", 0)

		go read("/", "en3", making)
		time.Sleep(making - time.Millisecond)
		read("/", "en1", 0)
		time.Sleep(2 * time.Millisecond)
		read("/", "en3", 0)

		time.Sleep(2 * keptFor)
		synctest.Wait()
		if left := shared.(*sharedAnswers); len(left.kept) > 0 || left.bytes != 0 {
			t.Errorf("%d answers of %d bytes are kept without readers", len(left.kept), left.bytes)
		}
	})
}

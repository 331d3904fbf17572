package static_test

import (
	"compress/gzip"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"referendum/internal/base/must"
	"referendum/internal/web/static"
)

func get(f *static.File, accepted, tag string) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil)
	r.Header = http.Header{"Accept-Encoding": {accepted}, "If-None-Match": {tag}}
	f.ServeHTTP(w, r)
	return w
}

func TestEachVisitorGetsAFormThatItTakesAndOnlyOnce(t *testing.T) {
	const content = "the same for all"
	f, other := static.New(nil, []byte(content)), static.New(nil, []byte("other"))
	for accepted, want := range map[string]string{"": "", "zstd": "", "gzip;q=0.0": "", "deflate, GZIP;q=0.5": "gzip"} {
		w := get(f, accepted, "")
		body, tag := io.Reader(w.Body), w.Header().Get("ETag")
		if want == "gzip" {
			body = must.Get(gzip.NewReader(body))
		}
		if got := string(must.Get(io.ReadAll(body))); got != content || w.Header().Get("Content-Encoding") != want {
			t.Errorf("%q: got %q with %v", accepted, got, w.Header())
		}
		if again := get(f, accepted, "W/"+tag); again.Code != http.StatusNotModified || again.Body.Len() > 0 {
			t.Errorf("%q: it was sent again", accepted)
		}
		if get(other, accepted, tag).Code != http.StatusOK {
			t.Errorf("%q: a change was not sent", accepted)
		}
	}
}

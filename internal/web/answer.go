package web

import (
	"bytes"
	"cmp"
	"maps"
	"net/http"
)

// An answer is what a handler has written, kept in memory.
type answer struct {
	status int // zero if the handler gave up
	header http.Header
	body   bytes.Buffer
}

func answerOf(handler http.Handler, r *http.Request) *answer {
	a := &answer{header: http.Header{}}
	handler.ServeHTTP(a, r)
	return a
}

func (a *answer) Header() http.Header         { return a.header }
func (a *answer) WriteHeader(status int)      { a.status = status }
func (a *answer) Write(b []byte) (int, error) { return a.body.Write(b) }

func (a *answer) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	maps.Copy(w.Header(), a.header)
	w.WriteHeader(cmp.Or(a.status, http.StatusServiceUnavailable))
	_, _ = w.Write(a.body.Bytes()) // the reader has gone
}

package public

import (
	"io"
	"net/http"
	"slices"
	"time"
)

// A body or an answer may take any time, as long as each transferStep bytes pass within transferTime.

// A steadyWriter gives each step of an answer its own deadline.
type steadyWriter struct{ http.ResponseWriter }

func (w steadyWriter) Write(p []byte) (sent int, err error) {
	for step := range slices.Chunk(p, transferStep) {
		allowStep(w.ResponseWriter)
		n, err := w.ResponseWriter.Write(step)
		if sent += n; err != nil {
			return sent, err
		}
	}
	return sent, nil
}

func allowStep(w http.ResponseWriter) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(transferTime)) // every real connection has deadlines
}

// A steadyReader does the same for a request's body.
type steadyReader struct {
	body io.Reader
	w    http.ResponseWriter
	left int // of this step
}

func (r *steadyReader) Read(p []byte) (int, error) {
	if r.left <= 0 {
		r.left = transferStep
		_ = http.NewResponseController(r.w).SetReadDeadline(time.Now().Add(transferTime)) // every real connection has deadlines
	}
	n, err := r.body.Read(p)
	r.left -= n
	return n, err
}

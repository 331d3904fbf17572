package server

import (
	"errors"
	"io"
	"net/http"

	"referendum/internal/node/relay"
	"referendum/internal/server/ohttp"
	"referendum/protocol"
)

// allowOrigin lets a voting page on any site read the answer. No request here
// carries a cookie, so a page gains nothing that a program could not get.
func allowOrigin(header http.Header) {
	header.Set("Access-Control-Allow-Origin", "*")
	header.Set("Access-Control-Expose-Headers", "Retry-After")
}

func allowQueries(w http.ResponseWriter, _ *http.Request) {
	allowOrigin(w.Header())
	w.Header().Set("Access-Control-Allow-Methods", http.MethodPost)
	w.Header().Set("Access-Control-Allow-Headers", "Content-Type")
	w.Header().Set("Access-Control-Max-Age", "7200")
	w.WriteHeader(http.StatusNoContent)
}

// relayQuery is the relay resource of RFC 9458 for the office in the path.
// Nothing of the request but the envelope goes on.
func (s *server) relayQuery(w http.ResponseWriter, r *http.Request) {
	allowOrigin(w.Header())
	w.Header().Set("Cache-Control", "no-store")
	office, ok := s.turns.manifest.OfficeIndex(r.PathValue("office"))
	if !ok {
		http.Error(w, "the manifest has no such office", http.StatusNotFound)
		return
	}
	if r.Header.Get("Content-Type") != ohttp.RequestMediaType {
		http.Error(w, "the content type must be "+ohttp.RequestMediaType, http.StatusUnsupportedMediaType)
		return
	}
	envelope, err := io.ReadAll(http.MaxBytesReader(w, r.Body, protocol.MaxEnvelope))
	if err != nil {
		http.Error(w, "the envelope is too large or cut short", http.StatusRequestEntityTooLarge)
		return
	}

	type answer struct {
		reply []byte
		err   error
	}
	answered := make(chan answer, 1)
	done := func(reply []byte, err error) { answered <- answer{reply, err} }
	if !s.turns.take(func(n node) { n.Oblivious(office, envelope, done) }) {
		writeReply(w, nil, relay.ErrBusy)
		return
	}
	select {
	case a := <-answered:
		writeReply(w, a.reply, a.err)
	case <-r.Context().Done():
	}
}

func writeReply(w http.ResponseWriter, reply []byte, err error) {
	switch {
	case err == nil:
		w.Header().Set("Content-Type", ohttp.ResponseMediaType)
		_, _ = w.Write(reply) // the client may have gone
	case errors.Is(err, relay.ErrNotRelay):
		http.Error(w, err.Error(), http.StatusNotFound)
	case errors.Is(err, relay.ErrUnopened):
		http.Error(w, err.Error(), http.StatusBadRequest)
	case errors.Is(err, relay.ErrNoAnswer):
		http.Error(w, err.Error(), http.StatusGatewayTimeout)
	default:
		setRetryAfter(w.Header())
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

package public

import (
	"encoding/hex"
	"net/http"

	"referendum/api"
	"referendum/sig"
)

// announceAmendments lets a client see that it lacks some, at no cost while there are none.
func (h *Handler) announceAmendments(header http.Header) {
	if digest := h.manifest.AmendmentsDigest(); digest != (sig.Digest{}) {
		header.Set(api.AmendmentsHeader, hex.EncodeToString(digest[:]))
	}
}

func (h *Handler) amendments(query) ([]byte, error) {
	return h.manifest.EncodeAmendments(h.manifest.Amendments()...), nil
}

// amend takes an amendment in any state, since the server may be waiting for the very peer that it names.
func (h *Handler) amend(q query) ([]byte, error) {
	if err := h.manifest.AmendWithinLimit(q.body); err != nil {
		return nil, refused("%v", err)
	}
	if keep := h.config.KeepAmendments; keep != nil {
		if err := keep(); err != nil {
			return nil, err
		}
	}
	return h.amendments(q)
}

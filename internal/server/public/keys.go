package public

import (
	"fmt"

	"referendum/api"
	"referendum/record"
	"referendum/wire"
)

func (h *Handler) keys(query) ([]byte, error) { return locked(h, Source.Keys) }

func (h *Handler) closing(q query) ([]byte, error) {
	return encoded(locked(h, func(s Source) (*record.Closing, error) { return s.Closing(q.referendum) }))
}

func (h *Handler) closedBatch(q query) ([]byte, error) {
	run, err := parseHash(q.PathValue("run"))
	if err != nil {
		return nil, err
	}
	closing, err := h.closing(q)
	if err != nil {
		return nil, err
	}
	log, err := locked(h, func(s Source) (*record.SealedLog, error) { return s.Log(q.referendum) })
	if err != nil {
		return nil, err
	}
	return log.AppendRange(wire.AppendBytes(nil, closing), run)
}

// closedTile is for the officials who audit a log before they stand in for its holders.
func (h *Handler) closedTile(q query) ([]byte, error) {
	if _, err := h.closing(q); err != nil {
		return nil, err
	}
	log, err := locked(h, func(s Source) (*record.SealedLog, error) { return s.Log(q.referendum) })
	if err != nil {
		return nil, err
	}
	return tileOf(log, q)
}

func (h *Handler) opening(q query) ([]byte, error) {
	return encoded(locked(h, func(s Source) (*record.Opening, error) { return s.Opening(q.referendum) }))
}

func (h *Handler) recover(q query) ([]byte, error) {
	return locked(h, func(s Source) ([]byte, error) { return nil, s.Recover(q.referendum, q.body) })
}

// subject reads a path that may name a referendum in which this office takes no part.
func (h *Handler) subject(q query) (office, referendum int, _ error) {
	office, isOffice := h.manifest.OfficeIndex(q.PathValue("office"))
	referendum, isReferendum := h.manifest.ReferendumIndex(q.PathValue("question"))
	if !isOffice || !isReferendum {
		return 0, 0, fmt.Errorf("%w: the manifest has no such office or referendum", api.ErrNotFound)
	}
	return office, referendum, nil
}

func (h *Handler) held(q query) ([]byte, error) {
	office, referendum, err := h.subject(q)
	if err != nil {
		return nil, err
	}
	return encoded(locked(h, func(s Source) (*record.Closing, error) { return s.Held(office, referendum) }))
}

func encoded[T interface{ Encode() []byte }](value T, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	return value.Encode(), nil
}

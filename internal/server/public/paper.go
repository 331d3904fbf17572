package public

import (
	"errors"
	"fmt"

	"referendum/api"
	"referendum/record"
)

// A PaperSource is the part of a [Source] that has the returns of paper ballots.
type PaperSource interface {
	// File is like Source.Order, for a return or a certificate. A refusal is record.ErrCannotFile.
	File(record.Filing) (done bool, err error)

	// PaperTotal returns the office's latest and the filings that it covers, or ErrNotFound or ErrNotReady.
	PaperTotal(referendum int) (*record.PaperTotal, []record.Filing, error)
}

// file checks the officials' signatures before it takes the lock.
func (h *Handler) file(q query) ([]byte, error) {
	f, err := record.OpenFiling(h.manifest, q.body)
	if err != nil {
		return nil, refused("%v", err)
	}
	done, err := locked(h, func(s Source) (bool, error) { return s.File(f) })
	if errors.Is(err, record.ErrCannotFile) {
		return nil, refused("%v", err)
	}
	return orderAnswer(done, err)
}

func (h *Handler) paper(referendum int) (*record.PaperTotal, []record.Filing, error) {
	h.config.Lock.Lock()
	defer h.config.Lock.Unlock()
	return h.config.Source.PaperTotal(referendum)
}

func (h *Handler) paperTotal(q query) ([]byte, error) {
	total, _, err := h.paper(q.referendum)
	switch {
	case errors.Is(err, api.ErrNotFound):
		return record.NoPaperTotal(h.manifest, h.config.Signer.ID().Office, q.referendum), nil
	case err != nil:
		return nil, err
	}
	return total.Statement.Append(nil), nil
}

func (h *Handler) bookPage(q query) ([]byte, error) {
	var first, end int
	if _, err := fmt.Sscanf(q.PathValue("range"), "%d-%d", &first, &end); err != nil || first < 0 || end <= first || end-first > api.BookPage {
		return nil, refused("want FIRST-END, for 1 to %d filings", api.BookPage)
	}
	_, filings, err := h.paper(q.referendum)
	switch {
	case err != nil:
		return nil, err
	case end > len(filings):
		return nil, fmt.Errorf("%w: it has only %d filings so far", api.ErrNotReady, len(filings))
	}
	return api.EncodeFilings(filings[first:end]), nil
}

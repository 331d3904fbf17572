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

	// PaperSoFar is PaperTotal, but also answers if the replica cannot tell whether its office has a later total.
	PaperSoFar(referendum int) (*record.PaperTotal, []record.Filing, error)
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

func (h *Handler) paperTotal(q query) ([]byte, error) { return h.encodeTotal(q, Source.PaperTotal) }

func (h *Handler) paperSoFar(q query) ([]byte, error) { return h.encodeTotal(q, Source.PaperSoFar) }

func (h *Handler) encodeTotal(q query, get func(Source, int) (*record.PaperTotal, []record.Filing, error)) ([]byte, error) {
	total, err := locked(h, func(s Source) (*record.PaperTotal, error) {
		total, _, err := get(s, q.referendum)
		return total, err
	})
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
	filings, err := locked(h, func(s Source) ([]record.Filing, error) {
		_, filings, err := s.PaperSoFar(q.referendum) // a book only grows, so no page is ever out of date
		return filings, err
	})
	switch {
	case err != nil:
		return nil, err
	case end > len(filings):
		return nil, fmt.Errorf("%w: it has only %d filings so far", api.ErrNotReady, len(filings))
	}
	return api.EncodeFilings(filings[first:end]), nil
}

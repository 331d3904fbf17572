package remote

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"referendum/api"
	"referendum/federation"
	"referendum/record"
)

// File is like [Client.Order], for a return or a certificate.
func (c *Client) File(ctx context.Context, f record.Filing) error {
	office, _ := f.Address()
	return c.insist(ctx, office, api.FilingsName, f.Text)
}

// Book returns an office's book, with all that it had said to be filed before the call. It
// fetches only what an earlier copy lacks, which may be nil, and returns that very copy if nothing is new.
func (c *Client) Book(ctx context.Context, office, referendum int, earlier *record.Book) (*record.Book, error) {
	return c.book(ctx, office, referendum, earlier, api.Reader.PaperTotal)
}

// BookSoFar is [Client.Book] for an office that has restarted without its keepers. All in it was filed, but it may lack later filings.
func (c *Client) BookSoFar(ctx context.Context, office, referendum int, earlier *record.Book) (*record.Book, error) {
	return c.book(ctx, office, referendum, earlier, api.Reader.PaperSoFar)
}

// A totalReader reads one of a replica's paper totals.
type totalReader func(_ api.Reader, referendum int) (*record.PaperTotal, error)

func (c *Client) book(ctx context.Context, office, referendum int, earlier *record.Book, totalOf totalReader) (book *record.Book, err error) {
	var total *record.PaperTotal // the largest that a majority show, or nil if they have none
	var holder federation.ReplicaID
	totals := poll(ctx, c, office, func(r api.Reader) (*record.PaperTotal, error) { return totalOf(r, referendum) })
	err = c.persist(ctx, func() (again bool, err error) {
		total = nil
		err = totals.Newest(func(replica int, shown *record.PaperTotal) {
			if shown != nil && (total == nil || shown.Size > total.Size) {
				total, holder = shown, federation.ReplicaID{Office: office, Replica: replica}
			}
		})
		return api.Passing(err), err
	})
	switch {
	case err != nil:
		return nil, err
	case total == nil && earlier != nil && earlier.Len() == 0:
		return earlier, nil
	case total == nil:
		return record.NewBook(c.manifest, office, referendum), nil
	case earlier != nil && earlier.Len() == total.Size && earlier.CheckTotal(total) == nil:
		return earlier, nil
	}
	read := func(r api.Reader) (err error) {
		book, err = r.Book(total, earlier)
		return err
	}
	if read(c.reader(ctx, holder, 0)) == nil { // which has just answered, where another may be silent
		return book, nil
	}
	err = c.Read(ctx, office, read)
	return book, err
}

// Registered returns how many of a municipal office's residents are registered for paper, and how many have voted
// online, as a majority of its replicas give it. It is api.ErrNotSealed until the office has closed.
func (c *Client) Registered(ctx context.Context, office, referendum int) (record.Register, error) {
	return agreed(ctx, c, office, func(ctx context.Context, id federation.ReplicaID) (none record.Register, _ error) {
		status, err := c.Status(ctx, id)
		switch said := status.Referendum(c.manifest.Referenda[referendum].ID); {
		case err != nil:
			return none, err
		case !status.Ready:
			return none, api.ErrNotReady
		case said == nil || said.OnPaper == nil:
			return none, fmt.Errorf("%w: online voting has not closed there", api.ErrNotSealed)
		case said.OnPaperByTown != nil && len(said.OnPaperByTown) != 1+len(c.manifest.Offices[office].Places):
			return none, errors.New("the status is about other towns")
		default:
			return record.Register{
				Paper: *said.OnPaper, ByTown: said.OnPaperByTown, Tokens: said.TokensIssued,
				Withdrawn: said.PaperWithdrawn, Unfinished: status.Time.Before(said.PaperCloses),
			}, nil
		}
	}, func(a, b record.Register) bool {
		return a.Paper == b.Paper && a.Tokens == b.Tokens && a.Withdrawn == b.Withdrawn && a.Unfinished == b.Unfinished && slices.Equal(a.ByTown, b.ByTown)
	})
}

// WithdrawnAt returns the ids of the towns whose withdrawal of a referendum an office above them has logged, as a majority of its replicas give them.
func (c *Client) WithdrawnAt(ctx context.Context, office, referendum int) ([]string, error) {
	return agreed(ctx, c, office, func(ctx context.Context, id federation.ReplicaID) ([]string, error) {
		status, err := c.Status(ctx, id)
		switch said := status.Referendum(c.manifest.Referenda[referendum].ID); {
		case err != nil:
			return nil, err
		case !status.Ready:
			return nil, api.ErrNotReady
		case said == nil:
			return nil, nil
		default:
			return said.WithdrawnAt, nil
		}
	}, slices.Equal)
}

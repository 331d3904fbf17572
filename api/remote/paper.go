package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/base/fan"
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
	var total *record.PaperTotal
	var holder federation.ReplicaID
	err = c.persist(ctx, func() (again bool, err error) {
		total, holder, err = c.paperTotal(ctx, office, referendum, totalOf)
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

// paperTotal returns the largest that a majority of the replicas show, and who has it. It is nil if they have none.
func (c *Client) paperTotal(ctx context.Context, office, referendum int, totalOf totalReader) (largest *record.PaperTotal, holder federation.ReplicaID, _ error) {
	ask := question[*record.PaperTotal](func(ctx context.Context, id federation.ReplicaID) (*record.PaperTotal, error) {
		return totalOf(c.reader(ctx, id, 0), referendum)
	})
	o, answers := &c.manifest.Offices[office], 0
	failures := api.NewFailures(c.manifest, office)
	var notReady error // which says more than another replica's silence
	for a := range fan.Once(ctx, len(o.Replicas), ask.at(office)) {
		id := federation.ReplicaID{Office: office, Replica: a.From}
		if a.Err != nil {
			failures.Add(a.From, a.Err)
			if errors.Is(a.Err, api.ErrNotReady) {
				notReady = fmt.Errorf("replica %s: %w", c.manifest.ReplicaName(id), a.Err)
			}
			continue
		}
		if a.Value != nil && (largest == nil || a.Value.Size > largest.Size) {
			largest, holder = a.Value, id
		}
		if answers++; answers == o.Majority() {
			return largest, holder, nil
		}
	}
	if notReady != nil && api.Passing(failures.Err()) {
		return nil, holder, notReady
	}
	return nil, holder, cmp.Or(failures.Err(), ctx.Err())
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
				Withdrawn: said.PaperWithdrawn, Unfinished: status.Clock.Before(said.PaperCloses),
			}, nil
		}
	}, func(a, b record.Register) bool {
		return a.Paper == b.Paper && a.Tokens == b.Tokens && a.Withdrawn == b.Withdrawn && a.Unfinished == b.Unfinished && slices.Equal(a.ByTown, b.ByTown)
	})
}

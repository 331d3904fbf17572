package canvass

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/base/pause"
	"referendum/record"
)

const (
	// atOnce is how many offices are asked side by side.
	atOnce = 32
	// lookEvery paces the questions to a district about what has arrived.
	lookEvery = 200 * time.Millisecond
)

// Offices are those of a running vote. A remote.Client is such.
type Offices interface {
	Manifest() *federation.Manifest
	Book(ctx context.Context, office, referendum int, earlier *record.Book) (*record.Book, error)
	Registered(ctx context.Context, office, referendum int) (uint64, error)
	File(context.Context, record.Filing) error
}

// A Counter deals with the offices, and gives each so long to answer.
type Counter struct {
	Offices Offices
	Timeout time.Duration
}

type shelf struct{ office, referendum int }

// Knowledge is what offices have said that bears on some rows.
type Knowledge struct {
	m          *federation.Manifest
	books      map[shelf]*record.Book
	registered map[shelf]uint64 // at the offices that have one town
}

// Ask reads the books that the rows are for, and their districts'. A town can make its return while the district is down.
func (c Counter) Ask(ctx context.Context, rows []Row) (*Knowledge, error) {
	m, needed := c.Offices.Manifest(), map[shelf]bool{}
	for _, row := range rows {
		needed[shelf{m.Referenda[row.Referendum].District, row.Referendum}] = false
	}
	for _, row := range rows {
		if m.Offices[row.HandedTo].Holds(row.Referendum) { // or else the row is at fault
			needed[shelf{row.HandedTo, row.Referendum}] = true
		}
	}
	k := &Knowledge{m: m, books: map[shelf]*record.Book{}, registered: map[shelf]uint64{}}
	var mu sync.Mutex
	var faults []error
	var asking errgroup.Group
	asking.SetLimit(atOnce)
	for s, must := range needed {
		asking.Go(func() error {
			book, registered, err := c.ask(ctx, s)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				k.books[s] = book
			} else if must {
				faults = append(faults, cannotAsk(m.Offices[s.office].ID, err))
			}
			if registered != nil {
				k.registered[s] = *registered
			}
			return nil
		})
	}
	_ = asking.Wait() // each error is among the faults
	return k, errors.Join(faults...)
}

func cannotAsk(id string, err error) error {
	if errors.Is(err, api.ErrNotSealed) {
		return fmt.Errorf("%s takes no return yet, since voting has not closed there", id)
	}
	return fmt.Errorf("%s cannot be asked. If it has failed, hand the return to an office above it with --via: %w", id, err)
}

func (c Counter) ask(ctx context.Context, s shelf) (_ *record.Book, registered *uint64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	m := c.Offices.Manifest()
	book, err := c.Offices.Book(ctx, s.office, s.referendum, nil)
	if err != nil || !m.Offices[s.office].Municipal() || len(record.TownsUnder(m, s.office, s.referendum)) != 1 {
		return book, nil, err
	}
	n, err := c.Offices.Registered(ctx, s.office, s.referendum)
	if err != nil {
		return nil, nil, err
	}
	return book, &n, nil
}

// booksOver returns the known books that a town's returns can be in.
func (k *Knowledge) booksOver(referendum int, town record.Town) (books []*record.Book) {
	for office := town.Office; office >= 0; office = k.m.Offices[office].Parent {
		if book := k.books[shelf{office, referendum}]; book != nil {
			books = append(books, book)
		}
	}
	return books
}

func (k *Knowledge) returns(referendum int, town record.Town) (all []*record.Return) {
	for _, book := range k.booksOver(referendum, town) {
		all = append(all, book.Returns(town)...)
	}
	return all
}

// latest returns a town's return of the highest known revision, or nil.
func (k *Knowledge) latest(referendum int, town record.Town) *record.Return {
	all := k.returns(referendum, town)
	if all == nil {
		return nil
	}
	return slices.MaxFunc(all, func(a, b *record.Return) int { return a.Revision - b.Revision })
}

func (k *Knowledge) disputed(r *record.Return) bool {
	return slices.ContainsFunc(k.returns(r.Referendum, r.Town), func(other *record.Return) bool {
		return other.Revision == r.Revision && other.Hash() != r.Hash()
	})
}

// File hands the signed drafts to their offices, and returns the error of each. Those of one
// office go in their order, since the towns of a shared box are checked together.
func (c Counter) File(ctx context.Context, drafts []Draft) []error {
	errs, queues := make([]error, len(drafts)), map[shelf][]int{}
	for i, d := range drafts {
		if s := (shelf{d.Town.Office, d.Referendum}); !d.Filed {
			queues[s] = append(queues[s], i)
		}
	}
	var filing errgroup.Group
	filing.SetLimit(atOnce)
	for _, queue := range queues {
		filing.Go(func() error {
			for _, i := range queue {
				ctx, cancel := context.WithTimeout(ctx, c.Timeout)
				errs[i] = c.Offices.File(ctx, drafts[i].Filing())
				cancel()
			}
			return nil
		})
	}
	_ = filing.Wait() // each error is in its place
	return errs
}

// Follow waits for filed returns to reach their districts, and returns those that are not known to have.
func (c Counter) Follow(ctx context.Context, filed []Draft) (underWay []Draft) {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	m, books := c.Offices.Manifest(), map[int]*record.Book{}
	for underWay = slices.Clone(filed); ; {
		asked := map[int]bool{}
		underWay = slices.DeleteFunc(underWay, func(d Draft) (arrived bool) {
			if !asked[d.Referendum] {
				asked[d.Referendum] = true
				books[d.Referendum], _ = c.Offices.Book(ctx, m.Referenda[d.Referendum].District, d.Referendum, books[d.Referendum]) // it is asked again
			}
			if book := books[d.Referendum]; book != nil {
				_, arrived = book.Find(record.Filing{Return: d.Return})
			}
			return arrived
		})
		if len(underWay) == 0 || pause.For(ctx, lookEvery) != nil {
			return underWay
		}
	}
}

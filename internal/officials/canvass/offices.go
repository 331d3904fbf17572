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
	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/base/pause"
	"referendum/record"
)

const (
	// atOnce is how many offices are asked side by side.
	atOnce = 32
	// lookEvery paces the questions to a district about what has arrived.
	lookEvery = 200 * time.Millisecond
	// passedByWait is how long an office has to answer, of which officials say that it has failed.
	passedByWait = 5 * time.Second
)

// Offices are those of a running vote. A remote.Client is such.
type Offices interface {
	Manifest() *federation.Manifest
	Book(ctx context.Context, office, referendum int, earlier *record.Book) (*record.Book, error)
	Registered(ctx context.Context, office, referendum int) (record.Register, error)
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
	m         *federation.Manifest
	books     map[shelf]*record.Book
	registers map[shelf]record.Register
}

// A role is what an office is to some rows. It has the highest that any row gives it.
type role int

const (
	passedBy role = iota // a town's own, which may well run again
	district             // a town can make its return while this is down
	taker
)

// Ask reads the books and the logs that bear on the rows. Only the offices that are to take them must answer.
func (c Counter) Ask(ctx context.Context, rows []Row) (*Knowledge, error) {
	m, roles := c.Offices.Manifest(), map[shelf]role{}
	for _, row := range rows {
		for as, office := range map[role]int{passedBy: row.Town.Office, district: m.Referenda[row.Referendum].District, taker: row.HandedTo} {
			if s := (shelf{office, row.Referendum}); m.Offices[office].Holds(row.Referendum) { // or else the row is at fault
				roles[s] = max(roles[s], as)
			}
		}
	}
	k := &Knowledge{m: m, books: map[shelf]*record.Book{}, registers: map[shelf]record.Register{}}
	var mu sync.Mutex
	var faults []error
	var asking errgroup.Group
	asking.SetLimit(atOnce)
	for s, as := range roles {
		asking.Go(func() error {
			book, register, err := c.ask(ctx, s, as)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				k.books[s] = book
			} else if as == taker {
				faults = append(faults, cannotAsk(m.Offices[s.office].ID, err))
			}
			if register != nil {
				k.registers[s] = *register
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

func (c Counter) ask(ctx context.Context, s shelf, as role) (*record.Book, *record.Register, error) {
	wait := c.Timeout
	if as == passedBy {
		ctx, wait = remote.WithoutPatience(ctx), min(wait, passedByWait)
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	book, err := c.Offices.Book(ctx, s.office, s.referendum, nil)
	if err != nil || !c.Offices.Manifest().Offices[s.office].Municipal() {
		return book, nil, err
	}
	register, err := c.Offices.Registered(ctx, s.office, s.referendum)
	if err != nil {
		return nil, nil, err
	}
	return book, &register, nil
}

// CheckPassedBy holds each return that has passed by its town's office against that office's log, if it answers now.
// The audit does the same, and would refuse the result.
func (c Counter) CheckPassedBy(ctx context.Context, book *record.Book, seal *record.Seal) error {
	unchecked := book.Unchecked(seal)
	faults := make([]error, len(unchecked))
	var asking errgroup.Group
	asking.SetLimit(atOnce)
	for i, r := range unchecked {
		asking.Go(func() error {
			if _, register, err := c.ask(ctx, shelf{r.Town.Office, r.Referendum}, passedBy); err == nil {
				faults[i] = book.CheckWithinRegister(r, *register)
			}
			return nil
		})
	}
	_ = asking.Wait() // each error is in its place
	return errors.Join(faults...)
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
		for _, r := range book.Returns(town) {
			if !slices.ContainsFunc(all, func(other *record.Return) bool { return other.Hash() == r.Hash() }) {
				all = append(all, r)
			}
		}
	}
	return all
}

// latest returns a town's return of the highest known revision, or nil.
func (k *Knowledge) latest(referendum int, town record.Town) *record.Return {
	all := k.returns(referendum, town)
	if all == nil {
		return nil
	}
	return slices.MaxFunc(all, byRevision)
}

// stuckBeneath reports whether a return has yet to reach an office above the one that took it.
func (k *Knowledge) stuckBeneath(office int, r *record.Return) bool {
	book := k.books[shelf{office, r.Referendum}]
	if book == nil || !k.m.Covers(office, r.HandedTo) {
		return false
	}
	_, arrived := book.Find(record.Filing{Return: r})
	return !arrived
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

package canvass

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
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
	WaitSeal(ctx context.Context, office, referendum int) (*record.SignedSeal, error)
	Fillings(ctx context.Context, office, referendum int) ([]record.Filling, error)
	WithdrawnAt(ctx context.Context, office, referendum int) ([]string, error)
	File(context.Context, record.Filing) error
}

// A Counter deals with the offices, and gives each so long to answer.
type Counter struct {
	Offices Offices
	Timeout time.Duration
	Copies  Copies
}

type shelf struct{ office, referendum int }

// Knowledge is what offices have said that bears on some rows.
type Knowledge struct {
	m         *federation.Manifest
	books     map[shelf]*record.Book
	seals     map[shelf]*record.SignedSeal // of the offices above the towns that are to take returns
	registers map[shelf]record.Register
	beneath   map[shelf][]record.Filling // of those seals that have a withdrawal
	needed    map[int]bool               // by referendum; see [Counter.askForRulings]
	withdrawn map[shelf]bool             // of the towns that do not answer; see [Counter.loggedWithdrawals]
	sent      []*record.Return           // from this machine; see [Copies]
}

// A role is what an office is to some rows. It has the highest that any row gives it.
type role int

const (
	passedBy role = iota // a town's own, which may well run again, or another that may hold an earlier return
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
		if row.Reason != "" { // it may be a recount
			addPath(m, roles, row.Referendum, row.Town)
		}
	}
	k := &Knowledge{
		m: m, books: map[shelf]*record.Book{}, registers: map[shelf]record.Register{}, seals: map[shelf]*record.SignedSeal{}, beneath: map[shelf][]record.Filling{},
		needed: map[int]bool{},
	}
	if err := c.askAll(ctx, k, roles); err != nil {
		return k, err
	}
	if err := c.checkNotWithdrawnAbove(ctx, rows); err != nil {
		return k, err
	}
	k.withdrawn, k.sent = c.loggedWithdrawals(ctx, k.unheardTowns(rows)), c.Copies.read(m)
	c.askForRulings(ctx, k, rows)
	hosts := map[shelf]role{}
	for _, host := range k.unheardHosts(rows) {
		addPath(m, hosts, host.referendum, host.town)
	}
	maps.DeleteFunc(hosts, func(s shelf, _ role) bool {
		_, asked := roles[s]
		return asked
	})
	return k, c.askAll(ctx, k, hosts)
}

// checkNotWithdrawnAbove refuses to hand a return to an office between the town and the district, if the
// district's seal names the town as withdrawn. That office may have missed the withdrawal.
func (c Counter) checkNotWithdrawnAbove(ctx context.Context, rows []Row) error {
	m, seals := c.Offices.Manifest(), map[int]*record.SignedSeal{}
	c.Timeout = min(c.Timeout, passedByWait)
	for _, row := range rows {
		district := m.Referenda[row.Referendum].District
		if row.HandedTo == row.Town.Office || row.HandedTo == district {
			continue
		}
		if _, asked := seals[row.Referendum]; !asked {
			seals[row.Referendum], _ = c.sealOf(ctx, shelf{district, row.Referendum}) // without one, the certificate makes this check
		}
		if seal := seals[row.Referendum]; seal != nil && slices.Contains(seal.WithdrawnAt, row.Town.Office) {
			return fmt.Errorf("%sthe vote was withdrawn in %s, so hand its return to %s", row.Where, row.Town.ID(m), m.Offices[district].ID)
		}
	}
	return nil
}

// addPath adds every office that can have taken a return of a town.
func addPath(m *federation.Manifest, roles map[shelf]role, referendum int, town record.Town) {
	for _, s := range pathOf(m, referendum, town) {
		roles[s] = max(roles[s], passedBy)
	}
}

func pathOf(m *federation.Manifest, referendum int, town record.Town) (path []shelf) {
	for office := town.Office; office >= 0 && m.Offices[office].Holds(referendum); office = m.Offices[office].Parent {
		path = append(path, shelf{office, referendum})
	}
	return path
}

func (c Counter) askAll(ctx context.Context, k *Knowledge, roles map[shelf]role) error {
	var mu sync.Mutex
	var faults []error
	var asking errgroup.Group
	asking.SetLimit(atOnce)
	for s, as := range roles {
		asking.Go(func() error {
			book, register, err := c.ask(ctx, s, as)
			if register == nil && as == passedBy {
				register = c.sealedRegister(ctx, s)
			}
			var seal *record.SignedSeal
			if err == nil && as == taker && !k.m.Offices[s.office].Municipal() {
				seal, err = c.sealOf(ctx, s)
			}
			beneath := c.beneathWithdrawal(ctx, seal)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				k.books[s], k.seals[s], k.beneath[s] = book, seal, beneath
			} else if as == taker {
				faults = append(faults, cannotAsk(k.m.Offices[s.office].ID, err))
			}
			if register != nil {
				k.registers[s] = *register
			}
			return nil
		})
	}
	_ = asking.Wait() // each error is among the faults
	return errors.Join(faults...)
}

func cannotAsk(id string, err error) error {
	if errors.Is(err, errNoTotal) {
		return fmt.Errorf("%s takes no return, since %w", id, err)
	}
	if errors.Is(err, api.ErrNotSealed) {
		return &Mistake{Kind: PollsOpen, words: fmt.Errorf("%s takes no return yet, since voting has not closed there", id)}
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

var errNoTotal = errors.New("its online total is not out yet. If that waits for an office that is lost, record that as failed")

func (c Counter) sealOf(ctx context.Context, s shelf) (*record.SignedSeal, error) {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	seal, err := c.Offices.WaitSeal(ctx, s.office, s.referendum)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errNoTotal, err)
	}
	return seal, nil
}

// beneathWithdrawal returns what an office has of its children, if its seal has a withdrawal.
func (c Counter) beneathWithdrawal(ctx context.Context, seal *record.SignedSeal) []record.Filling {
	if seal == nil || seal.Withdrawn == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	fillings, _ := c.Offices.Fillings(ctx, seal.Office, seal.Referendum) // without them, the withdrawal may be anywhere
	return fillings
}

// mayBeWithdrawn reports whether the seals at an office leave it open that the vote was withdrawn in a town's. Of a failed one they tell for certain.
func (k *Knowledge) mayBeWithdrawn(at shelf, town int) (withdrawn, failed bool) {
	seal := k.seals[at]
	for _, f := range k.beneath[at] {
		if f.Seal != nil && k.m.Covers(f.Seal.Office, town) && !slices.Contains(seal.WithdrawnAt, town) {
			seal = f.Seal
		}
	}
	if seal == nil {
		return false, false
	}
	electorate, known := seal.WithdrawnUnder(k.m, town)
	_, failed = seal.GapOver(k.m, town)
	return electorate > 0 || !known || k.withdrawn[shelf{town, at.referendum}], failed
}

// sealedRegister returns what a municipal office's seal tells of it, or nil. Its parent has that seal too.
func (c Counter) sealedRegister(ctx context.Context, s shelf) *record.Register {
	m := c.Offices.Manifest()
	if !m.Offices[s.office].Municipal() || s.office == m.Referenda[s.referendum].District {
		return nil
	}
	ctx, cancel := context.WithTimeout(remote.WithoutPatience(ctx), min(c.Timeout, passedByWait))
	defer cancel()
	fillings, _ := c.Offices.Fillings(ctx, m.Offices[s.office].Parent, s.referendum) // the district's seal still bounds the ballots
	for _, f := range fillings {
		if f.Seal != nil && f.Seal.Office == s.office {
			register, _ := f.Seal.RegisterOf(m, s.office)
			return &register
		}
	}
	return nil
}

// CheckPassedBy asks the towns' offices what the district cannot know. It holds each return that has passed by an office against that
// office's log or seal, and so each town that a certificate would go without. The audit does the same, and would refuse the result.
func (c Counter) CheckPassedBy(ctx context.Context, book *record.Book, seal *record.Seal) error {
	unchecked, excused := book.Unchecked(seal), book.Owing(seal)
	faults := make([]error, len(unchecked)+len(excused))
	var asking errgroup.Group
	asking.SetLimit(atOnce)
	for i, r := range unchecked {
		asking.Go(func() error {
			s := shelf{r.Town.Office, r.Referendum}
			_, register, err := c.ask(ctx, s, passedBy)
			if err != nil {
				register = c.sealedRegister(ctx, s)
			}
			if register != nil {
				faults[i] = book.CheckWithinRegister(r, *register)
			}
			return nil
		})
	}
	for i, town := range excused {
		asking.Go(func() error {
			faults[len(unchecked)+i] = c.checkExcused(ctx, book, town)
			return nil
		})
	}
	_ = asking.Wait() // each error is in its place
	return errors.Join(append(faults, c.checkNoneWithdrawn(ctx, book, seal))...)
}

func (c Counter) checkExcused(ctx context.Context, book *record.Book, town record.Town) error {
	if sealed := c.sealedRegister(ctx, shelf{town.Office, book.Referendum}); sealed != nil && (sealed.Withdrawn || !sealed.Unfinished) {
		return book.CheckExcused(town, *sealed)
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	register, err := c.Offices.Registered(ctx, town.Office, book.Referendum)
	if err != nil {
		return fmt.Errorf("%s must make a return, if only of no ballots, since its office does not say whether it has admitted a voter: %w", town.ID(c.Offices.Manifest()), err)
	}
	return book.CheckExcused(town, register)
}

// booksOver returns the known books that a town's returns can be in.
func (k *Knowledge) booksOver(referendum int, town record.Town) (books []*record.Book) {
	for _, s := range pathOf(k.m, referendum, town) {
		if book := k.books[s]; book != nil {
			books = append(books, book)
		}
	}
	return books
}

// knowsAll reports whether no return of a town can be in a book that was not read.
func (k *Knowledge) knowsAll(referendum int, town record.Town) bool {
	return len(k.booksOver(referendum, town)) == len(pathOf(k.m, referendum, town))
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
// office go in their order, since the towns of a shared box are checked together. Counts below
// the floor go last and one by one, the largest first, since each return may make them needless.
func (c Counter) File(ctx context.Context, drafts []Draft) []error {
	errs, plain, small := make([]error, len(drafts)), map[shelf][]int{}, map[shelf][]int{}
	defer c.Copies.keep(drafts)(errs)
	for i, d := range drafts {
		switch own, taker := (shelf{d.Town.Office, d.Referendum}), (shelf{d.HandedTo, d.Referendum}); {
		case d.Filed:
		case d.BelowFloor(c.Offices.Manifest()):
			small[taker] = append(small[taker], i)
		default:
			plain[own] = append(plain[own], i)
		}
	}
	if c.fileQueues(ctx, drafts, plain, errs); len(small) == 0 {
		return errs
	}
	var filed []Draft
	for _, i := range slices.Concat(slices.Collect(maps.Values(plain))...) {
		if errs[i] == nil {
			filed = append(filed, drafts[i])
		}
	}
	underWay := c.Follow(ctx, filed)
	for s, queue := range small {
		slices.SortStableFunc(queue, func(i, j int) int { return cmp.Compare(drafts[j].Received, drafts[i].Received) })
		if slices.ContainsFunc(underWay, func(d Draft) bool { return d.Referendum == s.referendum }) {
			for _, i := range queue {
				errs[i] = fmt.Errorf("%w: the sheet's other returns have yet to reach the district, and may make this count needless", api.ErrRefused)
			}
			delete(small, s)
		}
	}
	c.fileQueues(ctx, drafts, small, errs)
	return errs
}

func (c Counter) fileQueues(ctx context.Context, drafts []Draft, queues map[shelf][]int, errs []error) {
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

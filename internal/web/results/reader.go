package results

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/officials/monitor"
	"referendum/record"
)

// readAtOnce bounds the offices that one call asks side by side, at each level.
const readAtOnce = 32

// ErrNoPart means that an office lies outside a referendum's district.
var ErrNoPart = errors.New("takes no part in the referendum")

// A Depth says how many of the offices beneath a Result lists.
type Depth int

// The depths.
const (
	Alone Depth = iota
	Children
	Descendants
	Full // the descendants with their extensions, as a record needs them
)

// A Reader fetches results and keeps the seals. It is safe for concurrent use.
//
// A parent's slots hold its children's signed seals, so it asks parents where it
// can. That spares the municipal offices, and works when one of them is down.
type Reader struct {
	m           *federation.Manifest
	seals       cache[*record.SignedSeal]
	fillings    cache[[]record.Filling]
	glances     cache[*monitor.Office] // the key has no referendum
	extensions  cache[[]record.Extension]
	ledgers     cache[*ledger]
	boards      cache[map[int]federation.LoggedBoard] // the key has no referendum
	ledgerWait  time.Duration                         // of one reader. A large book goes on being fetched after it
	notices     noticeBoard
	withdrawals withdrawals
	// sealsOfLogs has, by key, the *record.Seal against which the extensions are checked.
	sealsOfLogs sync.Map
}

// NewReader returns a Reader of the source's federation.
func NewReader(source Source) *Reader {
	r := &Reader{m: source.Manifest(), notices: noticeBoard{source: source, wait: noticesWait, grace: noticesGrace, towns: map[int]*posting{}}}
	r.withdrawals = withdrawals{wait: withdrawalsWait, room: make(chan struct{}, askAtOnce), asked: map[int]*question{}, found: map[key]*api.ReferendumStatus{}}
	r.seals.fetch = func(ctx context.Context, k key, _ *record.SignedSeal) (*record.SignedSeal, bool, error) {
		seal, err := source.Seal(ctx, k.office, k.referendum)
		return seal, err == nil, err
	}
	r.fillings.fetch = func(ctx context.Context, k key, _ []record.Filling) ([]record.Filling, bool, error) {
		fillings, err := source.Fillings(ctx, k.office, k.referendum)
		return fillings, err == nil && !slices.ContainsFunc(fillings, record.Filling.Empty), err
	}
	r.glances.fetch = func(ctx context.Context, k key, last *monitor.Office) (*monitor.Office, bool, error) {
		return monitor.Glance(ctx, source, k.office, last), false, nil
	}
	r.ledgers.limit, r.ledgerWait = logTimeout, fetchTimeout
	r.ledgers.fetch = func(ctx context.Context, k key, last *ledger) (*ledger, bool, error) {
		l, err := r.fetchLedger(ctx, source, k, last)
		return l, false, err
	}
	r.boards.fetch = fetchBoards(source)
	r.extensions.limit = logTimeout
	r.extensions.fetch = func(ctx context.Context, k key, _ []record.Extension) ([]record.Extension, bool, error) {
		seal, _ := r.sealsOfLogs.Load(k)
		extensions, err := source.Extensions(ctx, seal.(*record.Seal))
		return extensions, err == nil, err
	}
	if _, onDisk := source.(archived); onDisk { // which is never silent
		r.notices.limit, r.notices.grace = logTimeout, logTimeout
		return r.Patient()
	}
	return r
}

// Patient makes a new Reader wait as long as its source does. A page cannot, but a command on a slow line must.
func (r *Reader) Patient() *Reader {
	r.seals.limit, r.fillings.limit, r.glances.limit = logTimeout, logTimeout, logTimeout
	r.notices.wait, r.ledgerWait = logTimeout, logTimeout
	r.withdrawals.wait = fetchTimeout // no figure depends on those
	return r
}

// ReadOnce is for a command, which has no next time: if an office was missed, and others have meanwhile
// shown amendments, it reads again. That office may have moved.
func ReadOnce(source Source, read func(*Reader) ([]*Result, error)) ([]*Result, error) {
	amendments := source.Manifest().AmendmentsDigest()
	all, err := read(NewReader(source).Patient())
	if err == nil && CheckKnownBeneath(all...) != nil && source.Manifest().AmendmentsDigest() != amendments {
		return read(NewReader(source).Patient())
	}
	return all, err
}

// Read returns a referendum at an office. An office that does not answer is no
// error: the result says so.
func (r *Reader) Read(ctx context.Context, referendum, office int, depth Depth) (*Result, error) {
	if !slices.Contains(r.m.Offices[office].Questions(), referendum) {
		return nil, fmt.Errorf("%s %w %s", r.m.Offices[office].ID, ErrNoPart, r.m.Referenda[referendum].ID)
	}
	result, here := newResult(r.m, referendum), key{referendum, office}
	if office != r.m.Referenda[referendum].District && result.mayBeOpen() {
		r.glances.start(key{office: r.m.Offices[office].Parent}) // so that a silent parent costs one wait
		r.glances.start(key{office: result.question().District})
	}
	if q := result.question(); record.TakesReturns(r.m) && result.at.After(q.Closes) {
		r.ledgers.start(key{referendum, q.District}) // so that a silent district costs one wait
		r.boards.start(key{office: q.District})
	}
	own, nearest := r.above(ctx, here, result)
	seal, err := own.Seal, error(nil)
	if seal == nil {
		if r.m.Offices[office].Municipal() {
			r.glances.start(key{office: office}) // so that a silent office costs one wait
		}
		seal, err = r.seals.get(ctx, here)
	}
	seal = r.withDropped(ctx, seal)
	result.Office = r.area(here, r.countOf(seal), err, result.Failure)
	if seal != nil {
		r.takeSeal(result, seal)
		if result.Office.municipal {
			r.findExtensions(ctx, here, seal, &result.Office, depth)
		}
	} else {
		result.UnreadAbove = nil // there is no count that a total could leave out
		result.takeSealAbove(office, nearest)
		r.explain(ctx, here, result)
	}
	if depth != Alone {
		lost := result.Failure != nil && seal == nil // its own total then has only paper
		result.Beneath = r.beneath(ctx, branch{key: here, seal: seal, nearest: cmp.Or(seal, nearest), failure: result.Failure, lost: lost, depth: depth})
	}
	if !result.Office.ExtendedBeneath.IsZero() {
		r.askParentsForHours(ctx, result, pointers(result.Beneath))
	}
	if result.Beneath != nil && !slices.ContainsFunc(result.Beneath, func(a Area) bool { return a.Count == nil && !a.declared }) {
		result.Office.hoursKnown = true // even if it is silent, since all beneath it have ended
	}
	if seal != nil || result.Failure != nil {
		r.boards.start(key{office: result.question().District})
		r.findPaper(ctx, here, result)
		r.findOfficials(ctx, here, result)
	} else if result.inParent != nil || slices.ContainsFunc(result.Beneath, func(a Area) bool { return a.Count != nil || a.declared }) {
		r.findPaper(ctx, here, result)
	}
	if seal != nil && r.m.TakesVoters() {
		r.findLateWithdrawals(ctx, here, result)
		r.findKeptOut(ctx, result)
	}
	if result.Office.Cause == NoReply {
		r.askWhereItIs(office)
	}
	if result.ReturnsUnread() {
		r.askWhereItIs(result.question().District)
	}
	r.findGroup(ctx, result)
	result.Amendments = api.AmendmentsUnder(r.m, office)
	result.word(english(), result.question().Wording())
	return result, ctx.Err()
}

// takeSeal gives a result its own seal, and the offices that the seal names.
func (r *Reader) takeSeal(result *Result, seal *record.SignedSeal) {
	result.Seal = seal
	for _, gap := range seal.Gaps {
		result.Gaps = append(result.Gaps, r.failed(key{seal.Referendum, gap.Office}, record.Filling{}))
	}
	result.noteWithdrawn(seal.WithdrawnAt)
	for _, town := range seal.InterruptedTowns(r.m) {
		result.InterruptedAt = append(result.InterruptedAt, Town{r.m.Offices[town].ID, r.m.NameIn(town, seal.Referendum)})
	}
	for _, town := range seal.LossAt {
		result.LossAt = append(result.LossAt, Town{r.m.Offices[town].ID, r.m.NameIn(town, seal.Referendum)})
	}
}

// takeSealAbove gives an office that has failed or is silent what the nearest seal above it, which may be nil, says of it.
func (r *Result) takeSealAbove(office int, above *record.SignedSeal) {
	if above == nil {
		return
	}
	r.noteWithdrawn(slices.DeleteFunc(slices.Clone(above.WithdrawnAt), func(town int) bool { return !r.m.Covers(office, town) }))
	withdrawn, known := above.WithdrawnUnder(r.m, office)
	if slot, found := above.Slot(office); found && r.Failure == nil && r.Office.Cause == NoReply && known && withdrawn == 0 {
		r.inParent = &slot
	}
}

// explain finds out why a result has no count.
func (r *Reader) explain(ctx context.Context, here key, result *Result) {
	o := &result.Office
	result.Voting = votingAt(&r.m.Referenda[here.referendum], result.at)
	if result.Voting == NotOpen {
		r.findWithdrawals(ctx, here, result)
		return
	}
	if result.inParent != nil {
		result.Voting = Closed
		return
	}
	if o.State != NotSealed && o.Cause != NoReply {
		return
	}
	if result.Voting == Closed && o.State == NotSealed {
		result.WaitsFor = r.waitsFor(ctx, here, result.Failure)
	}
	r.findDelays(ctx, here.referendum, result)
	r.askDistrictForHours(ctx, result)
	r.askParentsForHours(ctx, result, append(pointers(result.WaitsFor), o))
	if result.at.Before(o.ExtendedUntil) {
		result.Voting, result.WaitsFor = Open, nil
	}
	if !o.municipal {
		r.findWithdrawals(ctx, here, result)
	}
	if o.withdrawn {
		result.Voting = Closed
	}
}

// District stands for each referendum's own district, in ReadEach.
const District = -1

// ReadEach returns the given referenda at an office. If none is given, it
// returns all that the office takes part in.
func (r *Reader) ReadEach(ctx context.Context, referenda []int, office int, depth Depth) ([]*Result, error) {
	if len(referenda) == 0 {
		for i := range r.m.Questions() {
			if office == District || r.m.Offices[office].Holds(i) {
				referenda = append(referenda, i)
			}
		}
	}
	return r.ReadAt(ctx, referenda, func(referendum int) int {
		if office == District {
			return r.m.Referenda[referendum].District
		}
		return office
	}, depth)
}

// ReadAt returns some referenda, each at an office of its own.
func (r *Reader) ReadAt(ctx context.Context, referenda []int, officeOf func(referendum int) int, depth Depth) ([]*Result, error) {
	all := make([]*Result, len(referenda))
	var group errgroup.Group
	group.SetLimit(readAtOnce)
	for i, referendum := range referenda {
		group.Go(func() (err error) {
			all[i], err = r.Read(ctx, referendum, officeOf(referendum), depth)
			return err
		})
	}
	return all, group.Wait()
}

// above returns what fills the office's own slot, and the nearest seal on the way from there to the district. It notes the
// nearest failure on that way. An ancestor that cannot be read may have recorded one, unless a seal further up shows otherwise.
func (r *Reader) above(ctx context.Context, here key, result *Result) (own record.Filling, nearest *record.SignedSeal) {
	var cells []promise[[]record.Filling]
	for at := here.office; at != r.m.Referenda[here.referendum].District; at = r.m.Offices[at].Parent {
		cells = append(cells, r.fillings.start(key{here.referendum, r.m.Offices[at].Parent}))
	}
	child := here.office
	var below *record.SignedSeal // the last on the way
	for _, cell := range cells {
		parent := r.m.Offices[child].Parent
		var filling record.Filling // with a seal that covers the office, if there is one
		fillings, err := cell(ctx)
		if slot, _ := r.m.Offices[parent].Slot(child); err == nil {
			if filling = fillings[slot]; child == here.office {
				own = filling
			}
		} else if causeOf(err) != NoReply { // an archive of a part has the seals above, and not their slots
			filling.Seal, err = r.seals.get(ctx, key{here.referendum, parent})
		}
		switch {
		case err != nil:
			result.UnreadAbove = append(result.UnreadAbove, r.area(key{here.referendum, parent}, nil, err, nil))
		case filling.Declaration != nil:
			result.Failure, result.UnreadAbove = new(r.failed(key{here.referendum, child}, filling)), nil
			return own, nearest
		case filling.Seal != nil:
			nearest, result.UnreadAbove = cmp.Or(nearest, filling.Seal), nil
			if gap, found := filling.Seal.GapOver(r.m, here.office); found {
				result.Failure = new(r.failed(key{here.referendum, gap.Office}, record.Filling{}))
				return own, nearest
			}
			if err := r.checkHolds(filling.Seal, below); err != nil {
				result.UnreadAbove = []Area{r.area(key{here.referendum, filling.Seal.Office}, nil, err, nil)}
				return own, nearest
			}
			below = filling.Seal
		default:
			result.Awaited = true
		}
		child = parent
	}
	return own, nearest
}

// checkHolds compares a seal with one beneath it, if that is its child's. They differ only if an office has signed two.
func (r *Reader) checkHolds(seal, below *record.SignedSeal) error {
	if below == nil || r.m.Offices[below.Office].Parent != seal.Office {
		return nil
	}
	return seal.CheckChild(r.m, below)
}

// area gives an office its state, in its own result and in every list. It takes the office's count, or else the
// error of asking for one, and the nearest recorded failure at or above the office, if any.
func (r *Reader) area(here key, count *Count, err error, failure *Area) Area {
	a := newArea(r.m, here.referendum, here.office, NotSealed)
	switch {
	case count != nil && failure != nil:
		a.State, a.Count, a.Reason = Excluded, count, failure.Reason
	case count != nil:
		a.State, a.Count = Sealed, count
	case failure != nil && failure.ID == a.ID:
		return *failure
	case err != nil && !errors.Is(err, api.ErrNotSealed): // "nobody said" is not "there is no seal"
		a.State, a.Cause, a.Reason = Unknown, causeOf(err), err.Error()
	}
	return a
}

// withDropped is [record.SignedSeal.WithDropped]. If an office is silent, the result gives the most that can have been dropped.
func (r *Reader) withDropped(ctx context.Context, seal *record.SignedSeal) *record.SignedSeal {
	return seal.WithDropped(r.m, func(parent int) []record.Filling {
		fillings, _ := r.fillings.get(ctx, key{seal.Referendum, parent})
		return fillings
	}, func(child int) *record.SignedSeal {
		own, _ := r.seals.get(ctx, key{seal.Referendum, child})
		return own
	})
}

func (r *Reader) countOf(seal *record.SignedSeal) *Count {
	if seal == nil {
		return nil
	}
	count := newCount(r.m, seal.Office, seal.Tally, seal.Missing(), seal.Hash)
	count.setDropped(seal.DroppedAt(r.m, seal.Office)) // which the slots of an older seal may tell
	count.noteTowns(r.m, seal.Seal, seal.Office)
	return count
}

func (r *Reader) failed(here key, f record.Filling) Area {
	a := newArea(r.m, here.referendum, here.office, Failed)
	if a.declared = true; f.Declaration != nil {
		a.Reason = f.Declaration.Reason
	}
	return a
}

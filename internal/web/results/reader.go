package results

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"referendum/api"
	"referendum/federation"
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
)

// A Reader fetches results and keeps the seals. It is safe for concurrent use.
//
// A parent's slots hold its children's signed seals, so it asks parents where it
// can. That spares the municipal offices, and works when one of them is down.
type Reader struct {
	m        *federation.Manifest
	seals    cache[*record.SignedSeal]
	fillings cache[[]record.Filling]
	standing cache[api.ReferendumStatus] // at a municipal office; zero if it does not say
}

// NewReader returns a Reader of the source's federation.
func NewReader(source Source) *Reader {
	r := &Reader{m: source.Manifest()}
	r.seals.fetch = func(ctx context.Context, k key) (*record.SignedSeal, bool, error) {
		seal, err := source.Seal(ctx, k.office, k.referendum)
		return seal, err == nil, err
	}
	r.fillings.fetch = func(ctx context.Context, k key) ([]record.Filling, bool, error) {
		fillings, err := source.Fillings(ctx, k.office, k.referendum)
		return fillings, err == nil && !slices.ContainsFunc(fillings, record.Filling.Empty), err
	}
	r.standing.fetch = func(ctx context.Context, k key) (standing api.ReferendumStatus, final bool, err error) {
		status, err := source.OfficeStatus(ctx, k.office)
		if q := status.Referendum(r.m.Referenda[k.referendum].ID); q != nil {
			standing = *q
		}
		return standing, false, err
	}
	return r
}

// Read returns a referendum at an office. An office that does not answer is no
// error: the result says so.
func (r *Reader) Read(ctx context.Context, referendum, office int, depth Depth) (*Result, error) {
	if !r.m.Offices[office].Holds(referendum) {
		return nil, fmt.Errorf("%s %w %s", r.m.Offices[office].ID, ErrNoPart, r.m.Referenda[referendum].ID)
	}
	result, here := newResult(r.m, referendum), key{referendum, office}
	var own record.Filling
	own, result.Failure = r.above(ctx, here)
	seal, err := own.Seal, error(nil)
	if seal == nil {
		seal, err = r.seals.start(here).wait(ctx)
	}
	switch {
	case err == nil:
		result.Seal, result.Outcome = seal, newOutcome(r.m, seal.Seal)
		result.Office = r.counted(office, newCount(r.m, seal.Tally, seal.Missing(), seal.Hash), result.Failure != nil)
		for _, gap := range seal.Gaps {
			result.Gaps = append(result.Gaps, newArea(r.m, gap.Office, Failed))
		}
	case own.Declaration != nil:
		result.Office = r.failed(office, own)
	default:
		result.Office = r.absent(office, err)
	}
	if result.Office.Count == nil {
		r.explain(ctx, here, result)
	}
	if depth != Alone {
		result.Beneath = r.beneath(ctx, here, seal, result.Failure != nil, depth)
	}
	return result, ctx.Err()
}

// explain says why a result has no count.
func (r *Reader) explain(ctx context.Context, here key, result *Result) {
	now := time.Now()
	result.Voting = votingAt(&r.m.Referenda[here.referendum], now)
	if result.Voting != NotOpen && result.Office.State == NotSealed {
		if result.Voting == Closed {
			result.WaitsFor = r.waitsFor(ctx, here)
		}
		r.findDelays(ctx, here.referendum, result)
		if now.Before(result.Office.ExtendedUntil) {
			result.Voting = Open
		}
	}
	result.News = newsOf(r.m, result, now)
}

// District stands for each referendum's own district, in ReadEach.
const District = -1

// ReadEach returns the given referenda at an office. If none is given, it
// returns all that the office takes part in.
func (r *Reader) ReadEach(ctx context.Context, referenda []int, office int, depth Depth) ([]*Result, error) {
	if len(referenda) == 0 {
		for i := range r.m.Referenda {
			if office == District || r.m.Offices[office].Holds(i) {
				referenda = append(referenda, i)
			}
		}
	}
	all := make([]*Result, len(referenda))
	var group errgroup.Group
	group.SetLimit(readAtOnce)
	for i, referendum := range referenda {
		group.Go(func() (err error) {
			at := office
			if at == District {
				at = r.m.Referenda[referendum].District
			}
			all[i], err = r.Read(ctx, referendum, at, depth)
			return err
		})
	}
	return all, group.Wait()
}

// above returns what fills the office's own slot, and the nearest failure on
// the way from there to the district. An ancestor that is silent shows neither.
func (r *Reader) above(ctx context.Context, here key) (own record.Filling, failure *Area) {
	var cells []*cell[[]record.Filling]
	for at := here.office; at != r.m.Referenda[here.referendum].District; at = r.m.Offices[at].Parent {
		cells = append(cells, r.fillings.start(key{here.referendum, r.m.Offices[at].Parent}))
	}
	child := here.office
	for _, cell := range cells {
		parent := r.m.Offices[child].Parent
		if fillings, err := cell.wait(ctx); err == nil {
			slot, _ := r.m.Offices[parent].Slot(child)
			if child == here.office {
				own = fillings[slot]
			}
			if fillings[slot].Declaration != nil {
				failed := r.failed(child, fillings[slot])
				return own, &failed
			}
		}
		child = parent
	}
	return own, nil
}

// beneath lists an office's children, given its seal if it has one.
func (r *Reader) beneath(ctx context.Context, here key, seal *record.SignedSeal, excluded bool, depth Depth) []Area {
	children := r.m.Offices[here.office].Children
	if len(children) == 0 {
		return nil
	}
	fillings, err := r.slots(ctx, here, seal, depth)
	branches := make([][]Area, len(children))
	var group errgroup.Group
	group.SetLimit(readAtOnce)
	for i, child := range children {
		var a Area
		switch f := fillings[i]; {
		case f.Declaration != nil || seal != nil && seal.Slots[i].Failed:
			a = r.failed(child, f)
		case seal != nil:
			a = r.counted(child, newCount(r.m, seal.Slots[i].Tally, seal.MissingUnder(r.m, child), seal.Slots[i].Hash), excluded)
		case f.Seal != nil:
			a = r.counted(child, newCount(r.m, f.Seal.Tally, f.Seal.Missing(), f.Seal.Hash), excluded)
		default:
			a = r.absent(child, err)
		}
		if branches[i] = []Area{a}; depth == Descendants && !r.m.Offices[child].Municipal() {
			group.Go(func() error {
				below := r.beneath(ctx, key{here.referendum, child}, fillings[i].Seal, excluded || a.State == Failed, depth)
				branches[i] = append(branches[i], below...)
				return nil
			})
		}
	}
	_ = group.Wait() // each error is in its area
	return slices.Concat(branches...)
}

// slots returns a filling for each child, which is empty where the office has
// none or did not say. A seal outranks them: it has a majority's signatures,
// where the choice of fillings is one replica's word.
func (r *Reader) slots(ctx context.Context, here key, seal *record.SignedSeal, depth Depth) ([]record.Filling, error) {
	children := r.m.Offices[here.office].Children
	fillings := make([]record.Filling, len(children))
	if seal != nil && !slices.ContainsFunc(seal.Slots, func(slot record.Slot) bool {
		return slot.Failed || depth == Descendants && !r.m.Offices[slot.Office].Municipal()
	}) {
		return fillings, nil // the seal says all that will be shown
	}
	fetched, err := r.fillings.start(here).wait(ctx)
	for i, f := range fetched {
		if seal == nil || f.Hash() == seal.Slots[i].Hash {
			fillings[i] = f
		}
	}
	return fillings, err
}

func (r *Reader) counted(office int, count *Count, excluded bool) Area {
	a := newArea(r.m, office, Sealed)
	if a.Count = count; excluded {
		a.State = Excluded
	}
	return a
}

func (r *Reader) failed(office int, f record.Filling) Area {
	a := newArea(r.m, office, Failed)
	if f.Declaration != nil {
		a.Reason = f.Declaration.Reason
	}
	return a
}

// absent tells "there is no seal" from "nobody said".
func (r *Reader) absent(office int, err error) Area {
	if err == nil || errors.Is(err, api.ErrNotSealed) {
		return newArea(r.m, office, NotSealed)
	}
	a := newArea(r.m, office, Unknown)
	a.Cause, a.Reason = causeOf(err), err.Error()
	return a
}

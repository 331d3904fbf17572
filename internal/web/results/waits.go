package results

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"referendum/api"
	"referendum/internal/base/figure"
	"referendum/internal/officials/monitor"
)

// askAtOnce bounds the awaited offices that are asked side by side. They come from all levels, so it is more than readAtOnce.
const askAtOnce = 256

// A holdup is an office whose own slot is empty, and that waits for nobody or does not say.
type holdup struct {
	office int
	ended  bool // it has children, and says that all have sealed or failed
}

// waitsFor follows the empty slots of an office down to the offices that are the cause, and lists the silent and then the largest first.
// An empty slot does not say whether its office has sealed, so each is asked.
func (r *Reader) waitsFor(ctx context.Context, here key, failure *Area) []Area {
	found, _ := r.holdups(ctx, here)
	slices.SortStableFunc(found, func(a, b holdup) int {
		return cmp.Compare(r.m.Offices[b.office].Electorate, r.m.Offices[a.office].Electorate)
	})
	for _, h := range figure.FirstOf(found).Items {
		if r.m.Offices[h.office].Municipal() {
			r.glances.start(key{office: h.office}) // so that a silent office costs one wait
		}
	}
	waits := make([]Area, len(found))
	var group errgroup.Group
	group.SetLimit(askAtOnce)
	for i, h := range found {
		group.Go(func() error {
			seal, err := r.seals.get(ctx, key{here.referendum, h.office})
			waits[i] = r.area(key{here.referendum, h.office}, r.countOf(seal), err, failure)
			waits[i].hoursKnown = h.ended || seal != nil
			waits[i].awaited = true
			return nil
		})
	}
	_ = group.Wait() // each error is in its area
	// One that does not answer holds the others' counts back, so it must be among the few that are named.
	silent := slices.DeleteFunc(slices.Clone(waits), func(a Area) bool { return a.Cause != NoReply })
	return append(silent, slices.DeleteFunc(waits, func(a Area) bool { return a.Cause == NoReply })...)
}

// holdups is empty for an office that waits for nobody, or does not say.
func (r *Reader) holdups(ctx context.Context, here key) ([]holdup, error) {
	office := &r.m.Offices[here.office]
	if office.Municipal() {
		return nil, nil
	}
	r.seals.start(here) // so that a silent office costs one wait
	r.glances.start(key{office: here.office})
	fillings, err := r.fillings.get(ctx, here)
	var mayBeOpen []string // while there are any, its other children only wait for those
	if o, _ := r.glances.get(ctx, key{office: here.office}); o != nil {
		mayBeOpen = cmp.Or(o.Says(r.m.Referenda[here.referendum].ID), &api.ReferendumStatus{}).MayBeOpen
	}
	found := make([][]holdup, len(fillings))
	var group errgroup.Group
	group.SetLimit(readAtOnce)
	for slot, f := range fillings {
		if !f.Empty() || mayBeOpen != nil && !slices.Contains(mayBeOpen, r.m.Offices[office.Children[slot]].ID) {
			continue
		}
		group.Go(func() error {
			child := office.Children[slot]
			below, err := r.holdups(ctx, key{here.referendum, child})
			if found[slot] = below; len(below) == 0 {
				found[slot] = []holdup{{child, !r.m.Offices[child].Municipal() && err == nil}}
			}
			return nil
		})
	}
	_ = group.Wait() // an office that does not say is a holdup itself
	return slices.Concat(found...), err
}

// findDelays asks a result's office, and the municipal ones that it names, how they stand. Of those
// that it waits for, it asks the ones that are shown.
func (r *Reader) findDelays(ctx context.Context, referendum int, result *Result) {
	areas := []*Area{&result.Office}
	for i := range figure.FirstOf(result.WaitsFor).Items {
		areas = append(areas, &result.WaitsFor[i])
	}
	var asking sync.WaitGroup
	for _, a := range areas {
		if office, _ := r.m.OfficeIndex(a.ID); a.municipal || a == &result.Office && a.State == NotSealed {
			asking.Go(func() {
				if o, err := r.glances.get(ctx, key{office: office}); err == nil {
					r.noteStanding(a, o, referendum, result)
				}
			})
		}
	}
	asking.Wait()
}

func (r *Reader) noteStanding(a *Area, o *monitor.Office, referendum int, result *Result) {
	said := o.Says(result.Referendum.ID)
	if said != nil {
		a.PaperUntil, a.Embargoed = said.PaperCloses, said.Embargoed
	}
	if !a.municipal {
		if said != nil {
			a.ExtendedUntil = result.Referendum.later(a.ExtendedUntil, said.Closes)
			for _, closes := range said.Extended {
				a.ExtendedBeneath = result.Referendum.later(a.ExtendedBeneath, closes)
			}
		}
		return
	}
	hours := o.Hours[referendum]
	a.ExtendedUntil = result.Referendum.later(a.ExtendedUntil, hours.Closes)
	a.hoursKnown = a.hoursKnown || hours.Heard || hours.Closed
	// An office that says "not sealed" has answered, so a glance that heard nobody shows only a slow line.
	a.Stopped = o.Stopped() && o.Heard() && a.State == NotSealed && result.at.Before(hours.Closes)
	if said != nil {
		a.withdrawn = said.Withdrawn
		for _, holder := range r.m.Recorders(o.Index) {
			if listed := &r.m.Offices[holder]; slices.Contains(said.Holders, listed.ID) {
				a.Holders = append(a.Holders, Holder{listed.ID, listed.Name})
			}
		}
	}
}

package results

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"referendum/internal/base/figure"
	"referendum/internal/officials/monitor"
)

// waitsFor follows the empty slots of an office down to the offices that are
// the cause, and lists the largest first.
func (r *Reader) waitsFor(ctx context.Context, here key) []Area {
	waits, _ := r.holdups(ctx, here)
	slices.SortStableFunc(waits, func(a, b Area) int { return cmp.Compare(b.Electorate, a.Electorate) })
	return waits
}

// holdups is empty for an office that waits for nobody, or does not say.
func (r *Reader) holdups(ctx context.Context, here key) ([]Area, error) {
	office := &r.m.Offices[here.office]
	if office.Municipal() {
		return nil, nil
	}
	fillings, err := r.fillings.get(ctx, here)
	found := make([][]Area, len(fillings))
	var group errgroup.Group
	group.SetLimit(readAtOnce)
	for slot, f := range fillings {
		if !f.Empty() {
			continue
		}
		group.Go(func() error {
			child := office.Children[slot]
			below, err := r.holdups(ctx, key{here.referendum, child})
			if found[slot] = below; len(below) == 0 {
				a := r.absent(child, err)
				a.hoursKnown = !a.municipal && err == nil // all beneath it have ended
				found[slot] = []Area{a}
			}
			return nil
		})
	}
	_ = group.Wait() // each error is in its area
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
	if !a.municipal { // which names a time only if it was extended as a whole
		if said := o.Says(result.Referendum.ID); said != nil && said.Closes.After(result.Referendum.Closes) {
			a.ExtendedUntil = said.Closes
		}
		return
	}
	hours := o.Hours[referendum]
	if hours.Closes.After(result.Referendum.Closes) {
		a.ExtendedUntil = hours.Closes
	}
	a.hoursKnown = hours.Heard || hours.Closed
	a.Stopped = o.Health == monitor.Down && a.State == NotSealed && result.at.Before(hours.Closes)
	if said := o.Says(result.Referendum.ID); said != nil {
		for _, holder := range r.m.Holders(o.Index) {
			if listed := &r.m.Offices[holder]; slices.Contains(said.Holders, listed.ID) {
				a.Holders = append(a.Holders, Holder{listed.ID, listed.Name})
			}
		}
	}
}

package results

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"referendum/internal/base/figure"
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
	fillings, err := r.fillings.start(here).wait(ctx)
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
				found[slot] = []Area{r.absent(child, err)}
			}
			return nil
		})
	}
	_ = group.Wait() // each error is in its area
	return slices.Concat(found...), err
}

// findDelays asks the municipal offices that a result names whether voting was extended
// there, or they wait for holders. Of those that it waits for, it asks the ones that are shown.
func (r *Reader) findDelays(ctx context.Context, referendum int, result *Result) {
	areas := []*Area{&result.Office}
	for i := range figure.FirstOf(result.WaitsFor).Items {
		areas = append(areas, &result.WaitsFor[i])
	}
	var asking sync.WaitGroup
	for _, a := range areas {
		if office, _ := r.m.OfficeIndex(a.ID); r.m.Offices[office].Municipal() {
			asking.Go(func() {
				standing, _ := r.standing.start(key{referendum, office}).wait(ctx)
				if standing.Closes.After(result.Referendum.Closes) {
					a.ExtendedUntil = standing.Closes
				}
				for _, holder := range r.m.Holders(office) {
					if o := &r.m.Offices[holder]; slices.Contains(standing.Holders, o.ID) {
						a.Holders = append(a.Holders, Holder{o.ID, o.Name})
					}
				}
			})
		}
	}
	asking.Wait()
}

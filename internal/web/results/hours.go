package results

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"referendum/record"
)

// askParentsForHours adds what their parents know of the extensions of those areas that have not ended.
// Every extension is logged by all offices above, so a parent also speaks for a child that is silent.
func (r *Reader) askParentsForHours(ctx context.Context, result *Result, areas []*Area) {
	q := &result.Referendum
	var group errgroup.Group
	group.SetLimit(askAtOnce)
	for _, a := range areas {
		if a.Count != nil || a.declared || a.ID == q.District {
			continue
		}
		group.Go(func() error {
			office, _ := r.m.OfficeIndex(a.Parent)
			parent, err := r.glances.get(ctx, key{office: office})
			if err != nil {
				return err
			}
			switch said := parent.Says(q.ID); {
			case said == nil:
			case a.municipal:
				a.ExtendedUntil = q.later(a.ExtendedUntil, said.Extended[a.ID])
			default:
				a.ExtendedBeneath = q.later(a.ExtendedBeneath, said.Extended[a.ID])
			}
			return nil
		})
	}
	_ = group.Wait() // a glance fails only once the reader has gone
}

// askDistrictForHours learns when the last poll closes in any branch, since every count waits for that.
func (r *Reader) askDistrictForHours(ctx context.Context, result *Result) {
	if result.Office.ID == result.Referendum.District || !result.mayBeOpen() {
		return
	}
	if district, err := r.glances.get(ctx, key{office: result.question().District}); err == nil {
		result.lastPoll = district.Says(result.Referendum.ID).LastPoll()
	}
}

// later returns the later of a known extension and a closing time that was named. It is zero if neither is an extension.
func (q *Referendum) later(known, named time.Time) time.Time {
	if named.After(known) && named.After(q.Closes) {
		return named
	}
	return known
}

// mayBeOpen reports whether voting has begun, and an extension could reach until now.
func (r *Result) mayBeOpen() bool {
	return !r.at.Before(r.Referendum.Opens) && r.at.Before(r.Referendum.Closes.Add(record.MaxExtension))
}

func pointers(areas []Area) []*Area {
	all := make([]*Area, len(areas))
	for i := range areas {
		all[i] = &areas[i]
	}
	return all
}

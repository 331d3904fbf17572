package audit

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"referendum/api"
	"referendum/api/remote"
	"referendum/federation"
	"referendum/record"
)

// sealReaders is how many offices are asked for their seals at once.
const sealReaders = 64

type fetchedSeal struct {
	seal *record.SignedSeal
	err  error
}

// fetchSeals reads the seals of the given offices and of all above them. Their answers
// may show that an office has moved which was asked before them.
func (w *walker) fetchSeals(ctx context.Context, offices []int) {
	w.seals = map[place]fetchedSeal{}
	amendments := w.manifest.AmendmentsDigest()
	if w.fetchMissingSeals(ctx, offices); w.manifest.AmendmentsDigest() != amendments {
		w.fetchMissingSeals(ctx, offices)
	}
	for at, own := range w.seals {
		sealOf := func(child int) *record.SignedSeal { return w.seals[place{child, at.referendum}].seal }
		own.seal = own.seal.WithDropped(w.manifest, func(int) []record.Filling { return nil }, sealOf)
		w.seals[at] = own
	}
}

// fetchMissingSeals goes down the tree a level at a time, so that it does not wait
// for an office that a seal above it records as failed.
func (w *walker) fetchMissingSeals(ctx context.Context, offices []int) {
	wanted := map[int]bool{}
	for _, office := range offices {
		for ; office >= 0; office = w.manifest.Offices[office].Parent {
			wanted[office] = true
		}
	}
	for level := []int{w.manifest.Top}; len(level) > 0; {
		level = slices.DeleteFunc(level, func(office int) bool { return !wanted[office] })
		fetched := make([]map[place]fetchedSeal, len(level))
		var readers errgroup.Group
		readers.SetLimit(sealReaders)
		for i, office := range level {
			readers.Go(func() error {
				fetched[i] = w.fetchSealsOf(ctx, office)
				return nil
			})
		}
		_ = readers.Wait() // each error is kept with its place
		var below []int
		for i, office := range level {
			maps.Copy(w.seals, fetched[i])
			below = append(below, w.manifest.Offices[office].Children...)
		}
		level = below
	}
}

// fetchSealsOf asks for every seal, since that one cannot be had says nothing of the others.
// It waits for a dead office once, and never for a seal that no total needs.
func (w *walker) fetchSealsOf(ctx context.Context, office int) map[place]fetchedSeal {
	referenda := w.referendaOf(office)
	fetched := make([]fetchedSeal, len(referenda))
	var hasty sync.WaitGroup
	waited := false
	for i, referendum := range referenda {
		at, own := place{office, referendum}, &fetched[i]
		if *own = w.seals[at]; own.seal != nil {
			continue
		}
		if waited || w.excused(at) {
			hasty.Go(func() { own.seal, own.err = w.readSeal(remote.WithoutPatience(ctx), at) })
			continue
		}
		own.seal, own.err = w.readSeal(ctx, at)
		waited = errors.Is(own.err, api.ErrUnreachable)
	}
	hasty.Wait()
	seals := map[place]fetchedSeal{}
	for i, referendum := range referenda {
		seals[place{office, referendum}] = fetched[i]
	}
	return seals
}

func (w *walker) readSeal(ctx context.Context, at place) (*record.SignedSeal, error) {
	return read(ctx, w, at.office, func(r api.Reader) (*record.SignedSeal, error) { return r.Seal(at.referendum) })
}

// entriesOf returns the number of log entries that an office's seals claim.
func (w *walker) entriesOf(office int) (entries int64) {
	for _, referendum := range w.referendaOf(office) {
		if seal := w.seals[place{office, referendum}].seal; seal != nil && w.manifest.Offices[office].Municipal() {
			entries += int64(min(seal.Size, 2*federation.MaxRoll)) // no true log is longer
		}
	}
	return entries
}

// excused reports whether the totals leave an office out, because it or an
// office above it was recorded as failed.
func (w *walker) excused(at place) bool {
	if at.referendum == noReferendum {
		return !slices.ContainsFunc(w.referendaOf(at.office), func(r int) bool { return !w.excused(place{at.office, r}) })
	}
	for _, above := range w.manifest.Ancestors(at.office) {
		if seal := w.seals[place{above, at.referendum}].seal; seal != nil {
			if _, failed := seal.GapOver(w.manifest, at.office); failed {
				return true
			}
		}
	}
	return false
}

// soundSeals returns the office's seals that were read and pass a check, and records a
// finding for each other.
func (w *walker) soundSeals(office int, check func(*record.SignedSeal) error) (seals []*record.SignedSeal) {
	for _, referendum := range w.referendaOf(office) {
		at := place{office, referendum}
		own := w.seals[at]
		if own.err == nil {
			own.err = check(own.seal)
		}
		if own.err == nil {
			seals = append(seals, own.seal)
			continue
		}
		if w.fail(at, own.err); w.excused(at) && !w.selected(w.manifest.Offices[office].Parent) {
			w.note(at, "no total counts its ballots, since it or an office above was recorded as failed")
		}
	}
	return seals
}

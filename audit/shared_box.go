package audit

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"referendum/api"
	"referendum/federation"
	"referendum/record"
)

// The public roll does not say where anybody lives, since in a hamlet that would show who has voted. From manifest 6 on, a
// shared box proves by a [federation.Split] how many paper voters each of its towns had. Before that, only their sum can be checked.

func (w *walker) hasSplit(at place) bool {
	return w.manifest.CommitsToTowns(at.office) && !w.manifest.IsTest(at.referendum)
}

// checkSplit takes a finished recount. A split that is absent matters only once a return rests on it.
func (o *municipal) checkSplit(ctx context.Context, c *recount) {
	at := place{o.office, c.seal.Referendum}
	if !o.hasSplit(at) {
		return
	}
	var (
		split *federation.Split
		err   error
	)
	if o.commitments == nil {
		o.commitments, err = read(ctx, o.walker, o.office, api.Reader.TownCommitments)
	}
	if err == nil {
		onPaper := func(index int) bool { return c.entitlements.Cause(index) == record.Paper }
		split, err = read(ctx, o.walker, o.office, func(r api.Reader) (*federation.Split, error) {
			return r.Split(at.referendum, func(s *federation.Split) error { return s.Check(o.commitments, onPaper) })
		})
	}
	if err == nil {
		o.splits.Store(at, split.ByTown)
	} else if !api.Absent(err) {
		o.fail(at, err)
	}
}

// provedSplit returns the paper voters of each town in a box, or nil if those are not known.
func (w *walker) provedSplit(at place) []uint64 {
	stored, _ := w.splits.Load(at)
	byTown, _ := stored.([]uint64)
	return byTown
}

// requireSplits makes sure that no box has escaped the check of its returns by showing no split.
func (a auditor) requireSplits(seal *record.Seal, inForce *record.Book) error {
	for _, f := range inForce.Filings() {
		if f.Return == nil {
			continue
		}
		box := place{f.Return.Town.Office, seal.Referendum}
		if register, known := a.register(box); known && a.hasSplit(box) && register.ByTown == nil && !a.excused(box) {
			return fmt.Errorf("%w: %s shows no true split of its paper voters among its towns, so the return of %s cannot be checked",
				api.ErrUnreachable, a.manifest.Offices[box.office].ID, f.Return.Town.ID(a.manifest))
		}
	}
	return nil
}

// copySplit keeps the split that most replicas show. Only a recount can tell a false one, and one liar must not spoil an archive.
func (c copier) copySplit(ctx context.Context, at place) {
	if !c.hasSplit(at) {
		return
	}
	var mu sync.Mutex
	shown, most := map[string]int{}, 0
	count := func(s *federation.Split) error {
		mu.Lock()
		defer mu.Unlock()
		encoded := string(s.Encode())
		shown[encoded]++
		most = max(most, shown[encoded])
		return nil
	}
	isCommonest := func(s *federation.Split) error {
		if shown[string(s.Encode())] < most {
			return errors.New("most replicas show another split")
		}
		return nil
	}
	if replicas, running := c.source.(*mirror).from.(replicated); running {
		replicas.ReadEach(ctx, at.office, func(r api.Reader) error {
			_, err := r.Split(at.referendum, count)
			return err
		})
	}
	_, err := read(ctx, c.walker, at.office, api.Reader.TownCommitments)
	if err == nil {
		_, err = read(ctx, c.walker, at.office, func(r api.Reader) (*federation.Split, error) { return r.Split(at.referendum, isCommonest) })
	}
	if err != nil {
		c.fail(at, err)
	}
}

// noteSharedBoxes names the towns whose returns could be held only to the paper voters of their whole ballot box.
func (a auditor) noteSharedBoxes(at place, inForce *record.Book) {
	towns := map[int][]string{}
	for _, f := range inForce.Filings() {
		r := f.Return
		if r == nil || len(a.manifest.Offices[r.Town.Office].Places) == 0 || !a.manifest.Covers(at.office, r.Town.Office) ||
			a.provedSplit(place{r.Town.Office, at.referendum}) != nil {
			continue
		}
		if id := r.Town.ID(a.manifest); !slices.Contains(towns[r.Town.Office], id) {
			towns[r.Town.Office] = append(towns[r.Town.Office], id)
		}
	}
	for _, office := range slices.Sorted(maps.Keys(towns)) {
		slices.Sort(towns[office])
		a.note(place{office, at.referendum}, "only the sum of this shared box's paper voters can be checked; how many live in %s is the office's word",
			strings.Join(towns[office], ", and in "))
	}
}

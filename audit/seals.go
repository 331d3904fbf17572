package audit

import (
	"context"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"referendum/api"
	"referendum/api/remote"
	"referendum/federation"
	"referendum/merkle"
	"referendum/record"
)

// sealReaders is how many offices are asked for their seals at once.
const sealReaders = 64

type fetchedSeal struct {
	seal *record.SignedSeal
	err  error
}

// fetchSeals reads the seals of the given offices and of all above them. It goes
// down the tree a level at a time, so that it does not wait for an office that a
// seal above it records as failed.
func (a *auditor) fetchSeals(ctx context.Context, offices []int) {
	wanted := map[int]bool{}
	for _, office := range offices {
		for ; office >= 0; office = a.manifest.Offices[office].Parent {
			wanted[office] = true
		}
	}
	a.seals = map[place]fetchedSeal{}
	for level := []int{a.manifest.Top}; len(level) > 0; {
		level = slices.DeleteFunc(level, func(office int) bool { return !wanted[office] })
		fetched := make([]map[place]fetchedSeal, len(level))
		var readers errgroup.Group
		readers.SetLimit(sealReaders)
		for i, office := range level {
			readers.Go(func() error {
				fetched[i] = a.fetchSealsOf(ctx, office)
				return nil
			})
		}
		_ = readers.Wait() // each error is kept with its place
		var below []int
		for i, office := range level {
			maps.Copy(a.seals, fetched[i])
			below = append(below, a.manifest.Offices[office].Children...)
		}
		level = below
	}
}

func (a *auditor) fetchSealsOf(ctx context.Context, office int) map[place]fetchedSeal {
	if a.excused(place{office, noReferendum}) {
		ctx = remote.WithoutPatience(ctx)
	}
	seals := map[place]fetchedSeal{}
	// A dead office is waited for once. But that an archive lacks one seal says
	// nothing of the others.
	_, offline := a.source.(*Archive)
	var last fetchedSeal
	for _, referendum := range a.referendaOf(office) {
		if offline || !errors.Is(last.err, api.ErrUnreachable) {
			last.seal, last.err = a.readSeal(ctx, place{office, referendum})
		}
		seals[place{office, referendum}] = last
	}
	return seals
}

func (a *auditor) readSeal(ctx context.Context, at place) (*record.SignedSeal, error) {
	return read(ctx, a, at.office, func(r api.Reader) (*record.SignedSeal, error) { return r.Seal(at.referendum) })
}

// entriesOf returns the number of log entries that an office's seals claim.
func (a *auditor) entriesOf(office int) (entries int64) {
	for _, referendum := range a.referendaOf(office) {
		if seal := a.seals[place{office, referendum}].seal; seal != nil && a.manifest.Offices[office].Municipal() {
			entries += int64(min(seal.Size, 2*federation.MaxRoll)) // no true log is longer
		}
	}
	return entries
}

// excused reports whether the totals leave an office out, because it or an
// office above it was recorded as failed.
func (a *auditor) excused(at place) bool {
	if at.referendum == noReferendum {
		return !slices.ContainsFunc(a.referendaOf(at.office), func(r int) bool { return !a.excused(place{at.office, r}) })
	}
	for _, above := range a.manifest.Ancestors(at.office) {
		if seal := a.seals[place{above, at.referendum}].seal; seal != nil {
			if _, failed := seal.GapOver(a.manifest, at.office); failed {
				return true
			}
		}
	}
	return false
}

// soundSeals returns the office's seals that are the very ones that its parent
// counted, and records a finding for each other.
func (a *auditor) soundSeals(office int) (seals []*record.SignedSeal) {
	for _, referendum := range a.referendaOf(office) {
		at := place{office, referendum}
		own := a.seals[at]
		if own.err == nil && !a.shallow {
			own.err = a.checkCounted(own.seal)
		}
		if own.err != nil {
			a.fail(at, own.err)
			continue
		}
		seals = append(seals, own.seal)
	}
	return seals
}

func (a *auditor) checkCounted(seal *record.SignedSeal) error {
	office := &a.manifest.Offices[seal.Office]
	if seal.Office == a.manifest.Referenda[seal.Referendum].District {
		return nil
	}
	above := a.seals[place{office.Parent, seal.Referendum}]
	parent := above.seal
	if parent == nil {
		if !a.selected(office.Parent) { // else it is a finding at the parent
			a.note(place{seal.Office, seal.Referendum}, "not compared with its parent's seal: %v", above.err)
		}
		return nil
	}
	if slot, _ := parent.Slot(seal.Office); slot.Failed {
		return nil
	}
	if err := parent.CheckChild(a.manifest, seal); err != nil {
		return invalidError{err}
	}
	return nil
}

func (a *auditor) checkParent(ctx context.Context, office int) {
	for _, seal := range a.soundSeals(office) {
		a.settle(seal, errors.Join(a.checkSlots(ctx, seal), a.checkConflicts(ctx, seal), a.checkSigned(ctx, seal, nil)))
	}
}

// checkSlots adds up the children's signed seals again. The manifest, not the
// parent, says who the children are, so each counts exactly once.
func (a *auditor) checkSlots(ctx context.Context, seal *record.SignedSeal) error {
	fillings, err := read(ctx, a, seal.Office, func(r api.Reader) ([]record.Filling, error) { return r.SealedFillings(seal.Seal) })
	if err != nil || a.shallow {
		return err
	}
	again, err := record.Combine(a.manifest, seal.Referendum, seal.Office, fillings)
	if err != nil {
		return invalidError{err}
	}
	if !slices.Equal(again.Text(a.manifest), seal.Statement.Body) {
		return invalid("the total is not the sum of the children's seals")
	}
	for _, f := range fillings {
		if d := f.Declaration; d != nil {
			a.note(place{d.Office, d.Referendum}, "recorded as failed, with an electorate of %d: %q",
				a.manifest.Offices[d.Office].Electorate, d.Reason)
		}
	}
	return nil
}

// checkConflicts judges the seals that came to full slots. They change no
// total, but two seals from one office prove that a majority of it lied.
func (a *auditor) checkConflicts(ctx context.Context, seal *record.SignedSeal) error {
	conflicts, err := read(ctx, a, seal.Office, func(r api.Reader) ([]*record.SignedSeal, error) { return r.Conflicts(seal.Referendum) })
	if err != nil || a.shallow {
		return err
	}
	first := map[int]merkle.Hash{} // by child
	for _, other := range conflicts {
		at := place{other.Office, other.Referendum}
		slot, _ := seal.Slot(other.Office)
		if _, seen := first[other.Office]; !seen {
			first[other.Office] = slot.Hash
			if slot.Failed {
				first[other.Office] = a.lateSeal(ctx, other).Hash
			}
		}
		if hash := first[other.Office]; hash != other.Hash {
			a.fail(at, invalid("signed two different seals: %x and %x", hash[:], other.Hash[:]))
		} else if slot.Failed {
			a.note(at, "sealed %d ballots after it was recorded as failed; no total above counts them", other.Saved())
		}
	}
	return nil
}

// lateSeal returns the seal that an office recorded as failed shows itself, or
// else the one that its parent kept.
func (a *auditor) lateSeal(ctx context.Context, kept *record.SignedSeal) *record.SignedSeal {
	own, err := a.readSeal(remote.WithoutPatience(ctx), place{kept.Office, kept.Referendum})
	if err != nil {
		return kept
	}
	return own
}

package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"referendum/api"
	"referendum/api/remote"
	"referendum/merkle"
	"referendum/record"
)

// This file judges how seals add up.

const noTotalCounts = "no total counts its %d ballots, since it or an office above was recorded as failed"

// checkCounted makes sure that a seal is the very one that its parent counted.
func (a auditor) checkCounted(seal *record.SignedSeal) error {
	office := &a.manifest.Offices[seal.Office]
	if seal.Office == a.manifest.Referenda[seal.Referendum].District {
		return nil
	}
	if at := (place{seal.Office, seal.Referendum}); a.excused(at) && !a.selected(office.Parent) { // else the notes of those above say so
		a.note(at, noTotalCounts, seal.Saved())
	}
	return a.checkInParent(seal)
}

// checkInParent compares a seal with its slot in its parent's, unless that has recorded it as failed.
func (a auditor) checkInParent(seal *record.SignedSeal) error {
	parent := a.seals[place{a.manifest.Offices[seal.Office].Parent, seal.Referendum}].seal
	if parent == nil {
		return nil // which is a finding at the parent, or checkAbove's
	}
	if slot, _ := parent.Slot(seal.Office); slot.Failed {
		return nil
	}
	if err := parent.CheckChild(a.manifest, seal); err != nil {
		return invalidError{err}
	}
	return nil
}

// checkAbove judges the seals above a part, which the walk reads and does not visit. The part's top is
// compared with its parent's, so that one must be had. Of the others it is enough that none is wrong.
func (w *walker) checkAbove(at place, unsealedParent func(at place) error) {
	parent := w.manifest.Offices[at.office].Parent
	for _, office := range w.manifest.Ancestors(at.office) {
		above := place{office, at.referendum}
		err := w.seals[above].err
		if office == parent && errors.Is(err, api.ErrNotSealed) && unsealedParent != nil {
			err = unsealedParent(at)
		}
		switch {
		case err == nil || w.selected(office):
		case office == parent || kindOf(err) <= Altered:
			w.fail(above, err)
		case kindOf(err) == Unreachable:
			w.note(at, "it is not known whether %s has recorded a failure above it: %v", w.manifest.Offices[office].ID, err)
		}
	}
}

// checkSlot compares a seal with its slot, at a parent that still waits for other children.
func (a auditor) checkSlot(ctx context.Context, at place) error {
	parent, own := a.manifest.Offices[at.office].Parent, a.seals[at].seal
	slot, _ := a.manifest.Offices[parent].Slot(at.office)
	filling, err := read(ctx, a.walker, parent, func(r api.Reader) (record.Filling, error) {
		fillings, err := r.Fillings(at.referendum)
		if err == nil && fillings[slot].Empty() {
			err = api.ErrNotSealed
		}
		if err != nil {
			return record.Filling{}, err
		}
		return fillings[slot], nil
	})
	switch {
	case err != nil:
		return err
	case filling.Seal == nil:
		a.note(at, noTotalCounts, own.Saved())
	case filling.Seal.Hash != own.Hash:
		a.fail(at, invalid("signed two different seals: %x and %x", own.Hash[:], filling.Seal.Hash[:]))
	}
	return nil
}

func (a auditor) visitTop(ctx context.Context, at place) {
	a.checkAbove(at, func(at place) error { return a.checkSlot(ctx, at) })
	for _, office := range a.manifest.Ancestors(at.office) {
		above := place{office, at.referendum}
		if seal := a.seals[above].seal; seal != nil && !a.selected(office) {
			if err := a.checkInParent(seal); err != nil {
				a.fail(above, err)
			}
		}
	}
}

// conflicts returns the seals that came to a parent's full slots.
func (w *walker) conflicts(ctx context.Context, seal *record.SignedSeal) ([]*record.SignedSeal, error) {
	return readFullest(ctx, w, seal.Office, func(r api.Reader) ([]*record.SignedSeal, error) { return r.Conflicts(seal.Referendum) },
		func(seals []*record.SignedSeal) int {
			different := map[merkle.Hash]bool{}
			for _, s := range seals {
				different[s.Hash] = true
			}
			return len(different)
		})
}

func (a auditor) visitParent(ctx context.Context, office int) {
	for _, seal := range a.soundSeals(office, a.checkCounted) {
		a.settle(seal, errors.Join(a.checkSlots(ctx, seal), a.checkConflicts(ctx, seal), a.checkSigned(ctx, seal, nil)))
	}
}

// stampedFillings reads a sealed parent's slots. The seal covers no declaration's stamp, so a copy with a false one is a damaged copy.
func stampedFillings(seal *record.SignedSeal) func(api.Reader) ([]record.Filling, error) {
	return func(r api.Reader) ([]record.Filling, error) {
		fillings, err := r.SealedFillings(seal.Seal)
		for _, f := range fillings {
			if d := f.Declaration; d != nil && d.NeedsStamp(r.Manifest, seal.Office) {
				if _, err := d.Stamped(r.Manifest, seal.Office, nil); err != nil {
					return nil, fmt.Errorf("the declaration in the slot of %s: %w", r.Manifest.Offices[d.Office].ID, err)
				}
			}
		}
		return fillings, err
	}
}

// checkSlots adds up the children's signed seals again. The manifest, not the
// parent, says who the children are, so each counts exactly once.
func (a auditor) checkSlots(ctx context.Context, seal *record.SignedSeal) error {
	fillings, err := read(ctx, a.walker, seal.Office, stampedFillings(seal))
	if err != nil {
		return err
	}
	again, err := record.Combine(a.manifest, seal.Referendum, seal.Office, fillings, seal.WithdrawnAt...)
	if err != nil {
		return invalidError{err}
	}
	if !slices.Equal(again.Text(a.manifest), seal.Statement.Body) {
		return invalid("the total is not the sum of the children's seals")
	}
	for _, town := range seal.WithdrawnAt {
		if _, failed := seal.GapOver(a.manifest, town); failed && seal.Office == a.manifest.Referenda[seal.Referendum].District {
			a.note(place{town, seal.Referendum}, "the vote was WITHDRAWN there before it failed, as the offices above it say")
		}
	}
	for _, f := range fillings {
		if d := f.Declaration; d != nil {
			a.checkSigners(place{d.Signers, d.Referendum}, &d.Document)
			a.note(place{d.Office, d.Referendum}, "recorded as failed, with an electorate of %d: %q",
				a.manifest.Electorate(d.Office, d.Referendum), d.Reason)
		}
	}
	return nil
}

// checkConflicts judges the seals that came to full slots. They change no
// total, but two seals from one office prove that a majority of it lied.
func (a auditor) checkConflicts(ctx context.Context, seal *record.SignedSeal) error {
	conflicts, err := a.conflicts(ctx, seal)
	if err != nil {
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
func (a auditor) lateSeal(ctx context.Context, kept *record.SignedSeal) *record.SignedSeal {
	own, err := a.readSeal(remote.WithoutPatience(ctx), place{kept.Office, kept.Referendum})
	if err != nil {
		return kept
	}
	return own
}

package results

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"referendum/federation"
	"referendum/record"
)

// A branch is an office whose children are to be listed.
type branch struct {
	key
	seal    *record.SignedSeal // its own, or nil
	nearest *record.SignedSeal // its own, or else the nearest above it, or nil
	failure *Area              // the nearest recorded failure at or above it, or nil
	lost    bool               // one has failed on the way from the result's office
	depth   Depth
}

// sealSuffices reports whether the children's own seals would add nothing. An older seal does not say where a vote was withdrawn.
func (b branch) sealSuffices(m *federation.Manifest) bool {
	return b.seal != nil && b.depth != Full && (b.seal.Withdrawn == 0 || record.NamesTowns(m))
}

// beneath lists an office's children, and theirs if the depth asks for it.
func (r *Reader) beneath(ctx context.Context, b branch) []Area {
	children := r.m.Offices[b.office].Children
	if len(children) == 0 {
		return nil
	}
	fillings, err := r.slots(ctx, b)
	areas := make([][]Area, len(children))
	var group errgroup.Group
	group.SetLimit(readAtOnce)
	for slot, child := range children {
		group.Go(func() error {
			a, seal := r.child(ctx, b, slot, fillings[slot], err)
			a.lost = b.lost
			if areas[slot] = []Area{a}; b.depth >= Descendants {
				below := branch{key{b.referendum, child}, seal, seal, b.failure, b.lost || a.declared, b.depth}
				if a.declared {
					below.failure = new(r.failed(key{b.referendum, child}, fillings[slot]))
				}
				if seal == nil {
					below.nearest = b.nearest
				}
				areas[slot] = append(areas[slot], r.beneath(ctx, below)...)
			}
			return nil
		})
	}
	_ = group.Wait() // each error is in its area
	return slices.Concat(areas...)
}

// child returns one child's row, and its seal if that is at hand. After the close it
// asks the child itself for a seal that the parent lacks, or is too silent to give.
func (r *Reader) child(ctx context.Context, b branch, slot int, f record.Filling, parentErr error) (Area, *record.SignedSeal) {
	office := r.m.Offices[b.office].Children[slot]
	here, municipal := key{b.referendum, office}, r.m.Offices[office].Municipal()
	if f.Declaration != nil || b.nearest != nil && slices.ContainsFunc(b.nearest.Gaps, func(gap record.Gap) bool { return gap.Office == office }) {
		return r.failedChild(ctx, here, f, b.depth)
	}
	seal, err := f.Seal, parentErr
	switch closed := !time.Now().Before(r.m.Referenda[b.referendum].Closes); {
	case seal != nil || b.sealSuffices(r.m):
	case closed:
		if b.depth >= Descendants && !municipal {
			r.fillings.start(here) // so that a silent child costs one wait
		}
		seal, err = r.seals.get(ctx, here)
	case err != nil && causeOf(err) == NoReply:
		err = nil // and nobody need say so before the close
	}
	count := r.countOf(seal)
	if b.seal != nil {
		sealed := b.seal.Slots[slot]
		if seal == nil || seal.Hash != sealed.Hash {
			seal, count = nil, newCount(r.m, office, sealed.Tally, b.seal.MissingUnder(r.m, office), sealed.Hash)
			count.noteTowns(r.m, b.seal.Seal, office)
		}
	}
	a := r.area(key{b.referendum, office}, count, err, b.failure)
	if b.depth == Full && municipal && count != nil {
		r.findExtensions(ctx, here, seal, &a, b.depth)
	}
	return a, seal
}

// failedChild returns the row of an office that is recorded as failed, and any seal that it has made since.
// The row has no figures, since the parent's never include them, and the rows of a list must add up to those.
// Most such offices are silent and no total needs their word, so not even a patient reader waits long.
func (r *Reader) failedChild(ctx context.Context, here key, f record.Filling, depth Depth) (Area, *record.SignedSeal) {
	if depth >= Descendants && !r.m.Offices[here.office].Municipal() {
		r.fillings.start(here) // so that a silent child costs one wait
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	late, err := r.seals.get(ctx, here)
	a := r.area(here, r.countOf(late), err, new(r.failed(here, f)))
	a.Count, a.declared = nil, true
	return a, late
}

// slots returns a filling for each child, which is empty where the office has
// none or did not say. A seal outranks them: it has a majority's signatures,
// where the choice of fillings is one replica's word.
func (r *Reader) slots(ctx context.Context, b branch) ([]record.Filling, error) {
	fillings := make([]record.Filling, len(r.m.Offices[b.office].Children))
	if b.sealSuffices(r.m) && !slices.ContainsFunc(b.seal.Slots, func(slot record.Slot) bool {
		return slot.Failed || b.depth == Descendants && !r.m.Offices[slot.Office].Municipal()
	}) {
		return fillings, nil // the seal says all that will be shown
	}
	fetched, err := r.fillings.get(ctx, b.key)
	for i, f := range fetched {
		if b.seal == nil || f.Hash() == b.seal.Slots[i].Hash {
			fillings[i] = f
		}
	}
	return fillings, err
}

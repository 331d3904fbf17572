package remote

import (
	"context"
	"slices"

	"referendum/federation"
	"referendum/internal/majority"
	"referendum/merkle"
	"referendum/record"
)

// Each filling of a slot is signed, but not that it is the one which came first, nor that a slot is
// empty. So slots are believed if the parent's seal bears them out, and otherwise from a majority.

// shownSlots are one replica's.
type shownSlots struct {
	fillings []record.Filling
	sealed   bool
}

func (c *Client) slots(ctx context.Context, office, referendum int) (merged []record.Filling, _ error) {
	var all [][]record.Filling
	if err := majority.Once(ctx, c.manifest, office, func(ctx context.Context, id federation.ReplicaID) (shownSlots, error) {
		r := c.reader(ctx, id, 0)
		fillings, err := r.Fillings(referendum)
		if err != nil && ctx.Err() == nil {
			c.noteFailure(id, err)
		}
		if err != nil || slices.ContainsFunc(fillings, record.Filling.Empty) {
			return shownSlots{fillings: fillings}, err
		}
		seal, err := r.Seal(referendum)
		return shownSlots{fillings, err == nil && slices.EqualFunc(fillings, seal.Slots, func(f record.Filling, s record.Slot) bool { return f.Hash() == s.Hash })}, nil
	}).Each(func(_ int, shown shownSlots) (agreed bool) {
		all = append(all, shown.fillings)
		if merged, agreed = merge(all, c.manifest.Offices[office].Majority()); shown.sealed {
			merged = shown.fillings
		}
		return agreed || shown.sealed
	}); err != nil {
		return nil, err
	}
	return merged, nil
}

// merge gives each slot what a majority has in it. Where there is none, a replica that has nothing
// lags, and two that differ show nothing.
func merge(all [][]record.Filling, majority int) (merged []record.Filling, agreed bool) {
	merged, agreed = make([]record.Filling, len(all[0])), true
	for slot := range merged {
		votes := map[merkle.Hash]int{}
		for _, fillings := range all {
			votes[fillings[slot].Hash()]++
		}
		winner := slices.IndexFunc(all, func(fillings []record.Filling) bool { return votes[fillings[slot].Hash()] >= majority })
		if delete(votes, record.Filling{}.Hash()); winner < 0 {
			if agreed = false; len(votes) != 1 {
				continue
			}
			winner = slices.IndexFunc(all, func(fillings []record.Filling) bool { return !fillings[slot].Empty() })
		}
		merged[slot] = all[winner][slot]
	}
	return merged, agreed
}

package remote

import (
	"cmp"
	"context"
	"slices"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/base/fan"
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

func (c *Client) slots(ctx context.Context, office, referendum int) ([]record.Filling, error) {
	ask := question[shownSlots](func(ctx context.Context, id federation.ReplicaID) (shownSlots, error) {
		r := c.reader(ctx, id, 0)
		fillings, err := r.Fillings(referendum)
		if err != nil || slices.ContainsFunc(fillings, record.Filling.Empty) {
			return shownSlots{fillings: fillings}, err
		}
		seal, err := r.Seal(referendum)
		return shownSlots{fillings, err == nil && slices.EqualFunc(fillings, seal.Slots, func(f record.Filling, s record.Slot) bool { return f.Hash() == s.Hash })}, nil
	})
	o := &c.manifest.Offices[office]
	failures := api.NewFailures(c.manifest, office)
	var all [][]record.Filling
	for a := range fan.Once(ctx, len(o.Replicas), ask.at(office)) {
		if a.Err != nil {
			c.noteFailure(federation.ReplicaID{Office: office, Replica: a.From}, a.Err)
			failures.Add(a.From, a.Err)
			continue
		}
		if a.Value.sealed {
			return a.Value.fillings, nil
		}
		all = append(all, a.Value.fillings)
		if merged, agreed := merge(all, o.Majority()); agreed {
			return merged, nil
		}
	}
	if len(all) < o.Majority() {
		return nil, cmp.Or(failures.Err(), ctx.Err())
	}
	merged, _ := merge(all, o.Majority())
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

package ballotbox

import (
	"bytes"
	"fmt"
	"slices"

	"referendum/lodging"
)

// A Cut is a batch of the pool, at the positions from First on. The log alone decides the cuts,
// so every leader asks the holders for the same ones. It never changes, and may be used outside any turn.
type Cut struct {
	Lane, First int

	box     *Box
	lodgers []lodger // in the order of their arrival
}

// Batch returns the cut's members.
func (c *Cut) Batch() lodging.Batch {
	members := make([]lodging.Member, len(c.lodgers))
	for i, g := range c.lodgers {
		members[i] = g.member(c.box.roll)
	}
	slices.SortFunc(members, func(a, b lodging.Member) int { return bytes.Compare(a.Credential[:], b.Credential[:]) })
	return lodging.Batch{First: c.First, Members: members}
}

// Deposits reads the members' deposits from the disk, and returns them in the order of [Cut.Batch].
func (c *Cut) Deposits() (_ []lodging.Parcel, err error) {
	lodgements := make([]lodging.Lodgement, len(c.lodgers))
	var ofEntry []Lodgement
	for i, g := range c.lodgers {
		if i == 0 || g.lodgedBy != c.lodgers[i-1].lodgedBy {
			if ofEntry, err = g.lodgedBy.readEntry(); err != nil {
				return nil, err
			}
		}
		lodgements[i] = ofEntry[g.nth].Lodgement
		lodgements[i].Deposit = slices.Clone(lodgements[i].Deposit) // or it keeps its whole entry
	}
	batch, deposits := lodging.NewBatch(c.First, lodgements)
	if !batch.Equal(c.Batch()) {
		return nil, fmt.Errorf("the log does not have the lodgements that it gave the positions from %d on", c.First)
	}
	return deposits, nil
}

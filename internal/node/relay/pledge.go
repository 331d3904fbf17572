package relay

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"referendum/federation"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
)

// maxVoids bounds the voids that a relay keeps for one office. A voter can have
// any number signed, by asking about runs of an older term that never were.
const maxVoids = 1 << 16

// A pledge binds a relay to one end of a run: the hold, whose key it may give, or
// the void, which it may countersign. Only an office with a liar in it signs both.
type pledge struct {
	void  bool
	proof federation.Statement // by a majority of the office
	// agreed says that no other relay objects, so this one may act on the pledge.
	agreed bool
}

// readPledge checks that a statement is a majority's hold or void of a run.
func readPledge(m *federation.Manifest, run shuffle.RunID, proof federation.Statement) (*pledge, error) {
	switch {
	case bytes.Equal(proof.Body, protocol.VoidBody(run)):
		return &pledge{void: true, proof: proof}, m.CheckMajority(record.PurposeOutcome, proof, nil)
	case bytes.HasPrefix(proof.Body, run[:]):
		return &pledge{proof: proof}, m.CheckMajority(protocol.PurposeHold, proof, nil)
	}
	return nil, errors.New("that is neither the hold nor the void of run " + run.String())
}

// A book holds a relay's pledges for one office. No flood frees the relay from one.
type book struct {
	holds, voids map[shuffle.RunID]*pledge
	maxHolds     int
	// forgotten is the highest id of a void that was dropped to make room. Every
	// run up to it that is not among the holds counts as void.
	forgotten shuffle.RunID
}

// newBook has room for as many holds as the roll has entitlements for, and then
// some. Only a lying majority can sign more.
func newBook(m *federation.Manifest, o *federation.Office) book {
	return book{
		holds: map[shuffle.RunID]*pledge{}, voids: map[shuffle.RunID]*pledge{},
		maxHolds: maxVoids + int(o.RollSize())*len(o.Referenda)/m.Mixing.Floor,
	}
}

func compareRuns(a, b shuffle.RunID) int { return bytes.Compare(a[:], b[:]) }

// take pledges a run as proposed, unless it is pledged already. It returns the pledge
// that stands, or nil for a hold that it cannot take and has no proof against.
func (b *book) take(run shuffle.RunID, proposed *pledge) *pledge {
	switch {
	case b.holds[run] != nil:
		return b.holds[run]
	case b.voids[run] != nil:
		return b.voids[run]
	case proposed.void:
		if len(b.voids) == maxVoids {
			b.forgetOlderVoids()
		}
		b.voids[run] = proposed
	case compareRuns(run, b.forgotten) <= 0 || len(b.holds) == b.maxHolds:
		return nil
	default:
		b.holds[run] = proposed
	}
	return proposed
}

// forgetOlderVoids drops the lower half of the voids. An id starts with its term, so
// voids of earlier terms never reach the runs of the present one.
func (b *book) forgetOlderVoids() {
	older := slices.SortedFunc(maps.Keys(b.voids), compareRuns)[:maxVoids/2]
	for _, run := range older {
		delete(b.voids, run)
	}
	b.forgotten = slices.MaxFunc(append(older, b.forgotten), compareRuns)
}

package keeping

import (
	"referendum/internal/base/smallset"
)

// An Election is what a candidate knows once a majority has voted for it.
//
// Two notes may be written to different keepers, so it is the replicas' logs that carry
// one leader's entries to the next. That works while the voters are sure: they are known
// to have all that they ever acknowledged. A voter that missed a peer at its start is not,
// since it may have lost an entry that only that peer has.
type Election struct {
	Replicas     int
	Voters, Sure smallset.Set
	// Informed holds the voters that heard every peer at their start, or are sure.
	Informed smallset.Set
	// BehindFence says that the candidate's log ends before the term of a fence.
	BehindFence bool
}

func (e Election) isUnanimous() bool { return e.Voters.Len() == e.Replicas }

// readingDepth returns the depth of an election's reading. With one keeper office there is no deep one. But a majority that
// has heard every peer has made up for any one old disk, so it relies on that keeper only if its own office was restored.
func (r Rule) readingDepth(e Election) Depth {
	hasOneKeeper := (r.Panel.Offices() &^ r.LeftOut.InBoth.Offices).Len() == 1
	return DepthFor(e.isUnanimous() || hasOneKeeper && e.Informed.Len() >= majorityOf(e.Replicas))
}

// A Basis is the ground on which a candidate claims its term at the keepers.
type Basis int

const (
	// NoBasis means that the candidate must not claim the term yet.
	NoBasis Basis = iota
	// SureMajority means that the sure voters alone were a majority when it claimed.
	SureMajority
	// Fence means that it relies on a reading of the keepers that hold its claim. No earlier
	// leader can write past those. They remember the term, because a later candidate with no
	// entry from beyond it may have its votes from processes that are gone.
	Fence
)

// BasisFor chooses the ground for a claim, given the keepers that have answered lately.
func (r Rule) BasisFor(e Election, responsive smallset.Set) Basis {
	switch {
	case e.Sure.Len() >= majorityOf(e.Replicas):
		return SureMajority
	case r.IsRead(responsive, r.readingDepth(e)), e.isUnanimous() && r.isEverybody(responsive):
		return Fence
	case !r.LeftOut.HasList:
		// A new office claims before its keepers are set up, and waits for them.
		return Fence
	default:
		// A fence that cannot be finished would keep out every later candidate too.
		return NoBasis
	}
}

// IsElected reports whether the votes count, given the keepers that hold the claim.
// The caller has made sure that none of them knows of a longer log; see [Horizon.IsBeyond].
func (r Rule) IsElected(e Election, basis Basis, holders smallset.Set) bool {
	unanimous := e.isUnanimous()
	switch {
	case !r.IsWritten(holders, DepthFor(unanimous)):
		// A later start could miss this term.
		return false
	case r.IsRead(holders, r.readingDepth(e)):
		// These keepers know of every entry that has counted, and none has named one that this log lacks.
		return true
	case unanimous && r.isEverybody(holders):
		// Some have lost their memory, but nobody is left who could know more, or take an earlier leader's note.
		return true
	case e.BehindFence:
		// The votes, even all of them, may be from processes whose disks were put back. Their successors
		// may have saved entries beyond the fence, which only a reading is certain to show.
		return false
	default:
		// A majority of sure voters shares a replica with each majority that has synced an entry.
		// But machines that they have replaced may still run, so the claim must meet whatever those have saved or could save.
		return basis == SureMajority && r.shutsOutEarlierTerms(holders)
	}
}

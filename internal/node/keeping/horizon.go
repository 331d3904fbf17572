package keeping

import (
	"referendum/internal/node/chain"
	"referendum/internal/node/disklog"
)

// A Horizon is how far an office is known to have come, by the notes that one process has seen.
type Horizon struct {
	Term  uint64     // the highest that anybody has claimed
	Floor chain.Head // the furthest entry that a majority has synced
	Fence uint64     // the last term whose claim was a fence
	// Forked is a term of which a liar has made two chains, or 0. Positions say nothing of which of those has counted.
	Forked uint64
}

// With returns the horizon after a note has been seen.
func (h Horizon) With(n Note) Horizon {
	h.Term = max(h.Term, n.Term)
	if !n.IsClaim() && n.Compare(h.Floor.Position) > 0 {
		h.Floor = n.Head
	}
	return h
}

// WithFence returns the horizon after a keeper has named a fence. Nobody signs a
// fence, so it is believed only up to a term that a majority has signed for.
func (h Horizon) WithFence(term uint64) Horizon {
	h.Fence = max(h.Fence, min(term, h.Term))
	return h
}

// IsBeyond reports whether some log went further than one with the given end.
// That one need not hold the very entry: an entry of a later term rules it out.
// Between two logs that end in a forked term, only a [Mandate] decides.
func (h Horizon) IsBeyond(end disklog.Position) bool {
	if end.Term == h.Forked {
		return end.Term < h.Floor.Term
	}
	return end.Compare(h.Floor.Position) < 0
}

// HasFenceBeyond reports whether a log with the given end has no entry from the last fence's term or later.
func (h Horizon) HasFenceBeyond(end disklog.Position) bool { return h.Fence > end.Term }

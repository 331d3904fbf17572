package keeper

import (
	"cmp"
	"slices"

	"referendum/internal/base/smallset"
	"referendum/internal/node/uplink"
	"referendum/internal/timing"
)

// An entry counts once a quorum of keepers has it. Where links are short, each further copy only holds up that quorum's.
// So all keepers but that quorum and a little slack get only what their budgets allow,
// whether they have been away or have merely fallen behind.

// isShort reports whether a keeper lacks entries that its links have no room for, or that a peer is bringing it.
func (f *Feeder) isShort(l *line) bool {
	return l.placed && l.sent.Index < l.goal.Note.Index && (l.hasSource || l.budget.Piece(f.host.Now()) != uplink.Unlimited)
}

// isPaced reports whether a keeper's next piece must give way to other traffic.
func (f *Feeder) isPaced(l *line) bool { return l.isSpare && f.isShort(l) }

// chooseSpares finds as many keepers as entries can count without. It tries those first that are of least use:
// one whose piece has long been stuck, then the furthest behind, and among equals one with a queue.
// So the same keepers stay in the quorum for as long as they keep up.
func (f *Feeder) chooseSpares() {
	isAnyShort := false
	for i := range f.lines {
		isAnyShort = isAnyShort || f.isShort(&f.lines[i])
	}
	if !isAnyShort {
		return
	}
	order := make([]int, len(f.lines))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(f.useOf(a), f.useOf(b)) })
	var spares smallset.Set
	countsWithout := f.quorum()
	for _, i := range order {
		l, more := &f.lines[i], spares.With(i, true)
		if l.isSpare = countsWithout(more) && (l.refilling || f.leavesSlack(countsWithout, more)); l.isSpare {
			spares = more
		}
	}
}

// leavesSlack reports whether entries would count without some keepers and any one more. A spare falls
// ever further behind, so without that slack one slow keeper would hold the office up until a spare had caught up.
func (f *Feeder) leavesSlack(countsWithout func(smallset.Set) bool, spares smallset.Set) bool {
	for i := range f.lines {
		if !spares.Has(i) && !countsWithout(spares.With(i, true)) {
			return false
		}
	}
	return true
}

func (f *Feeder) useOf(keeper int) uint64 {
	switch l := &f.lines[keeper]; {
	case !l.isIdle() && f.Stalled(keeper) > timing.KeeperLag:
		return 0
	case l.queued:
		return 2 * l.has.Index
	default:
		return 2*l.has.Index + 1
	}
}

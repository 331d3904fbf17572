package line

import (
	"maps"
	"slices"

	"referendum/internal/node/municipal/door"
	"referendum/internal/timing"
)

// This file has the voters of a door that has failed. It cannot say whether their packets stopped with
// it, so they have a way back in which to show that they did not, as an earlier leader's line has.

// orphan gives up on the voters at a door. They will be back by another.
func (l *Line) orphan(at int) {
	for _, v := range l.connectedVoters() {
		if v.door != at {
			continue
		}
		v.orphaned = true
		l.expect(timing.Regather)
		l.await(v, timing.WayBack(timing.Unnoticed, l.breadth()))
		if l.hasReasonToReturn(v.index) {
			l.blackout.orphans.lose(v.index, true, l.Host.Now())
		}
		l.note(door.Restart, nil, v) // in case the door is alive after all
		l.leave(v)
	}
}

// orphanSilent does so at the doors that have said nothing since they were asked about a last call. Their
// links may take longer to break than the office takes to close.
func (l *Line) orphanSilent() {
	for at, since := range l.hours.silent {
		if since != 0 && l.Host.Now()-since >= timing.Unheard {
			l.hours.silent[at] = 0
			l.orphan(at)
		}
	}
}

// missOrphans counts them as lost, unless half are back in time.
func (l *Line) missOrphans() {
	b, orphans := &l.blackout, l.blackout.orphans
	if !orphans.any() {
		return
	}
	if wait := orphans.last + timing.WayBack(timing.Unnoticed, l.breadth()) - l.Host.Now(); wait > 0 {
		l.wakeIn(wait)
		return
	}
	for _, index := range slices.Sorted(maps.Keys(orphans.lost)) {
		l.countLoss(index, true)
	}
	b.missing.first = min(b.missing.first, orphans.first-timing.Unheard) // a link is slower to break than a voter's connection
	for _, index := range slices.Sorted(maps.Keys(orphans.heard)) {
		b.missing.hear(index, false)
	}
	b.orphans = missing{}
}

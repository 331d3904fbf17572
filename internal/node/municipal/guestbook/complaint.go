package guestbook

import (
	"referendum/federation"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/municipal/door"
)

// This file is a follower's part: it hands missing joins in, and complains of a leader that ignores them.

// patience is how often a join is handed to one leader before a follower complains of it.
const patience = 5

// handIn sends joins to the leader. The other followers get them too, so that they can see for themselves whether it logs them.
func (b *Book) handIn(joins []*join) {
	some, owed, isIgnored := make([]ballotbox.Waiter, len(joins)), b.owed(), false
	for i, j := range joins {
		if some[i] = j.Waiter; j.Lanes&owed != 0 {
			j.ignored++
			isIgnored = isIgnored || j.ignored > patience
		}
	}
	b.tellOthers(door.Note{Kind: door.Unlogged, Body: ballotbox.WaitersEntry(some)})
	if isIgnored {
		b.complain()
	}
}

// owed returns the lanes in which an honest leader is sure to get a genuine join into the log. After the closing
// time it may have shut the doors. Before manifest 6 a voter's own requests can push each other out of the log.
func (b *Book) owed() (lanes federation.Lanes) {
	if b.Signer.Manifest().Version < federation.LineageVersion {
		return 0
	}
	for lane := range b.office.Lanes().All() {
		if b.Clock().Before(b.Box.Closes(lane)) {
			lanes |= federation.Lane(lane)
		}
	}
	return lanes
}

// complain ends the leader's term if a majority has complained lately. One replica alone may only have a bad link.
func (b *Book) complain() {
	b.tellOthers(door.Note{Kind: door.Complaint})
	agreeing := 1
	for _, at := range b.complaints {
		if b.Host.Now()-at <= patience*lookEvery {
			agreeing++
		}
	}
	if agreeing >= b.office.Majority() {
		b.Host.Log().Error("the leader keeps voters' joins out of the log, and is replaced", "leader", b.leader)
		b.Log.Unseat()
	}
}

func (b *Book) tellOthers(note door.Note) {
	for to := range b.office.Replicas {
		if to != b.Signer.ID().Replica {
			b.Outbox.Add(to, note)
		}
	}
}

// Package guestbook keeps the joins that a replica has seen and that its office's log still lacks.
//
// A seal lists the voters who asked in time and were not served, and takes them from the log. A leader
// logs each join as it gets it, but it may fail first, or lie. So each replica also writes down the joins
// of its own door, before the voter gets a ticket, and hands them in until the log has them. The
// followers replace a leader that will not log them. A [Book] runs in host turns.
package guestbook

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/municipal/door"
	"referendum/internal/node/replica"
	"referendum/internal/timing"
)

const (
	// handInEvery is how long a join waits before it is handed in, and then between the repeats. Nearly all are logged sooner.
	handInEvery = timing.QueuedEvery
	// patience is how often a join is handed to one leader before a follower may complain of it.
	patience = 5
	// mostAtOnce bounds the joins of one note, whose signatures the receiver checks in one turn.
	mostAtOnce = 512
)

// A Log is what a Book needs of its replica.
type Log interface {
	ProposeUnhurried(entry []byte) error
	// Progress returns the index of the last entry that the replica has applied, and of the last that it has.
	Progress() (applied, last uint64)
	// Unseat ends the leader's term.
	Unseat()
}

// Config is what a Book works with.
type Config struct {
	Host   host.Host
	Signer *federation.Signer
	Roll   *federation.Roll
	Box    *ballotbox.Box
	Log    Log
	Outbox *door.Outbox
	// Proposed returns the lanes for which this replica, as the leader, has proposed a voter's request or another genuine one.
	Proposed func(voter int, request federation.Request) federation.Lanes
}

// A Book is one replica's record of joins.
type Book struct {
	Config
	file   *file
	office *federation.Office

	joins  []*join                  // oldest first
	lanes  map[int]federation.Lanes // all those of a voter's joins, by place on the roll
	lookAt time.Duration
	stop   func() // nil unless a look is due

	leader     int
	term       uint64
	complaints map[int]time.Duration // when each replica last complained of this leader
}

type join struct {
	ballotbox.Waiter
	voter  int
	dueAt  time.Duration // when it is next handed in
	handed int           // how often this leader has been given it
	mark   uint64        // the end of the log when patience with this leader ran out
}

// Enter writes down a genuine join, unless the book or the log has as much. It calls kept once all that has
// been entered is on the disk, or could not be written. That may be at once.
func (b *Book) Enter(w ballotbox.Waiter, kept func()) {
	b.add(w, handInEvery)
	b.file.afterSync(kept)
	b.file.write()
}

// Opened implements door.Book.
func (b *Book) Opened() federation.Lanes { return b.Box.Clock().Opened }

func (b *Book) add(w ballotbox.Waiter, wait time.Duration) {
	if voter, isNew := b.news(w); isNew {
		b.keep(voter, w, wait)
		b.file.append(w)
	}
}

func (b *Book) keep(voter int, w ballotbox.Waiter, wait time.Duration) {
	b.joins = append(b.joins, &join{Waiter: w, voter: voter, dueAt: b.Host.Now() + wait})
	b.lanes[voter] |= w.Lanes
	b.lookIn(wait)
}

// news reports whether a join is for a lane in which neither the book nor the log has its voter.
func (b *Book) news(w ballotbox.Waiter) (voter int, isNew bool) {
	voter, onRoll := b.Roll.Index(w.Request.Credential)
	w.Lanes &^= b.lanes[voter]
	return voter, onRoll && b.Box.Unlogged(voter, w) != 0
}

// Follow names the leader, which is none while the replica is catching up. A new one gets all joins at once.
func (b *Book) Follow(leader int, term uint64) {
	if leader == b.leader && term == b.term {
		return
	}
	b.leader, b.term = leader, term
	clear(b.complaints)
	for _, j := range b.joins {
		j.dueAt, j.handed = 0, 0
	}
	if len(b.joins) > 0 {
		b.lookIn(0)
	}
}

// Note takes another replica's door.Unlogged or door.Complaint.
func (b *Book) Note(term uint64, from int, note door.Note) {
	switch {
	case from >= len(b.office.Replicas):
	case note.Kind == door.Complaint && term == b.term:
		b.complaints[from] = b.Host.Now()
	case note.Kind == door.Unlogged:
		some := ballotbox.ParseWaiters(note.Body)
		some = slices.DeleteFunc(some[:min(len(some), mostAtOnce)], func(w ballotbox.Waiter) bool {
			_, isNew := b.news(w)
			return !isNew
		})
		for _, w := range b.Box.Genuine(some) {
			b.add(w, 0)
		}
		b.file.write()
	}
}

func (b *Book) lookIn(wait time.Duration) {
	at := b.Host.Now() + wait
	if b.stop != nil {
		if b.lookAt <= at {
			return
		}
		b.stop()
	}
	b.lookAt, b.stop = at, b.Host.After(wait, b.look)
}

// look forgets the joins that the log has, and hands in the others that are due.
func (b *Book) look() {
	if b.stop = nil; b.leader == replica.NoLeader {
		return
	}
	b.forgetLogged()
	if len(b.joins) == 0 {
		b.file.empty()
		return
	}
	var due []*join
	for _, j := range b.joins {
		if j.dueAt <= b.Host.Now() && len(due) < mostAtOnce {
			j.dueAt, due = b.Host.Now()+handInEvery, append(due, j)
		}
	}
	if b.leader == b.Signer.ID().Replica {
		b.propose(due)
	} else if len(due) > 0 {
		b.handIn(due)
	}
	if len(due) == mostAtOnce {
		b.lookIn(timing.Slack)
	}
	b.lookIn(handInEvery)
}

func (b *Book) forgetLogged() {
	clear(b.lanes)
	b.joins = slices.DeleteFunc(b.joins, func(j *join) bool {
		j.Lanes = b.Box.Unlogged(j.voter, j.Waiter)
		if j.Lanes != 0 {
			b.lanes[j.voter] |= j.Lanes
		}
		return j.Lanes == 0
	})
}

// propose logs those of some joins that this leader has not proposed yet.
func (b *Book) propose(joins []*join) {
	joins = slices.DeleteFunc(joins, func(j *join) bool { return j.handed > 0 || j.Lanes&^b.Proposed(j.voter, j.Request) == 0 })
	if len(joins) > 0 && b.Log.ProposeUnhurried(entryOf(joins)) == nil {
		for _, j := range joins {
			j.handed++
		}
	}
}

// handIn sends joins to the leader. The other followers get them too, so that they can see for themselves whether it logs them.
func (b *Book) handIn(joins []*join) {
	b.tellOthers(door.Note{Kind: door.Unlogged, Body: entryOf(joins)})
	applied, last := b.Log.Progress()
	isIgnored := false
	for _, j := range joins {
		if j.handed++; j.handed == patience {
			j.mark = last
		}
		// While the log is stalled, the join may be in one of the entries that wait.
		isIgnored = isIgnored || j.handed > patience && applied >= j.mark
	}
	if isIgnored {
		b.complain()
	}
}

// complain ends the leader's term if a majority has complained lately. One replica alone may only have a bad link.
func (b *Book) complain() {
	b.tellOthers(door.Note{Kind: door.Complaint})
	agreeing := 1
	for _, at := range b.complaints {
		if b.Host.Now()-at <= 2*handInEvery {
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

func entryOf(joins []*join) []byte {
	some := make([]ballotbox.Waiter, len(joins))
	for i, j := range joins {
		some[i] = j.Waiter
	}
	return ballotbox.WaitersEntry(some)
}

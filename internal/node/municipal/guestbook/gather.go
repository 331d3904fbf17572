package guestbook

import (
	"time"

	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/replica"
	"referendum/internal/timing"
)

// This file has the joins of a replica's own door share their way to the other books, and the syncs there. A voter mostly waits
// for company, and not for her ticket. So while joins come close together, each waits for the leader's next sign of life, and leaves
// in its packet. The door's own book is written at once all the same, so a power cut in that time forgets nobody.

// closeTogether is the longest gap after which a join still waits for others.
const closeTogether = 4 * timing.BriskBeat

type gathering struct {
	gathered      []*errand
	leaveAt       time.Duration
	stopGathering func()
	busyUntil     time.Duration
}

// Enter implements door.Book.
func (b *Book) Enter(w ballotbox.Waiter, kept func()) (wait time.Duration) {
	r, now := record{w, b.Clock()}, b.Host.Now()
	if j := b.add(r); j != nil {
		j.isChecked = true
	}
	e := &errand{record: r, kept: kept}
	b.courier.expect(e)
	b.file.afterSync(func() { b.courier.acknowledge(b.Signer.ID().Replica, tagOf(r)) })
	b.file.write()

	isBusy := now < b.busyUntil
	b.gathered, b.busyUntil = append(b.gathered, e), now+closeTogether
	if !isBusy || b.leader == replica.NoLeader {
		b.Hurry()
		return 0
	}
	if b.stopGathering == nil {
		wait = b.Log.UntilBeat()
		b.leaveAt, b.stopGathering = now+wait, b.Host.After(wait, b.Hurry)
	}
	if !b.leads() {
		send(b.Outbox, []record{r}, b.leader) // along with the door's note of her, or the leader would hand her join in itself
	}
	return max(b.leaveAt-now, 0)
}

// Hurry implements door.Book.
func (b *Book) Hurry() {
	if b.stopGathering != nil {
		b.stopGathering()
	}
	b.courier.setOut(b.gathered...)
	b.gathered, b.stopGathering = nil, nil
}

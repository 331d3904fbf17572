package proposer

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/node/replica"
	"referendum/internal/timing"
)

// A follower passes an entry on to the same leader again only after a pause. That grows by half of the time that the entry has
// waited there, within these bounds. Entries can be large, and a leader that is slow to commit them has no use for more copies.
const firstPause, longestPause = 200 * time.Millisecond, 10 * time.Second

// A Backlog keeps checked entries on their way into the log, one for each subject,
// until its replica has applied one on that subject. So a change of leader loses none.
// A leader proposes each once in its term, and tries again soon if its log had no room.
type Backlog[Subject comparable] struct {
	Host    host.Host
	Self    federation.ReplicaID
	Propose func(entry []byte) error

	status   replica.Status
	waiting  []proposal[Subject]
	retrying bool
}

type proposal[Subject comparable] struct {
	subject Subject
	entry   []byte
	term    uint64 // the last in which this replica proposed it

	passedIn       uint64        // the last term in which this replica passed it on, or 0 if it has lost its leader since
	passedAt, next time.Duration // the first time in that term, and the earliest for another
}

func (b *Backlog[Subject]) find(subject Subject) int {
	return slices.IndexFunc(b.waiting, func(p proposal[Subject]) bool { return p.subject == subject })
}

// Has reports whether an entry on a subject is waiting.
func (b *Backlog[Subject]) Has(subject Subject) bool { return b.find(subject) >= 0 }

// Offer keeps an entry unless its subject has one, and sends off whichever it has.
func (b *Backlog[Subject]) Offer(subject Subject, entry []byte) {
	if !b.Has(subject) {
		b.waiting = append(b.waiting, proposal[Subject]{subject: subject, entry: entry})
	}
	b.forward(&b.waiting[b.find(subject)])
}

// Settle forgets a subject.
func (b *Backlog[Subject]) Settle(subject Subject) {
	if i := b.find(subject); i >= 0 {
		b.waiting = slices.Delete(b.waiting, i, i+1)
	}
}

// Changed takes the replica's new status.
func (b *Backlog[Subject]) Changed(status replica.Status) {
	b.status = status
	b.Resend()
}

// Resend sends off again all that is waiting.
func (b *Backlog[Subject]) Resend() {
	for i := range b.waiting {
		b.forward(&b.waiting[i])
	}
}

// forward proposes at the leader, and elsewhere passes on to the leader.
func (b *Backlog[Subject]) forward(p *proposal[Subject]) {
	switch leader := b.status.Leader; {
	case !b.status.Ready || leader == replica.NoLeader:
		p.passedIn = 0
	case leader != b.Self.Replica:
		now := b.Host.Now()
		if p.passedIn != b.status.Term {
			p.passedIn, p.passedAt, p.next = b.status.Term, now, now
		}
		if now >= p.next {
			p.next = now + min(firstPause+(now-p.passedAt)/2, longestPause)
			b.Host.Send(federation.ReplicaID{Office: b.Self.Office, Replica: leader}, host.KindOffer, p.entry)
		}
	case p.term == b.status.Term: // a leader keeps its entry for as long as it keeps its term
	case b.Propose(p.entry) == nil:
		p.term = b.status.Term
	case b.status.Leading && !b.retrying:
		b.retrying = true
		b.Host.After(timing.Tick, func() {
			b.retrying = false
			b.Resend()
		})
	}
}

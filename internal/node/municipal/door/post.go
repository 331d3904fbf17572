package door

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/replica"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/sig"
)

const (
	// burst is how many notes a quiet door takes before it counts as busy. All of a
	// small office's run fits in it.
	burst = 400
	// A large office's door has only a part of its voters, and so is busy at a lower rate of its own.
	soonerBusy = 4
	// maxHeld is the most notes that wait.
	maxHeld = 256
	// fewJoins are checked in the turn itself, in about the time that handing them over would take.
	fewJoins = 4
)

// A post is a busy door's notes to the leader, which wait a moment for each other.
// Its joins are then checked in one batch, and many notes share a message, a
// system call and a turn of the leader.
type post struct {
	gap       time.Duration // between two notes, below which the door is busy
	held      []letter
	busyUntil time.Duration // lies in the past by what is left of a burst
	stop      func()
	checking  bool // earlier notes wait for their signatures, so these do too
}

func newPost(office timing.Office) post {
	gap := timing.BusyGap
	if office.Large {
		gap *= soonerBusy
	}
	return post{gap: gap, busyUntil: -burst * gap, stop: func() {}}
}

// A letter is a note that waits to be posted.
type letter struct {
	Note
	arrival *Arrival // of a join, which gets its body once its signature is checked
}

// tell sends the leader a note, behind all earlier ones.
func (d *Door) tell(l letter) {
	d.held = append(d.held, l)
	now := d.Host.Now()
	d.busyUntil = min(max(d.busyUntil, now-burst*d.gap)+d.gap, now+timing.Linger)
	if d.busyUntil <= now || len(d.held) >= maxHeld {
		d.flush()
	} else if len(d.held) == 1 {
		d.stop = d.Host.After(timing.Linger, d.flush)
	}
}

// flush passes on the notes that wait. The leader never hears of a false join.
// A true one gets its ticket, with or without a leader.
func (d *Door) flush() {
	if d.checking {
		return
	}
	d.stop()
	held, leader, term := d.held, d.leader, d.term
	d.held, d.stop = nil, func() {}
	var arrivals []*Arrival
	for _, l := range held {
		if l.arrival != nil && !l.arrival.checked {
			arrivals = append(arrivals, l.arrival)
		}
	}
	if len(arrivals) <= fewJoins {
		d.pass(held, forgeries(d.Signer, arrivals), leader)
		return
	}
	var forged []*Arrival
	d.checking = true
	d.Host.Work(func() { forged = forgeries(d.Signer, arrivals) }, func() {
		if d.leader != leader || d.term != term {
			leader = replica.NoLeader
		}
		d.checking = false
		d.pass(held, forged, leader)
		d.flush()
	})
}

// forgeries returns the joins that their credentials have not signed.
func forgeries(signer *federation.Signer, arrivals []*Arrival) (forged []*Arrival) {
	m := signer.Manifest()
	var batch sig.Batch
	for _, a := range arrivals {
		request := a.Request(m)
		batch.Add(request.Credential, request.Digest(m, signer.ID().Office), request.Signature)
	}
	for _, position := range batch.Verify() {
		forged = append(forged, arrivals[position])
	}
	return forged
}

func (d *Door) pass(letters []letter, forged []*Arrival, leader int) {
	for _, l := range letters {
		if l.arrival != nil {
			if !d.welcome(l, !slices.Contains(forged, l.arrival)) {
				continue
			}
			l.Body = l.arrival.Encode()
		}
		if leader != replica.NoLeader {
			d.Outbox.Add(leader, l.Note)
		}
	}
}

// welcome answers a join whose signature has been checked, and reports whether its
// voter is still there to be queued.
func (d *Door) welcome(l letter, signed bool) bool {
	g := d.byStay[l.Stays[0]]
	switch {
	case g == nil:
		return false
	case !signed:
		d.hangUp(g, d.signed(protocol.Refusal{Code: protocol.Malformed, Subject: l.arrival.Credential}))
		return false
	}
	d.giveTicket(g, l.arrival)
	return true
}

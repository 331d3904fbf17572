package line

import (
	"bytes"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/node/municipal/door"
	"referendum/internal/timing"
	"referendum/wire"
)

// This file sets aside a doubt that rests on stopped packets, where no further voter comes to end it.
//
// A last voter whose phone loses its signal looks just like the first victim of an outage, and a lost goodbye like a lost
// receipt. But the doors keep the connections of their last finished voters half closed, and can ring those back.
//
// A ring has no data, so its answers cannot show that anybody could vote. A dial begins with packets of the same kind, so they
// show only this: whoever tries will reach a door, and either join or be seen to fail. The invariant follows from that.
// Answers erase nothing, and count only while every device has answered and nobody is seen to try in vain.
// The doubt itself stays as it is, also in the log, until the last punctual voter has had the time to be seen.
//
// A filter that passes old connections' bare packets and no new connection breaks the premise. That is a case of outage-without-a-trace.

// A ringback is one test of the voters' network. Its times are on the host's clock.
type ringback struct {
	stoppedAt time.Duration // when a voter's packets were last found stopped, or zero if there is no test
	began     time.Duration // zero until the doors have been asked
	askedAt   time.Duration
	doors     [federation.MaxServers]host.Ring

	heardAt time.Duration // when the last voter before it was heard
	through int           // how many had got through since the first loss
	failed  int           // how many dials since that voter have come to nothing
}

// dialsOfOneVoter is how many a voter who is kept out makes in her first seconds. She goes on for as long as she stays.
const dialsOfOneVoter = 3

// noteStopped has a new test follow, since earlier answers may be from before that voter's network failed.
func (l *Line) noteStopped() { l.blackout.ringback = ringback{stoppedAt: l.Host.Now()} }

func (r *ringback) name() []byte { return wire.AppendU64(nil, uint64(r.began)) }

// answers returns how many count. Those of voters who have got through since the
// first loss do not, since they say nothing of the network that the missing are on.
func (r *ringback) answers() (answered int) {
	if r.began == 0 || r.failed >= dialsOfOneVoter {
		return 0
	}
	for _, at := range r.doors {
		if at.Silent > 0 {
			return 0
		}
		answered += at.Answered
	}
	return max(answered-r.through, 0)
}

// standingHush and standingMissing return what is left of the two doubts beside those answers.
func (l *Line) standingHush() hush {
	h := l.blackout.hush
	if l.blackout.ringback.answers() > 0 {
		h.weight, h.ofStopped, h.cutOff = h.weight-h.ofStopped, 0, false
	}
	return h
}

func (l *Line) standingMissing() missing {
	return l.blackout.missing.beside(l.blackout.ringback.answers(), l.Signer.ID().Replica)
}

// ringBack runs the test. A connection can be rung only once, so it waits until
// the office has been quiet for so long that all who were cut off have been noticed.
func (l *Line) ringBack() {
	b, now := &l.blackout, l.Host.Now()
	r := &b.ringback
	if r.began == 0 {
		if r.stoppedAt == 0 || !b.missing.out && b.hush.weight < suspectHush {
			return
		}
		if due := max(l.evening.spoke+noticing, r.stoppedAt) + timing.Pulse; now < due {
			l.wakeIn(due - now)
			return
		}
		r.began, r.heardAt, r.through = now, b.hush.since, len(b.missing.through)
	}
	switch {
	case now < r.began+timing.Ringing:
		if now >= r.askedAt+timing.Pulse {
			r.askedAt = now
			l.tellDoors(door.Note{Kind: door.Ring, Body: r.name()})
		}
		l.wakeIn(r.askedAt + timing.Pulse - now)
	case now >= r.began+timing.LongWait && l.calledBy(l.now().Add(-timing.LongWait), l.office.Lanes()&^l.Box.Closed()) == 0:
		// Every punctual voter who stays has dialled since, so later dials are not theirs.
		b.hush, b.missing, *r, l.stale = l.standingHush(), l.standingMissing(), ringback{}, true
	}
}

// takeRung takes a door's count.
func (l *Line) takeRung(from int, body []byte) {
	r := &l.blackout.ringback
	if ring, asked, ok := door.ParseRung(body); ok && r.began != 0 && bytes.Equal(asked, r.name()) {
		l.reweigh(func() { r.doors[from] = ring })
	}
}

// noteFailedDial counts a dial that has come to nothing. One in which the door has seen a packet stay lost is enough by itself.
func (l *Line) noteFailedDial(accepted time.Duration, isStuck bool) {
	if r := &l.blackout.ringback; r.began != 0 && accepted >= r.heardAt {
		l.reweigh(func() {
			if r.failed++; isStuck {
				r.failed += dialsOfOneVoter
			}
		})
	}
}

// reweigh makes a change to the test, and logs it if the answers begin or cease to count.
func (l *Line) reweigh(change func()) {
	r := &l.blackout.ringback
	before := r.answers()
	change()
	switch after := r.answers(); {
	case before == 0 && after > 0:
		l.Host.Log().Info("the devices of voters who had finished have answered, so whoever dials will be seen", "answered", after)
	case before > 0 && after == 0:
		l.Host.Log().Info("dials fail or a device is silent, so the answers of the others count no more", "answered", before)
	}
	l.stale = true
}

package line

import (
	"bytes"
	"time"

	"referendum/federation"
	"referendum/internal/node/municipal/door"
	"referendum/internal/timing"
	"referendum/wire"
)

// This file ends a doubt that rests on stopped packets, where no further voter comes to end it.
//
// A last voter whose phone loses its signal looks just like the first victim of an outage, and a lost goodbye like a lost
// receipt. But the doors keep the connections of their last finished voters half closed, and can ring those back. If their
// devices answer, the voters' network works. That is a fact, and it can only end a doubt: silence changes nothing.
// The interruption stays listed until then and is made up, since the network may only just have come back.
//
// An answer says nothing against voters who have hung up or fallen silent. Nor does it show that the way carries any data,
// so all answers since the last voter was heard are void once a dial has got stuck.

// A ringback is one test of the voters' network. Its times are on the host's clock.
type ringback struct {
	stoppedAt time.Duration // when a voter's packets were last found stopped, or zero if that has been dealt with
	began     time.Duration // zero until the doors have been asked
	askedAt   time.Duration
	doors     [federation.MaxServers]struct{ rung, answered int }
}

// noteStopped has a new test follow, since earlier answers may be from before that voter's network failed.
func (l *Line) noteStopped() { l.blackout.ringback = ringback{stoppedAt: l.Host.Now()} }

func (r *ringback) name() []byte { return wire.AppendU64(nil, uint64(r.began)) }

// ringBack runs the test. A connection can be rung only once, so it waits until
// the office has been quiet for so long that all who were cut off have been noticed.
func (l *Line) ringBack() {
	b, now := &l.blackout, l.Host.Now()
	r := &b.ringback
	if r.stoppedAt == 0 || !b.missing.out && b.hush.weight < suspectHush {
		return
	}
	if r.began == 0 {
		if due := max(l.evening.spoke+noticing, r.stoppedAt) + timing.Pulse; now < due {
			l.wakeIn(due - now)
			return
		}
		r.began = now
	}
	if now >= r.askedAt+timing.Pulse {
		if l.weighAnswers() || now >= r.began+timing.Ringing {
			*r = ringback{}
			return
		}
		r.askedAt = now
		l.tellDoors(door.Note{Kind: door.Ring, Body: r.name()})
	}
	l.wakeIn(r.askedAt + timing.Pulse - now)
}

// takeRung takes a door's count.
func (l *Line) takeRung(from int, body []byte) {
	r := &l.blackout.ringback
	if rung, answered, asked, ok := door.ParseRung(body); ok && r.began != 0 && bytes.Equal(asked, r.name()) {
		r.doors[from].rung, r.doors[from].answered = rung, answered
	}
}

// weighAnswers ends the doubts that the answers so far refute, and reports whether it needs no more.
// They refute none while the silent devices are so many that they could be those of one network.
// Voters who have got through since the first loss may be among those who answer. They say nothing of the network that the missing are on.
func (l *Line) weighAnswers() (done bool) {
	b, rung, answered := &l.blackout, 0, 0
	for _, at := range b.ringback.doors {
		rung, answered = rung+at.rung, answered+at.answered
	}
	rung, answered = rung-len(b.missing.through), answered-len(b.missing.through)
	if b.hush.stuck || answered <= 0 || float64(rung-answered) >= oneNetwork*float64(rung) {
		return false
	}
	b.keepRefuted()
	b.hush.forgetStopped()
	done = b.missing.forgetStopped(answered, l.Host.Now())
	if l.stale = true; done {
		l.Host.Log().Info("the devices of voters who had finished have answered, so their network works", "rung", rung, "answered", answered)
	}
	return done
}

// refuted are the doubts as they stood before answers were weighed against them.
type refuted struct {
	missing   missing
	ofStopped int
	cutOff    bool
}

func (b *blackout) keepRefuted() {
	if b.hush.refuted == nil {
		b.hush.refuted = new(refuted)
	}
	r := b.hush.refuted
	if b.missing.out && b.missing.weight > r.missing.weight {
		r.missing = b.missing
	}
	r.ofStopped, r.cutOff = r.ofStopped+b.hush.ofStopped, r.cutOff || b.hush.cutOff
}

// takeBackAnswers has those doubts stand again.
func (l *Line) takeBackAnswers() {
	b := &l.blackout
	r, h := b.hush.refuted, &b.hush
	if r == nil {
		return
	}
	if r.missing.out && (r.missing.certain || !b.missing.certain) {
		b.missing = r.missing
	}
	l.addToHush(r.ofStopped)
	h.ofStopped, h.cutOff, h.refuted = h.ofStopped+r.ofStopped, h.cutOff || r.cutOff, nil
	l.Host.Log().Info("a dial has got stuck, so the answers of voters' devices show nothing")
}

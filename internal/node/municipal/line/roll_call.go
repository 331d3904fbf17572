package line

import (
	"bytes"
	"math/bits"
	"slices"
	"time"

	"referendum/internal/timing"
	"referendum/protocol"
)

// This file keeps a leader that has been replaced, and has not heard of that, from calling a ballot
// held. Its successor may have withdrawn the ballot, and the old signatures look like new ones.

// A rollCall asks the followers whether this replica still leads. They answer only their own leader.
type rollCall struct {
	led      time.Duration // the last time at which it is known to have
	waiting  []*voter      // who have joined since. Some may be gone
	asked    time.Duration
	body     []byte // of the call under way, if any
	answered uint   // a bit for each replica
	stop     func() // stops its repeats
}

// awaitsRollCall reports whether a voter has to wait for one, and will then be admitted anew.
func (l *Line) awaitsRollCall(v *voter) bool {
	r := &l.dockets.rollCall
	if v.joined <= r.led || l.office.Majority() == 1 {
		return false
	}
	l.become(v, following)
	if r.waiting = append(r.waiting, v); r.body == nil {
		r.asked, r.answered = l.Host.Now(), 1<<l.Signer.ID().Replica
		r.body = protocol.Confirmation{Places: []protocol.Place{{Held: r.asked}}}.Body() // it names no join
		l.callRoll()
	}
	return true
}

func (l *Line) callRoll() {
	r := &l.dockets.rollCall
	r.waiting = slices.DeleteFunc(r.waiting, func(v *voter) bool { return !l.connected(v) })
	l.askToConfirm(r.body)
	r.stop = l.Host.After(timing.RetryAfter, l.callRoll)
}

// takePresent takes a body that a follower has confirmed.
func (l *Line) takePresent(from int, body []byte) {
	r := &l.dockets.rollCall
	if r.body == nil || !bytes.Equal(body, r.body) || from >= len(l.office.Replicas) {
		return
	}
	if r.answered |= 1 << from; bits.OnesCount(r.answered) >= l.office.Majority() {
		voters := r.waiting
		r.stop()
		r.led, r.waiting, r.body = max(r.led, r.asked), nil, nil
		l.readmit(voters)
	}
}

// noteLed takes a voter whose lodgements this leader has put in the log, as only one that led after the join can.
func (l *Line) noteLed(v *voter) { l.dockets.rollCall.led = max(l.dockets.rollCall.led, v.joined) }

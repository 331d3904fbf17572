package line

import (
	"time"

	"referendum/federation"
	"referendum/internal/node/municipal/door"
	"referendum/internal/room"
	"referendum/internal/shutting"
	"referendum/internal/timing"
	"referendum/protocol"
)

// This file is the leader's part in the waiting room. Package room has the rule by which it calls.

// filling is how long before its first sheet an office is taken to have been full.
const filling = 5 * time.Second

type turns struct {
	room.Caller
	turnedAway time.Duration // when the leader's door last did that, or two others; or zero
}

// InheritSheet goes on from the last sheet of an earlier leader, and from what that one had learnt.
func (l *Line) InheritSheet(s protocol.Sheet, call door.Call) {
	l.turns.Inherit(s, float64(call.Rate), call.Quickest, l.now())
}

// callTurns gives the doors a sheet at each tick while the office is full. At other times it sets no timer, and only looks in turns that happen anyway.
func (l *Line) callTurns() {
	t, host := &l.turns, l.Host.Room()
	if host == nil || !l.timed || len(l.present) == 0 && !t.IsCalling() {
		return
	}
	if now := l.now(); t.DueIn(now) <= 0 {
		strained := host.Strained() || t.turnedAway != 0 && l.Host.Now()-t.turnedAway < time.Second
		if sheet, full := t.Call(room.Sight{Now: now, InHand: len(l.present), Strained: strained, Narrow: host.Narrow()}, l.promiseLife); full {
			l.publish(sheet)
		}
	}
	if t.IsCalling() {
		l.wakeIn(t.DueIn(l.now()))
	}
}

func (l *Line) publish(sheet protocol.Sheet) {
	t := &l.turns
	sheet.Leader, sheet.Down = l.Signer.ID().Replica, l.doors.down&(1<<len(l.office.Replicas)-1)
	call := door.Call{Quickest: t.Quickest(), Sheet: l.Signer.Statement(protocol.PurposeSheet, sheet.Body())}
	if t.IsCalling() {
		call.Seats, call.Rate = int(t.Places()), int(t.Rate())
	}
	l.tellDoors(door.Note{Kind: door.Calling, Body: call.Encode()})
}

// promiseLife returns the life of a sheet that calls the turns up to some time, and makes sure that no punctual voter whom it
// holds meets a closed office. To hold one is an interruption, and the sheet keeps her away no longer than she would pause
// if she had been turned away. So the usual way back covers her, even if this is the last sheet that she gets.
func (l *Line) promiseLife(called time.Time) time.Duration {
	life, far, now := l.breadth.Pause(timing.MostBackOff), protocol.LongestLife, l.now()
	for lane := range l.taking().All() {
		far = min(far, l.Box.Closes(lane).Sub(now)-timing.LongWait)
		if called.Before(earliest(l.lastCall(lane), now).Add(protocol.TurnSpread)) {
			l.interrupt("the waiting room holds a punctual voter", shutting.Full, l.Host.Now()-filling)
			full := l.evening.list.Last(l.breadth, shutting.Full)
			life = l.breadth.Pause(full.To - full.From)
		}
	}
	return max(life, far)
}

// takePosted takes a door's word that the billboard has a sheet. Its own door posts none, and is told too, since this replica may be elected again.
func (l *Line) takePosted(body []byte) {
	if sheet, err := protocol.ParseSheet(body); err == nil && l.turns.Published(sheet.At) {
		call := door.Call{Rate: int(l.turns.Rate()), Quickest: l.turns.Quickest(), Sheet: federation.Statement{Body: body}}
		l.Outbox.Add(l.Signer.ID().Replica, door.Note{Kind: door.Calling, Body: call.Encode()})
	}
}

// isOutOfTurn reports whether a voter has come before she was called. One who may have been in a run is never sent back,
// nor is anybody just after a fault. Those still count, or their turns would pass for empty ones.
func (l *Line) isOutOfTurn(v *voter) bool {
	began := earliest(v.ticketed, v.began)
	return l.Host.Room() != nil && !v.unsure && l.seen.Bit(v.index) == 0 && !l.turns.Admit(began, protocol.Turn(v.request.Credential, began)) && l.hasRegathered()
}

// seatsAreTaken reports whether the runs under way have as many voters as a full office has seats.
func (l *Line) seatsAreTaken() bool {
	if !l.turns.KeepsToSeats() {
		return false
	}
	seated := 0
	for _, b := range l.batches {
		seated += b.seated
	}
	return float64(seated+l.turns.Batch/2) > l.turns.Seats()
}

package line

import (
	"slices"

	"referendum/federation"
	"referendum/internal/node/municipal/door"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

// A Cosigner gathers a majority's signatures on the body of a run's receipts or of a docket. If that
// is fresh in the log, the followers offer theirs unasked. It may never call done.
type Cosigner interface {
	Cosign(purpose sig.Purpose, body []byte, fresh bool, done func([]federation.ReplicaSignature))
}

// An audience is the voters who wait to hear what the log makes of one run.
type audience struct {
	voters []*voter
	asking bool
}

// follow has a voter wait to hear how a run ended.
func (l *Line) follow(id shuffle.RunID, v *voter) {
	if l.audiences[id] == nil {
		l.audiences[id] = new(audience)
	}
	l.audiences[id].voters = append(l.audiences[id].voters, v)
}

// recall has a voter who is unsure of its past follow the run that has spent one of its
// lanes, or that may be about to. It reports false if there is none.
func (l *Line) recall(v *voter) bool {
	if !v.unsure {
		return false
	}
	id, found := shuffle.RunID{}, false
	if earlier := l.present[v.index]; earlier != nil && earlier.bound {
		id, found = earlier.batch.id, true
	}
	for lane := range (v.lanes &^ v.told).All() {
		if spentIn, spent := l.Box.SpentIn(v.index, lane); spent {
			id, found = spentIn, true
		}
	}
	if found {
		l.become(v, following)
		l.follow(id, v)
		l.tell(id, false)
	}
	return found
}

// tell gives a run's audience its end, as soon as the log has that and a majority has signed it.
func (l *Line) tell(id shuffle.RunID, fresh bool) {
	a, body := l.audiences[id], l.Box.Receipt(id)
	switch {
	case a == nil || a.asking || l.byID[id] != nil:
	case body == nil:
		delete(l.audiences, id)
		l.note(door.Tell, protocol.Void{Run: id}.Frame(), slices.DeleteFunc(slices.Clone(a.voters), func(v *voter) bool { return v.member != id })...)
		l.readmit(a.voters)
	default:
		a.asking = true
		stop := l.Host.After(timing.MostPause, func() { l.askAgain(id, a) })
		l.Cosign.Cosign(record.PurposeReceipt, body, fresh, func(signatures []federation.ReplicaSignature) {
			if stop(); l.audiences[id] == a {
				delete(l.audiences, id)
				l.serve(&record.Receipts{Bundle: l.Box.Bundle(id), Signatures: signatures}, a.voters)
			}
		})
	}
}

// askAgain goes on asking for signatures, for as long as somebody waits for them.
func (l *Line) askAgain(id shuffle.RunID, a *audience) {
	switch {
	case l.audiences[id] != a:
	case slices.ContainsFunc(a.voters, l.connected):
		a.asking = false
		l.tell(id, false)
	default:
		delete(l.audiences, id)
	}
}

// serve sends receipts, and queues their voters for whatever they have left. One who was no
// member of the run on this connection may be another device, and is also told that it has voted.
func (l *Line) serve(receipts *record.Receipts, voters []*voter) {
	var served, rest []*voter
	for _, v := range voters {
		var lanes federation.Lanes
		for lane := range receipts.Lanes.All() {
			if id, _ := l.Box.SpentIn(v.index, lane); id == receipts.Run {
				lanes |= federation.Lane(lane)
			}
		}
		v.told |= lanes
		if v.member == receipts.Run {
			v.lanes &^= lanes
		}
		if v.lanes|v.heldIn == 0 && l.connected(v) {
			served = append(served, v)
		} else {
			rest = append(rest, v)
		}
	}
	l.note(door.Tell, protocol.ReceiptsFrame(receipts), voters...)
	for _, v := range served {
		l.seeOut(v)
	}
	l.readmit(rest)
}

package line

import (
	"slices"

	"referendum/federation"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/municipal/door"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/record"
)

// This file tells voters what the log says of their lodgements. It goes by the log alone, so the
// answer is the same just after the entry, on a repeat, under a new leader and after the close.

// dockets are the voters who wait for a majority's word on their lodgements.
type dockets struct {
	signing map[*ballotbox.Docket][]*voter // those whose signatures are being gathered
	reading map[*ballotbox.Docket]bool     // from the disk
	held    []*voter                       // have had that word, and stay for the floor. Some may be gone

	rollCall rollCall
}

// untold returns the lanes of a voter's lodgements of which it has yet to hear. One who is sure
// to have lodged nothing needs no proof that its credential has voted.
func (l *Line) untold(v *voter) (lanes federation.Lanes) {
	standing := l.Box.Held(v.index) &^ l.Box.Closed()
	if v.unsure {
		standing |= l.Box.Spent(v.index)
	}
	for lane := range (v.lanes & standing).All() {
		if docket, _ := l.Box.Docket(v.index, lane); docket != nil {
			lanes |= federation.Lane(lane)
		}
	}
	return lanes
}

// recallLodged sees to a voter whose credential has lodged, or may be about to. It reports false
// if that leaves lanes for which the voter is to be queued or refused.
func (l *Line) recallLodged(v *voter) bool {
	if v.unsure && l.handedIn(v.index) != 0 {
		l.become(v, following)
		l.lodgers.behind = append(l.lodgers.behind, v)
		return true
	}
	for lane := range l.untold(v).All() {
		if l.untold(v)&l.Box.Held(v.index) != 0 && l.awaitsRollCall(v) {
			return true
		}
		docket, _ := l.Box.Docket(v.index, lane)
		l.become(v, following)
		l.signDocket(docket, false, v)
		return true
	}
	if v.lanes == 0 {
		l.seeOut(v)
	}
	return v.lanes == 0
}

// seeOut leaves it to a voter who has all its answers to say goodbye. The office thus notices if they do not
// arrive, which may be the only sign of a blackout where nobody waits in line. A held voter may stay for the floor.
func (l *Line) seeOut(v *voter) {
	if v.heldIn != 0 {
		l.dockets.held = append(slices.DeleteFunc(l.dockets.held, func(v *voter) bool { return v.state != answered }), v)
	} else {
		v.stopSeeingOut = l.Host.After(timing.Unacked+timing.MostBeat, func() { l.dismiss(v) })
	}
	v.answeredAt, v.company = l.Host.Now(), 0
	l.become(v, answered)
}

// signDocket has a majority sign a docket, and then tells some voters, with any who wait for it already.
func (l *Line) signDocket(docket *ballotbox.Docket, fresh bool, voters ...*voter) {
	waiting, asking := l.dockets.signing[docket]
	l.dockets.signing[docket] = append(waiting, voters...)
	if asking {
		return
	}
	take := func() []*voter {
		voters := l.dockets.signing[docket]
		delete(l.dockets.signing, docket)
		return slices.DeleteFunc(voters, func(v *voter) bool { return !l.connected(v) })
	}
	stop := l.Host.After(timing.MostPause, func() {
		if voters := take(); len(voters) > 0 {
			l.signDocket(docket, false, voters...)
		}
	})
	l.withWhole(docket, func(whole *record.Docket) {
		l.Cosign.Cosign(record.PurposeDocket, whole.Body(), fresh, func(signatures []federation.ReplicaSignature) {
			stop()
			voters := take()
			for _, v := range voters {
				l.tellStandings(v, docket, whole, signatures)
			}
			l.readmit(voters)
		})
	})
}

// withWhole calls done with all of a docket: at once, or when it has been read from the disk. It does not if that fails,
// or if an earlier call's read is under way, which will then serve the same voters.
func (l *Line) withWhole(docket *ballotbox.Docket, done func(*record.Docket)) {
	whole := docket.InMemory()
	if whole != nil {
		done(whole)
		return
	}
	if l.dockets.reading[docket] {
		return
	}
	l.dockets.reading[docket] = true
	var err error
	l.Host.Work(func() { whole, err = docket.Read() }, func() {
		delete(l.dockets.reading, docket)
		if err != nil {
			l.Host.Log().Error("cannot read a docket", "error", err)
			return
		}
		done(whole)
	})
}

// tellStandings sends a voter those of a signed docket's standings that are its own, and still the log's last word.
func (l *Line) tellStandings(v *voter, signed *ballotbox.Docket, whole *record.Docket, signatures []federation.ReplicaSignature) {
	var frames [][]byte
	for lane := range l.untold(v).All() {
		if docket, index := l.Box.Docket(v.index, lane); docket == signed {
			frames = append(frames, protocol.LodgedFrame(whole.Receipt(index, l.Signer.ID().Office, signatures)))
			v.lanes &^= federation.Lane(lane)
			v.heldIn |= l.Box.Held(v.index) & federation.Lane(lane)
		}
	}
	if v.heldIn != 0 && frames != nil {
		l.tellPool(v)
	}
	for _, frame := range frames {
		l.note(door.Tell, frame, v)
	}
}

// tellPool tells a held voter how far its emptiest pool is from the floor.
func (l *Line) tellPool(v *voter) {
	queued := protocol.Queued{Waiting: l.manifest.Mixing.Floor, Needed: l.manifest.Mixing.Floor}
	for lane := range (v.heldIn & l.Box.BelowFloor()).All() {
		queued.Waiting = min(queued.Waiting, l.Box.Pool(lane).Held)
	}
	l.note(door.Tell, queued.Frame(), v)
}

// wakeHeld admits anew the held voters of whom the log has news: a floor, a cancellation or a close.
func (l *Line) wakeHeld() {
	var woken []*voter
	for _, v := range l.dockets.held {
		if v.state == answered && l.unhold(v) {
			woken = append(woken, v)
		}
	}
	l.readmit(woken)
}

// unhold has a voter want again the lanes in which it is held no longer, and reports whether there are any.
func (l *Line) unhold(v *voter) bool {
	changed := v.heldIn &^ (l.Box.Held(v.index) &^ l.Box.Closed())
	if changed == 0 {
		return false
	}
	v.heldIn, v.lanes, v.unsure = v.heldIn&^changed, v.lanes|changed, true
	return true
}

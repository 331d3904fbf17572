package line

import (
	"maps"
	"slices"

	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/municipal/door"
	"referendum/internal/timing"
	"referendum/wire"
)

// This file lets the next leader miss the voters of the last.

// nameOf returns a voter's place on the roll, and in the lowest bit whether a ballot of it is held.
func (l *Line) nameOf(index int) int {
	if l.Box.Held(index)&^l.Box.Closed() != 0 {
		return index<<1 | 1
	}
	return index << 1
}

// missedServed is set in the name of one who went missing in an outage after its answer, which it may never have got.
const missedServed = 1 << 30

// stillExpected returns the places of those named who have not been answered since, or were expected in spite of an answer.
func (l *Line) stillExpected(names []int) (places []int) {
	for _, name := range names {
		wasAnswered := name&(missedServed|1) != 0
		name &^= missedServed
		if index := name >> 1; index < l.Roll.Len() && name == l.nameOf(index) && (wasAnswered || l.Box.Spent(index)&^l.Box.Closed() == 0) {
			places = append(places, index)
		}
	}
	return places
}

// sample returns a few of some places on the roll, or none if they are too few to show an outage.
func sample(places []int) []int {
	slices.Sort(places)
	if places = slices.Compact(places); len(places) < fewestMissed {
		return nil
	}
	return places[:min(len(places), ballotbox.MaxMissed)]
}

// nameLine tells the other replicas whom the next leader should expect. The voters' network may fail
// together with this leader, and then only their staying away shows it. The next pulse names them too, in case all restart.
func (l *Line) nameLine() {
	b, now := &l.blackout, l.Host.Now()
	if now-b.namedAt < timing.Pulse {
		if len(l.stays) > 0 {
			l.wakeIn(b.namedAt + timing.Pulse - now)
		}
		return
	}
	var places []int
	switch {
	case b.missing.out:
		places = slices.Collect(maps.Keys(b.missing.lost))
	case l.nearsLastCall(l.office.Lanes() &^ (l.Box.Closed() | l.hearing.settled)):
		for index, lost := range b.missing.lost {
			if lost.ending != hungUp {
				places = append(places, index)
			}
		}
		for _, v := range l.stays {
			if v.state.isPresent() || v.heldIn != 0 && now-v.answeredAt >= v.leaving() {
				places = append(places, v.index)
			}
		}
	}
	var names []int
	for _, index := range sample(places) {
		name := l.nameOf(index)
		lost, missed := b.missing.lost[index]
		inherited := missed && !lost.served && l.Box.Spent(index)&^l.Box.Closed() != 0
		if b.missing.out && lost.served || inherited {
			name |= missedServed
		}
		names = append(names, name)
	}
	if b.namedAt = now; !slices.Equal(names, b.named) {
		b.named = names
		for to := range l.office.Replicas {
			l.Outbox.Add(to, door.Note{Kind: door.Expect, Body: wire.AppendList(nil, names, wire.AppendU32)})
		}
	}
}

// renewNames has the next ones go out in this turn. Once a lane is closed, those whom it has served would pass for voters who still wait.
func (l *Line) renewNames() { l.blackout.namedAt = l.Host.Now() - timing.Pulse }

// takeExpected takes from a door what the last leader told it.
func (l *Line) takeExpected(from int, body []byte) {
	if l.mayHandOn(from) {
		names := wire.ReadList(wire.NewReader(body), ballotbox.MaxMissed, (*wire.Reader).U32)
		l.inheritMissing(l.stillExpected(names), loss{ending: unseen, company: len(names)})
	}
}

func (l *Line) mayHandOn(from int) bool {
	return from < len(l.office.Replicas) && l.Host.Now()-l.blackout.elected < timing.Unheard
}

// takeForgotten takes a door's word that it has restarted. If a majority has, the names may be lost, and the log must stand in for them.
func (l *Line) takeForgotten(from int) {
	b := &l.blackout
	if !l.mayHandOn(from) || b.forgot.Has(from) {
		return
	}
	b.forgot = b.forgot.With(from, true)
	if b.forgot.Len() == l.office.Majority() && l.nearsLastCall(l.office.Lanes()&^(l.Box.Closed()|l.hearing.settled)) {
		l.inheritMissing(l.stillExpected(b.logged), loss{ending: unseen, company: len(b.logged), guessed: true})
	}
}

// inheritMissing misses those of an earlier leader's voters who have not come back.
func (l *Line) inheritMissing(places []int, how loss) {
	how.door = l.Signer.ID().Replica
	fell := l.Host.Now() - timing.MostBackOff
	if l.hearing.settled != 0 {
		fell = max(fell, l.steadyOf(l.hearing.at)+timing.Tick) // that leader had missed nobody by then
	}
	for _, index := range places {
		if index < l.Roll.Len() && l.callers[index] == nil {
			l.miss(index, how, fell)
		}
	}
}

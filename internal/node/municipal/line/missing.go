package line

import (
	"time"

	"referendum/internal/timing"
)

// witnesses is how many voters it takes to show an outage.
const witnesses = 3

// together is the longest gap between the deaths of two connections that have one cause.
const together = 2*timing.Unacked + timing.MostBeat

// outweighs is how many other voters must get through to make up for one who is missing. They may
// be on another network, so they say little of the one that has failed.
const outweighs = 4

// missing weighs some voters who went unbidden, each soon after the last, against those who have got
// through since. It is forgotten once half of them are back, or enough others have come. It has no clock.
type missing struct {
	lost        map[int]bool // by place on the roll: true if its packets stopped, and false if its connection was closed
	silent      int          // how many are true
	unanswered  int          // how many went after sending their lodgements, which a dropout does not
	heard       map[int]bool // by place, since the first was lost
	unnamed     bool         // they are of an earlier leader's line, and only their number is known
	weight      int          // how many other voters it would take to make up for them
	first, last time.Duration
}

// missingLine returns a line that is missing until so many of it are back.
func missingLine(awaited int, now time.Duration) missing {
	return missing{lost: map[int]bool{}, heard: map[int]bool{}, unnamed: true, weight: 2 * outweighs * awaited, first: now, last: now}
}

func (m *missing) any() bool { return m.weight > 0 }

func (m *missing) inherited() bool { return m.unnamed && m.any() }

// awaited returns how many of them have yet to come back.
func (m *missing) awaited() int { return (m.weight + 2*outweighs - 1) / (2 * outweighs) }

func (m *missing) lose(index int, silent bool, now time.Duration) {
	if !m.any() {
		*m = missing{lost: map[int]bool{}, heard: map[int]bool{}, first: now}
	}
	wasSilent, known := m.lost[index]
	if !known {
		m.weight += outweighs
	}
	if silent && !wasSilent {
		m.silent++
	}
	m.lost[index], m.last = silent || wasSilent, now
}

// hear notes a voter who has got through, and whether it began under an earlier leader. However often
// one voter comes and goes, it counts once.
func (m *missing) hear(index int, earlier bool) {
	if !m.any() {
		return
	}
	silent, lost := m.lost[index]
	if delete(m.lost, index); lost {
		m.weight -= outweighs
	}
	if silent {
		m.silent--
	}
	switch {
	case m.heard[index]:
	case lost:
		m.weight -= outweighs
	case m.unnamed && earlier:
		m.weight -= 2 * outweighs
	default:
		m.weight--
	}
	if m.heard[index] = true; !m.any() {
		*m = missing{}
	}
}

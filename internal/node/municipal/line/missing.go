package line

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/timing"
)

// fewestMissed is how many voters it takes to show an outage. Of those whose packets have stopped, fewestStopped raise a doubt.
const fewestMissed, fewestStopped = 3, 2

// tooManyToFeign is how many cut-off voters are as good as the office's own knowledge. Secrecy, too, holds only while fewer than a floor collude.
const tooManyToFeign = federation.MinFloor

// together is the longest gap between the deaths of two connections that have one cause.
const together = 2*timing.Unacked + timing.MostBeat

// outweighs is how many other voters must get through to make up for one who is missing. They may
// be on another network, so they say little of the one that has failed.
const outweighs = 4

// An ending is how a voter went missing.
type ending uint8

const (
	hungUp  ending = iota // its connection was closed without a goodbye, as by a proxy that fails or a program that is ended
	unseen                // its door or its leader has failed, and so cannot say
	stopped               // its packets have. No voter leaves in that way by choice
)

// A loss is one voter who is missing.
type loss struct {
	ending
	door    int
	company int  // how many were connected with it, itself included
	served  bool // it may have all its receipts, and so never come back
	guessed bool // only the log speaks of it, so it may have left long ago
}

// missing weighs some voters who went unbidden, each soon after the last, against those who have got
// through since. It is forgotten once half of them are back, or enough others have come. It has no clock.
type missing struct {
	lost    map[int]loss // by place on the roll
	through map[int]bool // the same, since the first was lost
	weight  int          // how many other voters it would take to make up for them

	fell, last time.Duration // when the way may have failed, and when the last was lost
	judgeAt    time.Duration // when they are next to be judged, or zero
	out        bool          // they show an outage
	certain    bool          // no one door can have made that up
	mostSure   int           // the most who have been missing at once, of those on whom that rests
	cutOff     int           // the same, without those for whom it has the word of one other door
	anyBack    bool          // one of the missing has got through
}

func (m *missing) lose(index int, how loss, fell, now time.Duration) {
	showNothing := !m.out && m.judgeAt == 0
	if m.weight == 0 || showNothing && now-m.last > together { // the earlier losses have nothing to do with this one
		*m = missing{lost: map[int]loss{}, through: map[int]bool{}, fell: fell}
	}
	if earlier, known := m.lost[index]; !known {
		m.lost[index], m.weight, m.last = how, m.weight+outweighs, now
	} else if earlier.guessed {
		m.lost[index] = how
	}
}

// noteThrough notes a voter who has got through. However often one voter comes and goes, it counts once.
func (m *missing) noteThrough(index int) {
	if m.weight == 0 {
		return
	}
	how, lost := m.lost[index]
	delete(m.lost, index)
	if how.guessed {
		m.dropGuesses()
	}
	switch {
	case lost && !m.through[index]:
		m.weight -= 2 * outweighs
	case lost:
		m.weight -= outweighs
	case !m.through[index]:
		m.weight--
	}
	m.through[index], m.anyBack = true, m.anyBack || lost
	if m.weight <= 0 {
		*m = missing{}
	}
}

// dropGuesses forgets those of whom only the log speaks. Most may have left for good, so one who is back must do for all.
func (m *missing) dropGuesses() {
	for index, lost := range m.lost {
		if lost.guessed {
			delete(m.lost, index)
			m.weight -= outweighs
		}
	}
}

// judge decides whether the missing show an outage, at a leader with some door of its own. Each counts
// as its share of its company, so the few whom every batch loses show none, even if nobody comes after them.
func (m *missing) judge(ownDoor int) {
	var share, cutShare float64
	var cut, seen, sure int
	var seenBy [federation.MaxServers]int
	for _, lost := range m.lost {
		share += 1 / float64(lost.company)
		if lost.ending != hungUp {
			cut, cutShare = cut+1, cutShare+1/float64(lost.company)
		}
		if lost.ending == stopped {
			seen++
		}
		if lost.ending == stopped && !lost.served {
			sure++
			seenBy[lost.door]++
		}
	}
	m.judgeAt, seenBy[ownDoor] = 0, 0
	m.mostSure = max(m.mostSure, sure)
	switch {
	case (cut >= fewestMissed || seen >= fewestStopped) && cutShare >= oneNetwork:
		m.out, m.cutOff = true, max(m.cutOff, sure-slices.Max(seenBy[:]))
		m.certain = m.certain || m.cutOff >= fewestMissed
	case len(m.lost) >= max(fewestMissed, outweighs*len(m.through)) && share >= nearlyHalf:
		m.out = true
	}
	if m.certain && 2*sure <= m.mostSure {
		*m = missing{} // half of those are back who must come
	}
}

// These are the shares that show an outage: of those who cannot have left by choice, and of all.
// They are no simple fractions, so that the order of a sum never decides.
const oneNetwork, nearlyHalf = 0.1234, 0.4987

package crowd

import (
	"slices"

	"referendum/protocol"
)

// A voter has so many chances to vanish in a run, however many messages it has.
const firstChances, rerunChances = 3, 2

// An answer is a message that a voter sends in a run, with its name in the history.
type answer struct {
	kind protocol.Kind
	name string
}

// answers are in the order in which they are sent.
var answers = []answer{{protocol.KindCommit, "commit"}, {protocol.KindVector, "vector"}}

// chances deals out a device's chances to vanish. The zero value has seen no run.
type chances struct {
	left  int // in this run
	rerun bool
}

// take returns the chances that go with a message: one with each but the last of its
// run, which has all that are left.
func (c *chances) take(first, last bool) (n int) {
	if first || c.left == 0 {
		if c.left = firstChances; c.rerun {
			c.left = rerunChances
		}
		c.rerun = true
	}
	if n = min(1, c.left-1); last {
		n = c.left
	}
	c.left -= n
	return n
}

// vanishesAt decides whether the voter vanishes instead of sending a frame.
func (l *life) vanishesAt(kind protocol.Kind) bool {
	i := slices.IndexFunc(answers, func(a answer) bool { return a.kind == kind })
	if i < 0 || l.twin {
		return false
	}
	behaviour := l.scenario.Voters
	for range l.chances.take(i == 0, i == len(answers)-1) {
		if l.whims.Float64() >= behaviour.Dropout {
			continue
		}
		if l.vanished = answers[i].name; l.whims.Float64() < behaviour.Silent {
			l.silent.Store(true)
			l.vanished += ", silent"
		}
		l.end()
		return true
	}
	return false
}

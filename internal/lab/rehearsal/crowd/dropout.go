package crowd

import (
	"referendum/protocol"
)

// A voter has so many chances to vanish in a run, although it has only one message.
const firstChances, rerunChances = 3, 2

// chances deals out a device's chances to vanish. The zero value has seen no run.
type chances struct{ rerun bool }

// take returns the chances that go with an answer, or with lodgements.
func (c *chances) take() int {
	if c.rerun {
		return rerunChances
	}
	c.rerun = true
	return firstChances
}

// vanishesAt decides whether the voter vanishes instead of sending a frame.
func (l *life) vanishesAt(kind protocol.Kind) bool {
	hasBallots := kind == protocol.KindAnswer || kind == protocol.KindLodgements
	if !hasBallots || l.twin {
		return false
	}
	behaviour := l.scenario.Voters
	for range l.chances.take() {
		if l.whims.Float64() >= behaviour.Dropout {
			continue
		}
		if l.vanished = "answer"; l.whims.Float64() < behaviour.Silent {
			l.silent.Store(true)
			l.vanished += ", silent"
		}
		l.end()
		return true
	}
	return false
}

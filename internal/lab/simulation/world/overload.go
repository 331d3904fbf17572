package world

import "time"

// An Overload is what a machine's process does to voters for whom it has no room. Its program sees none of them.
type Overload struct {
	// Drops is the share of the dials that get no answer.
	Drops float64
	// Holds is how long each other voter is kept waiting, with the frame Beat now and then, before the process hangs up.
	Holds time.Duration
	Beat  []byte
}

// isDropped reports whether a dial that has just arrived is dropped.
func (l *Link) isDropped() bool {
	m := l.machine
	return m.Overload.Drops > 0 && m.world.Chance(m.Overload.Drops)
}

// hold keeps a voter waiting for so long, and then hangs up. A process that is paused sends no beats.
func (l *Link) hold(left time.Duration, beat []byte) {
	const gap = time.Second / 2
	l.process.whenAwake(func() {
		if l.clientClosed {
			return
		}
		l.process.turnedAway = l.process.Now()
		if left <= 0 {
			l.closeClient(ErrBroken)
			return
		}
		l.toClient(func() { l.client.Frame(beat) })
		l.machine.world.After(gap, func() { l.hold(left-gap, beat) })
	})
}

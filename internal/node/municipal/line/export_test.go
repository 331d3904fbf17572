package line

import "time"

// SettledAroundAnAbsence returns whether the close takes a lane for settled, before and after
// a voter is sent back in the same turn.
func (l *Line) SettledAroundAnAbsence(lane int) (before, after bool) {
	l.hours.called, l.hours.settled, l.ledger.heardTo = l.office.Lanes(), l.office.Lanes(), l.lastCall(lane)
	before = l.standing(lane).settled
	l.await(&voter{lanes: l.office.Lanes()}, time.Second)
	return before, l.standing(lane).settled
}

package gate

import "time"

const (
	// leastRate is the dials a second that always pass.
	leastRate = 20
	// Dials are dropped once a wait in the lobby reaches longWait. The wait is then kept
	// near fullWait, at which the server is never idle and no voter dials twice.
	longWait = 600 * time.Millisecond
	fullWait = 250 * time.Millisecond
	mendIn   = 500 * time.Millisecond
	// How far back the two rates look. Voters leave in batches, and so pass the lobby in bursts.
	offeredMemory, passedMemory = 200 * time.Millisecond, 2 * time.Second
)

// A pace works out what share of the dials may pass: as many as leave the lobby,
// and a few more or fewer to mend the wait in it.
type pace struct {
	offered, passed float64 // a second
	limiting        bool
	empty           time.Duration // for how long the lobby has been
}

// next begins no dropping for a wait that is excused.
func (p *pace) next(seen observation, excused bool) (share float64) {
	follow := func(rate *float64, count int, memory time.Duration) {
		*rate += weightOf(seen.span, memory) * (float64(count)/seen.span.Seconds() - *rate)
	}
	follow(&p.offered, seen.accepted+seen.dropped, offeredMemory)
	follow(&p.passed, int(seen.Passed), passedMemory)
	if p.empty += seen.span; seen.Wait > 0 {
		p.empty = 0
	}
	if p.limiting = seen.Wait >= longWait && !excused || seen.Full || p.limiting; !p.limiting {
		return 1
	}
	// The lobby is mended by its length. The wait of its first shows a change only seconds later, and so overshoots.
	lacking := p.passed*(fullWait+p.empty).Seconds() - float64(seen.Waiting)
	// However long it is, half as many pass as leave it: a dial that is dropped comes again, and fills the link.
	rate := max(p.passed+lacking/mendIn.Seconds(), p.passed/2, leastRate)
	p.limiting = rate < p.offered || p.empty < time.Second
	return min(1, rate/p.offered)
}

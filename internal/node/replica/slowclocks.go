package replica

import "time"

// slowBy is how far a clock lags the agreed time before that is worth remembering.
const slowBy = 2 * time.Second

// clocks returns the origin of each replica's clock, or the zero time if it was not heard lately.
func (r *Replica) clocks() []time.Time {
	now, origins := r.host.Now(), make([]time.Time, len(r.peers))
	for i, p := range r.peers {
		if p.heard && now-p.heardAt <= lately {
			origins[i] = p.origin
		}
	}
	origins[r.id.Replica] = r.host.Wall().Round(0).Add(-now)
	return origins
}

// SlowClocks brings up to date a set that has a bit for each replica whose clock lags the
// agreed time. The office keeps it in its log, for [Replica.ResumeClock].
func (r *Replica) SlowClocks(slow uint8) uint8 {
	for i, origin := range r.clocks() {
		switch lag := r.origin.Sub(origin); {
		case origin.IsZero() || r.origin.IsZero():
		case lag > slowBy:
			slow |= 1 << i
		case lag < slowBy/2:
			slow &^= 1 << i
		}
	}
	return slow
}

// ResumeClock gives a new leader that has never known the agreed time somewhere to start: the
// slowest clock that was not known to be slow. While a replica is missing, a slow clock
// would otherwise take over at a restart.
func (r *Replica) ResumeClock(slow uint8) {
	if !r.origin.IsZero() {
		return
	}
	for i, origin := range r.clocks() {
		if slow&(1<<i) == 0 && !origin.IsZero() && (r.origin.IsZero() || origin.Before(r.origin)) {
			r.origin = origin
		}
	}
}

package replica

import (
	"slices"
	"time"

	"referendum/internal/timing"
	"referendum/wire"
)

// clockSlip is how far the office's time goes back without waiting for fresh messages.
const clockSlip = 200 * time.Millisecond

// peakLife is how long the time stays back before that is taken for a correction of the clocks.
const peakLife = time.Minute

// Clocks are kept as origins: what each read when this host's steady clock read
// 0. A message's time on the way is left out, so an origin never runs ahead.

// Clock returns a time that the clocks of a majority of the replicas have
// reached, so that no minority can move it past the truth. It reports false if
// too few were heard lately; only a leader hears them all.
func (r *Replica) Clock() (time.Time, bool) {
	now := r.host.Now()
	own := r.host.Wall().Round(0).Add(-now)
	origins := []time.Time{own}
	for _, p := range r.heardLately() {
		origins = append(origins, p.origin)
	}
	if len(origins) < r.majority() {
		return time.Time{}, false
	}
	// The truth lies between two of the clocks, which are the same one if all
	// were heard. Within that range the time goes on as it was last agreed, so
	// that a slow clock does not take over when a right one falls silent.
	slices.SortFunc(origins, time.Time.Compare)
	origin := slices.MaxFunc([]time.Time{r.origin, r.peak.origin, origins[len(origins)-r.majority()]}, time.Time.Compare)
	if latest := origins[r.majority()-1]; !r.believes(latest, own) {
		origin = r.origin
	} else if origin.After(latest) {
		origin = latest
	}
	r.agree(origin)
	return origin.Add(now), true
}

// A peak is the latest origin that has been agreed. A late message sets the time back. While a
// replica is missing and a clock is slow, nothing else would bring it forward again.
type peak struct {
	origin time.Time
	fell   time.Duration // since when the time has been far behind it, or 0
}

// agree takes an origin for the majority's.
func (r *Replica) agree(origin time.Time) {
	r.origin = origin
	switch now, p := r.host.Now(), &r.peak; {
	case origin.After(p.origin) || p.fell != 0 && now-p.fell > peakLife:
		*p = peak{origin: origin}
	case p.origin.Sub(origin) <= clockSlip:
		p.fell = 0
	case p.fell == 0:
		p.fell = now
	}
}

// LastAgreed goes on from the majority's time as it was last known here, which for
// a follower is its leader's word. Before that it is long past.
func (r *Replica) LastAgreed() time.Time { return r.origin.Add(r.host.Now()) }

// believes reports whether the time may go back to an origin. A message that lay
// unread during a pause looks like a slow clock, so the time goes far behind this
// replica's own only once fresh messages have had time to come.
func (r *Replica) believes(origin, own time.Time) bool {
	now := r.host.Now()
	if r.doubted == 0 {
		r.doubted = now
	}
	if r.origin.Sub(origin) > clockSlip && r.origin.Sub(own) <= clockSlip && now-r.doubted <= timing.Heartbeat+clockSlip {
		return false
	}
	r.doubted = 0
	return true
}

// appendClocks appends this replica's own time, and the majority's or 0.
func (r *Replica) appendClocks(b []byte) []byte {
	var agreed int64
	if !r.origin.IsZero() {
		agreed = r.origin.Add(r.host.Now()).UnixMicro()
	}
	return wire.AppendU64(wire.AppendU64(b, uint64(r.host.Wall().UnixMicro())), uint64(agreed))
}

// readClock returns the origin of a time in a message, or the zero time for 0.
func (r *Replica) readClock(in *wire.Reader) time.Time {
	micros := int64(in.U64())
	if micros == 0 {
		return time.Time{}
	}
	return time.UnixMicro(micros).Add(-r.host.Now())
}

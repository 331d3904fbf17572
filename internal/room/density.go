package room

import (
	"math"
	"time"

	"referendum/protocol"
)

const (
	// mostChange bounds the logarithm of the factor by which one tick changes the estimate.
	mostChange = 0.5
	// The estimate also fades by itself, so that doors which are strained for good hold nobody for good.
	fading = 2 * time.Minute
)

// density is a leader's estimate of how many voters have each second's turns. It
// cannot count those who wait, and so goes by how many came for the turns that it called last.
type density struct {
	perSecond float64
	opened    time.Time // when the room began to hold voters, or zero if that was long ago
	comers    int       // since the last tick

	// If the leader has gone back, then edge is the last turn that it had called, and beyond is the density after that.
	edge   time.Time
	beyond float64
}

// wentBack says that the turns up to one had brought more voters than the doors could let in. Those who were kept out could
// not be counted, so it doubles the estimate if the doors were letting in the office's whole rate, and raises it less if
// only a part of that. Many of those turns have been served, and say nothing of the later ones.
func (d *density) wentBack(from time.Time, part float64) {
	d.perSecond *= 1 + part
	if d.beyond = max(d.beyond, d.perSecond); from.After(d.edge) {
		d.edge = from
	}
}

// fullness returns the part of a turn's voters who are still to come. Those who began before the room opened have mostly been let in,
// and a turn is up to [protocol.TurnSpread] after its voter began. So the turns fill up over that time, which is too quick to be learnt.
func (d *density) fullness(turn time.Time) float64 {
	return min((max(turn.Sub(d.opened).Seconds(), 0)+way.Seconds()/2)/protocol.TurnSpread.Seconds(), 1)
}

// learn takes in a tick in which voters should have come for the turns about some time, which were called at some pace.
// Each voter more or fewer than expected changes the estimate by a given share. So a voter who is slow to come makes up for her absence.
func (d *density) learn(span time.Duration, turn time.Time, pace time.Duration, share float64) {
	expected := d.perSecond * d.fullness(turn) * pace.Seconds() * span.Seconds()
	change := min(max(share*(float64(d.comers)-expected), -mostChange), mostChange)
	d.perSecond = max(d.perSecond*math.Exp(change-span.Seconds()/fading.Seconds()), 1)
	d.comers = 0
}

// paceFor returns the pace that would bring some voters a second, from some turn on.
func (d *density) paceFor(wanted float64, turn time.Time) time.Duration {
	if d.edge.Sub(turn).Seconds() < way.Seconds()*wanted/d.perSecond { // it is about to reach the edge
		d.perSecond, d.beyond = max(d.perSecond, d.beyond), 0
	}
	full := wanted / d.perSecond
	// The turns grow fuller while they are called, so it goes by those that it may reach within a second.
	reach := turn.Add(time.Duration(min(full/d.fullness(turn), protocol.TurnSpread.Seconds()/4) * float64(time.Second)))
	return time.Duration(full / d.fullness(reach) * float64(time.Second))
}

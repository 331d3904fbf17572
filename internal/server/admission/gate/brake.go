package gate

import "math"

const (
	// A brake eases by firstEasing with the first verdict without loss, or by quickEasing if no crowd would rush in.
	// Each further one eases it quicker times as much, and it lets go once that would double it.
	firstEasing, quickEasing, quicker = 0.01, 0.1, 1.15
	// Two shares of losses are the same unless they differ by more than chance, and by the part unlike. After futileCuts that left them so, a brake lets go.
	unlike, futileCuts = 0.15, 2
	// learning is the weight of one verdict in the losses that are given.
	learning = 0.1
	// Where so much is given, a cut is more likely by chance than for a full link, and is soon made good.
	lossyAnyway = 0.025
)

// A brake keeps the load to what the network carries without losing packets. The window cannot do that. It learns
// of a pile-up only from those who leave, seconds later, and a link on which each loss wastes work has collapsed by then.
//
// Losses may have another cause. If they are the same at a lower load, the brake lets go, and takes them for given.
// journal/brake.md has the measurements.
type brake struct {
	size   float64 // zero while it is off
	easing float64
	given  float64 // the share of packets that are lost in the mean, to which it does not react

	cutAt  struct{ load, loss float64 } // zero if there has been a verdict without loss since the last cut
	futile int
}

func (b *brake) isOn() bool { return b.size > 0 }

// limit returns the most voters that the server should have in hand.
func (b *brake) limit() float64 {
	if !b.isOn() {
		return unlimited
	}
	return b.size
}

// take takes no loss for given while the network is jammed. TCP holds the losses of a full link
// at some per cent over a wide range of loads, so there the first cuts do not show that they help.
func (b *brake) take(v verdict, crowded, jammed bool) {
	if jammed {
		b.given, b.futile = 0, 0
	}
	loss := v.packets.exactShare()
	switch {
	case !v.packets.above(b.given, alarmingLoss), !b.isOn() && v.load <= fewestToLimit:
		b.given += learning * (loss - b.given)
		b.ease(crowded && b.given < lossyAnyway)
	case b.cutAt.load == 0:
		b.cut(v.load, loss)
	case v.load > (b.cutAt.load+b.size)/2: // the last cut has yet to work
	case math.Abs(loss-b.cutAt.loss) > max(unlike*b.cutAt.loss, v.packets.chance(b.cutAt.loss)):
		b.cut(v.load, loss)
	case b.futile+1 < futileCuts:
		b.futile++
		b.cut(v.load, loss)
	default:
		*b = brake{given: loss}
	}
}

// cut leaves the part of the load whose packets got through, less a margin. It allows
// nothing for the losses that are given, or those of a full link would come to be, little by little.
func (b *brake) cut(load, loss float64) {
	b.size = max(min(b.limit(), load*max(1-loss-alarmingLoss, mostCut)), leastWindow)
	b.cutAt.load, b.cutAt.loss, b.easing = max(load, b.size), loss, firstEasing
}

func (b *brake) ease(warily bool) {
	size, easing := b.size, b.easing
	if !warily {
		easing = max(easing, quickEasing)
	}
	*b = brake{given: b.given}
	if size > 0 && easing < 1 {
		b.size, b.easing = size*(1+easing), quicker*easing
	}
}

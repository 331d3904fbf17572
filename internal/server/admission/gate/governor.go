package gate

import "referendum/internal/timing"

// There is a crowd if crowding times as many come as were lately served well.
const crowding = 1.5

// A governor is all that a gate decides, with no clock or socket. Its window and its brake
// bound the voters in hand, by their stays and by lost packets. Its pace lets pass as many dials as they leave room for.
type governor struct {
	next   verdict
	alarm  alarm
	window window
	brake  brake
	braked bool // until the last verdict
	pace   pace
}

// limit returns the most voters that the server should have in hand.
func (g *governor) limit() float64 { return min(g.window.limit(), g.brake.limit()) }

// holds reports whether it is the network that holds up the lobby.
func (g *governor) holds() bool { return g.window.holds() || g.brake.isOn() }

// take takes in a tick, and returns the share of the dials that may pass.
func (g *governor) take(seen observation) (share float64) {
	alarmed, crowded := false, g.pace.offered > crowding*g.window.mostServedWell/reviewEvery.Seconds()
	if g.next.add(seen); g.next.span >= verdictEvery {
		alarmed, g.braked = g.alarm.sounds(g.next.symptoms), g.brake.isOn()
		g.brake.take(g.next, crowded)
		g.next = verdict{}
	}
	g.window.take(seen, alarmed)
	// A brake with no crowd behind it soon lets go if the losses had another cause, so no dial need be dropped for it yet.
	return g.pace.next(seen, (g.braked || g.brake.isOn()) && !crowded && seen.Wait < timing.Grace)
}

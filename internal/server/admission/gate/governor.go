package gate

import (
	"cmp"
	"time"

	"referendum/internal/timing"
)

const (
	// There is a crowd if crowding times as many come as were lately served well.
	crowding = 1.5
	// easyMemory is how long it takes for longer stays to pass for those of a network with room.
	easyMemory = 2 * time.Minute
)

// A governor is all that a gate decides, with no clock or socket. Its window and its brake
// bound the voters in hand, by their stays and by lost packets. Its pace lets pass as many dials as they leave room for.
type governor struct {
	next   verdict
	alarm  alarm
	window window
	brake  brake
	braked bool // until the last verdict
	pace   pace

	easyStay float64 // in seconds, of a voter while the network has room
}

// limit returns the most voters that the server should have in hand.
func (g *governor) limit() float64 { return min(g.window.limit(), g.brake.limit()) }

// holds reports whether it is the network that holds up the lobby.
func (g *governor) holds() bool { return g.window.holds() || g.brake.isOn() }

// provenRate returns the most voters a second that were lately served well.
func (g *governor) provenRate() float64 { return g.window.mostServedWell / reviewEvery.Seconds() }

// isJammed reports whether voters stay far longer than they did, and far more are in hand than were needed then.
// Stays beyond any that the window allows are left to its trials, which find out whether the load is their cause.
func (g *governor) isJammed() bool {
	stay, jammedStay := g.window.stay(), followed*g.easyStay
	return stay > jammedStay && stay < followed*goodStay.Seconds() && g.next.load > g.provenRate()*jammedStay
}

func (g *governor) learnEasyStay(span time.Duration) {
	stay, memory := g.window.stay(), easyMemory
	if g.easyStay = cmp.Or(g.easyStay, stay); stay < g.easyStay || g.limit() == unlimited {
		memory = reviewEvery
	}
	g.easyStay += weightOf(span, memory) * (stay - g.easyStay)
}

// take takes in a tick, and returns the share of the dials that may pass.
func (g *governor) take(seen observation) (share float64) {
	alarmed, crowded := false, g.pace.offered > crowding*g.provenRate()
	if g.next.add(seen); g.next.span >= verdictEvery {
		alarmed, g.braked = g.alarm.sounds(g.next.symptoms), g.brake.isOn()
		g.brake.take(g.next, crowded, crowded && g.isJammed())
		g.next = verdict{}
	}
	g.window.take(seen, alarmed)
	g.learnEasyStay(seen.span)
	// A brake with no crowd behind it soon lets go if the losses had another cause, so no dial need be dropped for it yet.
	return g.pace.next(seen, (g.braked || g.brake.isOn()) && !crowded && seen.Wait < timing.Grace)
}

// Package admission decides whom a server takes on, and when. Work in progress always goes first, and
// a newcomer is held back at the step where that costs least. She meets these in order:
//
//  1. The gate, in its own package, has the kernel drop her dial while the wait in the lobby is long.
//  2. The [Limits] count her connection as idle. If all are taken, the one that has been idle longest is closed.
//     A busy leader that voters take for a follower closes some connections at once, and so passes them on.
//  3. The lobby holds her back before any cryptography: while the processors are behind, the window is full, or joins
//     wait for seats. It turns strangers away first, who are the sources of a flood. A trickle passes
//     it even so, at a follower that is only busy with checks.
//  4. After her handshakes, a voter waits for a seat in the window, ahead of all in the lobby. A request
//     waits at the [Turnstile] while the processors are behind.
//  5. Either then takes a place in the [Quota] of its use, or is refused.
//
// The window is the most voters that the server has in hand. The gate sets it by how soon those who leave were
// served, and widens it for those whom a waiting room has called. Replicas and officials wait at no step,
// unless their address floods the port in their name. docs/reference/network.md has the figures.
package admission

import (
	"log/slog"
	"net"
	"time"

	"referendum/federation"
	"referendum/internal/server/admission/gate"
	"referendum/internal/transport"
	"referendum/protocol"
)

// Config ties a Control to its server. The functions are called on any goroutine.
type Config struct {
	Limits *Limits
	Roll   *federation.Roll // nil at a parent
	// IsSigned checks the signature of a join.
	IsSigned func(*protocol.Join) bool
	Now      func() time.Duration
	// Part returns this server's part of the leader's line and runs. It takes no more, so an
	// office whose leader is the limit holds voters back at its doors, where that is cheap.
	Part func() int
	// Share reports whether the server leads an office whose voters spread over its doors. If so it also returns
	// the part of their dials to pass on to the other doors, and the most voters that any of those has in hand.
	Share func() (passOn float64, others int, leads bool)
	// Behind reports whether work in progress needs the processors, and MayTrickle whether a few should pass even so.
	Behind, MayTrickle func() bool
	// TurnedAway is called whenever somebody is refused or kept waiting. The close makes up for that.
	TurnedAway func()
}

// A Control takes a server's newcomers through the steps.
type Control struct {
	Config
	Gate *gate.Gate // set before Run; nil if the port is not the kernel's own

	lobby        *lobby
	trickle      trickle
	divider      divider
	firstForSeat chan struct{} // holds the join that is next for the window
}

// New returns a Control without a gate.
func New(config Config) *Control {
	a := &Control{Config: config, firstForSeat: make(chan struct{}, 1)}
	a.lobby = &lobby{limits: a.Limits, crowded: a.crowded, spare: a.hasRoomToSpare, now: a.Now, turnedAway: a.TurnedAway, passesOn: a.passesOn}
	return a
}

// Run passes a port's connections through the lobby to greet, which must not wait. It returns once the port is closed.
func (a *Control) Run(port net.Listener, greet func(*Client), log *slog.Logger) {
	a.lobby.greet = greet
	a.lobby.run(port, log)
}

// Window returns the most voters that the server should have in hand.
func (a *Control) Window() int {
	if a.Gate == nil {
		return a.Part()
	}
	return max(a.windowBehind(a.Gate.Window()), min(a.Gate.Reserved(), a.Part()))
}

// windowBehind returns that for the gate's own window.
func (a *Control) windowBehind(window int) int {
	if window >= a.Part() {
		return a.Part()
	}
	// When the leader's link is full, it is the other doors whose voters stay longest, and whose gates shut
	// first. Those voters would then all turn to the leader's own door, and fill that link for good.
	if _, others, leads := a.Share(); leads {
		return min(window, max(others/2, leastShare))
	}
	return window
}

func (a *Control) passesOn(c *Client) bool {
	part, _, _ := a.Share()
	return a.divider.passesOn(a.Now(), part, func() bool { return transport.IsWebSocket(c.Conn) })
}

// State tells the gate how things stand behind it, but for whether the server leads.
func (a *Control) State() gate.State {
	state := a.lobby.state()
	state.HasPart = 10*state.Load >= 9*a.Part()
	return state
}

// Refused returns how many connections the lobby has turned away.
func (a *Control) Refused() int64 { return a.lobby.refusals.Load() }

// crowded reports whether work in progress needs the processors or the network, so that the next newcomer must wait.
func (a *Control) crowded() bool {
	return a.Limits.load() >= a.Window() || len(a.firstForSeat) > 0 || a.Behind() && !a.trickles()
}

// hasRoomToSpare reports whether the window has room for a stranger. Handshakes that stall can thus take only half of it.
func (a *Control) hasRoomToSpare() bool { return 2*a.Limits.load() < a.Window() }

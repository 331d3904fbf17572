package page

import (
	"fmt"
	"testing"
	"time"

	"referendum/protocol"
)

// The subtests of TestBrowser in which the device or its network is at fault.

// An obstacle is a script that runs before the page, and what a voter who gets past it has been told.
type obstacle struct {
	name, script string
	choosing     string
	joinsAtOnce  bool // on the connection of its enquiry
	usesEngine   bool
}

// sockets is a script that lists WebSockets, and gives them a fate at Cast.
func sockets(offer, atCast string) string {
	return fmt.Sprintf(`window.sockets = [];
		window.WebSocket = class extends WebSocket {
			constructor(url, offer) { super(url, %s); sockets.push(this); }
			send(frame) { super.send(frame); this.sent ??= frame[0]; }
		};
		addEventListener("click", ({target}) => { if (target.id == "cast") { for (const open of sockets) %s; } }, true)`, offer, atCast)
}

var obstacles = []obstacle{
	{name: "a connection that was closed", script: sockets("offer", "open.close()")},
	{name: "a connection that died unnoticed", script: sockets("offer", "open.send = () => {}")},
	{name: "a proxy that passes on one subprotocol", script: sockets("offer[0]", "open.close()")},
	{name: "a browser without X25519", script: `crypto.subtle.deriveBits = () => Promise.reject(new DOMException("", "NotSupportedError"))`},
	{
		name: "one connection, and the browser's own cryptography", joinsAtOnce: true, usesEngine: true,
		script: sockets("offer", "{ window.hasCast = true }") + `;
			const {encrypt} = SubtleCrypto.prototype;
			crypto.subtle.encrypt = async (...args) => {
				const pad = await encrypt.apply(crypto.subtle, args);
				window.padded = window.hasCast;
				return pad;
			}`,
	},
	{name: "16 KB of cookies", script: `for (const name of "abcd") document.cookie = name + "=" + "x".repeat(4000)`},
	{
		// As in an extension, of which the page knows nothing.
		name: "no answer, after the closing time", choosing: "Your office has not said yet",
		script: shiftClock(48*time.Hour) + sockets(`window.hasCast ? offer : "none"`, "window.hasCast = true"),
	},
}

func (s *polling) pass(t *testing.T, o obstacle) {
	p := startBrowser(t, s.Certificate).newTab(t)
	p.onEachLoad(o.script)
	p.visit(s.url)
	p.hides("closed")
	p.signIn(s.Resident().Code())
	p.says(o.choosing)
	p.voteNo()
	s.saved(p, "Your vote is saved")
	if o.usesEngine {
		p.until("window.padded")
	}
	if o.joinsAtOnce {
		p.until(fmt.Sprint("sockets.some(s => s.sent == ", protocol.KindJoin, ")"))
	}
}

// keepWrongTime has a voter whose clock is past the close, or before the opening, vote.
func (s *polling) keepWrongTime(t *testing.T) {
	defer s.KeepNeighbours()()
	for _, wrong := range []time.Duration{14 * time.Hour, -24 * time.Hour} {
		p := s.newTab(t)
		p.onEachLoad(shiftClock(wrong))
		p.visit(s.url)
		p.hides("closed")
		p.signIn(s.Resident().Code())
		p.says("This device’s clock is wrong")
		p.photograph("wrong-clock")
		p.voteNo()
		s.saved(p, "Your vote is saved")
		p.click("#leave")
		p.close()
	}
}

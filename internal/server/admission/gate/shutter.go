package gate

import (
	"net"
	"sync/atomic"
	"time"
)

// blink is the time in which a shutter opens and shuts once.
const blink = 20 * time.Millisecond

// A shutter stands in for the filter where that is not allowed. Any process may have its port
// ignore packets with a low time to live, which those of own dials never have. That takes
// all of the others or none, so the shutter is open for a share of each blink.
type shutter struct {
	timer   *time.Timer // nil while it stays open
	isShut  bool
	used    bool // a connection takes over the port's setting, and must then be rid of it
	proxied bool // a replica's dial has come without its mark, so the port cannot tell own dials

	fronted atomic.Bool // that replica was of the same office
}

// Linked tells the gate of a connection on which another replica has proved its key. If one of the same
// office has lost its mark, a proxy stands in front, and the filter would drop that proxy's dials whoever
// they are for. Another office may merely leave through a proxy, which is no reason to give the filter up.
func (g *Gate) Linked(conn net.Conn, sameOffice bool) {
	if !lostItsMark(conn) {
		return
	}
	if sameOffice {
		g.shutter.fronted.Store(true)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.shutter.proxied = true; sameOffice && !g.unable {
		_ = g.filter(1) // there may be none to remove
		g.filtered, g.unable = false, true
	}
}

// IsBehindProxy reports whether [Gate.Linked] has found one in front.
func (g *Gate) IsBehindProxy() bool { return g.shutter.fronted.Load() }

// startBlinking reports whether the shutter can keep to the gate's share.
func (g *Gate) startBlinking() bool {
	s := &g.shutter
	if s.timer == nil && !s.proxied && g.ignoreStrangers(false) == nil {
		s.timer, s.used = time.AfterFunc(0, g.moveShutter), true
	}
	return s.timer != nil && !s.proxied
}

func (g *Gate) moveShutter() {
	g.mu.Lock()
	defer g.mu.Unlock()
	s, open := &g.shutter, time.Duration(g.share*float64(blink))
	needed := g.share < 1 && !s.proxied
	s.isShut = needed && (!s.isShut || open == 0)
	switch {
	case g.ignoreStrangers(s.isShut) != nil || !needed:
		s.timer, g.filtered = nil, false
	case s.isShut:
		s.timer.Reset(blink - open)
	default:
		s.timer.Reset(open)
	}
}

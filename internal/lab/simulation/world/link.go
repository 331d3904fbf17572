package world

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/timing"
	"referendum/protocol"
)

// A Server is a Program that takes voters' connections.
type Server interface {
	Connected(c host.Conn, opening host.Opening)
	Frame(c host.Conn, frame []byte)
	Disconnected(c host.Conn, how host.Ending)
}

// A Client is the voter's end of a connection. After Closed it hears no more.
type Client struct {
	Address   int // for the tap, and for CutVoters
	RoundTrip time.Duration
	Device    *Device // may be nil
	Connected func()
	Frame     func([]byte)
	Closed    func(error)
}

// The ways in which a connection ends for its client.
var (
	ErrRefused = errors.New("connection refused")
	ErrBroken  = errors.New("connection broken")
)

// deadLink is how long the ends take to notice that nothing gets through.
const deadLink = 15 * time.Second

// lastWords is how long a server that has hung up waits for its last frames to be acknowledged.
const lastWords = 2 * time.Second

// A Link is a voter's connection. Like TCP it keeps frames in order, and loses
// none without losing all that follow.
type Link struct {
	accepted time.Duration // on the server's clock
	arriving bool          // the handshakes are under way

	client  Client
	machine *Machine
	first   []byte   // the frame that comes with the handshakes
	process *process // nil until it is accepted
	conn    host.Conn

	up, down                   time.Duration // when the last frame each way arrives
	clientClosed, serverClosed bool
	dead, served               bool
	ending                     host.Ending
}

// Dial opens a voter's connection to a machine that runs a [Server].
// The server accepts it after a round trip and a half, and has the first frame one later.
func (w *World) Dial(to federation.ReplicaID, first []byte, client Client) *Link {
	l := &Link{client: client, machine: w.machines[to], first: first, up: w.now}
	if l.isFiltered(helloSize) && !l.isCut() {
		l.stall()
		return l
	}
	l.shakeHands(client.RoundTrip*3/2, func() { l.carry(&l.up, l.accept) })
	return l
}

// shakeHands sends the client's next part of the handshakes. That arrives so long after its last, unless its device stands still.
func (l *Link) shakeHands(after time.Duration, send func()) {
	l.up += after
	if l.client.Device == nil {
		send()
		return
	}
	l.machine.world.After(after-l.client.RoundTrip/2, func() { l.client.Device.Do(send) })
}

// CutVoters loses every packet between voters and servers, until mend is called. It spares
// some addresses, which are on another network.
func (w *World) CutVoters(spared ...int) (mend func()) {
	w.votersCut, w.spared = w.votersCut+1, spared
	return func() { w.votersCut-- }
}

// CutVoter loses every packet of one address, for good.
func (w *World) CutVoter(address int) { w.lostVoters = append(w.lostVoters, address) }

// A way is the route between a voter's address and one machine.
type way struct {
	address int
	machine *Machine
}

// CutVoterFrom loses every packet between one address and one machine, for good.
func (w *World) CutVoterFrom(address int, m *Machine) {
	w.lostWays = append(w.lostWays, way{address, m})
}

func (l *Link) isCut() bool {
	w, address := l.machine.world, l.client.Address
	return w.votersCut > 0 && !slices.Contains(w.spared, address) || slices.Contains(w.lostVoters, address) ||
		slices.Contains(w.lostWays, way{address, l.machine})
}

func (l *Link) accept() {
	p := l.machine.process
	if p == nil {
		l.closeClient(ErrRefused)
		return
	}
	if l.isDropped() {
		l.dead, p.turnedAway = true, p.Now()
		return
	}
	if overload := l.machine.Overload; overload.Holds > 0 {
		l.process, l.serverClosed = p, true
		l.toClient(l.client.Connected)
		l.hold(overload.Holds, overload.Beat)
		return
	}
	p.links = append(p.links, l)
	l.process, l.conn = p, host.Conn(len(p.links))
	l.accepted, l.arriving = p.Now(), true
	l.shakeHands(l.client.RoundTrip, l.request)
}

// request carries the first frame.
func (l *Link) request() {
	l.toServer(Connected, nil, func(s Server) {
		l.toClient(l.client.Connected)
		l.arriving = false
		s.Connected(l.conn, host.Opening{Accepted: l.accepted, Proxied: l.machine.Proxied})
		if !l.serverClosed {
			l.emit(FrameIn, l.first)
			s.Frame(l.conn, bytes.Clone(l.first))
		}
	})
}

// Send sends a frame to the server. The client must have been told Connected.
func (l *Link) Send(frame []byte) {
	if !l.clientClosed {
		l.filter(frame)
		l.toServer(FrameIn, frame, func(s Server) { s.Frame(l.conn, bytes.Clone(frame)) })
	}
}

// Close closes the connection once the frames before are delivered.
func (l *Link) Close() {
	if l.clientClosed {
		return
	}
	l.clientClosed = true
	l.carry(&l.up, func() { l.carry(&l.up, l.closeServer) }) // behind the handshakes, if they are under way
}

// Goodbye is Close by a client that says that it has chosen to go.
func (l *Link) Goodbye() {
	if l.ending == host.Broken {
		l.ending = host.Goodbye
	}
	l.Close()
}

// Abandon leaves the connection open, with nobody at the client's end.
func (l *Link) Abandon() {
	l.clientClosed = true
	l.machine.world.After(deadLink, l.closeServer)
}

// carry has something arrive at one end, behind all that is on its way there.
func (l *Link) carry(last *time.Duration, arrive func()) {
	m, w := l.machine, l.machine.world
	if l.isCut() || l.isFiltered(1) {
		l.stop()
	}
	if !l.dead && (m.dark || m.isolated > 0) {
		l.dead = true
		w.After(deadLink, func() {
			l.tellClosed(ErrBroken)
			l.closeServer()
		})
	}
	if !l.dead {
		*last = l.arrival(last)
		w.After(*last-w.now, arrive)
	}
}

// stop has the packets of a connection stop for good.
func (l *Link) stop() {
	if !l.dead {
		l.dead, l.ending = true, host.Unreachable
		l.machine.world.After(timing.Unacked, l.closeServer)
	}
}

func (l *Link) toServer(kind EventKind, body []byte, fn func(Server)) {
	l.carry(&l.up, func() { l.serverTurn(kind, body, fn) })
}

func (l *Link) serverTurn(kind EventKind, body []byte, fn func(Server)) {
	if p := l.process; p != nil {
		p.turn(func() {
			if !l.serverClosed {
				l.emit(kind, body)
				fn(p.program.(Server))
			}
		})
	}
}

func (l *Link) toClient(fn func()) {
	l.carry(&l.down, func() {
		l.client.Device.Do(func() {
			if !l.clientClosed {
				fn()
			}
		})
	})
}

func (l *Link) closeServer() {
	l.serverTurn(Disconnected, nil, func(s Server) {
		l.serverClosed = true
		if p := l.process; l.ending == host.Goodbye && l.served && !l.dead && p.farewells.Wants(p.Now()) {
			p.farewells.Keep(l, l.source(), p.Now())
			p.farewells.Shed(p.Now())
		}
		s.Disconnected(l.conn, l.ending)
	})
}

func (l *Link) closeClient(err error) { l.toClient(func() { l.tellClosed(err) }) }

func (l *Link) tellClosed(err error) {
	if !l.clientClosed {
		l.clientClosed = true
		l.client.Closed(err)
	}
}

func (l *Link) serverDied() {
	if !l.serverClosed {
		l.serverClosed = true
		l.closeClient(ErrBroken)
	}
}

func (l *Link) emit(kind EventKind, body []byte) {
	l.machine.world.emit(Event{Kind: kind, Machine: l.machine.ID, Conn: l.conn, Address: l.client.Address, Body: body})
}

func (p *process) Reply(conn host.Conn, frame []byte) {
	if l := p.links[conn-1]; !l.serverClosed {
		l.emit(FrameOut, frame)
		if kind, _ := protocol.Split(frame); kind == protocol.KindReceipts || kind == protocol.KindLodged {
			l.served = true
		}
		l.filter(frame)
		l.toClient(func() { l.client.Frame(bytes.Clone(frame)) })
	}
}

func (p *process) Arriving(by time.Duration) bool {
	return slices.ContainsFunc(p.links, func(l *Link) bool { return l.arriving && !l.serverClosed && l.accepted <= by })
}

// RingBack repeats its packet as TCP does, at gaps that double. A device forgets a connection a minute after it has left.
func (p *process) RingBack() func() host.Ring {
	p.farewells.Shed(p.Now())
	m, w, devices := p.machine, p.machine.world, p.farewells.Take()
	count := host.Ring{Silent: len(devices)}
	var ring func(device host.Farewell[*Link], gap time.Duration)
	ring = func(device host.Farewell[*Link], gap time.Duration) {
		l := device.Conn
		w.After(l.client.RoundTrip, func() {
			switch {
			case w.now-l.up >= time.Minute:
			case l.isCut() || m.dark || m.isolated > 0:
				w.After(gap, func() { ring(device, 2*gap) })
			default:
				device.CountAnswer(&count)
			}
		})
	}
	for _, device := range devices {
		ring(device, timing.Tick)
	}
	return func() host.Ring { return count }
}

func (p *process) Hangup(conn host.Conn) {
	if l := p.links[conn-1]; !l.serverClosed {
		l.emit(Disconnected, nil)
		if l.serverDied(); l.ending == host.Unreachable {
			p.After(lastWords, func() { p.program.(Server).Disconnected(conn, host.Unreachable) })
		}
	}
}

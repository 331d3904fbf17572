package crowd

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"referendum/federation"
	"referendum/internal/base/pause"
	"referendum/internal/lab/cheat"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/voter"
)

// silenceLimit is how long a silent dropout's connection stays open if the
// server does not hang up.
const silenceLimit = time.Minute

// A life is one call of the client on a device. It is the client's Transport
// and Store, and ends early if the voter vanishes.
type life struct {
	*device
	outer context.Context
	ctx   context.Context
	end   context.CancelFunc
	foyer *voter.Foyer

	headway   headway
	enquiries atomic.Int32 // dials that carried one

	vanished string // the step at which; only the client's own goroutine uses it
	silent   atomic.Bool

	mu       sync.Mutex
	shift    *int     // from the replica that the client asks for to the one dialled
	refusals [][]byte // as signed, that the client has yet to tell of
	// standings has the last word on the credential's lodgement in each referendum, as signed.
	standings map[int][]byte
	// The client tells of an invitation only once it has worked out its answer.
	invitedAt  float64
	invitation shuffle.Header
}

func newLife(outer context.Context, d *device) *life {
	ctx, end := context.WithCancel(outer)
	l := &life{device: d, outer: outer, ctx: ctx, end: end, standings: map[int][]byte{}}
	var transport voter.Transport = l
	if d.Browser {
		transport = &voter.Browser{Manifest: d.manifest, Sockets: l, Web: d.web}
	}
	l.foyer = voter.NewFoyer(d.config, transport)
	return l
}

func (l *life) Load() ([]byte, error) { return l.wallet, nil }

func (l *life) Save(wallet []byte) error {
	if l.vanished == "" {
		l.wallet = wallet
	}
	return nil
}

func (l *life) Dial(ctx context.Context, to federation.ReplicaID, first []byte) (_ voter.Conn, err error) {
	c := &conn{life: l}
	switch l.Kind {
	case scenario.DoubleRequest:
		to = l.ownDoor(to)
	case scenario.Jammer:
		c.jammer = cheat.New(l.manifest, l.config.Office, l.config.Key, shuffle.WrongVector)
	}
	if kind, _ := protocol.Split(first); kind == protocol.KindEnquiry {
		l.enquiries.Add(1)
	} else if err := pause.For(ctx, l.computesJoin()); err != nil {
		return nil, err
	}
	if c.Conn, err = l.path.dial(ctx, to, first); err != nil {
		return nil, err
	}
	return c, nil
}

// ownDoor sends a voter's two devices to different replicas.
func (l *life) ownDoor(to federation.ReplicaID) federation.ReplicaID {
	replicas := l.scenario.Replicas
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.shift == nil {
		l.shift = new(l.record.Resident + l.number + replicas - to.Replica)
	}
	to.Replica = (to.Replica + *l.shift) % replicas
	return to
}

// A conn is where a voter misbehaves: it sees each frame that the client sends
// and receives.
type conn struct {
	voter.Conn
	life *life

	reading sync.Mutex
	jammer  *cheat.Cheat
}

func (c *conn) Send(frame []byte) error {
	kind, _ := protocol.Split(frame)
	if kind == protocol.KindEnquiry {
		return c.Conn.Send(frame)
	}
	// A join may come from the goroutine of a dial.
	if kind != protocol.KindJoin && (c.life.vanished != "" || c.life.vanishesAt(kind)) || c.life.ctx.Err() != nil {
		return nil
	}
	var computes time.Duration
	switch kind {
	case protocol.KindAnswer:
		frame, computes = c.life.computesAnswer(frame)
	case protocol.KindLodgements:
		computes = c.life.computesLodgements(frame)
	default:
		computes = c.life.computesJoin()
	}
	time.Sleep(computes)
	c.life.visit.mu.Lock()
	c.life.sent = append(c.life.sent, frame)
	c.life.visit.mu.Unlock()
	if c.jammer != nil {
		frame = c.jammer.Outgoing(frame)
	}
	return c.Conn.Send(frame)
}

func (c *conn) Receive() ([]byte, error) {
	frame, err := c.next()
	if err != nil {
		return nil, err
	}
	c.life.overhear(protocol.Split(frame))
	return frame, nil
}

// next lets Close take over the reading from a client that may still be at it.
func (c *conn) next() ([]byte, error) {
	c.reading.Lock()
	defer c.reading.Unlock()
	return c.Conn.Receive()
}

// Close leaves a silent dropout's connection open until the server hangs up.
func (c *conn) Close() error {
	if !c.life.silent.Load() {
		return c.Conn.Close()
	}
	go func() {
		limit := time.AfterFunc(silenceLimit, func() { _ = c.Conn.Close() })
		defer limit.Reset(0)
		for {
			if _, err := c.next(); err != nil {
				return
			}
		}
	}()
	return nil
}

package crowd

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"referendum/federation"
	"referendum/internal/lab/cheat"
	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/protocol"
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

	vanished  string // the step at which; only the client's own goroutine uses it
	receipted bool   // likewise
	silent    atomic.Bool

	mu       sync.Mutex
	shift    *int     // from the replica that the client asks for to the one dialled
	refusals [][]byte // as signed, from the named leg, that the client has yet to tell of
	// The client tells of an invitation only once it has worked out its answer.
	invitedAt  float64
	rosterSize int
}

func newLife(outer context.Context, d *device) *life {
	ctx, end := context.WithCancel(outer)
	return &life{device: d, outer: outer, ctx: ctx, end: end}
}

func (l *life) Load() ([]byte, error) { return l.wallet, nil }

func (l *life) Save(wallet []byte) error {
	if l.vanished == "" {
		l.wallet = wallet
	}
	return nil
}

func (l *life) Dial(ctx context.Context, to federation.ReplicaID, leg protocol.Leg) (voter.Conn, error) {
	c := &conn{life: l, leg: leg}
	switch {
	case leg == protocol.Relayed:
		l.noteDial(ctx, to)
	case l.Kind == scenario.DoubleRequest:
		to = l.ownDoor(to)
	case l.Kind == scenario.Jammer:
		c.jammer = &cheat.Jammer{Credential: l.config.Key}
	}
	var err error
	if c.Conn, err = l.path.dial(ctx, to, leg); err != nil {
		return nil, err
	}
	return c, nil
}

// noteDial records the choice of a relay. A dial has a goroutine of its own,
// which may start when the visit is over and its record is being written.
func (l *life) noteDial(ctx context.Context, to federation.ReplicaID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if ctx.Err() == nil {
		l.note(history.Event{What: history.Dialled, Server: serverOf(to)})
	}
}

// finish ends the life. Nothing more is recorded of it afterwards.
func (l *life) finish() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.end()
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

// computed are the messages before which a slow device keeps its office waiting.
var computed = map[protocol.Kind]scenario.Step{
	protocol.KindJoin: scenario.Join, protocol.KindCommit: scenario.Commit, protocol.KindVector: scenario.Vector,
}

// shuffleSteps are the messages that a member of a batch owes to the others.
var shuffleSteps = map[protocol.Kind]string{
	protocol.KindCommit: "commit", protocol.KindVector: "vector", protocol.KindShares: "shares", protocol.KindOpening: "opening",
}

// vanishesAt decides whether the voter vanishes instead of sending a frame.
func (l *life) vanishesAt(kind protocol.Kind) bool {
	step := shuffleSteps[kind]
	if kind == protocol.KindDeposit && l.mayBalk {
		step, l.mayBalk = "cast", false
	}
	behaviour := l.scenario.Voters
	if step == "" || l.twin || l.whims.Float64() >= behaviour.Dropout {
		return false
	}
	if l.vanished = step; l.whims.Float64() < behaviour.Silent {
		l.silent.Store(true)
		l.vanished += ", silent"
	}
	l.end()
	return true
}

// A conn is where a voter misbehaves: it sees each frame that the client sends
// and receives.
type conn struct {
	voter.Conn
	life *life
	leg  protocol.Leg

	reading sync.Mutex

	mu     sync.Mutex
	jammer *cheat.Jammer // on the named leg
}

func (c *conn) Send(frame []byte) error {
	kind, _ := protocol.Split(frame)
	if c.life.vanished != "" || c.life.vanishesAt(kind) {
		return nil
	}
	if step, computes := computed[kind]; computes {
		time.Sleep(c.life.Computes(step))
	}
	if c.leg == protocol.Named {
		c.life.named = append(c.life.named, frame)
	}
	if c.jammer != nil {
		c.mu.Lock()
		frame = c.jammer.Outgoing(frame)
		c.mu.Unlock()
	}
	return c.Conn.Send(frame)
}

func (c *conn) Receive() ([]byte, error) {
	frame, err := c.next()
	if err != nil {
		return nil, err
	}
	c.life.overhear(protocol.Split(frame))
	if c.jammer != nil {
		c.mu.Lock()
		c.jammer.Incoming(frame)
		c.mu.Unlock()
	}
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

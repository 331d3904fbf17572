package voter_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/pause"
	"referendum/protocol"
	"referendum/voter"
)

// A pipe is a connection whose other end is a test.
type pipe struct {
	frames chan []byte
	closed chan struct{}
	close  func()
	sent   func([]byte)
}

func newPipe() *pipe {
	p := &pipe{frames: make(chan []byte, 8), closed: make(chan struct{}), sent: func([]byte) {}}
	p.close = sync.OnceFunc(func() { close(p.closed) })
	return p
}

func (p *pipe) Send(frame []byte) error { p.sent(frame); return nil }
func (p *pipe) Close() error            { p.close(); return nil }

func (p *pipe) Receive() ([]byte, error) {
	select {
	case frame := <-p.frames:
		return frame, nil
	case <-p.closed:
		return nil, io.EOF
	}
}

// A farOffice answers enquiries from some way off, and notes what its voter sends.
type farOffice struct {
	manifest  *federation.Manifest
	roundTrip time.Duration

	mu    sync.Mutex
	since time.Time
	seen  []string
	pipes []*pipe
	deaf  *pipe // has died unnoticed
}

func (o *farOffice) Dial(ctx context.Context, to federation.ReplicaID, first []byte) (voter.Conn, error) {
	p := newPipe()
	o.take(p, "dial", to, first)
	if err := pause.For(ctx, 3*o.roundTrip); err != nil {
		return nil, err
	}
	p.sent = func(frame []byte) { o.take(p, "send", to, frame) }
	return p, nil
}

func (o *farOffice) take(p *pipe, how string, to federation.ReplicaID, frame []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	what, answer := "join", protocol.Queued{}.Frame()
	if kind, _ := protocol.Split(frame); kind == protocol.KindEnquiry {
		what, answer = "enquiry", (&protocol.Briefing{Manifest: o.manifest.Hash, Clock: federationtest.Opens, OnRoll: true, Keys: homeKeys.Encode()}).Frame()
	}
	o.seen, o.pipes = append(o.seen, fmt.Sprint(time.Since(o.since), " ", how, " ", what, " ", to.Replica)), append(o.pipes, p)
	if p != o.deaf {
		p.frames <- answer
	}
}

// during returns what was sent while something was done.
func (o *farOffice) during(do func()) string {
	o.mu.Lock()
	o.since, o.seen = time.Now(), nil
	o.mu.Unlock()
	do()
	o.mu.Lock()
	defer o.mu.Unlock()
	return strings.Join(o.seen, ", ")
}

func TestTheJoinGoesOnTheConnectionOfTheEnquiry(t *testing.T) {
	shed, die := func(o *farOffice) { o.pipes[0].close() }, func(o *farOffice) { o.deaf = o.pipes[0] }
	for name, c := range map[string]struct {
		mishap           func(*farOffice)
		choosing         time.Duration
		meanwhile, after string
	}{
		"at once":              {nil, 5 * time.Second, "", "0s send join 0"},
		"after a minute":       {nil, time.Minute, "25s send enquiry 0, 50s send enquiry 0", "0s send join 0"},
		"shed":                 {shed, 5 * time.Second, "", "0s dial join 0"},
		"shed long before":     {shed, 30 * time.Second, "25s dial enquiry 0", "0s send join 0"},
		"dead and not noticed": {die, 5 * time.Second, "", "0s send join 0, 350ms dial join 1"},
		"dead long before":     {die, time.Minute, "25s send enquiry 0, 50s dial enquiry 0", "0s send join 0"},
	} {
		synctest.Test(t, func(t *testing.T) {
			config := configOf(0)
			config.Keys = nil
			o := &farOffice{manifest: config.Manifest, roundTrip: 100 * time.Millisecond}
			foyer := voter.NewFoyer(config, o)
			if _, err := foyer.Enquire(t.Context(), nil); err != nil {
				t.Fatal(err)
			}
			if c.mishap != nil {
				c.mishap(o)
			}
			meanwhile := o.during(func() { time.Sleep(c.choosing) })
			config.Choices[rail] = yes
			ctx, leave := context.WithCancel(t.Context())
			after := o.during(func() {
				_, _ = foyer.Vote(ctx, config, new(voter.Memory), func(p voter.Progress) {
					if p.Stage == voter.Queued {
						leave()
					}
				})
				time.Sleep(time.Minute)
			})
			if leave(); meanwhile != c.meanwhile || after != c.after {
				t.Errorf("%s: before Cast %q, and then %q", name, meanwhile, after)
			}
		})
	}
}

func TestASlowEnquiryGoesOnBehindTheQuestions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := configOf(0)
		o := &farOffice{manifest: config.Manifest, roundTrip: 2 * time.Second}
		foyer, began := voter.NewFoyer(config, o), time.Now()
		if _, err := foyer.Enquire(t.Context(), nil); err == nil || time.Since(began) > 5*time.Second {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
		time.Sleep(5 * time.Second)
		config.Choices[rail] = yes
		ctx, leave := context.WithTimeout(t.Context(), time.Millisecond)
		defer leave()
		if sent := o.during(func() { _, _ = foyer.Vote(ctx, config, new(voter.Memory), nil) }); sent != "0s send join 0" {
			t.Errorf("it sent %q", sent)
		}
	})
}

// A firefox opens one WebSocket at a time, and holds one back for longer after each failure at its replica.
type firefox struct {
	*farOffice
	up      func(replica int) (answers, refuses bool)
	blocked bool // requests pass, and WebSockets fail

	turn    chan struct{}
	delay   [3]time.Duration
	allowed [3]time.Time
}

func (f *firefox) reach(ctx context.Context, to federation.ReplicaID) error {
	switch answers, refuses := f.up(to.Replica); {
	case refuses:
		return errors.Join(pause.For(ctx, f.roundTrip), voter.ErrNoReason)
	case !answers:
		return errors.Join(pause.For(ctx, 20*time.Second), voter.ErrNoReason)
	}
	return nil
}

func (f *firefox) Fetch(ctx context.Context, from federation.ReplicaID, _ string) (int, []byte, error) {
	if err := f.reach(ctx, from); err != nil {
		return 0, nil, err
	}
	return 200, nil, pause.For(ctx, 3*f.roundTrip)
}

func (f *firefox) Dial(ctx context.Context, to federation.ReplicaID, first []byte) (voter.Conn, error) {
	select {
	case f.turn <- struct{}{}:
		defer func() { <-f.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	err := errors.Join(pause.For(ctx, time.Until(f.allowed[to.Replica])), f.reach(ctx, to))
	switch {
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case err == nil && !f.blocked:
		return f.farOffice.Dial(ctx, to, first)
	}
	f.delay[to.Replica] = min(max(f.delay[to.Replica]*3/2, 300*time.Millisecond), time.Minute)
	f.allowed[to.Replica] = time.Now().Add(f.delay[to.Replica])
	return nil, voter.ErrNoReason
}

// timeToLine returns how long a voter in Firefox takes to be in line, or to be told that it is blocked.
func (f *firefox) timeToLine(t *testing.T, careful bool) (took time.Duration, blocked bool) {
	config := configOf(0)
	config.Choices[rail] = yes
	f.farOffice, f.turn = &farOffice{manifest: config.Manifest, roundTrip: 50 * time.Millisecond}, make(chan struct{}, 1)
	var transport voter.Transport = f
	if careful {
		transport = &voter.Browser{Manifest: config.Manifest, Sockets: f, Web: f, Queues: true}
	}
	ctx, leave := context.WithTimeout(t.Context(), time.Hour)
	defer leave()
	began := time.Now()
	_, _ = voter.Vote(ctx, config, transport, new(voter.Memory), func(p voter.Progress) {
		if blocked = blocked || errors.Is(p.Err, voter.ErrBlocked); blocked || p.Stage == voter.Queued {
			leave()
		}
	})
	return time.Since(began), blocked
}

func TestFirefoxPassesAReplicaThatDropsEverything(t *testing.T) {
	for careful, within := range map[bool]bool{true: true, false: false} {
		synctest.Test(t, func(t *testing.T) {
			f := &firefox{up: func(replica int) (bool, bool) { return replica > 0, false }}
			if took, _ := f.timeToLine(t, careful); (took < 2*time.Second) != within {
				t.Errorf("careful %t: in line after %v", careful, took)
			}
		})
	}
}

func TestFirefoxSpendsNoWebSocketsOnAnOfficeThatIsDown(t *testing.T) {
	for careful, held := range map[bool]bool{true: false, false: true} {
		synctest.Test(t, func(t *testing.T) {
			back := time.Now().Add(10 * time.Minute)
			f := &firefox{up: func(int) (bool, bool) { return true, time.Now().Before(back) }}
			_, blocked := f.timeToLine(t, careful)
			if delay := slices.Max(f.delay[:]); blocked || (delay > time.Second) != held {
				t.Errorf("careful %t: the browser came to hold WebSockets back for %v; blocked %t", careful, delay, blocked)
			}
		})
	}
}

func TestAVoterIsToldThatWebSocketsAreBlocked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &firefox{up: func(int) (bool, bool) { return true, false }, blocked: true}
		if took, blocked := f.timeToLine(t, true); !blocked {
			t.Errorf("not after %v", took)
		} else {
			t.Log("after", took)
		}
	})
}

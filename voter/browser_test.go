package voter_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"referendum/federation"
	"referendum/internal/base/pause"
	"referendum/internal/timing"
	"referendum/voter"
)

// A slowBrowser has a round trip of 1.5 s, and keeps the connection of each request.
type slowBrowser struct {
	down    bool
	fetches map[int]int // by replica
}

func (b *slowBrowser) Fetch(ctx context.Context, from federation.ReplicaID, _ string) (int, []byte, error) {
	took := timing.SlowLine
	if b.fetches[from.Replica]++; b.fetches[from.Replica] == 1 {
		took *= 3
	}
	return 200, nil, pause.For(ctx, took)
}

func (b *slowBrowser) Dial(ctx context.Context, _ federation.ReplicaID, _ []byte) (voter.Conn, error) {
	if b.down {
		return nil, voter.ErrNoReason
	}
	return nil, pause.For(ctx, 3*timing.SlowLine)
}

func TestAConnectionThatOpensClearsTheFailuresAtOtherReplicas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line := &slowBrowser{down: true, fetches: map[int]int{}}
		b := &voter.Browser{Manifest: lanvale.Manifest, Sockets: line, Web: line}
		for range 2 {
			_, _ = b.Dial(t.Context(), federation.ReplicaID{Replica: 1}, nil)
		}
		line.down = false
		for replica := range 2 {
			_, _ = b.Dial(t.Context(), federation.ReplicaID{Replica: replica}, nil)
		}
		if len(line.fetches) > 0 {
			t.Errorf("it asked first: %v", line.fetches)
		}
	})
}

func TestARequestOnAKeptConnectionOvertakesNoDialOfASlowLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line := &slowBrowser{fetches: map[int]int{}}
		b := &voter.Browser{Manifest: lanvale.Manifest, Sockets: line, Web: line, Queues: true}
		for search := range 3 {
			var dials sync.WaitGroup
			dials.Go(func() {
				if _, err := b.Dial(t.Context(), federation.ReplicaID{}, nil); err != nil {
					t.Errorf("in search %d the first dial ended: %v", search, err)
				}
			})
			time.Sleep(timing.Stagger)
			_, _ = b.Dial(t.Context(), federation.ReplicaID{Replica: 1}, nil)
			dials.Wait()
			time.Sleep(time.Minute)
		}
	})
}

func TestAskingFirstDoesNotUseUpEveryDialOfASlowLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line := &slowBrowser{down: true, fetches: map[int]int{}}
		b := &voter.Browser{Manifest: lanvale.Manifest, Sockets: line, Web: line}
		var err error
		for dial := range 4 {
			line.down = dial < 2
			ctx, cancel := context.WithTimeout(t.Context(), timing.LeastDial)
			_, err = b.Dial(ctx, federation.ReplicaID{}, nil)
			cancel()
		}
		if err != nil {
			t.Errorf("the second dial after the outage ended with: %v", err)
		}
	})
}

// A holdingProxy never answers a WebSocket. It passes requests, if the office is there.
type holdingProxy struct{ officeIsThere bool }

func (p holdingProxy) Fetch(ctx context.Context, _ federation.ReplicaID, _ string) (int, []byte, error) {
	if !p.officeIsThere {
		<-ctx.Done()
	}
	return 200, nil, ctx.Err()
}

func (holdingProxy) Dial(ctx context.Context, _ federation.ReplicaID, _ []byte) (voter.Conn, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

// A mutingProxy passes a WebSocket's handshake, and no frame.
type mutingProxy struct{ holdingProxy }

func (mutingProxy) Dial(context.Context, federation.ReplicaID, []byte) (voter.Conn, error) {
	open, end := context.WithCancel(context.Background())
	return muteConn{open.Done(), end}, nil
}

type muteConn struct {
	ended <-chan struct{}
	end   func()
}

func (muteConn) Send([]byte) error { return nil }

func (c muteConn) Receive() ([]byte, error) {
	<-c.ended
	return nil, context.Canceled
}

func (c muteConn) Close() error {
	c.end()
	return nil
}

func TestMuteWebSocketsAreToldFromASilentOffice(t *testing.T) {
	for _, proxy := range []mutingProxy{{holdingProxy{true}}, {holdingProxy{false}}} {
		synctest.Test(t, func(t *testing.T) {
			config := configOf(0)
			config.Choices[rail] = yes
			b := &voter.Browser{Manifest: config.Manifest, Sockets: proxy, Web: proxy}
			ctx, leave := context.WithTimeout(t.Context(), time.Minute)
			defer leave()
			told, began := false, time.Now()
			_, _ = voter.Vote(ctx, config, b, new(voter.Memory), func(voter.Progress) {
				if !told && b.HoldsSockets() {
					t.Log("told after", time.Since(began))
					told = true
				}
			})
			if time.Sleep(timing.LeastDial); told != proxy.officeIsThere {
				t.Errorf("behind %+v the voter is told that WebSockets are held: %t", proxy, told)
			}
		})
	}
}

func TestWebSocketsThatAreHeldAreToldFromASilentOffice(t *testing.T) {
	for _, proxy := range []holdingProxy{{true}, {false}} {
		synctest.Test(t, func(t *testing.T) {
			config := configOf(0)
			config.Choices[rail] = yes
			b := &voter.Browser{Manifest: config.Manifest, Sockets: proxy, Web: proxy}
			ctx, leave := context.WithTimeout(t.Context(), time.Minute)
			defer leave()
			told := false
			_, _ = voter.Vote(ctx, config, b, new(voter.Memory), func(voter.Progress) { told = told || b.HoldsSockets() })
			if time.Sleep(timing.LeastDial); told != proxy.officeIsThere {
				t.Errorf("behind %+v the voter is told that WebSockets are held: %t", proxy, told)
			}
		})
	}
}

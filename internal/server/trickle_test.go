package server

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/transport"
)

func TestOnlyAFollowerWithManyReferendaLetsNewcomersInWhileChecksWait(t *testing.T) {
	for name, test := range map[string]struct {
		replica, lanes int // each says that replica 0 leads
		passes         bool
	}{
		"a follower":             {1, trickleLanes, true},
		"the leader":             {0, trickleLanes, false},
		"one with few referenda": {1, trickleLanes - 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			spec := federationtest.Flat(40)
			for lane := range test.lanes {
				spec.Referenda = append(spec.Referenda, federation.DraftReferendum{
					ID: fmt.Sprint("q", lane), Opens: federationtest.Opens, Closes: federationtest.Opens.Add(time.Hour),
				})
			}
			r, finish := newClusterOf(t, spec).start(test.replica, 0), make(chan struct{})
			defer close(finish)
			r.get("/healthz")
			r.turn(func() {
				for range 3 * runtime.GOMAXPROCS(0) {
					r.host.Check(func() { <-finish }, func() {})
				}
			})
			socket, err := transport.Dial(t.Context(), nil, r.replica, []byte(knock))
			if err == nil {
				_, err = socket.Receive()
				_ = socket.Close()
			}
			if (err == nil) != test.passes {
				t.Errorf("a voter got the error %v", err)
			}
		})
	}
}

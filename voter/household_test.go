package voter_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"referendum/federation"
	"referendum/internal/base/pause"
	"referendum/internal/lab/known"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/voter"
)

// A queueingBrowser is on the slowest line, and opens one WebSocket to a replica at a time. Replica 0 is dead.
type queueingBrowser struct {
	turns  [federation.MaxReplicas]chan struct{}
	joined func() // ends the visit whose dial has got through
}

func (b queueingBrowser) Dial(ctx context.Context, to federation.ReplicaID, _ []byte) (voter.Conn, error) {
	if to.Replica == 0 {
		_ = pause.For(ctx, timing.SlowLine)
		return nil, voter.ErrNoReason
	}
	select {
	case b.turns[to.Replica] <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	defer func() { <-b.turns[to.Replica] }()
	if pause.For(ctx, 3*timing.SlowLine) == nil {
		b.joined()
	}
	return nil, context.Canceled
}

// lastBack returns how long it takes until all the votes of one page have reached a door.
func lastBack(t *testing.T, votes int) (took time.Duration) {
	configs := make([]voter.Config, votes)
	for i := range configs {
		configs[i] = configOf(i)
		configs[i].Choices[rail] = yes
	}
	synctest.Test(t, func(t *testing.T) {
		var browser queueingBrowser
		for i := range browser.turns {
			browser.turns[i] = make(chan struct{}, 1)
		}
		var visits sync.WaitGroup
		began := time.Now()
		for _, config := range configs {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			visits.Go(func() {
				defer cancel()
				_, _ = voter.Vote(ctx, config, queueingBrowser{browser.turns, cancel}, new(voter.Memory), nil)
			})
		}
		visits.Wait()
		took = time.Since(began)
	})
	return took
}

func TestAHouseholdIsBackWithinTheWayBack(t *testing.T) {
	known.Bug(t, "household-slow-failover", "with 4 votes")
	allowed := timing.WayBack(0, protocol.Breadth(&lanvale.Manifest.Offices[home])) + timing.Detour(timing.SlowLine)
	for _, votes := range []int{1, 4} {
		if took := lastBack(t, votes); took > allowed {
			t.Fatalf("with %d votes the last is back after %v, and the office waits %v", votes, took, allowed)
		}
	}
}

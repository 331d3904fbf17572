package voter_test

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"referendum/federation"
	"referendum/internal/base/pause"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/voter"
)

// A queueingBrowser opens one WebSocket to a replica at a time. Replica 0 is dead.
type queueingBrowser struct {
	roundTrip time.Duration
	turns     [federation.MaxReplicas]chan struct{}
	joined    func() // ends the visit whose dial has got through
}

func (b queueingBrowser) Dial(ctx context.Context, to federation.ReplicaID, _ []byte) (voter.Conn, error) {
	if to.Replica == 0 {
		_ = pause.For(ctx, b.roundTrip)
		return nil, voter.ErrNoReason
	}
	select {
	case b.turns[to.Replica] <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	defer func() { <-b.turns[to.Replica] }()
	if pause.For(ctx, 3*b.roundTrip) == nil {
		b.joined()
	}
	return nil, context.Canceled
}

// returns says when each of the votes of one page has reached a door, in order.
func returns(t *testing.T, votes int, roundTrip time.Duration) (times []time.Duration) {
	configs := make([]voter.Config, votes)
	for i := range configs {
		configs[i] = configOf(i)
		configs[i].Choices[rail] = yes
		configs[i].Rand = rand.NewChaCha8([32]byte{byte(i)})
	}
	synctest.Test(t, func(t *testing.T) {
		var turns [federation.MaxReplicas]chan struct{}
		for i := range turns {
			turns[i] = make(chan struct{}, 1)
		}
		var opened atomic.Int64
		var visits sync.WaitGroup
		began, back := time.Now(), make(chan time.Duration, votes)
		for _, config := range configs {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			config.Household = func() voter.Household {
				return voter.Household{Votes: votes, Opened: time.Since(time.Unix(0, opened.Load()))}
			}
			joined := func() {
				opened.Store(time.Now().UnixNano())
				cancel()
			}
			visits.Go(func() {
				defer cancel()
				_, _ = voter.Vote(ctx, config, queueingBrowser{roundTrip, turns, joined}, new(voter.Memory), nil)
				back <- time.Since(began)
			})
			time.Sleep(time.Millisecond) // so that no two events fall together
		}
		visits.Wait()
		for range votes {
			times = append(times, <-back)
		}
	})
	return times
}

func TestEachOfAHouseholdIsBackWhileTheOfficeWaits(t *testing.T) {
	office := protocol.Breadth(&lanvale.Manifest.Offices[home])
	for _, roundTrip := range []time.Duration{200 * time.Millisecond, 600 * time.Millisecond, time.Second, timing.SlowLine} {
		for votes := 1; votes <= 8; votes++ {
			times := returns(t, votes, roundTrip)
			until := timing.WayBack(0, office) + timing.Detour(roundTrip)
			for i, back := range times {
				if back > until {
					t.Errorf("round trip %v: vote %d is back too late, of %v", roundTrip, i, times)
				}
				until = back + timing.Housemate(roundTrip, office)
			}
		}
	}
}

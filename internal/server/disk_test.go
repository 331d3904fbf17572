package server

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"referendum/api/remote"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/sig"
	"referendum/voter"
	"referendum/voter/native"
)

// A replica that the tests have spawned takes these signals for faults of its disk.
const (
	readHangs = syscall.SIGUSR1
	diskFills = syscall.SIGUSR2
)

func strikeOnSignal(t *turns) {
	faults := make(chan os.Signal, 1)
	signal.Notify(faults, readHangs, diskFills)
	go func() {
		fault := <-faults
		t.take(func(node) { // reads are made in turns
			if fault == diskFills {
				must.Do(syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{}))
			}
			if fmt.Println("struck"); fault == readHangs {
				select {}
			}
		})
	}()
}

// Unlike a paused process, one whose read hangs keeps its links alive. The first voters are in its line by then.
func TestAnOfficeGoesOnWhenItsLeadersReadHangsOrItsDiskIsFull(t *testing.T) {
	for name, fault := range map[string]syscall.Signal{"read": readHangs, "full": diskFills} {
		t.Run(name, func(t *testing.T) {
			const early, all = 5, 100
			spec, now := federationtest.Flat(4*all), time.Now().Truncate(time.Second)
			spec.Mixing = federation.Mixing{Batch: 24, Floor: 20, Patience: time.Second, LastCall: 8 * time.Second}
			spec.Referenda = []federation.DraftReferendum{{ID: "rail", Question: "Rail?", Opens: now.Add(-time.Hour), Closes: now.Add(time.Hour)}}
			c := newClusterOf(t, spec)
			var office []*process
			for replica := range 3 {
				office = append(office, c.spawn(federation.ReplicaID{Replica: replica}, orders{}))
				c.spawn(federation.ReplicaID{Office: 1, Replica: replica}, orders{})
			}

			ctx, cancel := context.WithCancel(t.Context())
			var crowd sync.WaitGroup
			defer crowd.Wait()
			defer cancel()
			var held, saved atomic.Int32
			came, memo := 0, sig.NewMemo(1<<14)
			come := func() {
				config, isEarly := must.Get(voter.NewConfig(c.Manifest, c.Credentials[0][came])), came < early
				config.Choices[0], config.Memo, config.Stay = 0, memo, true
				came++
				hold := sync.OnceFunc(func() { held.Add(1) })
				crowd.Go(func() {
					results, _ := voter.Vote(ctx, config, native.Transport{Manifest: c.Manifest}, new(wallet), func(p voter.Progress) {
						if p.Stage == voter.Pooled {
							hold()
						}
					})
					if isEarly && results[0].State == voter.Saved {
						saved.Add(1)
					}
				})
			}
			for range early {
				come()
			}
			client, leader := remote.NewClient(c.Manifest, remote.ClientConfig{}), -1
			eventually(t, "the first voters are held", func() bool {
				status, err := client.Status(t.Context(), federation.ReplicaID{})
				leader = status.Leader
				return err == nil && leader >= 0 && held.Load() == early
			})

			must.Do(office[leader].command.Process.Signal(fault))
			office[leader].out.Scan()
			struck := time.Now()
			eventually(t, "the first voters have their receipts", func() bool {
				if came < all && came < int(time.Since(struck)/(100*time.Millisecond))+25 {
					come()
				}
				return saved.Load() == early
			})
			t.Log("that took", time.Since(struck))
			if fault == diskFills && office[leader].command.Wait() == nil {
				t.Error("the replica has ended without an error")
			}
		})
	}
}

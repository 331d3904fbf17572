package server

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"referendum/api/remote"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/protocol"
	"referendum/sig"
	"referendum/voter"
	"referendum/voter/native"
)

type wallet struct{ saved []byte }

func (w *wallet) Load() ([]byte, error) { return w.saved, nil }

func (w *wallet) Save(b []byte) error {
	w.saved = b
	return nil
}

// An office of real processes, each of which lets in 24 voters, is stormed by
// three times as many as all three hold.
func TestAnOverloadedOfficeTurnsVotersAwayAndThenServesThem(t *testing.T) {
	const perReplica, voters, batch = 24, 3 * 3 * 24, 24
	spec := federationtest.Flat(4 * voters)
	spec.Mixing = federation.Mixing{Batch: batch, Floor: 20, Patience: time.Second, LastCall: 8 * time.Second}
	now := time.Now().Truncate(time.Second)
	spec.Referenda = []federation.DraftReferendum{{ID: "rail", Question: "Rail?", Opens: now.Add(-time.Hour), Closes: now.Add(time.Hour)}}
	c := newClusterOf(t, spec)
	var processes []*process
	for replica := range 3 {
		processes = append(processes,
			c.spawn(federation.ReplicaID{Replica: replica}, orders{Connections: perReplica*16/11 + 1}),
			c.spawn(federation.ReplicaID{Office: 1, Replica: replica}, orders{}))
	}
	client := remote.NewClient(c.Manifest, remote.ClientConfig{})
	tokens := func() uint64 {
		status, err := client.Status(t.Context(), federation.ReplicaID{})
		if err != nil || !status.Ready {
			return voters + 1
		}
		return status.Referenda[0].TokensIssued
	}
	eventually(t, "the office is ready", func() bool { return tokens() == 0 })

	ctx, cancel := context.WithCancel(t.Context())
	var crowd sync.WaitGroup
	var saved, turnedAway atomic.Uint64
	memo := sig.NewMemo(1 << 14)
	come := func(credential federation.Credential) {
		config := must.Get(voter.NewConfig(c.Manifest, credential))
		config.Choices[0], config.Memo, config.Stay = 0, memo, true
		crowd.Go(func() {
			results, _ := voter.Vote(ctx, config, native.Transport{Manifest: c.Manifest}, new(wallet), func(p voter.Progress) {
				if refusal, ok := errors.AsType[protocol.Refusal](p.Err); ok && refusal.Code == protocol.Overloaded && refusal.RetryAfter > 0 {
					turnedAway.Add(1)
				}
			})
			if results[0].State == voter.Saved {
				saved.Add(1)
			} else if ctx.Err() == nil {
				t.Errorf("a voter gave up: %v", results[0].Err)
			}
		})
	}
	for _, credential := range c.Credentials[0][:voters] {
		come(credential)
	}
	eventually(t, "every voter has a receipt, and no token is wasted", func() bool { return saved.Load() == voters && tokens() == voters })
	cancel()
	crowd.Wait()
	if turnedAway.Load() == 0 {
		t.Error("nobody was turned away, so the office was never overloaded")
	}
	t.Logf("%d refusals, %d receipts", turnedAway.Load(), saved.Load())
	for _, p := range processes {
		p.terminate()
	}
}

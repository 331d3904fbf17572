package server

import (
	"sync/atomic"
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/transport"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/sig"
)

func TestAJoinWaitsForTheWindowWithBeatsAndAheadOfTheLobby(t *testing.T) {
	t.Parallel()
	var window atomic.Int64
	window.Store(10)
	r := newCluster(t).start(0, 0, func(o *Options) { o.window = func() int { return int(window.Load()) } })
	turns := r.host.(*turns)
	seated, _ := r.dial()
	joiner := must.Get(transport.Dial(t.Context(), nil, r.replica, nil))
	defer joiner.Close()

	window.Store(1)
	join := protocol.Join{Offer: shuffle.Offer{Pad: sig.NewExchange([32]byte{1: 1}).Public}, Lanes: 1, Ticket: protocol.Ticket{Lanes: 1, Asked: 77}}
	must.Do(joiner.Send(join.Append([]byte{byte(protocol.KindJoin)})))
	for range 2 {
		if beat := must.Get(joiner.Receive()); string(beat) != string(protocol.Frame(protocol.KindWait, nil)) {
			t.Fatalf("a join that waits got %q", beat)
		}
	}
	if turns.trouble.at.Load() < int64(heldUp) {
		t.Error("the wait was not noted as trouble")
	}
	go func() {
		if late, err := transport.Dial(t.Context(), nil, r.replica, nil); err == nil {
			_ = late.Close()
		}
	}()
	eventually(t, "a newcomer waits in the lobby", func() bool { return turns.admission.Limits.Lobby.Open.Load() == 1 })

	_ = seated.Close()
	for string(must.Get(joiner.Receive())) != greeting {
	}
	if turns.admission.Limits.Voters.Open.Load() != 1 {
		t.Errorf("%d voters are in hand", turns.admission.Limits.Voters.Open.Load())
	}
}

func TestAHistogramPutsADurationUnderTheFirstBoundThatItMeets(t *testing.T) {
	for d, want := range map[time.Duration]int{0: 0, 4 * time.Microsecond: 0, 4001: 1, 16 * time.Microsecond: 1, 16001: 2, time.Second: 9, time.Hour: histogramBuckets} {
		var h histogram
		if h.observe(d); h.buckets[want].Load() != 1 {
			t.Errorf("%v is not in bucket %d", d, want)
		}
	}
}

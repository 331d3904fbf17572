package remote_test

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"referendum/api"
	"referendum/api/remote"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/record"
	"referendum/record/recordtest"
)

func TestOneReplicaCannotSayThatNothingIsThere(t *testing.T) {
	f := federationtest.New(federationtest.Flat(30, 30))
	n := publictest.Start(t, f)
	for _, stopped := range []int{1, 2} {
		n.Stop(federation.ReplicaID{Replica: stopped})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		if stopped == 1 {
			ctx = t.Context()
		}
		_, cancellation := n.Client().Cancellation(ctx, 0, f.Rolls[0].Key(0))
		cancel()
		_, inTurn := n.Client().Seal(t.Context(), 0, 0)
		_, atOnce := remote.AtOnce{Client: n.Client()}.Seal(t.Context(), 0, 0)
		for i, absent := range []bool{cancellation == nil, errors.Is(inTurn, api.ErrNotSealed), errors.Is(atOnce, api.ErrNotSealed)} {
			if absent != (stopped == 1) {
				t.Errorf("with %d replicas stopped, call %d takes it for absent: %v", stopped, i, absent)
			}
		}
	}
}

func TestAStaleReplicaHidesNoFailure(t *testing.T) {
	f := federationtest.New(federationtest.Flat(30, 30))
	n, top := publictest.Start(t, f), f.Manifest.Top
	n.Offices[top].Change(func() {
		n.Offices[top].Referenda[0].Fillings = []record.Filling{recordtest.Failed(f, 0, 0, "Flood"), {}}
	})
	n.Wrap(federation.ReplicaID{Office: top}, func(http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			must.Get(w.Write(api.EncodeFillings(make([]record.Filling, 2))))
		})
	})
	client := n.Client()
	for range 6 {
		inTurn, atOnce := must.Get(client.Fillings(t.Context(), top, 0)), must.Get(remote.AtOnce{Client: client}.Fillings(t.Context(), top, 0))
		if inTurn[0].Empty() || atOnce[0].Empty() {
			t.Fatal("the slot is called empty")
		}
	}
}

// A patient client asks the one replica that it reaches again and again.
func TestAReplicaThatIsAskedTwiceIsNoMajority(t *testing.T) {
	f := federationtest.New(federationtest.Flat(30, 30))
	n, top := publictest.Start(t, f), f.Manifest.Top
	const busyRounds = 3
	var rounds atomic.Int32
	n.Stop(federation.ReplicaID{Office: top, Replica: 2})
	n.Wrap(federation.ReplicaID{Office: top, Replica: 1}, func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if rounds.Add(1) <= busyRounds {
				w.WriteHeader(api.StatusOf(api.ErrBusy))
			} else {
				next.ServeHTTP(w, r)
			}
		})
	})
	client := remote.NewClient(f.Manifest, remote.ClientConfig{Dial: n.Dial, Patience: time.Minute})
	defer client.Close()
	chain := api.NewChain(f.Manifest, top, 0)
	if err := chain.Climb(t.Context(), client, chain.Offices); err != nil || !chain.Current {
		t.Fatalf("two replicas have no seal, and the chain is not current: %v", err)
	}
	if rounds.Load() <= busyRounds {
		t.Error("the chain is called current on the word of one replica")
	}
}

package remote_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/record"
	"referendum/record/recordtest"
)

func TestOneReplicaCanNeitherConfirmNorRefuseAnOrder(t *testing.T) {
	f := federationtest.New(federationtest.Flat(30, 30))
	order := recordtest.Signed(f, must.Get(record.NewCancellation(f.Manifest, 0, record.Cancellation{Credential: f.Rolls[0].Key(0), Cause: record.Paper})))
	confirm := func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"done":true}`) }
	refuse := func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "no", http.StatusBadRequest) }
	for name, c := range map[string]struct {
		liar          http.HandlerFunc
		done          bool
		err           error
		taken, denied bool
	}{
		"confirms what the others refuse":     {liar: confirm, err: record.ErrCannotAmend, denied: true},
		"confirms what the others still lack": {liar: confirm},
		"refuses what the others have done":   {liar: refuse, done: true, taken: true},
	} {
		n := publictest.Start(t, f)
		n.Offices[0].Change(func() { n.Offices[0].OnOrder = func(*record.Order) (bool, error) { return c.done, c.err } })
		n.Wrap(federation.ReplicaID{}, func(http.Handler) http.Handler { return c.liar })
		patience := time.Minute
		if !c.taken && !c.denied {
			patience = 500 * time.Millisecond // no answer is due
		}
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		if err := n.Client().Order(ctx, 0, order); (err == nil) != c.taken || errors.Is(err, api.ErrRefused) != c.denied {
			t.Errorf("a replica %s: %v", name, err)
		}
		cancel()
	}
}

func TestFollowersThatLagRefuseNothingForGood(t *testing.T) {
	t.Parallel()
	f := federationtest.New(federationtest.Flat(30, 30))
	n := publictest.Start(t, f)
	n.Offices[0].Change(func() { n.Offices[0].OnOrder = func(*record.Order) (bool, error) { return true, nil } })
	for replica := range f.Manifest.Offices[0].Replicas {
		var asked atomic.Bool
		n.Wrap(federation.ReplicaID{Replica: replica}, func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if replica > 0 && !asked.Swap(true) {
					http.Error(w, "the credential has voted", http.StatusBadRequest)
				} else {
					next.ServeHTTP(w, r)
				}
			})
		})
	}
	if err := n.Client().Order(t.Context(), 0, recordtest.NewDesk(f, 0, 0).Cancellation(0, record.Cancellation{Cause: record.Died})); err != nil {
		t.Error(err)
	}
}

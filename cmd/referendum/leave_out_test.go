package main

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/api"
	"referendum/api/remote"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/cores"
	"referendum/internal/lab/livetest"
	"referendum/record"
	"referendum/record/recordtest"
)

func TestAnOfficeAboveTheTownsTakesAnOrderToLeaveOutAKeeper(t *testing.T) {
	t.Parallel()
	t.Cleanup(cores.Take())
	f := livetest.StartVillage(t, federation.DraftReferendum{ID: "rail", Question: "Rail?"})
	top := f.Manifest.Offices[livetest.Home].Parent
	gone := f.Manifest.Offices[top].Keepers[0]
	client := remote.NewClient(f.Manifest, remote.ClientConfig{Official: true})
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for replica := range f.Manifest.Offices[top].Replicas {
		for ctx.Err() == nil {
			if status, err := client.Status(ctx, federation.ReplicaID{Office: top, Replica: replica}); err == nil && status.Ready {
				break
			}
			time.Sleep(100 * time.Millisecond)
		}
	}
	for replica := range f.Manifest.Offices[gone].Replicas {
		f.Kill(federation.ReplicaID{Office: gone, Replica: replica})
	}
	orderLeaveOut(t, f.Federation, top, gone)
}

func TestARefusedOrderIsNotSaidToBeKept(t *testing.T) {
	t.Parallel()
	for cause, isKept := range map[error]bool{api.ErrRefused: false, context.DeadlineExceeded: true} {
		if said := (&leaveOutCmd{Office: "NORTH"}).explain(cause).Error(); strings.Contains(said, "it keeps this order") != isKept {
			t.Errorf("it says %q", said)
		}
	}
}

// orderLeaveOut does as the officials do, until an office has left out a keeper.
func orderLeaveOut(t *testing.T, f *federationtest.Federation, office, gone int) {
	t.Helper()
	client := remote.NewClient(f.Manifest, remote.ClientConfig{Official: true})
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for {
		occasions := must.Get(client.Occasions(ctx, office))
		order := record.LeaveOut{Keeper: gone, Until: time.Now().Add(24 * time.Hour).Truncate(time.Second), Occasions: occasions}
		err := client.LeaveOut(ctx, recordtest.Signed(f, must.Get(record.NewLeaveOut(f.Manifest, office, order))))
		if err == nil {
			return
		}
		// A change of leader ends the occasion, and officials then sign anew.
		if ctx.Err() != nil || slices.Equal(occasions, must.Get(client.Occasions(ctx, office))) {
			t.Error(err)
			return
		}
	}
}

func TestLeaveOutSaysWhereAnAcceptedLossLeavesNoMark(t *testing.T) {
	for _, c := range []struct {
		version                int
		atTop, accepts, noMark bool
	}{{7, false, true, false}, {7, true, true, true}, {6, false, true, true}, {6, false, false, false}} {
		spec := federationtest.Flat(40, 40)
		spec.Version = c.version
		m, office := federationtest.New(spec).Manifest, 0
		if c.atTop {
			office = m.Top
		}
		printed := printedBy(t, func() { (&leaveOutCmd{AcceptLoss: c.accepts}).confirm(m, office, m.Referenda[0].Opens) })
		if strings.Contains(printed, "No seal or result") != c.noMark {
			t.Errorf("%+v: it says %q", c, printed)
		}
		printed = printedBy(t, func() { (&leaveOutCmd{AcceptLoss: c.accepts}).confirm(m, office, m.Referenda[0].Closes) })
		if strings.Contains(printed, "No seal or result") != c.accepts {
			t.Errorf("%+v: after the close it says %q", c, printed)
		}
	}
}

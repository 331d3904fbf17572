package recovery_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"referendum/api"
	"referendum/api/remote"
	"referendum/elgamal"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/officials/recovery"
	"referendum/internal/server/public/publictest"
	"referendum/record"
	"referendum/record/recordtest"
)

// No holder's machine says anything until all nine have been dialled.
func TestHoldersThatAreOffAreAskedSideBySide(t *testing.T) {
	f := federationtest.New(federationtest.Flat(30, 30, 30, 30))
	n, keys := publictest.Start(t, f), recordtest.KeySet(f, 0)
	n.Offices[0].Change(func() {
		n.Offices[0].KeySet, n.Offices[0].Referenda[0].Opening = keys, &record.Opening{Warrant: *recordtest.Warrant(f, keys, record.Closing{Size: 21, Saved: 20, Sum: elgamal.EmptySum(len(f.Manifest.Referenda[0].Options) + 1)})}
	})
	var off []string
	for _, holder := range f.Manifest.Holders(0) {
		for _, replica := range f.Manifest.Offices[holder].Replicas {
			off = append(off, replica.Address)
		}
	}
	var dials atomic.Int32
	all := make(chan struct{})
	var early atomic.Bool
	client := remote.NewClient(f.Manifest, remote.ClientConfig{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		if !slices.Contains(off, address) {
			return n.Dial(ctx, network, address)
		}
		if dials.Add(1) == int32(len(off)) {
			close(all)
		}
		select {
		case <-all:
		case <-time.After(3 * time.Second):
			early.Store(true)
		}
		return nil, net.ErrClosed
	}})
	defer client.Close()
	found := must.Get(recovery.Examine(t.Context(), client, 0, 0))
	if !slices.Equal(found.Silent, f.Manifest.Holders(0)) || early.Load() {
		t.Errorf("silent are %v; one was waited for before the others were dialled: %v", found.Silent, early.Load())
	}
}

func TestAnEmbargoIsNamed(t *testing.T) {
	f := federationtest.New(federationtest.Flat(30, 30, 30, 30))
	n := publictest.Start(t, f)
	n.Offices[0].Change(func() {
		n.Offices[0].Standing = []api.ReferendumStatus{{ID: f.Manifest.Referenda[0].ID, Embargoed: true}}
	})
	if _, err := recovery.Examine(t.Context(), n.Client(), 0, 0); !strings.Contains(fmt.Sprint(err), "keeps its count back") {
		t.Errorf("got %v", err)
	}
}

func TestNothingIsDecryptedBeforeTheClosingTime(t *testing.T) {
	spec := federationtest.Flat(30, 30, 30, 30)
	spec.Referenda = []federation.DraftReferendum{{ID: "rail", Opens: time.Now(), Closes: time.Now().Add(time.Hour)}}
	f := federationtest.New(spec)
	keys := recordtest.KeySet(f, 0)
	early := recovery.Case{Keys: keys, Closing: recordtest.Warrant(f, keys, record.Closing{Size: 21, Saved: 20, Sum: elgamal.EmptySum(4)}).Closing}
	if _, err := early.Recover(t.Context(), publictest.Start(t, f).Client(), f.Secrets[keys.Dealer()][0]); !strings.Contains(fmt.Sprint(err), "nothing was decrypted") {
		t.Errorf("got %v", err)
	}
}

func TestNothingIsDecryptedDuringAnExtension(t *testing.T) {
	spec := federationtest.Flat(30, 30, 30, 30, 30, 30, 30)
	spec.Referenda = []federation.DraftReferendum{{ID: "rail", Opens: time.Now().Add(-time.Hour), Closes: time.Now().Add(-time.Minute)}}
	f := federationtest.New(spec)
	keys := recordtest.KeySet(f, 0)
	order := recordtest.Signed(f, must.Get(record.NewExtension(f.Manifest, 0, record.Extension{Closes: time.Now().Add(time.Hour), Reason: "Snow"})))
	for _, knows := range []int{f.Manifest.Top, keys.Dealer()} {
		n := publictest.Start(t, f)
		n.Offices[0].Change(func() {
			n.Offices[0].KeySet = keys
			n.Offices[0].Referenda[0].Opening = &record.Opening{Warrant: *recordtest.Warrant(f, keys, record.Closing{Size: 21, Saved: 20, Sum: elgamal.EmptySum(4)})}
		})
		n.Offices[knows].Change(func() { n.Offices[knows].Extended = order })
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		_, err := must.Get(recovery.Examine(ctx, n.Client(), 0, 0)).Recover(ctx, n.Client(), f.Secrets[keys.Dealer()][0])
		if cancel(); !strings.Contains(fmt.Sprint(err), "nothing was decrypted") {
			t.Errorf("with the order at office %d: %v", knows, err)
		}
	}
}

func allClear(f *federationtest.Federation, office int) []byte {
	return f.Majority(office, record.PurposeAllClear, record.AllClearBody(0)).Append(nil)
}

// The town's own hours are over, and it does not admit that another may be open.
func TestNothingIsDecryptedWithoutTheDistrictsAllClear(t *testing.T) {
	spec := federationtest.Flat(30, 30, 30, 30)
	spec.Referenda = []federation.DraftReferendum{{ID: "rail", Opens: time.Now().Add(-time.Hour), Closes: time.Now().Add(-time.Minute)}}
	f := federationtest.New(spec)
	keys := recordtest.KeySet(f, 0)
	for name, shown := range map[string][]byte{"none": nil, "the town's own": allClear(f, 0), "the district's": allClear(f, f.Manifest.Top)} {
		n := publictest.Start(t, f)
		n.Offices[0].Change(func() {
			n.Offices[0].KeySet, n.Offices[0].Standing = keys, []api.ReferendumStatus{{ID: "rail", AllClear: shown}}
			n.Offices[0].Referenda[0].Opening = &record.Opening{Warrant: *recordtest.Warrant(f, keys, record.Closing{Size: 21, Saved: 20, Sum: elgamal.EmptySum(4)})}
		})
		found := must.Get(recovery.Examine(t.Context(), n.Client(), 0, 0))
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		_, err := found.Recover(ctx, n.Client(), f.Secrets[keys.Dealer()][0])
		if refused := strings.Contains(fmt.Sprint(err), "nothing was decrypted"); refused == (name == "the district's") {
			t.Errorf("with %s all-clear: %v", name, err)
		}
	}
}

func TestASealIsAwaitedOnASlowLine(t *testing.T) {
	spec := federationtest.Flat(30, 30, 30, 30)
	spec.Referenda = []federation.DraftReferendum{{ID: "rail", Opens: time.Now().Add(-time.Hour), Closes: time.Now().Add(-time.Minute)}}
	f := federationtest.New(spec)
	n, keys := publictest.Start(t, f), recordtest.KeySet(f, 0)
	found := recovery.Case{Keys: keys, Closing: closeWithRun(n, keys, 30, 30), AllClear: allClear(f, f.Manifest.Top)}
	must.Do(found.Audit(t.Context(), n.Client()))
	n.Offices[0].Change(func() { n.Offices[0].Referenda[0].Seal = recordtest.Sealed(f, 0, 0, 12, 8, 0).Seal })
	for replica := range f.Manifest.Offices[0].Replicas {
		n.Wrap(federation.ReplicaID{Replica: replica}, func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.Method == http.MethodGet { // a share is taken at once
					time.Sleep(1200 * time.Millisecond)
					next.ServeHTTP(w, r)
				}
			})
		})
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if _, err := found.Recover(ctx, n.Client(), f.Secrets[keys.Dealer()][0]); err != nil {
		t.Error(err)
	}
	n.StopOffice(0)
	if _, err := found.Recover(ctx, n.Client(), f.Secrets[keys.Dealer()][0]); !strings.Contains(fmt.Sprint(err), "not known") {
		t.Errorf("with no answer: %v", err)
	}
}

package public_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"referendum/api"
	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/server/public"
	"referendum/internal/transport"
	"referendum/record"
	"referendum/record/recordtest"
)

func TestClientGoesOnPastDeadAndLyingReplicas(t *testing.T) {
	n := start(t, 300)
	log, ballots := fill(n.Federation, town, 300)
	want := n.SealLog(log)
	n.Stop(replica(town, 0))
	n.Wrap(replica(town, 1), altering)

	var rejected []federation.ReplicaID
	client := remote.NewClient(n.Manifest, remote.ClientConfig{
		Dial:     n.Dial,
		Rejected: func(id federation.ReplicaID, _ error) { rejected = append(rejected, id) },
	})
	defer client.Close()
	for range 3 { // so that each replica has its turn to be asked first
		if seal, err := client.Seal(t.Context(), town, federal); err != nil || seal.Hash != want.Hash {
			t.Fatalf("Seal = %v, %v", seal, err)
		}
	}
	if _, err := client.Batch(t.Context(), town, federal, ballots[0].Run); err != nil {
		t.Fatal(err)
	}
	if len(rejected) == 0 || slices.ContainsFunc(rejected, func(id federation.ReplicaID) bool { return id.Replica != 1 }) {
		t.Errorf("rejected answers from %v, want replica 1 alone", rejected)
	}

	n.Stop(replica(town, 2))
	if _, err := client.Batch(t.Context(), town, federal, ballots[0].Run); err == nil || api.Absent(err) {
		t.Errorf("with only the liar left: %v, want wrong data", err)
	}
	n.Stop(replica(town, 1))
	if _, err := client.Seal(t.Context(), town, federal); !errors.Is(err, api.ErrUnreachable) {
		t.Errorf("with nobody left: %v, want ErrUnreachable", err)
	}
}

func TestClientRefusesAServerWithAnotherKey(t *testing.T) {
	n := start(t, 40)
	elsewhere := func(ctx context.Context, network, _ string) (net.Conn, error) {
		return n.Dial(ctx, network, n.Manifest.Replica(replica(village, 0)).Address)
	}
	client := remote.NewClient(n.Manifest, remote.ClientConfig{Dial: elsewhere})
	if _, err := client.Status(t.Context(), replica(town, 0)); !errors.Is(err, transport.ErrWrongKey) {
		t.Errorf("got %v, want ErrWrongKey", err)
	}
}

func TestClientRefusesAnotherOfficesSeal(t *testing.T) {
	n := start(t, 40)
	log, _ := fill(n.Federation, village, 40)
	n.Offices[town].Change(func() { n.Offices[town].Referenda[federal].Seal = recordtest.Sign(n.Federation, log.Seal()) })
	if _, err := n.Client().Seal(t.Context(), town, federal); err == nil || api.Absent(err) {
		t.Errorf("got %v, want wrong data", err)
	}
}

func TestPatienceOutlastsABusyOffice(t *testing.T) {
	n := start(t, 40)
	log, _ := fill(n.Federation, town, 40)
	n.SealLog(log)
	var asked atomic.Int32
	for i := range 3 {
		n.Wrap(replica(town, i), func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if asked.Add(1) <= 7 {
					w.WriteHeader(http.StatusTooManyRequests)
					return
				}
				next.ServeHTTP(w, r)
			})
		})
	}
	if _, err := n.Client().Seal(t.Context(), town, federal); !errors.Is(err, api.ErrBusy) {
		t.Errorf("without patience: %v, want ErrBusy", err)
	}
	patient := remote.NewClient(n.Manifest, remote.ClientConfig{Dial: n.Dial, Patience: time.Minute})
	defer patient.Close()
	if _, err := patient.Seal(t.Context(), town, federal); err != nil {
		t.Errorf("with patience: %v", err)
	}
}

func TestWaitSealIsWokenByTheSeal(t *testing.T) {
	n := start(t, 40)
	client := n.Client()
	if _, err := client.Seal(t.Context(), town, federal); !errors.Is(err, api.ErrNotSealed) {
		t.Fatalf("before the close: %v, want ErrNotSealed", err)
	}
	n.Stop(replica(town, 0))
	n.Stop(replica(town, 1))
	polls := make(chan struct{}, 100)
	n.Wrap(replica(town, 2), func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			polls <- struct{}{}
			next.ServeHTTP(w, r)
		})
	})
	got := make(chan *record.SignedSeal)
	go func() {
		seal, _ := client.WaitSeal(t.Context(), town, federal)
		got <- seal
	}()
	<-polls
	log, _ := fill(n.Federation, town, 40)
	want := n.SealLog(log)
	if seal := <-got; seal == nil || seal.Hash != want.Hash || len(polls) > 0 {
		t.Errorf("got %v after %d more polls, want the seal from the first", seal, len(polls))
	}
}

func TestParentShowsSlotsAndConflicts(t *testing.T) {
	n := start(t, 40)
	client := n.Client()
	fillings, err := client.Fillings(t.Context(), top, federal)
	if err != nil || len(fillings) != 2 || !fillings[0].Empty() || !fillings[1].Empty() {
		t.Fatalf("at first: %v, %v", fillings, err)
	}
	log, _ := fill(n.Federation, town, 40)
	counted := n.SealLog(log)
	n.SealParent(top, federal)
	log, _ = fill(n.Federation, village, 40)
	late := n.SealLog(log)
	n.Offices[top].Change(func() { n.Offices[top].Referenda[federal].Conflicts = []federation.Statement{late.Statement} })

	fillings, err = client.Fillings(t.Context(), top, federal)
	if err != nil || fillings[0].Seal.Hash != counted.Hash || fillings[1].Declaration.Reason != "flooded" {
		t.Errorf("Fillings = %v, %v", fillings, err)
	}
	var seals []*record.SignedSeal
	err = client.Read(t.Context(), top, func(r api.Reader) (err error) {
		seals, err = r.Conflicts(federal)
		return err
	})
	if err != nil || len(seals) != 1 || seals[0].Hash != late.Hash {
		t.Errorf("Conflicts = %v, %v", seals, err)
	}

	n.Offices[top].Change(func() { n.Offices[top].Referenda[federal].Fillings = []record.Filling{fillings[1], fillings[0]} })
	if _, err := client.Fillings(t.Context(), top, federal); err == nil || api.Absent(err) {
		t.Errorf("with the slots swapped: %v, want wrong data", err)
	}
}

func TestDeclare(t *testing.T) {
	n := start(t, 40)
	open := func(text []byte) error {
		_, err := record.OpenDeclaration(n.Manifest, text)
		return err
	}
	n.Offices[top].Change(func() { n.Offices[top].OnDeclare = open })
	declaration := recordtest.Failed(n.Federation, federal, village, "flooded").Declaration
	if err := n.Client().Declare(t.Context(), top, declaration.Encode()); err != nil {
		t.Error(err)
	}
	declaration.Signatures = declaration.Signatures[:1]
	err := n.Client().Declare(t.Context(), top, declaration.Encode())
	if !errors.Is(err, api.ErrRefused) || !strings.Contains(err.Error(), "2 officials") {
		t.Errorf("with one signature: %v", err)
	}
}

func TestClientNamesServersThatRunAnotherVote(t *testing.T) {
	n := start(t, 40)
	log, _ := fill(n.Federation, town, 40)
	n.SealLog(log)
	earlier := *n.Manifest // the same servers and keys
	earlier.Hash[0]++
	client := remote.NewClient(&earlier, remote.ClientConfig{Dial: n.Dial})
	defer client.Close()
	_, sealErr := client.Seal(t.Context(), town, federal)
	_, statusErr := client.Status(t.Context(), replica(town, 0))
	for _, err := range []error{sealErr, statusErr} {
		if !errors.Is(err, api.ErrOtherVote) || !api.Absent(err) || !strings.Contains(err.Error(), n.Manifest.Fingerprint()) {
			t.Errorf("got %v, want ErrOtherVote with the other vote's fingerprint", err)
		}
	}
}

func TestStatusNamesItsReplica(t *testing.T) {
	n := start(t, 40)
	status, err := n.Client().Status(t.Context(), replica(village, 2))
	if err != nil || status.Office != "M1" || status.Replica != 2 || !status.Ready {
		t.Errorf("got %+v, %v", status, err)
	}
}

// The sizes put the log's end on, before and after the end of a tile, at each of
// three levels.
func TestTilesGiveBackEveryEntry(t *testing.T) {
	n := start(t, 66_000)
	for _, ballots := range []int{0, 1, 252, 253, 254, 506, 64_886, 64_887, 66_000} {
		log, _ := fill(n.Federation, town, ballots)
		seal := recordtest.Sign(n.Federation, log.Seal())
		entries := 0
		r := api.Reader{Manifest: n.Manifest, Office: town, Get: public.GetTiles(log)}
		outline, err := r.Outline(seal.Seal)
		for i := 0; err == nil && i < outline.Bundles(); i++ {
			var bundle [][]byte
			bundle, err = r.Bundle(outline, i)
			entries += len(bundle)
		}
		if err != nil || uint64(entries) != seal.Size {
			t.Errorf("%d ballots: read %d entries of %d: %v", ballots, entries, seal.Size, err)
		}
	}
}

func TestEveryHashTileIsChecked(t *testing.T) {
	n := start(t, 66_000)
	log, _ := fill(n.Federation, town, 66_000)
	tiles := public.GetTiles(log)
	for _, altered := range []string{"0/000", "0/260.p/100", "1/000", "1/001.p/4", "2/000.p/1"} {
		r := api.Reader{Manifest: n.Manifest, Office: town, Get: func(name string, limit int) ([]byte, error) {
			body, err := tiles(name, limit)
			if strings.HasSuffix(name, "tile/"+altered) {
				body[0] ^= 1
			}
			return body, err
		}}
		outline, err := r.Outline(log.Seal())
		if err == nil {
			_, err = r.Bundle(outline, 0)
		}
		if err == nil || api.Absent(err) {
			t.Errorf("tile %s altered: %v", altered, err)
		}
	}
}

package public_test

import (
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"referendum/api"
	"referendum/federation/federationtest"
	"referendum/internal/server/public"
	"referendum/internal/server/public/publictest"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/shuffle"
)

// checkRange makes sure that a range gives each ballot the log's own proof.
func checkRange(t *testing.T, log *record.SealedLog, got *record.Range, ballots []record.Ballot) {
	t.Helper()
	for _, ballot := range ballots {
		want, _ := log.Prove(ballot.Run, ballot.Token)
		if in, found := got.Prove(ballot.Token); !found || in.Ballot != ballot || in.Index != want.Index || !slices.Equal(in.Path, want.Path) {
			t.Fatalf("entry %d: got %v, %v", want.Index, in, found)
		}
	}
}

// The sizes end the log within the first bundle, at a bundle's end and after it.
func TestEveryBatchIsServedAndFoundInTheTiles(t *testing.T) {
	for _, size := range []int{0, 1, 253, 254, 1234} {
		n := start(t, 2000)
		log, ballots := fill(n.Federation, town, size)
		seal, client := n.SealLog(log), n.Client()
		tiles := api.Reader{Manifest: n.Manifest, Office: town, Get: public.GetTiles(log)}
		batches := map[shuffle.RunID][]record.Ballot{{}: nil, {0x80}: nil, {0xff, 0xff}: nil} // runs that the log lacks
		for batch := range slices.Chunk(ballots, 100) {
			batches[batch[0].Run] = batch
		}
		for run, batch := range batches {
			served, err := client.Batch(t.Context(), town, federal, run)
			if err != nil {
				t.Fatalf("%d ballots: %v", size, err)
			}
			checkRange(t, log, served.Range, batch)
			archived, err := tiles.RangeInTiles(seal.Seal, run)
			if err != nil {
				t.Fatalf("%d ballots, from the tiles: %v", size, err)
			}
			checkRange(t, log, archived, batch)
		}
	}
}

func TestAReplicaWaitsForASlowOfficeAbove(t *testing.T) {
	n := publictest.Start(t, federationtest.New(federationtest.Tree(300, 1, 1)))
	town, province := n.Office("O-0-0"), n.Office("O-0")
	answered := make(chan struct{})
	defer close(answered)
	for i := range 3 {
		n.Wrap(replica(province, i), func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				<-answered
				next.ServeHTTP(w, r)
			})
		})
	}
	log, ballots := fill(n.Federation, town, 300)
	n.SealLog(log)
	began := time.Now()
	if _, err := n.Client().Batch(t.Context(), town, federal, ballots[0].Run); err != nil || time.Since(began) < time.Second {
		t.Errorf("the answer came after %v, with %v", time.Since(began), err)
	}
}

// A replica waits only so long for the offices above. The bubble's clock stands still while its ports
// listen, so a slow machine cannot make them late.
func TestSealsComeDownOnceForAllVoters(t *testing.T) { synctest.Test(t, askAllAtOnce) }

func askAllAtOnce(t *testing.T) {
	n := publictest.Start(t, federationtest.New(federationtest.Tree(300, 1, 1)))
	town, province, top := n.Office("O-0-0"), n.Office("O-0"), n.Manifest.Top
	var asked atomic.Int32
	for i := range 3 {
		n.Wrap(replica(top, i), func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				asked.Add(1)
				next.ServeHTTP(w, r)
			})
		})
	}
	log, ballots := fill(n.Federation, town, 300)
	n.SealLog(log)
	n.SealParent(province, federal)
	total := n.SealParent(top, federal)

	client := n.Client()
	var voters sync.WaitGroup
	for _, ballot := range ballots[:60] {
		voters.Go(func() {
			batch, err := client.Batch(t.Context(), town, federal, ballot.Run)
			if err != nil || !batch.Chain.Settled(n.Manifest) || batch.Chain.Seals[2].Hash != total.Hash {
				t.Errorf("got %+v, %v", batch.Chain, err)
			}
		})
	}
	voters.Wait()
	if got := asked.Load(); got < 1 || got > 3 {
		t.Errorf("the top office was asked %d times, want at most once by each replica of the province", got)
	}
}

// Whichever replica of the parent is cut off from its peers, and whichever is asked first.
func TestAStaleReplicaHidesNoSealAbove(t *testing.T) {
	for stale := range 3 {
		n := publictest.Start(t, federationtest.New(federationtest.Tree(300, 1, 1)))
		town, province, top := n.Office("O-0-0"), n.Office("O-0"), n.Manifest.Top
		unsealed := api.NewChain(n.Manifest, top, federal)
		unsealed.Current = true
		n.Wrap(replica(top, stale), func(http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(unsealed.Append(nil)) })
		})
		log, _ := fill(n.Federation, town, 300)
		n.SealLog(log)
		n.SealParent(province, federal)
		n.SealParent(top, federal)
		client := n.Client()
		for range 3 {
			chain := api.NewChain(n.Manifest, top, federal)
			if err := chain.Climb(t.Context(), client, chain.Offices); err != nil || chain.Seals[0] == nil {
				t.Errorf("with replica %d stale the total is missing: %v", stale, err)
			}
		}
	}
}

// The replica that is asked first is a random one, so each is stale several times.
func TestAStaleReplicaHidesNoFailureAbove(t *testing.T) {
	for stale := range 15 {
		n := publictest.Start(t, federationtest.New(federationtest.Tree(300, 1, 1)))
		town, province, top := n.Office("O-0-0"), n.Office("O-0"), n.Manifest.Top
		n.Wrap(replica(top, stale%3), func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if strings.HasSuffix(r.URL.Path, api.SlotsName) {
					_, _ = w.Write(api.EncodeFillings(make([]record.Filling, 1)))
				} else {
					next.ServeHTTP(w, r)
				}
			})
		})
		n.Offices[top].Change(func() {
			n.Offices[top].Referenda[federal].Fillings[0] = recordtest.Failed(n.Federation, federal, province, "flooded")
		})
		log, ballots := fill(n.Federation, town, 300)
		n.SealLog(log)
		n.SealParent(province, federal)
		if batch, err := n.Client().Batch(t.Context(), town, federal, ballots[0].Run); err != nil || batch.Chain.Current {
			t.Fatalf("with replica %d stale the chain sends nobody up to look: %v", stale%3, err)
		}
	}
}

package recovery_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/officials/recovery"
	"referendum/internal/server/public/publictest"
	"referendum/lodging"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/shuffle/shuffletest"
	"referendum/sig"
)

const batchSize = 30

// A stuckTown is office 0, whose majority signs whatever batches a test likes.
type stuckTown struct {
	*federationtest.Federation
	network *publictest.Network
	keys    *record.KeySet
}

func newStuckTown(t *testing.T, closesIn time.Duration) stuckTown {
	spec := federationtest.Flat(4*batchSize, 40, 40, 40)
	spec.Referenda = []federation.DraftReferendum{{ID: "rail", Opens: time.Now().Add(-time.Hour), Closes: time.Now().Add(closesIn)}}
	f := federationtest.New(spec)
	return stuckTown{f, publictest.Start(t, f), recordtest.KeySet(f, 0)}
}

// poolOf returns a pool with a batch of the voters from each of some places on.
func (s stuckTown) poolOf(starts ...int) publictest.Pool {
	p := publictest.Pool{List: &record.BatchList{Keys: s.keys.Hash()}, ShownCuts: map[sig.Digest][]byte{}, Deposits: map[sig.Digest][]lodging.Parcel{}}
	for _, start := range starts {
		cut, deposits := recordtest.Cut(s.Federation, s.keys, start, shuffletest.First(start + batchSize)[start:])
		id := s.keys.Lane(0).BatchID(cut.Batch)
		p.List.IDs, p.ShownCuts[id], p.Deposits[id] = append(p.List.IDs, id), record.ShowCut(s.keys, cut), deposits
	}
	p.List.Signatures = s.Majority(0, record.PurposeBatchList, p.List.Body()).Signatures
	return p
}

func (s stuckTown) serve(office int, pool publictest.Pool) {
	o := s.network.Offices[office]
	o.Change(func() { o.KeySet, o.Pool = s.keys, pool })
}

// mix returns the places on the list of the batches whose mixes the town gets. It never makes a transcript, so there is always an error.
func (s stuckTown) mix(t *testing.T, patience time.Duration) (mixed []int, err error) {
	found := must.Get(recovery.Examine(t.Context(), s.network.Client(), 0, 0))
	_, err = found.Mix(t.Context(), s.network.Client(), s.Secrets[s.keys.Dealer()][0], patience)
	town := s.network.Offices[0]
	town.Change(func() {
		for i, id := range town.Pool.List.IDs {
			if slices.Contains(town.Pool.Mixed, id) {
				mixed = append(mixed, i)
			}
		}
	})
	return mixed, err
}

func TestNoBatchIsMixedThatOverlapsAnEarlierOneOrARecord(t *testing.T) {
	for name, c := range map[string]struct{ listed, recorded, mixed []int }{
		"two on the list":              {listed: []int{0, 30, 59}, mixed: []int{0, 1}},
		"a record that the list lacks": {listed: []int{0, 30, 60}, recorded: []int{0, 89}, mixed: []int{0, 1}},
		"a record late on the list":    {listed: []int{0, 30, 59}, recorded: []int{59}, mixed: []int{0}},
	} {
		s := newStuckTown(t, -time.Minute)
		s.serve(0, s.poolOf(c.listed...))
		s.serve(s.Manifest.Holders(0)[1], s.poolOf(c.recorded...))
		if mixed, err := s.mix(t, time.Minute); !slices.Equal(mixed, c.mixed) || !errors.Is(err, recovery.ErrOverlap) {
			t.Errorf("%s: batches %v are mixed, and then: %v", name, mixed, err)
		}
	}
}

// An earlier run of the command may have mixed the first batch.
func TestAnOfficeThatWithholdsABatchGetsNoLaterOneMixed(t *testing.T) {
	s := newStuckTown(t, -time.Minute)
	pool := s.poolOf(0, batchSize-1)
	delete(pool.Deposits, pool.List.IDs[0])
	s.serve(0, pool)
	if mixed, err := s.mix(t, time.Second); mixed != nil || !strings.Contains(fmt.Sprint(err), "batch 1 of 2 is not mixed") {
		t.Errorf("batches %v are mixed, and then: %v", mixed, err)
	}
}

func TestNothingIsMixedBeforeTheClosingTime(t *testing.T) {
	s := newStuckTown(t, time.Hour)
	s.serve(0, s.poolOf(0))
	if mixed, err := s.mix(t, time.Second); mixed != nil || !strings.Contains(fmt.Sprint(err), "voting is open until") {
		t.Errorf("batches %v are mixed, and then: %v", mixed, err)
	}
}

package record_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"referendum/federation/federationtest"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/shuffle"
)

// The federation of most tests: TOP over O-0 and O-1, each over two offices.
var (
	fed      = federationtest.New(federationtest.Tree(100, 2, 2))
	manifest = fed.Manifest
	top      = fed.Office("TOP")
	province = fed.Office("O-0")
	town     = fed.Office("O-0-0")
)

func random(seed byte) *rand.ChaCha8 { return rand.NewChaCha8([32]byte{seed}) }

// trueBallots returns some of town's ballots in one run.
func trueBallots(run byte, n int) []record.Ballot {
	ballots := make([]record.Ballot, n)
	for i := range ballots {
		ballots[i] = recordtest.Ballot(fed, town, shuffle.RunID{run}, 0, i, i%3)
	}
	return ballots
}

// filledBox returns a box whose log has so many entries, and its ballots.
func filledBox(entries int) (*record.Box, []record.Ballot) {
	return recordtest.FilledBox(fed, town, 0, entries)
}

// rollUp seals the federation around the given fillings.
func rollUp(given map[int]record.Filling) []record.Filling {
	return recordtest.RollUp(fed, 0, func(office int) record.Filling {
		if f, ok := given[office]; ok || !manifest.Offices[office].Municipal() {
			return f
		}
		return recordtest.Sealed(fed, 0, office, 30, 20, uint64(office))
	})
}

// refusesEveryChange flips a low and a high bit of each byte, cuts the data at
// each length and adds to it.
func refusesEveryChange(t *testing.T, good []byte, check func([]byte) error) {
	t.Helper()
	if err := check(good); err != nil {
		t.Fatalf("unchanged: %v", err)
	}
	for i := range good {
		for _, bit := range []byte{1, 32} {
			bad := bytes.Clone(good)
			if bad[i] ^= bit; check(bad) == nil {
				t.Fatalf("accepted a change of byte %d of %d", i, len(good))
			}
		}
		if check(good[:i]) == nil {
			t.Fatalf("accepted the first %d bytes of %d", i, len(good))
		}
	}
	if check(append(bytes.Clone(good), '\n')) == nil {
		t.Fatal("accepted an extra byte")
	}
}

package record_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"referendum/federation/federationtest"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/shuffle"
	"referendum/sig"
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

// signedRun returns a batch of n tokens and a ballot of each.
func signedRun(rng *rand.ChaCha8, n int) (record.Batch, []record.Ballot) {
	run, ballots := shuffle.RunID(sig.Random(rng)), make([]record.Ballot, n)
	for i := range ballots {
		token := record.NewTokenKey(manifest, run, 0, sig.Random(rng))
		ballots[i] = record.NewBallot(manifest, run, 0, &token, i%3)
	}
	return batchOf(run, ballots), ballots
}

// quickRun is signedRun without signatures, for large logs.
func quickRun(rng *rand.ChaCha8, n int) (record.Batch, []record.Ballot) {
	run, ballots := shuffle.RunID(sig.Random(rng)), make([]record.Ballot, n)
	for i := range ballots {
		ballots[i] = record.Ballot{Run: run, Token: sig.Random(rng), Choice: i % 3}
	}
	return batchOf(run, ballots), ballots
}

func batchOf(run shuffle.RunID, ballots []record.Ballot) record.Batch {
	tags := make([]shuffle.Tag, len(ballots))
	for i := range ballots {
		tags[i] = ballots[i].Tag()
	}
	return record.Batch{Run: run, Transcript: record.HashTranscript(run[:]), Polynomial: shuffle.NewPolynomial(tags)}
}

// filledBox returns a box whose log has so many entries, and its first ballots.
func filledBox(entries int) (box *record.Box, sample []record.Ballot) {
	box, rng := record.NewBox(manifest, town, 0), random(1)
	for ; entries > 0; entries -= 101 {
		batch, ballots := quickRun(rng, 100)
		box.Issue(batch)
		for i := range min(entries-1, 100) {
			box.Add(&ballots[i])
		}
		if entries > 1 {
			sample = append(sample, ballots[0])
		}
	}
	return box, sample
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

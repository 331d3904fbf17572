package record_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"referendum/elgamal"
	"referendum/internal/base/must"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

func wantCounts(t *testing.T, box *record.Box, want record.Tally) {
	t.Helper()
	log := box.Seal()
	if seal := recordtest.Counted(fed, log); !seal.Equal(want) || log.Saved() != want.Saved() {
		t.Errorf("sealed %+v, want %+v", seal.Tally, want)
	}
}

func TestATokenCountsOnce(t *testing.T) {
	box, key, first := record.NewBox(manifest, town, 0), recordtest.Key(fed, town, 0), trueBallots(1, 3)
	otherChoice := recordtest.Ballot(fed, town, first[0].Run, 0, 0, 1)
	box.Save(recordtest.Batch(fed, town, first[0].Run, first...), recordtest.Intake(key, box, first[0], first[1], first[0], otherChoice))
	recordtest.Save(fed, town, box, first...) // the run has been issued

	second := append(trueBallots(2, 2), otherChoice, first[1], first[2])
	batch, intake := recordtest.Batch(fed, town, shuffle.RunID{2}, second...), recordtest.Intake(key, box, second...)
	if covered := box.Repeats(batch.Polynomial, &intake); len(covered) != 2 || intake.Len() != 3 || !slices.Contains(covered, first[0].Covered()) || !slices.Contains(covered, first[1].Covered()) {
		t.Errorf("a second batch covers %d ballots, or not the two that the first has saved", len(covered)+intake.Len())
	}
	box.Save(batch, intake)
	wantCounts(t, box, record.Tally{Tokens: 8, Counts: []uint64{2, 2, 1}})
}

func TestAFalseBallotCostsOnlyItself(t *testing.T) {
	box, ballots := record.NewBox(manifest, town, 0), trueBallots(1, 6)
	copied := ballots[1] // a true token under a false proof must not crowd out the true ballot
	copied.Encrypted = copied.Encrypted[:64] + ballots[2].Encrypted[64:]
	ballots[3] = recordtest.Ballot(fed, fed.Office("O-0-1"), ballots[0].Run, 0, 3, 0)
	recordtest.Save(fed, town, box, append([]record.Ballot{copied}, ballots...)...)
	wantCounts(t, box, record.Tally{Tokens: 7, Counts: []uint64{1, 2, 2}})
}

func TestTheSealIgnoresTheOrderOfArrival(t *testing.T) {
	rng, key := rand.New(random(3)), recordtest.Key(fed, town, 0)
	var runs [][]record.Ballot
	for run := range byte(20) { // enough for lanes to share their memory
		runs = append(runs, trueBallots(run, 4))
	}
	var texts []string
	for range 3 {
		box := record.NewBox(manifest, town, 0)
		for _, i := range rng.Perm(len(runs)) {
			var parts []record.Checked
			for _, j := range rng.Perm(3) {
				parts = append(parts, record.CheckBallots(key, []elgamal.Ballot{elgamal.Ballot(runs[i][j].Encrypted)}))
			}
			stored := new(box.Admit(func(sig.PublicKey) bool { return true }, parts...)).Append(nil)
			box.Save(recordtest.Batch(fed, town, runs[i][0].Run, runs[i]...), record.ReadIntake(wire.NewReader(stored)))
			clear(stored)
		}
		texts = append(texts, string(recordtest.Counted(fed, box.Seal()).Text(manifest)))
	}
	if len(slices.Compact(texts)) != 1 {
		t.Fatalf("the same ballots gave different seals:\n%s", texts)
	}
}

func TestEntriesAreInCanonicalOrderAndProvable(t *testing.T) {
	const size = 600
	box, _ := filledBox(size)
	log := box.Seal()
	var last record.Entry
	var batch record.Batch
	for index := range size {
		width := min(size-index/256*256, 256)
		bundle, _ := log.Tile(tlog.Tile{H: 8, L: record.EntryLevel, N: int64(index / 256), W: width})
		entry := must.Get(record.ParseEntry(must.Get(record.SplitEntries(bundle, width))[index%256]))
		if b := entry.Ballot; entry.Batch != nil {
			if record.CompareRuns(batch.Run, entry.Batch.Run) >= 0 {
				t.Fatalf("the batch at %d is out of order", index)
			}
			batch = *entry.Batch
		} else {
			if !batch.Polynomial.IsRoot(b.Tag(manifest, town)) || last.Batch == nil && record.CompareBallots(&last.Ballot, &b) >= 0 {
				t.Fatalf("the ballot at %d is out of order", index)
			}
			if in, ok := log.Prove(b.Run, b.Token); !ok || in.Index != index || in.Ballot != b || in.Check(log.Seal()) != nil {
				t.Fatalf("the ballot at %d has the proof %+v", index, in)
			}
		}
		last = entry
	}
	if _, ok := log.Prove(batch.Run, sig.PublicKey{}); ok {
		t.Error("proved a token that cast nothing")
	}
	for _, tile := range []tlog.Tile{
		{H: 8, N: 2, W: 89}, {H: 8, N: 3, W: 1}, {H: 8, N: 1 << 56, W: 1}, {H: 8, N: -1, W: 1},
		{H: 8, L: 1, W: 3}, {H: 8, L: 63, W: 1}, {H: 8, L: -2, W: 1}, {H: 4, W: 1}, {H: 8},
	} {
		if _, err := log.Tile(tile); !errors.Is(err, record.ErrNoTile) {
			t.Errorf("served %+v of a log of %d", tile, size)
		}
	}
}

func TestASealedLogServesNoBallotThatItDidNotSeal(t *testing.T) {
	box, ballots := record.NewBox(manifest, town, 0), trueBallots(1, 3)
	intake, stored := recordtest.Intake(recordtest.Key(fed, town, 0), box, ballots[:2]...), ballots[1:]
	box.SaveInventory(box.Inventory(recordtest.Batch(fed, town, ballots[0].Run, ballots[:2]...), intake), func() (found []elgamal.Ballot, _ error) {
		for _, ballot := range stored {
			found = append(found, elgamal.Ballot(ballot.Encrypted))
		}
		return found, nil
	})
	log, run := box.Seal(), ballots[0].Run
	if _, err := log.AppendRange(nil, run); err == nil {
		t.Error("it serves a batch with another ballot in place of one of its own")
	}
	stored = ballots
	if _, served, err := must.Get(record.OpenRange(log.Seal(), run, must.Get(log.AppendRange(nil, run)))).Batch(); err != nil || len(served) != 2 {
		t.Errorf("with a stray ballot beside its own it serves %d, with the error %v", len(served), err)
	}
}

func FuzzInventory(f *testing.F) {
	box, ballots := record.NewBox(manifest, town, 0), trueBallots(1, 3)
	inventory := box.Inventory(recordtest.Batch(fed, town, ballots[0].Run, ballots...), recordtest.Intake(recordtest.Key(fed, town, 0), box, ballots...))
	f.Add(inventory.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := wire.NewReader(data)
		if v := record.ReadInventory(r); r.Done() == nil {
			if record.NewBox(manifest, town, 0).SaveInventory(v, nil); !bytes.Equal(v.Append(nil), data) {
				t.Error("it is written otherwise than it was read")
			}
		}
	})
}

const largeLog = 2_020_000 // two million ballots and their batches

func BenchmarkSealTwoMillion(b *testing.B) {
	var memory runtime.MemStats
	for b.Loop() {
		b.StopTimer()
		box, _ := filledBox(largeLog)
		b.StartTimer()
		log := box.Seal()
		b.StopTimer()
		runtime.GC()
		runtime.ReadMemStats(&memory)
		runtime.KeepAlive([]any{box, log})
		b.StartTimer()
	}
	b.ReportMetric(float64(memory.HeapAlloc)/1e6, "MB-live")
}

// BenchmarkSave is what a turn does for a ballot that it has admitted.
func BenchmarkSave(b *testing.B) {
	box, ballots := record.NewBox(manifest, town, 0), trueBallots(1, 100)
	batch, intake := recordtest.Batch(fed, town, ballots[0].Run, ballots...), recordtest.Intake(recordtest.Key(fed, town, 0), box, ballots...)
	for b.Loop() {
		record.NewBox(manifest, town, 0).Save(batch, intake)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(100*b.N), "ns/ballot")
}

func BenchmarkProve(b *testing.B) {
	box, sample := filledBox(largeLog)
	log := box.Seal()
	var encoded []byte
	for i := 0; b.Loop(); i++ {
		in, _ := log.Prove(sample[i%len(sample)].Run, sample[i%len(sample)].Token)
		encoded = in.Append(encoded[:0])
	}
}

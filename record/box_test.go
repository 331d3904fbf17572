package record_test

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"referendum/internal/base/must"
	"referendum/record"
	"referendum/sig"
)

func TestATokenCountsOnce(t *testing.T) {
	batch, ballots := signedRun(random(1), 30)
	_, strangers := signedRun(random(2), 1)
	box := record.NewBox(manifest, town, 0)
	box.Issue(batch)
	box.Issue(batch)
	first := ballots[0]
	if box.Check(&first) != record.Fresh || box.Add(&first) != record.Fresh {
		t.Fatal("the first ballot of a token was not taken")
	}
	for name, c := range map[string]struct {
		change func(*record.Ballot)
		want   record.Standing
	}{
		"the same ballot":    {func(*record.Ballot) {}, record.Repeated},
		"another choice":     {func(b *record.Ballot) { b.Choice++ }, record.TokenUsed},
		"another signature":  {func(b *record.Ballot) { b.Signature[0]++ }, record.TokenUsed},
		"no such option":     {func(b *record.Ballot) { *b = ballots[1]; b.Choice = 4 }, record.NoToken},
		"another referendum": {func(b *record.Ballot) { b.Referendum++ }, record.NoToken},
		"another run":        {func(b *record.Ballot) { b.Run[9]++ }, record.NoToken},
	} {
		b := first
		c.change(&b)
		if checked, added := box.Check(&b), box.Add(&b); checked != c.want || added != c.want {
			t.Errorf("%s: checked %d and added %d, want %d", name, checked, added, c.want)
		}
	}
	if strangers[0].Run = batch.Run; box.Check(&strangers[0]) != record.NoToken {
		t.Error("a token that is no root was taken")
	}
	if seal := box.Seal().Seal(); !seal.Equal(record.Tally{Tokens: 30, Counts: []uint64{1, 0, 0}}) || seal.Size != 2 {
		t.Errorf("sealed %+v", seal)
	}
	if box.Check(&first) != record.Repeated {
		t.Error("the sealed box does not know its ballot")
	}
}

func TestTheSealIgnoresTheOrderOfArrival(t *testing.T) {
	rng := random(3)
	var batches []record.Batch
	var ballots []record.Ballot
	for range 40 { // enough for lanes to share their memory
		batch, cast := quickRun(rng, 30)
		batches, ballots = append(batches, batch), append(ballots, cast[:25]...)
	}
	var texts []string
	for range 5 {
		box := record.NewBox(manifest, town, 0)
		for _, i := range rand.New(rng).Perm(len(batches)) {
			box.Issue(batches[i])
		}
		for _, i := range rand.New(rng).Perm(2 * len(ballots)) {
			box.Add(&ballots[i/2])
		}
		texts = append(texts, string(box.Seal().Seal().Text(manifest)))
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
			if !batch.Polynomial.IsRoot(b.Tag()) || last.Batch == nil && record.CompareTags(last.Ballot.Tag(), b.Tag()) >= 0 {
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
		if _, ok := log.Tile(tile); ok {
			t.Errorf("served %+v of a log of %d", tile, size)
		}
	}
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

func BenchmarkAdd(b *testing.B) {
	batch, ballots := quickRun(random(1), 100)
	for b.Loop() {
		box := record.NewBox(manifest, town, 0)
		box.Issue(batch)
		for i := range ballots {
			box.Add(&ballots[i])
		}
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

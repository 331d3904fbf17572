package ballotbox

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/node/disklog"
	"referendum/internal/node/replica"
	"referendum/merkle"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/shuffle/shuffletest"
)

// A tape is the entries and effects of a made-up vote.
type tape struct{ entries, effects [][]byte }

func (p *tape) faker(b *Box) *Faker {
	log := func(data []byte) replica.Entry {
		p.entries = append(p.entries, data)
		return replica.Entry{Index: uint64(len(p.entries)), Term: 1, Data: data}
	}
	return &Faker{b, log, func(effect []byte) { p.effects = append(p.effects, effect) }, rand.NewChaCha8([32]byte{})}
}

// A flawed entry has one byte damaged on the disk.
type flawed struct {
	data []byte
	at   int
}

func (flawed) Read() ([]byte, error) { return nil, disklog.ErrDamaged }

func (f flawed) Peek(offset, size int) ([]byte, error) {
	data := slices.Clone(f.data)
	data[f.at] ^= 1
	return data[offset:][:size], nil
}

// served returns all the entries of a small log.
func served(log *record.SealedLog) ([]byte, error) {
	return log.Tile(tlog.Tile{H: record.TileHeight, L: record.EntryLevel, W: int(log.Seal().Size)})
}

func TestARestartedBoxServesWhatWasSealedOrReportsDamage(t *testing.T) {
	t.Parallel()
	const lane = 1
	var vote tape
	f, voters := vote.faker(newPoolBox()), shuffletest.First(poolRoll)
	f.Lodge(voters[:50])
	f.Shuffle(voters[50:75])
	f.Shuffle(voters[75:])
	f.Close()
	live := f.lanes[lane].Seal()
	want := must.Get(served(live))
	var leaves []merkle.Hash
	for _, entry := range must.Get(record.SplitEntries(want, int(live.Seal().Size))) {
		leaves = append(leaves, merkle.LeafHash(entry))
	}
	if live.Saved() != poolRoll || merkle.New(leaves).Root() != live.Seal().Root {
		t.Fatalf("the log has %d ballots, or its entries are not those that were sealed", live.Saved())
	}

	random, found := rand.New(f.Random), 0
	for range 200 {
		restarted, damaged := newPoolBox(), random.IntN(len(vote.entries))
		for i, data := range vote.entries {
			e := replica.Entry{Index: uint64(i + 1), Term: 1, Stored: inMemory(data)}
			if i == damaged {
				e.Stored = flawed{data, random.IntN(len(data))}
			}
			restarted.Apply(e, vote.effects[i])
		}
		log := restarted.lanes[lane].Seal()
		if got, err := served(log); errors.Is(err, disklog.ErrDamaged) {
			found++
		} else if !bytes.Equal(got, want) || log.Seal().Root != live.Seal().Root {
			t.Fatalf("with entry %d damaged it has another log, and the error %v", damaged+1, err)
		}
	}
	if found == 0 {
		t.Error("no damage was ever found")
	}
}

func TestEffectsHoldNoBallotsAndOnlyRecentDocketsStayInMemory(t *testing.T) {
	t.Parallel()
	const voters = recentStandings/4 + 500
	spec := federationtest.Flat(voters, 40)
	spec.Referenda = []federation.DraftReferendum{{ID: "a"}, {ID: "b"}, {ID: "c"}, {ID: "d"}}
	city, vote := federationtest.New(spec), tape{}
	f := vote.faker(boxOf(city, recordtest.KeySet(city, 0)))
	var bodies [][]byte
	for together := range slices.Chunk(shuffletest.First(voters)[100:], 7) {
		f.Lodge(together)
		bodies = append(bodies, f.dockets.all[len(bodies)].InMemory().Body())
	}
	f.Shuffle(shuffletest.First(100))
	if entries, effects := len(slices.Concat(vote.entries...)), len(slices.Concat(vote.effects...)); 5*effects > entries {
		t.Errorf("%d bytes of entries have %d of effects", entries, effects)
	}
	if old, _ := f.Docket(200, 0); old.InMemory() != nil {
		t.Error("an old docket is in memory")
	}
	for i, docket := range f.dockets.all {
		if !bytes.Equal(wholeOf(docket).Body(), bodies[i]) {
			t.Fatalf("docket %d has changed", i)
		}
	}
}

// BenchmarkServeBatch is what a replica does for a voter's check, besides TLS and reading the disk.
func BenchmarkServeBatch(b *testing.B) {
	const voters = 2000
	city := federationtest.New(federationtest.Flat(voters, 40))
	keys, vote := recordtest.KeySet(city, 0), tape{}
	f := vote.faker(boxOf(city, keys))
	f.Lodge(shuffletest.First(100))
	for batch := range slices.Chunk(shuffletest.First(voters)[100:], 100) {
		f.Shuffle(batch)
	}
	run := f.issues[len(f.issues)/2].bundle.Run
	b.Run("fetched", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			restarted := boxOf(city, keys)
			for i, data := range vote.entries {
				restarted.Apply(replica.Entry{Index: uint64(i + 1), Term: 1, Stored: inMemory(data)}, vote.effects[i])
			}
			log := restarted.lanes[0].Seal()
			b.StartTimer()
			must.Get(log.AppendRange(nil, run))
		}
	})
	b.Run("in-memory", func(b *testing.B) {
		log := f.lanes[0].Seal()
		for b.Loop() {
			must.Get(log.AppendRange(nil, run))
		}
	})
}

package disklog_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/node/disklog"
	"referendum/wire"
)

var manifest = federationtest.New(federationtest.Flat(40)).Manifest

// entries is an observer that keeps the data of the log's entries.
type entries []string

func (e *entries) NoteEntry(at disklog.Position, data []byte, stored *disklog.Link) disklog.Link {
	*e = append((*e)[:at.Index-1], string(data))
	link := sha256.Sum256(fmt.Appendf(nil, "%q", *e))
	if stored != nil && *stored != link {
		panic("the stored link is that of another log")
	}
	return link
}
func (e *entries) LoadTenures(in *wire.Reader) { in.Rest() }

func load(dir string) (*disklog.Log, *entries) {
	noted := new(entries)
	log := must.Get(disklog.Open(disklog.Dir(dir), manifest, federation.ReplicaID{}, noted))
	must.Do(log.Load())
	return log, noted
}

func sync(log *disklog.Log) {
	write, finish := log.BeginWrite()
	must.Do(write())
	finish()
}

func TestALogThatIsCutAnywhereOpensAsOfItsLastWholeWrite(t *testing.T) {
	dir, random := t.TempDir(), rand.New(rand.NewPCG(1, 1))
	log, _ := load(dir)
	var held []string
	heldAt := map[int64][]string{} // by the size of the file
	for term := uint64(1); term <= 12; term++ {
		kept := max(0, len(held)-random.IntN(2)*random.IntN(3)) // some entries replace the last ones
		held = append(slices.Clone(held[:kept]), fmt.Sprint("of term ", term))
		log.Put(disklog.NewEntry(disklog.Position{Term: term, Index: uint64(len(held))}, []byte(held[kept])))
		sync(log)
		heldAt[log.Synced()] = held
	}
	must.Do(log.Close())

	path := filepath.Join(dir, disklog.LogFile)
	whole := must.Get(os.ReadFile(path))
	var want []string
	for size := range int64(len(whole) + 1) {
		if held, isEnd := heldAt[size]; isEnd {
			want = held
		}
		must.Do(os.WriteFile(path, whole[:size], 0o600))
		log, noted := load(dir)
		var read []string
		for index := range log.History().Last().Index {
			read = append(read, string(must.Get(log.Entry(index+1)).GetData()))
		}
		if !slices.Equal(read, want) || !slices.Equal(*noted, want) || log.IsDamaged() {
			t.Errorf("cut at byte %d, it has %q and has shown %q, want %q; damaged: %v", size, read, *noted, want, log.IsDamaged())
		}
		must.Do(log.Close())
	}
}

func TestOnlyAFlawBeforeTheLastWriteIsDamage(t *testing.T) {
	dir := t.TempDir()
	log, _ := load(dir)
	var lastWrite int64
	for term := range uint64(3) {
		lastWrite = log.Synced()
		log.SetState(disklog.State{Term: term, Whole: true})
		sync(log)
	}
	must.Do(log.Close())

	path := filepath.Join(dir, disklog.LogFile)
	whole := must.Get(os.ReadFile(path))
	for at := range int64(len(whole)) {
		flawed := slices.Clone(whole)
		flawed[at] ^= 1
		must.Do(os.WriteFile(path, flawed, 0o600))
		log, _ := load(dir)
		if log.IsDamaged() != (at < lastWrite) {
			t.Errorf("with byte %d flipped, and the last write at %d, damaged is %v", at, lastWrite, log.IsDamaged())
		}
		must.Do(log.Close())
	}
}

func TestSalvageSaysWhetherDamageCanHideALaterEntry(t *testing.T) {
	dir := t.TempDir()
	log, _ := load(dir)
	var ends []int64
	for i := range uint64(5) {
		log.Put(disklog.NewEntry(disklog.Position{Term: 1, Index: i + 1}, fmt.Append(nil, i+1)))
		sync(log)
		ends = append(ends, log.Synced())
	}
	must.Do(log.Close())
	path := filepath.Join(dir, disklog.LogFile)
	sound := must.Get(os.ReadFile(path))
	for at := range ends[3] {
		damaged := slices.Clone(sound)
		damaged[at] ^= 1
		must.Do(os.WriteFile(path, damaged, 0o600))
		log, _ := load(dir)
		seen := ""
		isAll := must.Get(log.Salvage(2, func(data []byte) { seen += string(data) }))
		if isAll != (at < ends[1]) || isAll && seen != "345" {
			t.Errorf("with damage at byte %d it shows %q, and calls that all: %v", at, seen, isAll)
		}
		must.Do(log.Close())
	}
}

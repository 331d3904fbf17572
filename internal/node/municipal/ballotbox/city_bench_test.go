package ballotbox_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"referendum/api/remote"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/rehearsal/plan"
	"referendum/internal/lab/rehearsal/proc"
	"referendum/internal/node/chain"
	"referendum/internal/node/disklog"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/municipal/keyring"
	"referendum/internal/node/replica"
	"referendum/internal/officials/setup"
	"referendum/record/recordtest"
	"referendum/wire"
)

var (
	cityVoters    = flag.Int("voters", 20_000, "voters of BenchmarkCity")
	cityQuestions = flag.Int("questions", 10, "questions that each of them answers")
	cityLodged    = flag.Int("lodged", 50, "the percentage of them who lodge")
	cityClosed    = flag.Bool("closed", false, "the vote is over, so that the replica seals it after its start")
	cityDir       = flag.String("city", "", "keep the replica in this new `directory`, or start the one that is there")
)

// BenchmarkCity starts `referendum serve` on the disk of a large office, whose ballots are made up.
//
// Its peers and keepers would need twelve times the disk, so its peers are empty. It replays its log once
// it has waited in vain for its keepers, and that wait is left out. The benchmark `rebuild` has them all, with true ballots.
func BenchmarkCity(b *testing.B) {
	dir, program := cmp.Or(*cityDir, filepath.Join(b.TempDir(), "city")), filepath.Join(b.TempDir(), "referendum")
	if _, err := os.Stat(dir); err != nil {
		writeCity(dir)
	}
	must.Do(exec.Command("go", "build", "-o", program, "referendum/cmd/referendum").Run())
	m := must.Get(setup.ReadManifest(filepath.Join(dir, "full", "manifest")))
	client := remote.NewClient(m, remote.ClientConfig{})
	defer client.Close()
	serve := func(name string) *proc.Child {
		return must.Get(proc.Start(proc.Command{Args: []string{program, "serve", filepath.Join(dir, name)}}))
	}
	defer serve("peer-1").Kill()
	defer serve("peer-2").Kill()
	time.Sleep(2 * time.Second) // in which they read their rolls
	for b.Loop() {
		began := time.Now()
		child := serve("full")
		// await returns when the replica has first said that it has so many ballots in its last question.
		await := func(ballots uint64) time.Time {
			for ; time.Since(began) < time.Minute; time.Sleep(20 * time.Millisecond) {
				status, _ := client.Status(b.Context(), federation.ReplicaID{}) // it fails until the log is open
				if n := len(status.Referenda); n > 0 && status.Referenda[n-1].TokensIssued >= ballots {
					return time.Now()
				}
			}
			child.Kill()
			panic("the replica does not replay its log")
		}
		opened, replaying, replayed := await(0), await(1), await(m.Offices[0].Electorate)
		busy := child.Usage()
		for time.Sleep(time.Second); child.Usage().CPU > busy.CPU+time.Second/5; time.Sleep(time.Second) { // while it seals
			busy = child.Usage()
		}
		child.Kill()
		b.ReportMetric(opened.Sub(began).Seconds(), "open-s")
		b.ReportMetric(replayed.Sub(replaying).Seconds(), "replay-s")
		b.ReportMetric(busy.CPU.Seconds(), "cpu-s")
		b.ReportMetric(float64(busy.PeakRSS)/1e6, "peak-MB")
	}
	for _, name := range []string{disklog.LogFile, disklog.EffectsFile} {
		b.ReportMetric(float64(must.Get(os.Stat(filepath.Join(dir, "full", "data", name))).Size())/1e6, name+"-MB")
	}
}

func writeCity(dir string) {
	spec, address := federationtest.Flat(*cityVoters, 40), plan.Local().Name
	spec.Address = func(id federation.ReplicaID) string {
		return net.JoinHostPort(address, fmt.Sprint(7100+10*id.Office+id.Replica))
	}
	for question := range *cityQuestions {
		spec.Referenda = append(spec.Referenda, federation.DraftReferendum{ID: fmt.Sprint("question-", question)})
	}
	f := federationtest.New(spec)
	must.Do(os.Mkdir(dir, 0o700))
	for peer := 1; peer <= 2; peer++ {
		must.Get(setup.Write(filepath.Join(dir, fmt.Sprint("peer-", peer)), setup.Contents{Manifest: f.Manifest, Secrets: f.Secrets[0][peer], Roll: f.Rolls[0]}))
	}
	d := must.Get(setup.Write(filepath.Join(dir, "full"), setup.Contents{Manifest: f.Manifest, Secrets: f.Secrets[0][0], Roll: f.Rolls[0]}))
	s, keys := openScribe(d), recordtest.KeySet(f, 0)
	defer s.close()
	s.saveEffect(s.logEntry(append([]byte{keyring.KeysMark}, keys.Body()...)).Data)

	faker := ballotbox.Faker{Box: ballotbox.New(f.Manifest, 0, d.Roll, d.Secrets.Gateway), Log: s.logEntry, Save: s.saveEffect, Random: rand.NewChaCha8([32]byte{})}
	faker.UseKeys(keys)
	const batch, lodgersPerEntry = 100, 10
	voted, lodged := 0, 0
	for voters := range slices.Chunk(rand.New(faker.Random).Perm(*cityVoters), batch) {
		if voted += len(voters); lodged > 0 && 100*lodged >= *cityLodged*voted {
			faker.Shuffle(voters)
			continue
		}
		lodged += len(voters)
		for together := range slices.Chunk(voters, lodgersPerEntry) {
			faker.Lodge(together)
		}
	}
	if *cityClosed {
		faker.Close()
	}
}

// A scribe writes a replica's files as the README of package replica gives them.
type scribe struct {
	log     *disklog.Log
	effects *disklog.RecordFile
	end     int64 // of the effects
}

// NoteEntry gives every entry the same link, since no keeper will see it.
func (*scribe) NoteEntry(disklog.Position, []byte, *disklog.Link) disklog.Link {
	return disklog.Link{1}
}

func (*scribe) LoadTenures(*wire.Reader) {}

func openScribe(d *setup.Directory) *scribe {
	s, disk := new(scribe), disklog.Dir(d.DataDir())
	s.log, s.effects = must.Get(disklog.Open(disk, d.Manifest, d.ID, s)), must.Get(disklog.OpenRecords(disk, disklog.EffectsFile, d.Manifest, d.ID))
	must.Do(s.log.Load())
	s.log.SetState(disklog.State{Term: 1, Whole: true})
	s.end = s.effects.Start()
	// Without any proof, a replica that is alone has no reason to replay.
	proofs := must.Get(disklog.OpenRecords(disk, disklog.ProofFile, d.Manifest, d.ID))
	must.Do(proofs.Write(proofs.Start(), []disklog.Record{{Body: []byte("a proof")}}))
	must.Do(proofs.Close())
	return s
}

func (s *scribe) logEntry(data []byte) replica.Entry {
	at := disklog.Position{Term: 1, Index: s.log.History().Last().Index + 1}
	if s.log.Put(disklog.NewEntry(at, data)); at.Index%256 == 0 {
		s.sync()
	}
	return replica.Entry{Index: at.Index, Term: at.Term, Data: data}
}

func (s *scribe) sync() {
	if write, finish := s.log.BeginWrite(); write != nil {
		must.Do(write())
		finish()
	}
	s.log.Release(s.log.History().Last().Index)
}

func (s *scribe) saveEffect(effect []byte) {
	record := disklog.Record{Head: chain.Head{Position: s.log.History().Last(), Hash: disklog.Link{1}}.Append([]byte{2}), Body: effect}
	must.Do(s.effects.Write(s.end, []disklog.Record{record}))
	s.end += record.Size()
}

func (s *scribe) close() {
	s.sync()
	must.Do(s.log.Close())
	must.Do(s.effects.Close())
}

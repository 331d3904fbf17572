package audit_test

import (
	"crypto/sha256"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"referendum/audit"
	"referendum/elgamal"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/shuffle"
	"referendum/shuffle/shuffletest"
	"referendum/sig"
)

// The offices and referenda of the test federation. The town takes part in two
// referenda, the village has a jammed run and no ballots, and the island is
// recorded as failed and seals too late.
const (
	top, province, town, village, island = 0, 1, 2, 3, 4
	federal, local                       = 0, 1
)

var testFederation = sync.OnceValue(func() *federationtest.Federation { return federationWith(federation.DefaultMixing()) })

func federationWith(mixing federation.Mixing) *federationtest.Federation {
	return federationUnder(federation.Version, mixing)
}

func federationUnder(version int, mixing federation.Mixing) *federationtest.Federation {
	mixing.Largest = federation.MaxBatch
	mixing.Floor = federation.MinFloor
	return federationtest.New(federationtest.Spec{
		Offices: []federationtest.Office{
			{ID: "TOP"}, {ID: "P", Parent: "TOP"},
			{ID: "TOWN", Parent: "P", Voters: 320}, {ID: "VILLAGE", Parent: "P", Voters: 30},
			{ID: "ISLAND", Parent: "TOP", Voters: 30},
		},
		Referenda: []federation.DraftReferendum{{ID: "federal"}, {ID: "local", District: "TOWN"}},
		Mixing:    mixing,
		Version:   version,
	})
}

// A run is one shuffle, played by the real code.
type run struct {
	*shuffletest.Batch
	shuffle.Result
	transcript []byte
}

// play shuffles the voters from first on. One never commits, and one commits but
// sends no vector.
func play(f *federationtest.Federation, office, first, voters int, seed uint64) run {
	return playWith(f, office, first, voters, seed, nil)
}

// playWith is play in which the voter at place 1 uses the given secrets, if any.
func playWith(f *federationtest.Federation, office, first, voters int, seed uint64, secrets []elgamal.Secret) run {
	config := shuffletest.Config{Federation: f, Office: office, Seed: seed, Memo: sig.NewMemo(1 << 14)}
	config.Voters = shuffletest.First(first + voters)[first:]
	r := run{Batch: shuffletest.NewBatch(config)}
	for place, seat := range r.Seats {
		seat.Choice = place % 3
	}
	r.Seats[1].Secrets = slices.Clone(secrets)
	end := must.Get(r.Play(3, 11))
	r.transcript, r.Result = end.Transcript, end.Result
	return r
}

func (r run) batch(lane int) record.Batch {
	return record.Batch{Run: r.Result.Run, Transcript: record.HashTranscript(r.transcript), Polynomial: r.Polynomials[lane]}
}

// ballots returns a ballot for each member but the one at place 0.
func (r run) ballots(lane int) (ballots []record.Ballot) {
	for place := range r.Members.All() {
		if place > 0 {
			ballots = append(ballots, r.Seats[place].Ballots[lane])
		}
	}
	return ballots
}

// The town's runs: the first is small, and together they fill more than a tile.
var townRuns = sync.OnceValue(func() []run {
	f := testFederation()
	return []run{play(f, town, 0, 22, 1), play(f, town, 22, 150, 1), play(f, town, 172, 120, 1)}
})

func jammedRun(f *federationtest.Federation) (record.Outcome, []byte) {
	b := shuffletest.NewBatch(shuffletest.Config{Federation: f, Office: village, Voters: shuffletest.First(20)})
	b.Seats[7].Cheat(shuffle.WrongVector)
	end, _ := b.Play()
	evidence := end.Evidence
	if evidence == nil {
		panic("the cheat did not jam the run")
	}
	cheats := []shuffle.Cheat{{Credential: b.Seats[7].Credential.Public(), Offence: shuffle.WrongVector}}
	return record.Outcome{Run: b.Invite().Run, Kind: record.Verdict, Evidence: sha256.Sum256(evidence), Cheats: cheats}, evidence
}

// sealRuns has an office publish the logs of its runs in all its referenda.
func sealRuns(n *publictest.Network, office int, runs ...run) {
	for lane, referendum := range n.Manifest.Offices[office].Referenda {
		box := record.NewBox(n.Manifest, office, referendum)
		for _, r := range runs {
			n.Offices[office].Change(func() { n.Offices[office].Transcripts[r.Result.Run] = r.transcript })
			box.Save(r.batch(lane), recordtest.Intake(recordtest.Key(n.Federation, office, referendum), box, r.ballots(lane)...))
		}
		n.SealLog(box.Seal())
	}
}

// finishedVote serves a vote with every kind of record, in which all is right.
func finishedVote(t testing.TB, runs ...run) *publictest.Network {
	return voteOf(t, testFederation(), runs...)
}

func voteOf(t testing.TB, f *federationtest.Federation, runs ...run) *publictest.Network {
	n := publictest.Start(t, f)
	verdict, evidence := jammedRun(f)
	o := n.Offices[village]
	o.Change(func() { o.Judged, o.Evidence[verdict.Run] = []record.Outcome{verdict}, evidence })
	sealRuns(n, town, runs...)
	sealRuns(n, village)
	n.SealParent(province, federal)
	n.SealParent(top, federal)
	sealRuns(n, island)
	keepConflict(n, top, n.Offices[island].Referenda[federal].Seal)
	return n
}

func keepConflict(n *publictest.Network, parent int, seal *record.SignedSeal) {
	o := n.Offices[parent]
	published := o.Referenda[seal.Referendum]
	o.Change(func() { published.Conflicts = append(published.Conflicts, seal.Statement) })
}

func download(t testing.TB, from audit.Source) (dir string) {
	t.Helper()
	dir = filepath.Join(t.TempDir(), "archive")
	wantFindings(t, must.Get(audit.Download(t.Context(), from, dir, audit.Options{})))
	return dir
}

func recount(t testing.TB, source audit.Source) *audit.Report {
	return must.Get(audit.Run(t.Context(), source, audit.Options{}))
}

// wantFindings compares each finding with a pattern in which * stands for any
// text, and after which anything may follow.
func wantFindings(t testing.TB, report *audit.Report, patterns ...string) {
	t.Helper()
	ok := len(report.Findings) == len(patterns)
	for i := 0; ok && i < len(patterns); i++ {
		start, later, _ := strings.Cut(patterns[i], "*")
		rest, starts := strings.CutPrefix(report.Findings[i].String(), start)
		ok = starts && strings.Contains(rest, later)
	}
	if !ok {
		t.Errorf("found %q, want %q", report.Findings, patterns)
	}
}

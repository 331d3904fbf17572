package audit_test

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"referendum/audit"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/lodging"
	"referendum/record"
	"referendum/record/recordtest"
)

// The test's index, and the place of the first test code on the roll.
const theTest, firstTestCode = 1, 25

var testedFederation = sync.OnceValue(func() *federationtest.Federation {
	spec := federationtest.Flat(firstTestCode)
	spec.Mixing, spec.Test.Codes = federation.DefaultMixing(), 25
	spec.Mixing.Floor = federation.MinFloor
	return federationtest.New(spec)
})

// sealLodgers seals a log of 20 lodgers from some place on, and one more. They choose as test codes do, but that one's answer is shifted.
func sealLodgers(n *publictest.Network, referendum, first, last, shift int) {
	pool, box := recordtest.NewPool(n.Federation, 0, referendum), record.NewBox(n.Manifest, 0, referendum)
	lodge := func(place, shift int) lodging.Lodgement {
		key := pool.Credential(place)
		g, _ := record.Lodge(pool.Lane, key, recordtest.Secret("tested", referendum, place), federation.TestAnswer(key.Public())^shift)
		return g
	}
	lodgements := []lodging.Lodgement{lodge(last, shift)}
	for i := range federation.MinFloor {
		lodgements = append(lodgements, lodge(first+i, 0))
	}
	transcript := pool.Save(box, lodgements)
	n.Offices[0].Change(func() { n.Offices[0].Transcripts[record.PoolRun(referendum, 0)] = transcript.Encode() })
	n.SealLog(box.Seal())
}

// The second verifier knows each case by its name.
func TestAuditorsKeepATestApartFromItsVote(t *testing.T) {
	t.Parallel()
	const resident, testCode = 22, firstTestCode + 22
	for _, c := range []struct {
		name                         string
		inVote, inTest, shift, seals int
		finding, note                string
	}{
		{"honest", resident, testCode, 0, 2, "", "2 seals of it were read, with 21 ballots"},
		{"unfinished", resident, testCode, 0, 1, "", "1 seals of it"},
		{"never sealed", resident, testCode, 0, 0, "", "0 seals of it"},
		{"another answer", resident, testCode, 1, 2, "", "were to choose"},
		{"a test code in the vote", testCode, testCode, 0, 2, "invalid: office M0, referendum federal*has a token", ""},
		{"a resident in the test", resident, resident, 0, 2, "invalid: office M0, referendum test*has a token", ""},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			n := publictest.Start(t, testedFederation())
			sealLodgers(n, federal, 0, c.inVote, 0)
			n.SealParent(n.Manifest.Top, federal)
			if c.seals > 0 {
				sealLodgers(n, theTest, firstTestCode, c.inTest, c.shift)
			}
			if c.seals > 1 {
				n.SealParent(n.Manifest.Top, theTest)
			}
			dir := filepath.Join(archiveDir(t, c.name), "archive")
			must.Do(os.MkdirAll(filepath.Dir(dir), 0o755))
			wantFindings(t, must.Get(audit.Download(t.Context(), n.Client(), dir, audit.Options{})))
			report := recount(t, must.Get(audit.OpenArchive(dir)))
			if c.finding != "" {
				wantFindings(t, report, c.finding)
				return
			}
			wantFindings(t, report)
			if notes := strings.Join(report.Notes, "\n"); !strings.Contains(notes, c.note) || strings.Contains(notes, "were to choose") != (c.shift > 0) {
				t.Errorf("the notes are %q", notes)
			}
			if report.Ballots != 21 || len(report.Proven()) != 2 {
				t.Errorf("the vote has %d ballots and %d totals", report.Ballots, len(report.Proven()))
			}
		})
	}
}

package audit_test

import (
	"os"
	"path/filepath"
	"slices"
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

// The lanes of the three classes at M0. The citizens of its hamlet have no vote on its local question either.
const onlyFederal, onlyLocal, bothLanes federation.Lanes = 1, 2, 3

// classedFederation has an electorate of 40 for the federal question, of whom 5 are at M1, and of 32 for the local one.
var classedFederation = sync.OnceValue(func() *federationtest.Federation {
	spec := federationtest.WithClasses(25, 6, 7, 5)
	spec.Mixing = federation.DefaultMixing()
	spec.Mixing.Floor = federation.MinFloor
	spec.Offices[0].Places = []federation.Place{{ID: "HAMLET", Name: "Hamlet"}}
	spec.Offices[0].Cohorts = append(spec.Offices[0].Cohorts, federation.Cohort{Place: 1, Headcount: federation.Headcount{Voters: 4}})
	spec.Offices[0].Cohorts[federationtest.Foreign].Paper = 1
	spec.Offices[1].Cohorts[0].Reserve = 1
	spec.Referenda[local].Places = []int{0}
	spec.Referenda[federal].Rule = federation.Rule{Majority: federation.AtLeastPercent(1), Quorum: federation.MoreThanHalf}
	return federationtest.New(spec)
})

// A classedLog is the federal log of M0, in which 20 citizens and one more have lodged.
type classedLog struct {
	*recordtest.Pool
	box, localBox *record.Box
	last          int // the place of that one
}

func firstWith(lanes federation.Lanes) int {
	f := classedFederation()
	return slices.DeleteFunc(f.WithLanes(0, lanes), f.Rolls[0].OnPaper)[0]
}

// replace has a spare letter of some lanes vote in place of a lost one of a citizen abroad.
func (l *classedLog) replace(lanes federation.Lanes) {
	f := classedFederation()
	l.last = slices.Max(f.WithLanes(0, lanes))
	l.box.Order(recordtest.NewDesk(f, 0, 0).Replacement(firstWith(onlyFederal), l.last))
}

// move gives a citizen without the local question a spare letter of the town, which has it too.
func (l *classedLog) move(cancelled bool) {
	f, former := classedFederation(), firstWith(onlyFederal)
	desk := recordtest.NewDesk(f, 0, 0)
	if cancelled {
		l.box.Order(desk.Cancellation(former, record.Cancellation{Cause: record.Moved}))
	}
	l.last = slices.Max(f.WithLanes(0, bothLanes))
	admission := desk.Admission(l.last, &record.Departure{Credential: f.Rolls[0].Key(former)})
	l.box.Order(admission)
	l.localBox.Order(admission)
}

func classedVote(t *testing.T, forge func(*classedLog)) *publictest.Network {
	f := classedFederation()
	l := &classedLog{recordtest.NewPool(f, 0, federal), record.NewBox(f.Manifest, 0, federal), record.NewBox(f.Manifest, 0, local), firstWith(onlyFederal)}
	forge(l)
	var lodgements []lodging.Lodgement
	for _, place := range append(f.WithLanes(0, bothLanes)[:20], l.last) {
		lodgements = append(lodgements, l.Lodgements(place, 1)...)
	}
	n, transcript := publictest.Start(t, f), l.Save(l.box, lodgements)
	n.Offices[0].Change(func() { n.Offices[0].Transcripts[record.PoolRun(federal, 0)] = transcript.Encode() })
	n.SealLog(l.box.Seal())
	n.SealLog(l.localBox.Seal())
	n.SealParent(f.Manifest.Top, federal)
	return n
}

// The second verifier knows each case by its name.
func TestAuditorsHoldEachQuestionToItsElectorate(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name    string
		forge   func(*classedLog)
		finding []string
	}{
		{"honest", func(*classedLog) {}, nil},
		{"a replacement", func(l *classedLog) { l.replace(onlyFederal) }, nil},
		{"a replacement with more questions", func(l *classedLog) { l.replace(bothLanes) }, []string{"*the replacement"}},
		{"a move within the box", func(l *classedLog) { l.move(true) }, nil},
		{"a move that keeps both letters", func(l *classedLog) { l.move(false) }, []string{"*former letter"}},
		{"a ballot of another class", func(l *classedLog) { l.last = firstWith(onlyLocal) }, []string{"*has a token"}},
		{"a request of another class", func(l *classedLog) {
			l.box.NotServed(l.Request(l.Lodgements(firstWith(onlyLocal), 1)[0].Member()))
		}, []string{"*entry 22"}},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			dir := filepath.Join(archiveDir(t, c.name), "archive")
			must.Do(os.MkdirAll(filepath.Dir(dir), 0o755))
			wantFindings(t, must.Get(audit.Download(t.Context(), classedVote(t, c.forge).Client(), dir, audit.Options{})))
			report := recount(t, must.Get(audit.OpenArchive(dir)))
			wantFindings(t, report, c.finding...)
			if c.finding != nil {
				return
			}
			m := classedFederation().Manifest
			total := report.Seals[slices.IndexFunc(report.Seals, func(s *record.SignedSeal) bool { return s.Office == m.Top })]
			if total.Electorate != 40 || total.Missing() != 5 || total.Paper != 0 {
				t.Errorf("the total is %+v", total.Seal)
			}
		})
	}
}

func TestOnlyALetterThatWasNotAskedLeavesWithoutACancellation(t *testing.T) {
	t.Parallel()
	f := classedFederation()
	for lanes, findings := range map[federation.Lanes][]string{onlyLocal: nil, onlyFederal: {"*no such cancellation"}} {
		n, box, dir := publictest.Start(t, f), record.NewBox(f.Manifest, 1, federal), filepath.Join(t.TempDir(), "archive")
		box.Order(recordtest.NewDesk(f, 1, 0).Admission(f.Rolls[1].Electorate(), &record.Departure{To: 1, Credential: f.Rolls[0].Key(firstWith(lanes))}))
		for _, box := range []*record.Box{box, record.NewBox(f.Manifest, 0, federal), record.NewBox(f.Manifest, 0, local)} {
			n.SealLog(box.Seal())
		}
		if n.SealParent(f.Manifest.Top, federal); findings == nil {
			dir = filepath.Join(archiveDir(t, "a move into another class"), "archive")
			must.Do(os.MkdirAll(filepath.Dir(dir), 0o755))
		}
		must.Get(audit.Download(t.Context(), n.Client(), dir, audit.Options{}))
		wantFindings(t, recount(t, must.Get(audit.OpenArchive(dir))), findings...)
	}
}

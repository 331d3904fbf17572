package audit_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"referendum/audit"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/record"
	rt "referendum/record/recordtest"
)

// A paperVote has sealed without an online ballot. A, with the hamlet H, has 60 residents on paper, B has 5, and C has failed.
type paperVote struct {
	*publictest.Network
	seal *record.SignedSeal
}

func paperSpec(referenda ...federation.DraftReferendum) federationtest.Spec {
	return federationtest.Spec{Referenda: referenda, Offices: []federationtest.Office{
		{ID: "TOP"}, {ID: "P", Parent: "TOP"},
		{ID: "A", Parent: "P", Voters: 70, Paper: 60, PaperOfPlace: 4, Places: []federation.Place{{ID: "H", Name: "Hamlet", Voters: 10}}},
		{ID: "B", Parent: "P", Voters: 10, Paper: 5}, {ID: "C", Parent: "TOP", Voters: 40},
	}}
}

func newPaperVote(t *testing.T, spec federationtest.Spec) (v paperVote) {
	v.Network = publictest.Start(t, federationtest.New(spec))
	sealRuns(v.Network, town)
	sealRuns(v.Network, village)
	for referendum := range slices.Backward(v.Manifest.Referenda) {
		v.SealParent(province, referendum)
		v.seal = v.SealParent(top, referendum)
	}
	return v
}

func (v paperVote) file(all ...record.Figures) {
	for _, figures := range all {
		v.File(rt.Returned(v.Federation, figures))
	}
}

func (v paperVote) published(office int) *publictest.Published { return v.Offices[office].Referenda[0] }

// returns gives those of H, B, A and C, with so many for yes of 65 in P and of 30 in C.
func (v paperVote) returns(inP, inC uint64) []record.Figures {
	f := v.Federation
	h, b := rt.Uncounted(f, "H", 4, "A"), rt.Uncounted(f, "B", 5, "A")
	return []record.Figures{h, b, rt.Hosting(rt.PaperCount(f, "A", inP, 65-inP, 0), h, b), rt.Via(rt.PaperCount(f, "C", inC, 30-inC, 0), top)}
}

func (v paperVote) certificate() record.Filing {
	return rt.Certified(v.Federation, must.Get(v.published(top).Book.Certify(v.seal, "")))
}

func (v paperVote) audit(t *testing.T, name string) (dir string, _ *audit.Report) {
	dir = archiveDir(t, filepath.Join("..", "papers", name))
	must.Get(audit.Download(t.Context(), v.Client(), dir, audit.Options{}))
	return dir, recount(t, must.Get(audit.OpenArchive(dir)))
}

func TestTheAuditOfPaperFollowsRecountsAndCertificates(t *testing.T) {
	t.Parallel()
	v := newPaperVote(t, paperSpec())
	expect := func(name string, ground record.Ground, certified bool, note string) {
		t.Helper()
		v.audit(t, name)
		_, report := v.audit(t, "honest, brought up to date")
		wantFindings(t, report)
		paper, _ := report.Paper(v.seal.Seal)
		if d := paper.Decide(v.Manifest, v.seal.Seal); d.Ground != ground || paper.Certified != certified || !strings.Contains(fmt.Sprint(report.Notes), note) {
			t.Errorf("%s: %+v, certified: %v, with the notes %q", name, d, paper.Certified, report.Notes)
		}
	}
	v.file(v.returns(40, 10)...)
	expect("honest and provisional", record.Carried, false, "of C passes by the town's own office")
	v.File(v.certificate())
	v.file(rt.Revised(v.returns(30, 10)[2], 2))
	expect("honest and certified", record.Carried, true, "1 returns came after the certificate")
	v.File(v.certificate())
	expect("honest and certified again", record.Outvoted, true, "number 2 of A supersedes")
}

func TestTheAuditOfPaperFindsEachForgery(t *testing.T) {
	t.Parallel()
	for words, forge := range map[string]func(v paperVote){
		"residents registered for paper": func(v paperVote) { v.file(rt.Uncounted(v.Federation, "B", 6, "A")) },
		"its return number 2 already":    func(v paperVote) { v.file(rt.Revised(v.returns(1, 1)[2], 2), v.returns(2, 1)[2]) },
		"how a neighbour": func(v paperVote) {
			v.file(rt.PaperCount(v.Federation, "A", 56, 0, 0), rt.Revised(v.returns(60, 1)[2], 2))
		},
		"too few ballots": func(v paperVote) { v.file(rt.Via(rt.Revised(rt.PaperCount(v.Federation, "B", 5, 0, 0), 2), top)) },
		"no longer those that it certifies": func(v paperVote) {
			v.file(v.returns(40, 10)...)
			stale := v.certificate()
			v.file(rt.Revised(v.returns(30, 10)[2], 2))
			v.File(stale)
		},
		"the certificate does not say": func(v paperVote) {
			v.file(v.returns(40, 10)...)
			v.seal = &record.SignedSeal{Seal: new(*v.seal.Seal), Hash: v.seal.Hash}
			v.seal.Counts = []uint64{0, 9, 0}
			v.File(v.certificate())
		},
		"it counts a return although": func(v paperVote) { v.file(rt.Via(rt.Uncounted(v.Federation, "B", 9, ""), top)) },
		"its returns would have 62": func(v paperVote) {
			v.file(rt.Via(rt.Uncounted(v.Federation, "H", 6, ""), province), rt.PaperCount(v.Federation, "A", 56, 0, 0))
		},
		"although it cannot be filed: B has 5": func(v paperVote) {
			v.file(rt.Uncounted(v.Federation, "B", 9, ""))
			v.published(village).Book = nil
		},
		"which B does not have": func(v paperVote) {
			v.file(rt.Uncounted(v.Federation, "B", 6, "A"))
			v.published(village).Book = nil
			v.file(rt.Revised(rt.Uncounted(v.Federation, "B", 5, "A"), 2))
		},
	} {
		t.Run(words, func(t *testing.T) {
			t.Parallel()
			v := newPaperVote(t, paperSpec())
			forge(v)
			_, report := v.audit(t, "forged, "+words)
			if len(report.Findings) == 0 || report.Findings[0].Kind != audit.Invalid || !strings.Contains(report.Findings[0].Detail, words) {
				t.Errorf("found %q", report.Findings)
			}
			if _, known := report.Paper(v.seal.Seal); known {
				t.Error("there is a decision all the same")
			}
		})
	}
}

func TestTheAuditOfPaperChecksEachFile(t *testing.T) {
	t.Parallel()
	v := newPaperVote(t, paperSpec())
	v.file(v.returns(40, 10)...)
	miscounted := bytes.Replace(v.published(top).Book.TotalText(), []byte("counts 50 45"), []byte("counts 45 50"), 1)
	for file, change := range map[string]func([]byte) []byte{
		"paper":    func([]byte) []byte { return v.Majority(top, record.PurposePaper, miscounted).Append(nil) },
		"book/0-4": func(b []byte) []byte { return bytes.Replace(b, []byte("counts 40 25"), []byte("counts 25 40"), 1) },
	} {
		dir, _ := v.audit(t, "forged, the file "+filepath.Base(file))
		path := filepath.Join(dir, "offices/TOP/referenda/federal", file)
		must.Do(os.WriteFile(path, change(must.Get(os.ReadFile(path))), 0o600))
		if report := recount(t, must.Get(audit.OpenArchive(dir))); !report.Wrong() {
			t.Errorf("a change of %s gives %q", file, report.Findings)
		}
	}
}

func TestTheAuditOfPaperMissesALostFile(t *testing.T) {
	t.Parallel()
	v := newPaperVote(t, paperSpec())
	_, report := v.audit(t, "incomplete")
	wantFindings(t, report)
	v.file(v.returns(40, 10)...)
	dir, report := v.audit(t, "incomplete")
	if paper, _ := report.Paper(v.seal.Seal); paper.Sums[top].Settled != 4 {
		t.Errorf("the archive was not brought up to date: %+v", paper.Sums[top])
	}
	must.Do(os.Remove(filepath.Join(dir, "offices/TOP/referenda/federal/paper")))
	report = recount(t, must.Get(audit.OpenArchive(dir)))
	if _, known := report.Paper(v.seal.Seal); known || len(report.Findings) != 1 || report.Wrong() {
		t.Errorf("the paper is known: %v, with the findings %q", known, report.Findings)
	}
}

// withOlderTotal returns an archive with a recount that turns the outcome, and the district's total from before that.
func withOlderTotal(t *testing.T, name string) (dir string) {
	v := newPaperVote(t, paperSpec())
	v.file(v.returns(40, 10)...)
	dir, _ = v.audit(t, name)
	total := filepath.Join(dir, "offices/TOP/referenda/federal/paper")
	older := must.Get(os.ReadFile(total))
	v.file(rt.Revised(v.returns(30, 10)[2], 2))
	must.Get(audit.Download(t.Context(), v.Client(), dir, audit.Options{}))
	must.Do(os.WriteFile(total, older, 0o600))
	return dir
}

func TestTheAuditOfPaperMissesTheTotalOfLaterFilings(t *testing.T) {
	t.Parallel()
	dir := withOlderTotal(t, "incomplete, an older total")
	wantFindings(t, recount(t, must.Get(audit.OpenArchive(dir))), "unreachable: office TOP, referendum federal*later filings")
}

// The second verifier must decide each of these alike.
func TestTheAuditOfPaperPassesRandomCounts(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		random, q := rand.New(rand.NewPCG(seed, 0)), federation.DraftReferendum{ID: "federal", Rule: federation.DefaultRule([]string{"yes", "no", "blank"})}
		if q.Rule.Quorum = federation.AtLeastPercent(50 + random.IntN(30)); seed%2 == 0 {
			q.PaperCloses = federationtest.Closes
		}
		if seed%3 == 0 {
			q.Rule.Areas, q.Rule.AreaMajority = []federation.Area{{Office: province, Weight: 1}, {Office: island, Weight: 1}}, federation.MoreThanHalf
		}
		v := newPaperVote(t, paperSpec(q))
		all := v.returns(25+random.Uint64N(35), random.Uint64N(30))
		host := &all[2]
		host.Count.Contested = random.Uint64N(4)
		if host.Count.Options[1] -= host.Count.Contested; random.IntN(3) == 0 {
			all[1].Host, host.Guests, host.Count.Options[0] = nil, host.Guests[:1], host.Count.Options[0]-5
		}
		v.file(slices.DeleteFunc(all, func(record.Figures) bool { return random.IntN(6) == 0 })...)
		_, report := v.audit(t, fmt.Sprint("random ", seed))
		wantFindings(t, report)
	}
}

// And each of these, in which the three questions are counted on paper.
func TestTheAuditOfPaperPassesRandomGroups(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		v := newPaperVote(t, federationtest.WithGroup(paperSpec(), federation.Area{Office: province, Weight: 2}, federation.Area{Office: island, Weight: 3}))
		for referendum, least := range []uint64{32, 32, 22} {
			for _, figures := range v.returns(least+random.Uint64N(20), least/2+random.Uint64N(9)) {
				if figures.Referendum = referendum; figures.Count != nil {
					figures.Count.Options = figures.Count.Options[:2]
				}
				if random.IntN(20) > 0 {
					v.file(figures)
				}
			}
		}
		_, report := v.audit(t, fmt.Sprint("random group ", seed))
		wantFindings(t, report)
	}
}

func TestTheAuditOfAPartCountsTheReturnsThatTheDistrictCounts(t *testing.T) {
	t.Parallel()
	v := newPaperVote(t, paperSpec())
	part := audit.Options{Offices: func(office int) bool { return v.Manifest.Covers(province, office) }}
	dir := t.TempDir()
	expect := func(source audit.Source, yes uint64, note string) {
		t.Helper()
		report := must.Get(audit.Run(t.Context(), source, part))
		wantFindings(t, report)
		paper, _ := report.Paper(v.published(province).Seal.Seal)
		if got := paper.Sums[province].Options; len(got) == 0 || got[0] != yes || !strings.Contains(fmt.Sprint(report.Notes), note) {
			t.Errorf("it counts %d, and not %d for yes, with the notes %q", got, yes, report.Notes)
		}
	}
	v.file(v.returns(40, 10)...)
	v.file(rt.Via(rt.Revised(v.returns(30, 10)[2], 2), top))
	expect(v.Client(), 30, "")

	v.File(v.certificate())
	v.file(rt.Revised(v.returns(20, 10)[2], 3))
	expect(v.Client(), 30, "1 returns came after the certificate")
	must.Get(audit.Download(t.Context(), v.Client(), dir, part))
	expect(must.Get(audit.OpenArchive(dir)), 30, "1 returns came after the certificate")

	must.Do(os.Remove(filepath.Join(dir, "offices/TOP/referenda/federal/paper")))
	expect(must.Get(audit.OpenArchive(dir)), 20, "the district's returns could not be read")
}

// The second verifier must judge and decide each of these alike. The failed town C has 25 ballots, which are mixed with the 5 of B.
func TestTheAuditOfPaperJudgesMixedBallots(t *testing.T) {
	t.Parallel()
	f := federationtest.New(paperSpec())
	guest, unopened := rt.Uncounted(f, "B", 5, "C"), rt.Via(rt.Uncounted(f, "C", 25, ""), top)
	whole := rt.Via(rt.Hosting(rt.PaperCount(f, "C", 2, 28, 0), guest), top)
	short := whole
	short.Count = &record.PaperCount{Options: []uint64{2, 27, 0}, Contested: 1}
	apart, alone := rt.Uncounted(f, "B", 5, ""), rt.Via(rt.PaperCount(f, "B", 1, 4, 0), top)
	for name, test := range map[string]struct {
		yesInA  uint64 // of 60
		returns []record.Figures
		ground  string
	}{
		"honest, a first count of too few":  {30, []record.Figures{guest, unopened, short}, "outvoted"},
		"honest, too few once taken back":   {30, []record.Figures{guest, whole, unopened, short}, "outvoted"},
		"honest, a failed town's recount":   {35, []record.Figures{guest, whole, apart}, record.AwaitsPaper},
		"forged, mixed ballots not needed":  {55, []record.Figures{guest, unopened, short}, ""},
		"forged, a guest without its word":  {30, []record.Figures{apart, unopened, short}, ""},
		"forged, a guest was counted alone": {42, []record.Figures{apart, unopened, alone, guest, short}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v, h, revisions := newPaperVote(t, paperSpec()), rt.Uncounted(f, "H", 4, "A"), map[record.Town]int{}
			v.file(h, rt.Hosting(rt.PaperCount(f, "A", test.yesInA, 60-test.yesInA, 0), h))
			for _, figures := range test.returns {
				if revisions[figures.Town]++; revisions[figures.Town] > 1 {
					figures = rt.Revised(figures, revisions[figures.Town])
				}
				v.file(figures)
			}
			_, report := v.audit(t, name)
			if test.ground == "" {
				if !report.Wrong() {
					t.Errorf("found %q", report.Findings)
				}
				return
			}
			wantFindings(t, report)
			paper, _ := report.Paper(v.seal.Seal)
			if _, ground := paper.Decide(v.Manifest, v.seal.Seal).Stated(); ground != test.ground {
				t.Errorf("it is %s", ground)
			}
		})
	}
}

// The town's seal has nobody on paper, so its return rests wholly on the orders after the close.
func TestTheAuditOfPaperMissesTheOrdersThatAReturnRestsOn(t *testing.T) {
	t.Parallel()
	f, desk := deskFederation(), rt.NewDesk(deskFederation(), 0, 0)
	n := deskDay{late: [2][]*record.Order{{desk.Cancellation(35, record.Cancellation{Cause: record.Paper})}}}.publish(t)
	n.File(rt.Returned(f, rt.Uncounted(f, "A", 1, "")))
	dir := archiveDir(t, filepath.Join("..", "papers", "incomplete, without late orders"))
	must.Get(audit.Download(t.Context(), n.Client(), dir, audit.Options{}))
	if report := recount(t, must.Get(audit.OpenArchive(dir))); len(report.Findings) > 0 {
		t.Fatalf("with the orders, found %q", report.Findings)
	}
	must.Do(os.RemoveAll(filepath.Join(dir, "offices", "A", "referenda", "rail", "late-orders")))
	report := recount(t, must.Get(audit.OpenArchive(dir)))
	if len(report.Findings) != 1 || !strings.Contains(report.Findings[0].Detail, "goes beyond its seal") {
		t.Errorf("found %q", report.Findings)
	}
}

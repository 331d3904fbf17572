package audit_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/internal/web/results"
	"referendum/record"
	rt "referendum/record/recordtest"
	"referendum/sig"
)

// A story is one vote with paper polls after the online ones. A counts 45 ballots on paper. B has 36 voters and two
// spare letters, and misses its floor. C has 4 voters, who do not vote.
type story struct {
	version           int
	forYes            uint64 // in A
	held              int    // B has dropped the ballots of its first voters
	died              bool   // the very first is cancelled after the close
	newcomers         int    // who are admitted to B after the close, and vote on paper
	firstOnPaper      int    // all of B's voters from this place on take paper after the close
	withdrawn, failed bool   // C is
}

func (s story) ballotsInB() uint64 { return uint64(36 - s.firstOnPaper + s.newcomers) }

// outcome is the plain model. B's paper is split evenly, with any odd ballot blank.
func (s story) outcome() (ground string, dropped uint64) {
	dropped = uint64(min(s.held, s.firstOnPaper))
	if s.died && dropped > 0 {
		dropped--
	}
	yes, no := s.forYes, 45-s.forYes
	turns := func(voters uint64) bool { return (yes+voters > no) != (yes > no+voters) }
	switch {
	case s.withdrawn && turns(dropped+4):
		return record.WasWithdrawn, dropped
	case turns(dropped):
		return record.IsUndecided, dropped
	case yes > no:
		return "carried", dropped
	}
	return "outvoted", dropped
}

func (s story) play(t *testing.T) (v paperVote) {
	v.Network = publictest.Start(t, federationtest.New(federationtest.Spec{
		Version: s.version, Referenda: []federation.DraftReferendum{{ID: "rail", PaperCloses: federationtest.Closes.AddDate(0, 0, 1)}},
		Offices: []federationtest.Office{
			{ID: "TOP"}, {ID: "P", Parent: "TOP"}, {ID: "A", Parent: "P", Voters: 45, Paper: 45}, {ID: "B", Parent: "P", Voters: 36, Reserve: 2}, {ID: "C", Parent: "P", Voters: 4},
		},
	}))
	f, m := v.Federation, v.Manifest
	sealRuns(v.Network, town)
	s.sealB(v)
	var withdrawn []int
	if box := record.NewBox(m, island, 0); s.withdrawn {
		withdrawn = []int{island}
		box.Order(rt.Signed(f, must.Get(record.NewWithdrawal(m, island, record.Withdrawal{Reason: "A misprint"}))))
		if box.Close(m.Referenda[0].Closes, false); !s.failed {
			box.Weigh(4)
			v.SealLog(box.Seal())
		}
	} else if !s.failed {
		v.SealLog(box.Seal())
	}
	v.SealParent(province, 0, withdrawn...)
	v.seal = v.SealParent(top, 0, withdrawn...)
	none := rt.PaperCount(f, "C", 0, 0, 0)
	if none.Withdrawn = s.withdrawn; s.failed {
		none.HandedTo = top
	}
	v.file(rt.PaperCount(f, "A", s.forYes, 45-s.forYes, 0), rt.PaperCount(f, "B", s.ballotsInB()/2, s.ballotsInB()/2, s.ballotsInB()%2), none)
	return v
}

func (s story) sealB(v paperVote) {
	box, desk := record.NewBox(v.Manifest, village, 0), rt.NewDesk(v.Federation, village, 0)
	for place := range s.held {
		box.Held(rt.Request(v.Federation, village, place))
	}
	late, ended := []*record.Order{desk.Delegation()}, places(s.firstOnPaper, 36+s.newcomers)
	for spare := range s.newcomers {
		late = append(late, desk.Admission(36+spare, nil))
	}
	if late = append(late, desk.Registration(ended...)); s.died && s.firstOnPaper > 0 {
		late, ended = append(late, desk.Cancellation(0, record.Cancellation{Cause: record.Died})), append(ended, 0)
	}
	box.Void(func(credential sig.PublicKey) bool {
		place, _ := v.Rolls[village].Index(credential)
		return slices.Contains(ended, place)
	})
	v.SealLog(box.Seal())
	v.published(village).LateOrders = late
}

// The second verifier reads these archives too, and must reach the audit's decisions.
func TestTheAuditOfPaperAndTheResultsFollowAPlainModel(t *testing.T) {
	t.Parallel()
	rng, seen := rand.New(rand.NewPCG(75, 0)), map[string]bool{}
	stories := []story{{version: federation.LodgingVersion, forYes: 20, held: 5, withdrawn: true, failed: true}}
	for round := range 36 {
		stories = append(stories, story{
			version: federation.LodgingVersion + round%3, forYes: 19 + rng.Uint64N(9), held: rng.IntN(7), died: rng.IntN(3) == 0,
			newcomers: rng.IntN(3), firstOnPaper: rng.IntN(7), withdrawn: rng.IntN(3) == 0, failed: rng.IntN(2) == 0,
		})
	}
	for round, s := range stories {
		v := s.play(t)
		want, dropped := s.outcome()
		c, err := v.draftCertificate(t, 0)
		if seen[want] = true; (err != nil) != (want == record.WasWithdrawn) || err == nil && (c.Outcome != want || c.Dropped != dropped) {
			t.Fatalf("%+v: the certificate is %+v, with the error %v, want %s with %d dropped", s, c.Certificate, err, want, dropped)
		}
		if err == nil {
			v.File(rt.Certified(v.Federation, c.Certificate))
		}
		_, report := v.audit(t, fmt.Sprint("honest, and true to the model ", round))
		wantFindings(t, report)
		paper, _ := report.Paper(v.seal.Seal)
		_, audited := paper.Decide(v.Manifest, v.seal.Seal).Stated()
		shown := must.Get(results.NewReader(results.Live(v.Client())).Patient().Read(t.Context(), 0, top, results.Alone)).Outcome.Ground
		if audited != want || shown != want {
			t.Errorf("%+v: the audit gives %s and the results %s, want %s", s, audited, shown, want)
		}
	}
	if len(seen) < 4 {
		t.Errorf("the only outcomes were %v", seen)
	}
}

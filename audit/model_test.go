package audit_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/record"
	rt "referendum/record/recordtest"
	"referendum/sig"
)

// A story is one vote with paper polls after the online ones. A counts 45 ballots on paper. B has 36 voters and two
// spare letters, and misses its floor. C has 4 voters, who do not vote.
type story struct {
	version           int
	forYes            []uint64 // in A, for one question or for the three of a group
	held              int      // B has dropped the ballots of its first voters
	died              bool     // the very first is cancelled after the close
	newcomers         int      // who are admitted to B after the close, and vote on paper
	firstOnPaper      int      // all of B's voters from this place on take paper after the close
	withdrawn, failed bool     // C is
	late              bool     // no office above had heard of its withdrawal when it sealed
	online, paper     bool     // which of B's polls are extended, in the first question
}

var (
	onlineExtension = record.Extension{Closes: federationtest.Closes.Add(time.Hour), Reason: "Snow"}
	paperExtension  = record.Extension{Closes: federationtest.Closes.Add(26 * time.Hour), Reason: "A locked hall", Paper: true}
)

func (s story) ballotsInB() uint64 { return uint64(36 - s.firstOnPaper + s.newcomers) }

// The methods from here to play are the plain model.

// counts has the ballots for yes, no and blank. B's paper is split evenly, with any odd ballot blank.
func (s story) counts(question int) []uint64 {
	return []uint64{s.forYes[question] + s.ballotsInB()/2, 45 - s.forYes[question] + s.ballotsInB()/2, s.ballotsInB() % 2}
}

func (s story) dropped() uint64 {
	dropped := uint64(min(s.held, s.firstOnPaper))
	if s.died && dropped > 0 {
		dropped--
	}
	return dropped
}

// ways lists how a question can end if some more voters answer it: 1 if it passes, and else -1. Only a tie-break can end in a tie, which is 0.
func (s story) ways(question int, voters uint64) (ends []int) {
	c := s.counts(question)
	for lead := int(c[0]) - int(c[1]+voters); lead <= int(c[0]+voters)-int(c[1]); lead++ {
		if lead == 0 && question != tieBreak {
			ends = append(ends, -1)
		} else {
			ends = append(ends, cmp.Compare(lead, 0))
		}
	}
	return slices.Compact(ends)
}

func (s story) leads(question int) bool { return s.ways(question, 0)[0] > 0 }

func (s story) ground(question int) string {
	switch {
	case s.withdrawn && len(s.ways(question, s.dropped()+4)) > 1:
		return record.WasWithdrawn
	case len(s.ways(question, s.dropped())) > 1:
		return record.IsUndecided
	case s.leads(question):
		return "carried"
	}
	return "outvoted"
}

// certified is the ground once officials have certified what they can. A void tie-break on which nothing
// depends is not needed, unless it is voted on again with a void text.
func (s story) certified(question int) string {
	if question == tieBreak && s.ground(tieBreak) == record.WasWithdrawn {
		texts := []string{s.ground(0), s.ground(counterProposal)}
		if !slices.Contains(texts, record.WasWithdrawn) && (slices.Contains(texts, "outvoted") || !slices.Contains(texts, "carried")) {
			return record.NotNeeded
		}
	}
	return s.ground(question)
}

// adopted tries every way in which the dropped ballots could have gone. It is empty without a group.
func (s story) adopted() record.Adoption {
	if len(s.forYes) == 1 {
		return ""
	}
	bothLead := s.leads(0) && s.leads(counterProposal)
	if s.ground(0) == record.WasWithdrawn || s.ground(counterProposal) == record.WasWithdrawn || bothLead && s.certified(tieBreak) == record.WasWithdrawn {
		return record.WasWithdrawn
	}
	var possible []record.Adoption
	for _, initiative := range s.ways(0, s.dropped()) {
		for _, counter := range s.ways(counterProposal, s.dropped()) {
			for _, preferred := range s.ways(tieBreak, s.dropped()) {
				switch {
				case initiative < 0 && counter < 0:
					possible = append(possible, record.AdoptsNeither)
				case counter < 0, initiative > 0 && preferred > 0:
					possible = append(possible, record.AdoptsInitiative)
				case initiative < 0, preferred < 0:
					possible = append(possible, record.AdoptsCounterProposal)
				default:
					possible = append(possible, record.AdoptionTied)
				}
			}
		}
	}
	if len(slices.Compact(possible)) > 1 {
		return record.IsUndecided
	}
	return possible[0]
}

func (s story) extensions(question int) (all []record.Extension) {
	if s.online && question == 0 {
		all = append(all, onlineExtension)
	}
	if s.paper && question == 0 {
		all = append(all, paperExtension)
	}
	return all
}

func (s story) play(t *testing.T) (v paperVote) {
	spec := federationtest.Spec{Version: s.version, Offices: []federationtest.Office{
		{ID: "TOP", Number: "18"}, {ID: "P", Parent: "TOP"}, {ID: "A", Parent: "P", Voters: 45, Paper: 45}, {ID: "B", Parent: "P", Voters: 36, Reserve: 2}, {ID: "C", Parent: "P", Voters: 4},
	}}
	for _, id := range []string{"rail", "road", "which"}[:len(s.forYes)] {
		spec.Referenda = append(spec.Referenda, federation.DraftReferendum{ID: id, Language: "en", PaperCloses: federationtest.Closes.AddDate(0, 0, 1)})
	}
	if len(s.forYes) > 1 {
		spec.Groups = []federation.Group{{ID: "traffic"}}
	}
	v.Network = publictest.Start(t, federationtest.New(spec))
	sealRuns(v.Network, town)
	for question := range s.forYes {
		s.sealB(v, question)
		withdrawn := s.sealC(v, question)
		v.SealParent(province, question, withdrawn...)
		v.SealParent(top, question, withdrawn...)
		none := rt.PaperCount(v.Federation, "C", 0, 0, 0)
		if none.Withdrawn = s.withdrawn; s.failed {
			none.HandedTo = top
		}
		v.fileIn(question, rt.PaperCount(v.Federation, "A", s.forYes[question], 45-s.forYes[question], 0))
		v.fileIn(question, rt.PaperCount(v.Federation, "B", s.ballotsInB()/2, s.ballotsInB()/2, s.ballotsInB()%2))
		v.fileIn(question, none)
		for _, office := range []int{town, village, island} {
			v.Offices[office].Standing = append(v.Offices[office].Standing, s.status(spec.Referenda[question].ID, question, office))
		}
	}
	return v
}

// status is what a town that has sealed says of itself.
func (s story) status(id string, question, office int) api.ReferendumStatus {
	status := api.ReferendumStatus{ID: id, Phase: api.Sealed, KeptOut: &api.KeptOutStatus{}}
	if office == village {
		status.Desk = &api.DeskStatus{Late: record.Amended{Paper: s.ballotsInB(), RollChanges: record.RollChanges{Newcomers: uint64(s.newcomers)}}}
		if s.paper && question == 0 {
			status.PaperCloses = paperExtension.Closes
		}
	}
	return status
}

func (s story) sealB(v paperVote, question int) {
	box, desk := record.NewBox(v.Manifest, village, question), rt.NewDesk(v.Federation, village, 0)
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
	for _, e := range s.extensions(question) {
		order := rt.Signed(v.Federation, must.Get(record.NewExtension(v.Manifest, village, e)))
		if v.Offices[village].Extended = order; e.Paper {
			late = append(late, order)
		} else {
			box.Order(order)
			box.Close(e.Closes, true)
		}
	}
	box.Void(func(credential sig.PublicKey) bool {
		place, _ := v.Rolls[village].Index(credential)
		return slices.Contains(ended, place)
	})
	v.SealLog(box.Seal())
	v.Offices[village].Referenda[question].LateOrders = late
}

func (s story) sealC(v paperVote, question int) (withdrawn []int) {
	box := record.NewBox(v.Manifest, island, question)
	if s.withdrawn && !s.late {
		withdrawn = []int{island}
		box.Order(rt.Signed(v.Federation, must.Get(record.NewWithdrawal(v.Manifest, island, record.Withdrawal{Reason: "A misprint"}))))
		box.Close(v.Manifest.Referenda[question].Closes, false)
		box.Weigh(4)
	}
	if !s.failed {
		v.SealLog(box.Seal())
	}
	return withdrawn
}

func randomStories() []story {
	rng := rand.New(rand.NewPCG(75, 0))
	stories := []story{
		{version: federation.LodgingVersion, forYes: []uint64{20}, held: 5, withdrawn: true, failed: true},
		{version: federation.Version, forYes: []uint64{24}, withdrawn: true, failed: true, late: true},
	}
	for round := range 72 {
		s := story{
			version: federation.LodgingVersion + round%3, forYes: []uint64{19 + rng.Uint64N(9)}, held: rng.IntN(7), died: rng.IntN(3) == 0,
			newcomers: rng.IntN(3), firstOnPaper: rng.IntN(7), withdrawn: rng.IntN(3) == 0, failed: rng.IntN(2) == 0,
		}
		if round >= 36 {
			s.forYes = append(s.forYes, 20+rng.Uint64N(9), 19+rng.Uint64N(8))
			s.late = s.failed && round%2 == 0
			s.online, s.paper = rng.IntN(2) == 0, rng.IntN(2) == 0 && s.version >= federation.LineageVersion
		}
		stories = append(stories, s)
	}
	return stories
}

// The second verifier reads these archives too, and must reach the audit's decisions.
func TestTheAuditOfPaperAndTheResultsFollowAPlainModel(t *testing.T) {
	t.Parallel()
	grounds, adoptions := map[string]bool{}, map[record.Adoption]bool{}
	for round, s := range randomStories() {
		v := s.play(t)
		for question := range s.forYes {
			want := s.certified(question)
			c, err := v.draftCertificate(t, question)
			if grounds[want] = true; (err != nil) != (want == record.WasWithdrawn) || err == nil && (c.Outcome != want || c.Dropped != s.dropped()) {
				t.Fatalf("%+v: the certificate of question %d is %+v, with the error %v, want %s with %d dropped", s, question, c.Certificate, err, want, s.dropped())
			}
			if err == nil {
				v.File(rt.Certified(v.Federation, c.Certificate))
			}
		}
		dir, report := v.audit(t, fmt.Sprint("honest, and true to the model ", round))
		wantFindings(t, report)
		for question := range s.forYes {
			seal := v.Offices[top].Referenda[question].Seal.Seal
			paper, _ := report.Paper(seal)
			if _, audited := paper.Decide(v.Manifest, seal).Stated(); audited != s.certified(question) {
				t.Errorf("%+v: the audit gives %s in question %d, want %s", s, audited, question, s.certified(question))
			}
		}
		adoptions[s.adopted()] = true
		if audited := report.Groups(v.Manifest)["traffic"].Adopted; audited != s.adopted() {
			t.Errorf("%+v: the audit adopts %s, want %s", s, audited, s.adopted())
		}
		s.wantEveryForm(t, v, dir)
	}
	if len(grounds) < 5 || len(adoptions) < 6 {
		t.Errorf("the only outcomes were %v and %v", grounds, adoptions)
	}
}

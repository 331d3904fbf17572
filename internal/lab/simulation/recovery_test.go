package simulation_test

// This file has an office's own trouble after everyone seemed to be heard, and the embargo on the other towns' counts.

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/record"
	"referendum/record/recordtest"
)

// recovered returns when the way back ends at a town of three replicas, from trouble that has ended after last call.
func recovered(lastCall, ended time.Duration) time.Duration {
	return ended + timing.WayBack(ended-lastCall, timing.Office{Replicas: 3}) + timing.Detour(timing.SlowLine)
}

// Nobody is connected when the voters' network fails over last call. It is back long before the closing time, but by then the office has failed.
func TestAnOfficeMakesUpItsOwnOutageHoweverLate(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"kill", "pause", "isolate", "uplink"} {
		for _, c := range []struct{ lastCall, back time.Duration }{{40 * sec, -sec}, {40 * sec, 3 * time.Minute}, {10 * time.Minute, sec}} {
			t.Run(fmt.Sprint(fault, c), func(t *testing.T) {
				t.Parallel()
				mixing, closes := townMixing, townLastCall+c.lastCall
				mixing.LastCall = c.lastCall
				s := townMixedBy(t, 1, 200, mixing, hours{0, closes})
				s.FillPool(leaf, 0, sec)
				voters, fails, back := addHonest(s, 10, townLastCall-4*sec, townLastCall), townLastCall+9*sec, closes+c.back
				if fault == "uplink" {
					cutVoters(s, townLastCall-5*sec, back)
					cutUplink(s, fails, back)
				} else {
					cutVoters(s, townLastCall-5*sec, fails+sec)
					failOffice(s, fault, fails, back)
				}
				s.Pass(back)
				expectSaved(t, s, voters)
				if expectSeal(t, s, 0, len(voters), 0); closedAfter(s, recovered(townLastCall, back+10*sec)) > 0 {
					t.Errorf("the office closed %v after it was back", closedAfter(s, back))
				}
			})
		}
	}
}

func TestAnOutageThatIsMadeUpByTheClosingTimeCostsNothing(t *testing.T) {
	t.Parallel()
	mixing, closes := townMixing, townLastCall+time.Minute
	mixing.LastCall = time.Minute
	s := townMixedBy(t, 1, 200, mixing, hours{0, closes})
	s.FillPool(leaf, 0, sec)
	failOffice(s, "kill", townLastCall+10*sec, closes-30*sec)
	s.Pass(closes)
	finishVote(t, s)
	if expectSeal(t, s, 0, 0, 0); closedAfter(s, closes) > 0 {
		t.Errorf("the office closed %v late", closedAfter(s, closes))
	}
}

// These are the offices of twoProvinces beside leaf and parent.
const (
	nextTown = iota + 2
	farTown
	farProvince
	country
)

// twoProvinces has three towns whose pools are full. Ten liars come to the first just after the closing time.
func twoProvinces(t *testing.T, seed uint64) (s *simulation.Simulation, liars []*simulation.Voter) {
	mixing := villageMixing
	mixing.Overtime = 2 * time.Minute
	s = newSimulation(t, simulation.Config{Seed: seed, Federation: federationtest.New(federationtest.Spec{
		Seed: seed, Mixing: mixing, Referenda: []federation.DraftReferendum{hours{0, townCloses}.referendum(0)},
		Offices: []federationtest.Office{
			{ID: "M", Parent: "P", Voters: 100}, {ID: "P", Parent: "F"}, {ID: "N", Parent: "P", Voters: 40},
			{ID: "O", Parent: "Q", Voters: 40}, {ID: "Q", Parent: "F"}, {ID: "F"},
		},
	})})
	for _, town := range []int{leaf, nextTown, farTown} {
		s.FillPool(town, 0, sec)
	}
	liars = slices.Clone(addHonest(s, 10, townCloses+sec, townCloses+6*sec))
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		if slices.Contains(liars, v) {
			return boaster(session, 20*sec)
		}
		return session
	}
	return s, liars
}

func stopOffice(s *simulation.Simulation, office int, from, to time.Duration) {
	for _, m := range s.Offices[office] {
		s.After(from, func() { s.After(to-from, outages["kill"](m)) })
	}
}

// untilACountIsOut runs until another town than the first has published.
func untilACountIsOut(s *simulation.Simulation) {
	s.RunUntil(5*time.Minute, func() bool { return s.Seal(nextTown, 0) != nil || s.Seal(farTown, 0) != nil })
}

// expectBlind ends a vote, whose first town must have closed by the time that any count is out.
func expectBlind(t *testing.T, s *simulation.Simulation) {
	t.Helper()
	untilACountIsOut(s)
	out := s.Now()
	if finishVote(t, s); closedAfter(s, out) > 0 {
		t.Errorf("the town took ballots for %v after a count was out", closedAfter(s, out))
	}
}

// An office that is back takes a liar's word, as it must a punctual voter's. No honest latecomer votes, and no liar has seen a count.
func TestAnOutageLetsNoLatecomerInWhoHasSeenACount(t *testing.T) {
	t.Parallel()
	for fault := range outages {
		for seed, restarts := range []int{-1, nextTown, parent, country} {
			t.Run(fmt.Sprint(fault, restarts), func(t *testing.T) {
				t.Parallel()
				s, _ := twoProvinces(t, uint64(seed))
				voters, honest := addHonest(s, 5, sec, 2*sec), addHonest(s, 10, townCloses+time.Millisecond, townCloses+6*sec)
				for i, m := range s.Offices[leaf] {
					// The leader goes first, so that old messages wait for it.
					s.After(townCloses-2*sec+time.Duration(min(i, 1)*600)*time.Millisecond, func() { s.After(townCloses+4*sec-s.Now(), outages[fault](m)) })
				}
				if restarts >= 0 {
					stopOffice(s, restarts, townCloses+2*sec, townCloses+3*sec)
				}
				expectBlind(t, s)
				if expectSaved(t, s, voters); closedAfter(s, s.Now()) < -5*sec {
					t.Errorf("the total came %v after the last close", -closedAfter(s, s.Now()))
				}
				for _, v := range honest {
					expectRefusal(t, v, 0, protocol.Closed)
				}
				if seal := s.Seal(leaf, 0); seal.Tokens != 35 || seal.NotServed+seal.Uncounted+seal.CutShort != 0 {
					t.Errorf("the seal says %+v", seal.Tally)
				}
			})
		}
	}
}

func TestATownThatIsRecordedAsFailedHoldsNoCountBack(t *testing.T) {
	t.Parallel()
	s, liars := twoProvinces(t, 1)
	stopOffice(s, nextTown, townLastCall-sec, townCloses+10*sec)
	s.After(townCloses+sec/10, func() { declare(s, nextTown) })
	if s.Pass(townCloses + 2*sec); s.Seal(leaf, 0) == nil || s.Seal(farProvince, 0) == nil {
		t.Error("the other towns have not sealed")
	}
	finishVote(t, s)
	for _, v := range liars {
		expectRefusal(t, v, 0, protocol.Unheard)
	}
}

func TestAnEmbargoOutlastsTheHardStop(t *testing.T) {
	t.Parallel()
	s, liars := twoProvinces(t, 1)
	hardStop := townCloses + s.Manifest.Mixing.Overtime
	stopOffice(s, leaf, townCloses-sec, hardStop+5*sec)
	s.Pass(hardStop - sec)
	if said := simulation.NodeOn(s.Leader(farTown)).Status().Referenda[0]; !said.Embargoed || said.Holders != nil {
		t.Errorf("the far town says %+v", said)
	}
	if err := simulation.NodeOn(s.Leader(farTown)).Recover(0, nil); !strings.Contains(fmt.Sprint(err), "keeps its count back") {
		t.Errorf("of a share from a backup it says: %v", err)
	}
	if s.Pass(5 * sec); s.Seal(nextTown, 0) != nil || s.Seal(farTown, 0) != nil {
		t.Error("another town has sealed, while the silent one may be extended")
	}
	if s.Pass(5 * sec); s.Seal(nextTown, 0) == nil || s.Seal(farProvince, 0) == nil {
		t.Error("the other towns have not sealed, although the silent one is back")
	}
	finishVote(t, s)
	expectNoneSaved(t, liars)
}

func TestSilenceSinceBeforeLastCallLetsNoCountOutEarly(t *testing.T) {
	t.Parallel()
	from, to := townLastCall-sec, townCloses+20*sec
	for _, silent := range []int{leaf, parent, farTown, farProvince, country} {
		for _, fault := range []string{"down", "cut off from its parent"} {
			t.Run(fmt.Sprint(silent, " is ", fault), func(t *testing.T) {
				t.Parallel()
				s, _ := twoProvinces(t, 1)
				if above := s.Manifest.Offices[silent].Parent; fault == "down" {
					stopOffice(s, silent, from, to)
				} else {
					s.Drop = func(e world.Event) bool {
						link := [2]int{e.Machine.Office, e.Peer.Office}
						return from <= s.Now() && s.Now() < to && (link == [2]int{silent, above} || link == [2]int{above, silent})
					}
				}
				if silent != leaf || fault != "down" {
					stopOffice(s, leaf, townCloses-2*sec, townCloses+4*sec)
				}
				expectBlind(t, s)
			})
		}
	}
}

func extendTown(t *testing.T, s *simulation.Simulation, town int, by time.Duration) {
	t.Helper()
	extension := record.Extension{Closes: s.Manifest.Referenda[0].Closes.Add(by), Reason: "A flood"}
	order := recordtest.Signed(s.Federation, must.Get(record.NewExtension(s.Manifest, town, extension)))
	s.Pass(3 * sec)
	must.Do(insist(t, s, town, func(n simulation.Node) (bool, error) { return n.Order(order) }))
}

func TestAnExtendedTownHoldsAllCountsBackThoughItIsDown(t *testing.T) {
	t.Parallel()
	s, _ := twoProvinces(t, 1)
	stopOffice(s, nextTown, townCloses-sec, townCloses+10*sec)
	extendTown(t, s, nextTown, time.Minute)
	if passUntil(s, townCloses+time.Minute-sec); s.Seal(leaf, 0) != nil || s.Seal(farTown, 0) != nil {
		t.Error("another town has sealed")
	}
	if passUntil(s, townCloses+time.Minute+2*sec); s.Seal(country, 0) == nil {
		t.Error("the extended town has not sealed")
	}
}

func TestAnExtendedTownWaitsForOneWithAnEarlierClosingTime(t *testing.T) {
	t.Parallel()
	s, _ := twoProvinces(t, 1)
	stopOffice(s, leaf, townCloses-2*sec, townCloses+4*sec)
	extendTown(t, s, farTown, 5*sec)
	expectBlind(t, s)
}

func TestATownThatKeepsItsCountBackIsNotRecordedAsFailed(t *testing.T) {
	t.Parallel()
	s, _ := twoProvinces(t, 1)
	stopOffice(s, leaf, townCloses-sec, townCloses+20*sec)
	var err error
	for s.Pass(townCloses + 2*sec); s.Now() < townCloses+10*sec; s.Pass(sec / 4) {
		err = declareAt(s, s.Offices[farProvince][0], farTown)
	}
	if finishVote(t, s); s.Seal(country, 0).Missing() != 0 || !strings.Contains(fmt.Sprint(err), "has not failed") {
		t.Errorf("the total lacks %d voters, and the officials are told: %v", s.Seal(country, 0).Missing(), err)
	}
}

func TestNoPaperCountIsOutWhileAnotherTownMayBeOpen(t *testing.T) {
	t.Parallel()
	s, _ := twoProvinces(t, 1)
	stopOffice(s, leaf, townCloses-sec, townCloses+10*sec)
	made := recordtest.Returned(s.Federation, recordtest.PaperCount(s.Federation, "O", 0, 0, 0))
	file := func(n simulation.Node) (bool, error) { return n.File(made) }
	for s.Pass(townCloses + sec); s.Now() < townCloses+10*sec; s.Pass(sec) {
		m := s.Leader(farTown)
		m.Turn(func() {
			if done, _ := file(simulation.NodeOn(m)); done {
				t.Errorf("the return is out at %v", s.Now())
			}
		})
	}
	finishVote(t, s)
	must.Do(insist(t, s, farTown, file))
}

// Its only town has failed, so the province has a seal without ballots at once.
func TestNoPaperCountPassesTheEmbargoBesideAnEmptySeal(t *testing.T) {
	t.Parallel()
	s, _ := twoProvinces(t, 1)
	stopOffice(s, leaf, townCloses-sec, townCloses+10*sec)
	stopOffice(s, farTown, townLastCall-sec, townCloses+time.Minute)
	s.After(townCloses+sec/10, func() { declare(s, farTown) })
	if s.Pass(townCloses + 3*sec); s.Seal(farProvince, 0) == nil {
		t.Fatal("the province has no seal")
	}
	made := recordtest.Returned(s.Federation, recordtest.Via(recordtest.PaperCount(s.Federation, "O", 20, 15, 0), farProvince))
	m := s.Leader(farProvince)
	m.Turn(func() {
		if _, err := simulation.NodeOn(m).File(made); !strings.Contains(fmt.Sprint(err), "publishes no count") {
			t.Errorf("the return gives %v", err)
		}
	})
}

package simulation_test

// This file has the leader's choice between a run and the pool, and what it then tells a lodger.

import (
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/annex"
	"referendum/internal/node/host"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/voter"
)

const villageFloor = federation.MinFloor

var villageMixing = federation.Mixing{
	Batch: 40, Floor: villageFloor, Patience: townMixing.Patience, LastCall: townMixing.LastCall, Overtime: 2 * time.Minute,
}

// newVillage returns a town with small batches. Without hours it has one question, which closes at townCloses.
func newVillage(t testing.TB, referenda ...hours) *simulation.Simulation {
	if referenda == nil {
		referenda = []hours{{0, townCloses}}
	}
	return townMixedBy(t, 1, 200, villageMixing, referenda...)
}

// addFirstLodgers has so many lodge just before 3 s. A floor of them fill the pool, and show the leader a crowd.
func addFirstLodgers(s *simulation.Simulation, n int) []*simulation.Voter {
	voters := addHonest(s, n, 2*sec, 2500*time.Millisecond)
	for _, v := range voters {
		v.RoundTrip = 20 * time.Millisecond
	}
	return voters
}

// addOneBatch fills the pool, and returns a full batch who come just after.
func addOneBatch(s *simulation.Simulation) []*simulation.Voter {
	addFirstLodgers(s, villageFloor)
	return addHonest(s, villageMixing.Batch, 3*sec, 4*sec)
}

// A timeline has when each voter first reached each stage.
type timeline map[*simulation.Voter]map[voter.Stage]time.Duration

func timeStages(s *simulation.Simulation, voters ...*simulation.Voter) timeline {
	times := timeline{}
	for _, v := range voters {
		times[v] = map[voter.Stage]time.Duration{}
		v.Watch = func(v *simulation.Voter, p voter.Progress) {
			if times[v][p.Stage] == 0 {
				times[v][p.Stage] = s.Now()
			}
		}
	}
	return times
}

func (times timeline) expectWithin(t *testing.T, v *simulation.Voter, stage voter.Stage, from, limit time.Duration) {
	t.Helper()
	if at := times[v][stage]; at < from || at > from+limit {
		t.Errorf("voter %d reached stage %d at %v, want within %v from %v", v.Number, stage, at, limit, from)
	}
}

func expectLodged(t *testing.T, s *simulation.Simulation, referendum, lodged int) {
	t.Helper()
	if seal := s.Seal(leaf, referendum); seal.Lodged != uint64(lodged) {
		t.Errorf("%d have lodged and %d shuffled, want %d lodged", seal.Lodged, seal.Joint(), lodged)
	}
}

func TestALoneVoterIsAnsweredAtOnceAndAHeldOneAgainAtTheFloor(t *testing.T) {
	t.Parallel()
	s := newVillage(t, hours{0, 3 * time.Minute}) // whose last minute has pulses too
	for i := range villageFloor + 2 {
		arriving(s, time.Duration(i+1)*5*sec, 50*time.Millisecond)
	}
	leaver, last := s.Voters[0], s.Voters[villageFloor-1]
	leaver.LeavesHeld = true
	times := timeStages(s, s.Voters...)
	s.Pass(4 * sec)
	before := s.Running(leaf)[0].Replica().Applied
	passUntil(s, last.Arrives+4*sec)
	if entries := s.Running(leaf)[0].Replica().Applied - before; entries != villageFloor {
		t.Errorf("%d lone voters took %d entries", villageFloor, entries)
	}
	expectSaved(t, s, s.Voters[1:])
	for _, v := range s.Voters[1:] {
		if v.Arrives < last.Arrives {
			times.expectWithin(t, v, voter.Pooled, v.Arrives, sec/3)
		}
		times.expectWithin(t, v, voter.Lodged, max(v.Arrives, last.Arrives), sec/3)
	}

	restartOffices(s, leaf)
	again := s.AddVoter(leaver.Plan)
	again.Wallet, again.Watch = leaver.Wallet, nil
	expectSaved(t, s, []*simulation.Voter{again})
	expectSeal(t, s, 0, villageFloor+2, 0)
}

func TestTheHeldOfALaneBelowItsFloorAreToldAndListed(t *testing.T) {
	t.Parallel()
	s := newVillage(t)
	addFirstLodgers(s, villageFloor-2)
	arriving(s, townCloses-2*sec, 20*time.Millisecond)
	expectUnserved(t, s, s.Voters, protocol.Stranded)
}

func TestAnAddedDoorTakesALodgementAndSaysThatItIsOnlyHeld(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, simulation.Config{Seed: 1, Federation: federationtest.New(federationtest.Spec{
		Seed: 1, Replicas: 3, Mixing: villageMixing, Referenda: []federation.DraftReferendum{hours{0, townCloses}.referendum(0)},
		Offices: []federationtest.Office{{ID: "M", Parent: "P", Voters: 40, Doors: 1}, {ID: "P"}},
	})})
	v := addFirstLodgers(s, 1)[0]
	s.WrapSession = func(_ *simulation.Voter, session simulation.Session) simulation.Session {
		return edited{session, func(e *voter.Effect) { e.To = s.Doors[leaf][0].ID }}
	}
	s.Pass(5 * sec)
	if ballots, err := enquire(s, v.Credential.Public()); ballots != (annex.Ballots{Held: 1, Outlook: protocol.Outlook{BelowFloor: 1}}) || err != nil {
		t.Errorf("the door says %+v, %v", ballots, err)
	}
}

func TestOnlyAFloorOfACrowdLodge(t *testing.T) {
	t.Parallel()
	s := newVillage(t, hours{0, townCloses}, hours{0, townCloses})
	expectSaved(t, s, addHonest(s, villageFloor+3*villageMixing.Batch, 3*sec, 3100*time.Millisecond))
	expectLodged(t, s, 0, villageFloor)
	expectLodged(t, s, 1, villageFloor)
}

// The last whom the pool lacks falls silent when she is asked. The next comes alone, or in a crowd.
func TestASilentLodgerKeepsNoPoolFromItsFloor(t *testing.T) {
	t.Parallel()
	for _, others := range []int{1, villageMixing.Batch} {
		s := newVillage(t)
		held := addFirstLodgers(s, villageFloor-1)[0]
		editLodgements(s, func(e *voter.Effect) { e.Action = 0 }, arriving(s, 15*sec, 20*time.Millisecond))
		for range others {
			arriving(s, 15100*time.Millisecond, 20*time.Millisecond)
		}
		times := timeStages(s, held)
		s.Pass(18 * sec)
		times.expectWithin(t, held, voter.Lodged, 15*sec, sec)
	}
}

func TestACrowdAfterALullIsNoticed(t *testing.T) {
	t.Parallel()
	s := newVillage(t, hours{0, 2 * time.Minute})
	addFirstLodgers(s, villageFloor)
	addHonest(s, 45, 90*sec, 91*sec)
	if expectSaved(t, s, s.Voters); s.Seal(leaf, 0).Joint() < 35 {
		t.Errorf("only %d of the crowd have shuffled", s.Seal(leaf, 0).Joint())
	}
}

func TestVotersWhoseCompanyDoesNotComeLodgeWithinTheirPatience(t *testing.T) {
	t.Parallel()
	s := newVillage(t)
	addFirstLodgers(s, villageFloor)
	few := addHonest(s, villageFloor, 3*sec, 4*sec)
	times := timeStages(s, few...)
	expectSaved(t, s, s.Voters)
	for _, v := range few {
		times.expectWithin(t, v, voter.Lodged, v.Arrives+sec, villageMixing.Patience)
	}
}

func TestLodgementsShareEntries(t *testing.T) {
	t.Parallel()
	const span = 5 * sec
	s := newVillage(t)
	dockets := map[string]bool{}
	for _, v := range addHonest(s, 100, 3*sec, 3*sec+span) {
		v.Lodge, v.Watch = true, func(_ *simulation.Voter, p voter.Progress) {
			if p.Receipt != nil {
				dockets[string(p.Receipt.Lodged.Statement.Body)] = true
			}
		}
	}
	if expectSaved(t, s, s.Voters); len(dockets) > int(span/timing.LodgeGap)+3 {
		t.Errorf("they took %d entries", len(dockets))
	}
}

func TestVotersLodgeWhenNoRelayServes(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string]protocol.Topic{"none gives a key": protocol.TopicKey, "none mixes": protocol.TopicPads} {
		t.Run(name, func(t *testing.T) {
			s := newVillage(t, hours{0, time.Minute})
			counts := countStages(addOneBatch(s))
			s.Drop = sent(lost)
			s.Pass(4*sec + 2*timing.MixLimit + 3*sec)
			if slices.ContainsFunc(s.Voters, func(v *simulation.Voter) bool { return !hasVoted(v) }) || counts.most(voter.Invited) > 2 {
				t.Errorf("some are still waiting, or were in %d runs", counts.most(voter.Invited))
			}
			expectSaved(t, s, s.Voters)
			expectLodged(t, s, 0, len(s.Voters))
		})
	}
}

// The voters have waited at a busy door for longer than their patience.
func TestOverloadIsNoReasonToLodge(t *testing.T) {
	t.Parallel()
	s := newVillage(t)
	addFirstLodgers(s, villageFloor)
	addHonest(s, 160, 16*sec, 17*sec)
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		return boaster(session, v.Arrives-2*sec)
	}
	s.After(10*sec, func() { s.After(5*sec, s.Leader(leaf).Pause()) })
	s.After(15*sec, func() { restartOffices(s, leaf) })
	if expectSaved(t, s, s.Voters); s.Seal(leaf, 0).Joint() < 128 {
		t.Errorf("only %d of 160 have shuffled", s.Seal(leaf, 0).Joint())
	}
}

// The relays are back just after the leader has given them up.
func TestALongLineDoesNotAllLodgeForRelaysThatAreLate(t *testing.T) {
	t.Parallel()
	s := townMixedBy(t, 1, 500, villageMixing, hours{0, townCloses})
	addFirstLodgers(s, villageFloor)
	for _, v := range addHonest(s, 400, 3*sec, 3*sec+sec/100) {
		v.RoundTrip = 600 * time.Millisecond
	}
	s.Drop = func(e world.Event) bool { return sent(protocol.TopicKey)(e) && s.Now() < 7400*time.Millisecond }
	if expectSaved(t, s, s.Voters); s.Seal(leaf, 0).Joint() < 200 || s.Seal(leaf, 0).Joint() == 400 {
		t.Errorf("%d of 400 have shuffled", s.Seal(leaf, 0).Joint())
	}
}

// The office has just restarted, and the lodgement takes 2 s to be read.
func TestAnOfficeInTroubleHasNoLodgementSentTwice(t *testing.T) {
	t.Parallel()
	s := newVillage(t)
	v := arriving(s, 14*sec, 20*time.Millisecond)
	counts := countStages(s.Voters)
	s.WrapNode = func(_ federation.ReplicaID, h host.Host, node simulation.Node) simulation.Node {
		return lateReader{node, h}
	}
	s.After(5*sec, func() { killOffice(s, leaf) })
	s.After(12*sec, func() { restartOffices(s, leaf) })
	if finishVote(t, s); counts[v][voter.Lodging] != 1 || counts[v][voter.Pooled] != 1 {
		t.Errorf("the voter's stages were %v", counts[v])
	}
}

type lateReader struct {
	simulation.Node
	host host.Host
}

func (n lateReader) Frame(conn host.Conn, frame []byte) {
	if kind, _ := protocol.Split(frame); kind == protocol.KindLodgements {
		n.host.After(2*sec, func() { n.Node.Frame(conn, frame) })
	} else {
		n.Node.Frame(conn, frame)
	}
}

func TestASlowVoterLodgesAndHoldsUpNoBatch(t *testing.T) {
	t.Parallel()
	s := newVillage(t)
	addOneBatch(s)
	slow := arriving(s, sec/2, 1200*time.Millisecond)
	counts := countStages([]*simulation.Voter{slow})
	if expectSaved(t, s, s.Voters); counts.most(voter.Invited) > 0 {
		t.Error("the slow voter was seated")
	}
	expectLodged(t, s, 0, villageFloor+1)
}

func TestAVoterWhoWasSilentInARunHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	s := newVillage(t)
	silent, invitations := addOneBatch(s)[0], 0
	addHonest(s, 2*villageMixing.Batch, 5*sec, 9*sec)
	silent.Silent, silent.Returns, silent.Watch = true, 2*sec, func(v *simulation.Voter, p voter.Progress) {
		if p.Stage == voter.Invited {
			invitations++
			v.Vanish()
		}
	}
	if expectSaved(t, s, s.Voters); invitations != 1 {
		t.Errorf("it was invited %d times", invitations)
	}
}

func TestADropoutOfAnEarlierTermStartsNoShortBatch(t *testing.T) {
	t.Parallel()
	s := newVillage(t)
	dropout := addOneBatch(s)[0]
	dropout.Silent, dropout.Returns, dropout.Watch = false, 7*sec, func(v *simulation.Voter, p voter.Progress) {
		if p.Stage == voter.Mixing && s.Now() < 6*sec {
			v.Vanish()
		}
	}
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		return edited{session, func(e *voter.Effect) {
			if v == dropout && e.Action == voter.Send && s.Now() < 6*sec {
				e.Action = 0
			}
		}}
	}
	s.After(6*sec, func() { s.Leader(leaf).Kill() })
	members := 0
	for _, v := range addHonest(s, 2*villageMixing.Batch, 11*sec, 15*sec) {
		v.Watch = func(_ *simulation.Voter, p voter.Progress) {
			if p.Stage == voter.Issued && members == 0 {
				members = p.Count
			}
		}
	}
	if expectSaved(t, s, s.Voters); members != villageMixing.Batch {
		t.Errorf("the new leader's first run had %d members", members)
	}
}

// They come so fast that the last of them are waiting for a batch at the closing time.
func TestWhoeverHasJoinedByTheClosingTimeCanLodge(t *testing.T) {
	t.Parallel()
	s := newVillage(t)
	addFirstLodgers(s, villageFloor)
	for i := range 12 {
		arriving(s, townCloses-420*time.Millisecond+time.Duration(i)*time.Millisecond, 100*time.Millisecond)
	}
	inTime := s.Voters
	late := arriving(s, townCloses+time.Millisecond, 10*time.Millisecond)
	expectSaved(t, s, inTime)
	expectRefusal(t, late, 0, protocol.Closed)
}

// The second question opens when the first has its floor, and the third never reaches its own.
func TestEachLaneHasItsOwnPoolAndClose(t *testing.T) {
	t.Parallel()
	s := newVillage(t, hours{0, 15 * sec}, hours{5 * sec, townCloses}, hours{5 * sec, townCloses})
	for _, v := range addFirstLodgers(s, villageFloor) {
		v.Choices = voter.Choices{0: 0}
	}
	all := arriving(s, 6*sec, 20*time.Millisecond)
	late := addHonest(s, villageFloor-1, 17*sec, 20*sec)
	for _, v := range late {
		delete(v.Choices, 2)
	}
	finishVote(t, s)
	expectSeal(t, s, 0, villageFloor+1, 0)
	expectSeal(t, s, 1, villageFloor, 0)
	expectSeal(t, s, 2, 0, 1)
	expectRefusal(t, all, 2, protocol.Stranded)
	expectRefusal(t, late[0], 0, protocol.Closed)
	if all.Results[0].State != voter.Saved || all.Results[1].State != voter.Saved {
		t.Errorf("the voter who wanted all three was told %+v", all.Results)
	}
}

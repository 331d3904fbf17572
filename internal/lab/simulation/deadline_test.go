package simulation_test

import (
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/known"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/protocol"
)

// crowdedVillage has so many questions that two batches of voters fill its room to lodge. Three come at once.
func crowdedVillage(t *testing.T, at time.Duration) (s *simulation.Simulation, crowd []*simulation.Voter) {
	s = townMixedBy(t, 1, 500, villageMixing, slices.Repeat([]hours{{0, townCloses}}, 16)...)
	addFirstLodgers(s, villageFloor)
	crowd = addHonest(s, 3*villageMixing.Batch, at, at+sec/100)
	for _, v := range crowd {
		v.RoundTrip = 20 * time.Millisecond
	}
	return s, crowd
}

// The relays' keys come just after the closing time, so all are still waiting then.
func TestACrowdOfLatecomersShuffles(t *testing.T) {
	t.Parallel()
	s, crowd := crowdedVillage(t, townCloses-sec)
	s.Drop = func(e world.Event) bool { return sent(protocol.TopicKey)(e) && s.Now() < townCloses+sec/2 }
	if expectSaved(t, s, s.Voters); int(s.Seal(leaf, 0).Joint()) < len(crowd)-villageMixing.Batch {
		t.Errorf("only %d of %d have shuffled", s.Seal(leaf, 0).Joint(), len(crowd))
	}
}

func TestJustBeforeTheHardStopALongLineLodgesOnlyInPart(t *testing.T) {
	t.Parallel()
	stop := townCloses + villageMixing.Overtime
	s, crowd := crowdedVillage(t, stop-2*sec)
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		return boaster(session, max(v.Arrives-townLastCall+sec, 0))
	}
	s.After(townLastCall-3*sec, func() { killOffice(s, leaf) })
	s.After(stop-4*sec, func() { each(s.Offices[leaf], (*world.Machine).Start) })
	s.Pass(stop)
	expectSaved(t, s, s.Voters)
	if joint := int(s.Seal(leaf, 0).Joint()); joint < villageMixing.Batch || joint > len(crowd)/2 {
		t.Errorf("%d of %d have shuffled", joint, len(crowd))
	}
}

// Mixes take no time here, so this counts the work that a real total would wait for.
func expectLittleToMix(t *testing.T, canShuffle bool) {
	stop := townCloses + villageMixing.Overtime
	s, crowd := crowdedVillage(t, stop-2*sec)
	for _, v := range crowd {
		v.Lodge = !canShuffle
	}
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		return boaster(session, max(v.Arrives-townLastCall+sec, 0))
	}
	s.After(townLastCall-3*sec, func() { killOffice(s, leaf) })
	s.After(stop-4*sec, func() { each(s.Offices[leaf], (*world.Machine).Start) })
	most := 0
	for s.Pass(stop - 2*sec); s.Now() < stop; s.Pass(time.Millisecond) {
		unmixed := 0
		for _, r := range simulation.NodeOn(s.Offices[leaf][0]).Status().Referenda {
			if r.Pool != nil {
				unmixed += max(r.Pool.Unmixed-villageFloor, 0)
			}
		}
		most = max(most, unmixed/villageMixing.Batch)
	}
	if most > federation.MaxLanes {
		t.Errorf("just before the hard stop, %d batches wait for their mixes", most)
	}
}

func TestVotersWhoCannotShuffleLeaveLittleToMix(t *testing.T) {
	t.Parallel()
	known.Bug(t, "lodgers-delay-the-total", "48 batches wait")
	expectLittleToMix(t, false)
}

func TestVotersWhoCanShuffleLeaveLittleToMix(t *testing.T) {
	t.Parallel()
	expectLittleToMix(t, true)
}

// Those who are asked to fill the pools do so too late, so the others are in line at the hard stop.
func TestLanesThatCloseTogetherCostAVoterInLineOneRefusal(t *testing.T) {
	t.Parallel()
	s := townMixedBy(t, 1, 100, villageMixing, slices.Repeat([]hours{{0, townCloses}}, 3)...)
	stop := townCloses + villageMixing.Overtime
	for _, v := range addHonest(s, 2*villageMixing.Batch, stop-sec/5, stop-sec/6) {
		v.RoundTrip = 20 * time.Millisecond
	}
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		return boaster(session, v.Arrives-townLastCall+sec)
	}
	s.WrapNode = func(_ federation.ReplicaID, h host.Host, node simulation.Node) simulation.Node {
		return lateReader{node, h}
	}
	byLanes := map[int]int{}
	s.Tap(func(e world.Event) {
		if framed(world.FrameOut, protocol.KindRefusal)(e) && s.Now() < stop+sec/2 {
			byLanes[len(must.Get(protocol.CheckRefusal(s.Manifest, leaf, e.Body[1:], s.Memo)).Referenda)]++
		}
	})
	s.After(townLastCall-3*sec, func() { killOffice(s, leaf) })
	s.After(stop-6*sec, func() { each(s.Offices[leaf], (*world.Machine).Start) })
	if s.Pass(stop + sec); len(byLanes) != 1 || byLanes[3] == 0 {
		t.Errorf("by their number of lanes, the refusals were %v", byLanes)
	}
}

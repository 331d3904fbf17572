package simulation_test

import (
	"slices"
	"testing"
	"time"

	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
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

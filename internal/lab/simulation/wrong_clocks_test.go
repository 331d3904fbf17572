package simulation_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/api"
	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/protocol"
)

const day = 24 * time.Hour

// stepClocks sets the time of day of some machines wrong for a span of time, as one bad time server does.
func stepClocks(s *simulation.Simulation, machines []*world.Machine, by, from, to time.Duration) {
	s.After(from-s.Now(), func() { each(machines, func(m *world.Machine) { m.Skew += by }) })
	s.After(to-s.Now(), func() { each(machines, func(m *world.Machine) { m.Skew -= by }) })
}

// townWithKeepers has the town's parent keep its log, and as many other towns as make up the number.
func townWithKeepers(t *testing.T, keepers int, referenda ...hours) *simulation.Simulation {
	spec := newSpec(1, 3, 200, slices.Repeat([]int{40}, keepers-1), 1, referenda...)
	spec.Mixing = townMixing
	return newSimulation(t, simulation.Config{Seed: 1, Federation: federationtest.New(spec)})
}

// clockFaults each put all of the town's clocks a day ahead, from the 5th second until the 10th at least.
var clockFaults = map[string]func(*simulation.Simulation){
	"a step":            func(s *simulation.Simulation) { stepClocks(s, s.Offices[leaf], day, 5*sec, 10*sec) },
	"a step that stays": func(s *simulation.Simulation) { stepClocks(s, s.Offices[leaf], day, 5*sec, day) },
	"a step while the keepers are silent": func(s *simulation.Simulation) {
		stepClocks(s, s.Offices[leaf], day, 5*sec, 10*sec)
		s.Drop = func(e world.Event) bool { return e.Message == host.KindKeeper && s.Now() > 4*sec && s.Now() < 12*sec }
	},
	"a step and a failover": func(s *simulation.Simulation) {
		stepClocks(s, s.Offices[leaf], day, 5*sec, 14*sec)
		s.After(6*sec, func() { s.After(6*sec, outages["kill"](s.Leader(leaf))) })
	},
	"a start with wrong clocks": func(s *simulation.Simulation) {
		failOffice(s, "kill", 4*sec, 6*sec)
		stepClocks(s, s.Offices[leaf], day, 5*sec, 14*sec)
	},
	"a leap of the steady clocks too": func(s *simulation.Simulation) {
		s.After(5*sec, func() { each(s.Offices[leaf], func(m *world.Machine) { m.Leap(day) }) })
	},
}

func TestWrongClocksOfAWholeTownOpenAndCloseNothing(t *testing.T) {
	t.Parallel()
	const closes = 90 * sec
	for name, fault := range clockFaults {
		for keepers := 1; keepers <= 2; keepers++ {
			t.Run(fmt.Sprint(name, " with keepers: ", keepers), func(t *testing.T) {
				s := townWithKeepers(t, keepers, hours{0, closes}, hours{closes - 20*sec, closes})
				addHonest(s, 30, sec, 2*sec)
				fault(s)
				s.Pass(20 * sec)
				voters := addHonest(s, 30, s.Now(), s.Now()+sec)
				s.Pass(closes - 21*sec - s.Now())
				said := simulation.NodeOn(s.Leader(leaf)).Status().Referenda
				if said[0].Phase != api.Open || said[0].TokensIssued != uint64(30+len(voters)) || said[1].Phase != api.Pending || said[1].TokensIssued > 0 {
					t.Fatalf("the town says %+v", said)
				}
				if s.Pass(closes + 2*sec - s.Now()); simulation.NodeOn(s.Leader(leaf)).Status().Referenda[0].Phase == api.Open {
					t.Error("the town has not closed in time")
				}
			})
		}
	}
}

// The town shares its time server with one of its two keepers. Or the keepers share one, and the town's is right.
func TestWrongClocksOfTwoOfficesCloseNoTown(t *testing.T) {
	t.Parallel()
	for _, wrong := range [][]int{{0, 1}, {0, 2}, {1, 2}} {
		s := townWithKeepers(t, 2, hours{0, 90 * sec})
		addHonest(s, 30, sec, 9*sec)
		stepClocks(s, slices.Concat(s.Offices[wrong[0]], s.Offices[wrong[1]]), day, 5*sec, 10*sec)
		s.Pass(15 * sec)
		if said := simulation.NodeOn(s.Leader(leaf)).Status().Referenda[0]; said.Phase != api.Open {
			t.Errorf("with the clocks of offices %v wrong, the town says %+v", wrong, said)
		}
	}
}

func TestClocksThatAreSetBackAdmitNoLatecomer(t *testing.T) {
	t.Parallel()
	for _, pauses := range []bool{false, true} {
		const closes = 90 * sec
		s := townWithKeepers(t, 2, hours{0, closes})
		inTime, late := addLastCrowd(s), addHonest(s, 40, closes+sec, closes+3*sec)
		stepClocks(s, s.Offices[leaf], -time.Hour, 5*sec, closes+10*sec)
		if pauses {
			failOffice(s, "pause", 6*sec, 9*sec)
		}
		s.Pass(closes + 5*sec)
		expectSaved(t, s, inTime)
		for _, v := range late {
			expectRefusal(t, v, 0, protocol.Closed)
		}
	}
}

// It hears just what a town with right clocks hears if its keepers are fast. So it can neither close nor take a voter until some clocks are set.
func TestATownThatStartsWithSlowClocksAndFewKeepersCountsNoLatecomer(t *testing.T) {
	t.Parallel()
	for _, slow := range []time.Duration{30 * sec, time.Hour} {
		for keepers := 1; keepers <= 3; keepers++ {
			t.Run(fmt.Sprint(slow, " with keepers: ", keepers), func(t *testing.T) { startSlow(t, slow, keepers) })
		}
	}
}

// startSlow has a third keeper be down meanwhile.
func startSlow(t *testing.T, slow time.Duration, keepers int) {
	const closes, set, neighbour = 90 * sec, 120 * sec, 2
	s := townWithKeepers(t, keepers, hours{0, closes})
	if keepers == 2 {
		s.FillPool(neighbour, 0, sec)
	}
	inTime, late := slices.Clone(addLastCrowd(s)), slices.Clone(addHonest(s, 40, closes+2*sec, set+5*sec))
	stepClocks(s, s.Offices[leaf], -slow, 5*sec, set)
	failOffice(s, "kill", 4*sec, 6*sec)
	if keepers == 3 {
		stopOffice(s, keepers, 5*sec, set)
	}
	if s.Pass(set - sec); s.Seal(leaf, 0) != nil || keepers == 2 && s.Seal(neighbour, 0) != nil {
		t.Error("a count is out while the town cannot tell the time")
	}
	alarms := ""
	each(s.Offices[leaf], func(m *world.Machine) { m.Turn(func() { alarms += simulation.NodeOn(m).Status().Alarm }) })
	if !strings.Contains(alarms, "Set the wrong clocks") {
		t.Errorf("the town's alarms are %q", alarms)
	}
	if s.Pass(31 * sec); s.Seal(leaf, 0) == nil || s.Seal(leaf, 0).IsMarked() {
		t.Errorf("a way back after its clocks were set, the town's seal is %v", s.Seal(leaf, 0))
	}
	expectSaved(t, s, inTime)
	for _, v := range late {
		expectRefusal(t, v, 0, protocol.Closed)
	}
}

func TestATownThatStartsWithSlowClocksGoesByItsSixKeepers(t *testing.T) {
	t.Parallel()
	const opens, closes = 20 * sec, 90 * sec
	s := townWithKeepers(t, 6, hours{opens, closes})
	stepClocks(s, s.Offices[leaf], -time.Hour, 5*sec, day)
	failOffice(s, "kill", 4*sec, 6*sec)
	inTime := slices.Clone(addHonest(s, 40, opens+sec, opens+2*sec))
	late := addHonest(s, 40, closes+2*sec, closes+3*sec)
	if s.Pass(closes + 10*sec); s.Seal(leaf, 0) == nil {
		t.Error("the town has not sealed")
	}
	expectSaved(t, s, inTime)
	for _, v := range late {
		expectRefusal(t, v, 0, protocol.Closed)
	}
}

// After a power cut, the town and a keeper with the same slow time server are back long before the others.
func TestTheFirstKeeperThatIsBackDoesNotSettleATownsTime(t *testing.T) {
	t.Parallel()
	const closes = 90 * sec
	s := townWithKeepers(t, 6, hours{0, closes})
	keepers := s.Manifest.Offices[leaf].Keepers
	s.Pass(4 * sec)
	for office := range s.Offices {
		killOffice(s, office)
	}
	stepClocks(s, slices.Concat(s.Offices[leaf], s.Offices[keepers[5]]), -40*sec, 5*sec, day)
	s.Pass(2 * sec)
	restartOffices(s, leaf, keepers[5])
	s.Pass(8 * sec)
	restartOffices(s, keepers[:5]...)
	late := addHonest(s, 40, closes+2*sec, closes+3*sec)
	s.Pass(closes + 20*sec)
	for _, v := range late {
		expectRefusal(t, v, 0, protocol.Closed)
	}
}

func TestAStatusGivesTheOfficesTimeBesideTheMachinesClock(t *testing.T) {
	t.Parallel()
	s := townWithKeepers(t, 2, hours{0, time.Minute})
	stepClocks(s, s.Offices[leaf], -time.Hour, 5*sec, day)
	s.Pass(10 * sec)
	each(s.Offices[leaf], func(m *world.Machine) {
		m.Turn(func() {
			if status := simulation.NodeOn(m).Status(); status.Time.Sub(s.Wall()).Abs() > sec || (status.Time.Sub(status.Clock)-time.Hour).Abs() > sec {
				t.Errorf("at %v a replica gives the time %v and the clock %v", s.Wall(), status.Time, status.Clock)
			}
		})
	})
}

func TestWrongClocksOfAParentRecordNoTownAsFailed(t *testing.T) {
	t.Parallel()
	s := newHeldVote(t)
	stepClocks(s, s.Offices[heldParent], 30*day, 3*sec, 8*sec)
	s.Pass(3 * sec)
	killOffice(s, leaf)
	s.Pass(3 * sec)
	declare(s, leaf)
	if s.Pass(3 * sec); recordedAsFailed(s, heldParent) {
		t.Error("a town is recorded as failed before its closing time")
	}
}

// The other town is down over its close, and may still have voters to serve.
func TestWrongClocksOfATownLiftNoEmbargo(t *testing.T) {
	t.Parallel()
	s, _ := twoProvinces(t, 1)
	stopOffice(s, leaf, townCloses-sec, townCloses+10*sec)
	stepClocks(s, s.Offices[farTown], day, townCloses+2*sec, townCloses+7*sec)
	if s.Pass(townCloses + 8*sec); s.Seal(farTown, 0) != nil {
		t.Error("a town has published its count while another may be open")
	}
}

// A town that says so has its secrets destroyed. Only the second step, of every office's clocks, stands for time that has passed.
func TestWrongClocksOfATownDoNotEndItsNotices(t *testing.T) {
	t.Parallel()
	s := townWithKeepers(t, 2, hours{0, townCloses})
	addLastCrowd(s)
	s.Pass(townCloses + 10*sec)
	expectEnded := func(want bool) {
		t.Helper()
		s.Pass(5 * sec)
		for _, m := range s.Offices[leaf] {
			if said := simulation.NodeOn(m).Status().Referenda[0].KeptOut; said == nil || said.Ended != want {
				t.Errorf("at %v a replica says %+v", s.Now(), said)
			}
		}
	}
	each(s.Offices[leaf], func(m *world.Machine) { m.Skew += 2 * day })
	expectEnded(false)
	each(slices.Concat(s.Offices[1:]...), func(m *world.Machine) { m.Skew += 2 * day })
	expectEnded(true)
}

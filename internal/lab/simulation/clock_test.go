package simulation_test

import (
	"testing"
	"time"

	"referendum/api"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/protocol"
	"referendum/record"
	"referendum/record/recordtest"
)

// One replica is gone, and the other two restart. One of their two clocks is slow.
func TestASlowClockDoesNotTakeOverAtARestart(t *testing.T) {
	t.Parallel()
	for _, slow := range []time.Duration{15 * time.Second, time.Hour} {
		withOneKeeperAndTwo(t, 200, townCloses, func(t *testing.T, s *simulation.Simulation, needPeer func(int)) {
			office := s.Offices[leaf]
			s.After(time.Second, func() { office[0].Skew -= slow })
			s.After(4*time.Second, office[2].Kill)
			for _, m := range office[:2] {
				s.After(5*time.Second, func() { s.After(500*time.Millisecond, outages["kill"](m)) })
			}
			s.After(10*time.Second, func() { needPeer(2) })
			inTime, late := addLastCrowd(s), addHonest(s, 40, townCloses+time.Second, townCloses+3*time.Second)
			s.Pass(townCloses + 5*time.Second)
			expectSaved(t, s, inTime)
			for _, v := range late {
				expectRefusal(t, v, 0, protocol.Closed)
			}
		})
	}
}

func TestALeapOfTheLeadersTimeSourceOpensNothingEarly(t *testing.T) {
	t.Parallel()
	s := townWith(t, 1, 600, hours{0, 2 * time.Hour}, hours{30 * time.Minute, 2 * time.Hour})
	addHonest(s, 200, 4*time.Second, 6*time.Second)
	for _, m := range s.Offices[leaf] {
		m.Lag = 20 * time.Millisecond
	}
	s.Pass(5 * time.Second)
	s.Offices[leaf][0].Leap(time.Hour)
	s.Pass(10 * time.Second)
	if later := simulation.NodeOn(s.Offices[leaf][1]).Status().Referenda[1]; later.TokensIssued > 0 || later.Phase == api.Open {
		t.Errorf("the later question is %+v", later)
	}
}

// Voters keep coming, so some join in the moment before the replica has heard its peers again.
func TestALeapOfOneTimeSourceCostsNoVote(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		const closes = 70 * time.Second
		s := newBusyTown(t, seed, 600, closes)
		voters := addHonest(s, 200, 4*time.Second, 6*time.Second)
		for _, m := range s.Offices[leaf] {
			m.Lag = 20 * time.Millisecond
		}
		if seed >= 2 {
			s.Offices[leaf][2].Kill()
		}
		s.Pass(5 * time.Second)
		s.Offices[leaf][seed%2].Leap(time.Hour)
		voters = append(voters, addHonest(s, 60, 20*time.Second, 25*time.Second)...)
		s.Run(closes + time.Minute)
		expectSaved(t, s, voters)
	}
}

// The leader's clocks gain 45 s in steps that are too short to be taken for a leap.
func TestAFastTimeSourceCostsNoVoteWhileAReplicaIsDown(t *testing.T) {
	t.Parallel()
	const closes = 70 * time.Second
	s := newBusyTown(t, 1, 600, closes)
	s.After(2*time.Second, s.Offices[leaf][2].Kill)
	for step := range 45 {
		s.After(5*time.Second+time.Duration(step)*time.Second/2, func() { s.Offices[leaf][0].Leap(time.Second) })
	}
	voters := addHonest(s, 60, 35*time.Second, 40*time.Second)
	s.Run(closes + time.Minute)
	expectSaved(t, s, voters)
}

// The same, while the keepers are silent. They are back before the voters come, or after.
func TestAFastTimeSourceCostsNoVoteWhileTheKeepersAreSilent(t *testing.T) {
	t.Parallel()
	const closes = 70 * time.Second
	for fast := range 2 {
		for _, back := range []time.Duration{33 * time.Second, 50 * time.Second} {
			s := newTown(t, 1, 600, closes)
			s.After(2*time.Second, s.Offices[leaf][2].Kill)
			s.Drop = func(e world.Event) bool {
				return e.Message == host.KindKeeper && s.Now() > 4*time.Second && s.Now() < back
			}
			for step := range 45 {
				s.After(5*time.Second+time.Duration(step)*time.Second/2, func() { s.Offices[leaf][fast].Leap(time.Second) })
			}
			voters := addHonest(s, 60, 35*time.Second, 40*time.Second)
			s.Run(closes + time.Minute)
			expectSaved(t, s, voters)
		}
	}
}

func TestALeaderWhoseClocksHaveJustLeaptSaysNothingIsClosed(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 600, 70*time.Second)
	addHonest(s, 200, 4*time.Second, 6*time.Second)
	for _, m := range s.Offices[leaf] {
		m.Lag = 100 * time.Millisecond
	}
	closed := 0
	s.Tap(func(e world.Event) {
		if framed(world.FrameOut, protocol.KindRefusal)(e) {
			if must.Get(protocol.CheckRefusal(s.Manifest, leaf, e.Body[1:], s.Memo)).Code == protocol.Closed {
				closed++
			}
		}
	})
	s.Pass(5 * time.Second)
	s.Leader(leaf).Leap(time.Hour)
	if s.Pass(10 * time.Second); closed > 0 {
		t.Errorf("%d voters were told that the vote has closed", closed)
	}
}

func TestALeapOfOneTimeSourceLiftsNoEmbargo(t *testing.T) {
	t.Parallel()
	s, _ := twoProvinces(t, 1)
	stopOffice(s, leaf, townCloses-sec, townCloses+10*sec)
	for _, m := range s.Offices[farTown] {
		m.Lag = 20 * time.Millisecond
	}
	s.Pass(townCloses + 2*sec)
	s.Leader(farTown).Leap(time.Hour)
	if s.Pass(5 * sec); s.Seal(farTown, 0) != nil {
		t.Error("a town has published its count while another may be open")
	}
}

func TestAnOrderJustAfterALeapStopsNoOffice(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 200, 70*sec)
	for _, m := range s.Offices[leaf] {
		m.Lag = 20 * time.Millisecond
	}
	s.Pass(3 * sec)
	order := must.Get(record.NewCancellation(s.Manifest, leaf, record.Cancellation{Credential: s.Federation.Rolls[leaf].Key(199), Cause: record.Paper}))
	order = recordtest.Signed(s.Federation, order)
	order.Dispatch.Open = s.Manifest.Offices[leaf].Lanes()
	leader := s.Leader(leaf)
	leader.Leap(time.Hour)
	leader.Turn(func() { _, _ = simulation.NodeOn(leader).Order(order) }) // the officials would ask again
	voters := addHonest(s, 40, s.Now()+sec, s.Now()+2*sec)
	s.Pass(30 * sec)
	if issued := simulation.NodeOn(s.Leader(leaf)).Status().Referenda[0].TokensIssued; issued != uint64(len(voters)) {
		t.Errorf("%d of %d ballots are saved", issued, len(voters))
	}
}

func TestATownWithAFastClockAndADeadReplicaTellsOfItsExtension(t *testing.T) {
	t.Parallel()
	s := newHeldVote(t)
	s.Pass(3 * sec)
	s.Offices[leaf][1].Skew += time.Hour
	s.Offices[leaf][2].Kill()
	s.Pass(3 * sec)
	order := extensionOfM(s).Order
	must.Do(insist(t, s, leaf, func(n simulation.Node) (bool, error) { return n.Order(order) }))
	s.Pass(2 * sec)
	if _, err := simulation.NodeOn(s.Leader(heldParent)).Extension(leaf, 0); err != nil {
		t.Errorf("the parent has no notice: %v", err)
	}
}

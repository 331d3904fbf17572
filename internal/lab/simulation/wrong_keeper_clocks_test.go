package simulation_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"referendum/api"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/protocol"
)

// upsets each make a town's leader find the time anew, or bring in one that has not asked its keepers lately.
var upsets = map[string]func(*simulation.Simulation){
	"a failover":          func(s *simulation.Simulation) { s.After(4*sec, outages["kill"](s.Leader(leaf))) },
	"a restart":           func(s *simulation.Simulation) { failOffice(s, "kill", 0, sec) },
	"a pause":             func(s *simulation.Simulation) { failOffice(s, "pause", 0, 3*sec) },
	"a pause of a leader": func(s *simulation.Simulation) { s.After(2500*time.Millisecond, s.Leader(leaf).Pause()) },
}

// answerLate has the keepers in all other offices than some answer a town 100 ms late.
func answerLate(s *simulation.Simulation, prompt []int) {
	s.Drop = func(e world.Event) bool {
		if e.Message != host.KindKeeper || e.Peer.Office != leaf || slices.Contains(prompt, e.Machine.Office) {
			return false
		}
		to := s.Offices[leaf][e.Peer.Replica]
		s.After(100*time.Millisecond, func() { to.Turn(func() { to.Program().Peer(e.Machine, e.Message, e.Body) }) })
		return true
	}
}

// The offices with wrong clocks answer first. Office 0 is the town, and the others are its keepers.
// A town that starts knows only how many offices say what, so if it is wrong itself, the wrong ones are at most half.
func TestFastClocksOfSomeOfficesCloseNoTownThatIsUpset(t *testing.T) {
	t.Parallel()
	for keepers := 1; keepers <= 3; keepers++ {
		for _, wrong := range [][]int{{0}, {1}, {0, 1}, {1, 2}} {
			for name, upset := range upsets {
				offices := 1 + keepers
				if slices.Max(wrong) >= offices || len(wrong) == offices || name == "a restart" && wrong[0] == 0 && 2*len(wrong) > offices {
					continue
				}
				t.Run(fmt.Sprintf("%s with offices %v of %d wrong", name, wrong, offices), func(t *testing.T) {
					t.Parallel()
					s := townWithKeepers(t, keepers, hours{0, 10 * time.Minute})
					addHonest(s, 30, sec, 2*sec)
					answerLate(s, wrong)
					for _, office := range wrong {
						stepClocks(s, s.Offices[office], day, 41*sec, 55*sec)
					}
					s.Pass(42 * sec)
					upset(s)
					s.Pass(20 * sec)
					expectSaved(t, s, addHonest(s, 30, s.Now(), s.Now()+sec))
				})
			}
		}
	}
}

// Both keepers outvote a town whose own clocks are right, since that looks just like steady clocks that have run fast.
func TestSlowClocksOfBothKeepersLeaveNoTraceOnceTheyAreSet(t *testing.T) {
	t.Parallel()
	const closes = 90 * sec
	s := townWithKeepers(t, 2, hours{0, closes})
	stepClocks(s, slices.Concat(s.Offices[1:]...), -time.Hour, 5*sec, 50*sec)
	inTime, late := slices.Clone(addHonest(s, 120, sec, 60*sec)), addHonest(s, 40, closes+sec, closes+3*sec)
	s.Pass(closes + 10*sec)
	expectSaved(t, s, inTime)
	for _, v := range late {
		expectRefusal(t, v, 0, protocol.Closed)
	}
	if said := simulation.NodeOn(s.Leader(leaf)).Status().Referenda[0]; said.Phase != api.Sealed || said.KeptOut.Marked {
		t.Errorf("the town says %+v and %+v", said, said.KeptOut)
	}
}

func TestNoCountIsOutWhileSlowKeepersHoldATownOpen(t *testing.T) {
	t.Parallel()
	const closes, set = 90 * sec, 10 * time.Minute
	s := townWithKeepers(t, 2, hours{0, closes})
	const neighbour = 2
	s.FillPool(neighbour, 0, sec)
	addHonest(s, 120, sec, 60*sec)
	stepClocks(s, slices.Concat(s.Offices[1:]...), -time.Hour, 5*sec, set)
	s.Pass(set - sec)
	if phase := simulation.NodeOn(s.Leader(leaf)).Status().Referenda[0].Phase; phase != api.Open || s.Seal(neighbour, 0) != nil {
		t.Errorf("the town is %v, and its neighbour's seal is %v", phase, s.Seal(neighbour, 0))
	}
	if s.Pass(2 * time.Minute); s.Seal(leaf, 0) == nil || s.Seal(neighbour, 0) == nil {
		t.Error("the towns have not sealed once the clocks were set")
	}
}

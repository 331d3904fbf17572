package simulation_test

import (
	"testing"
	"time"

	"referendum/internal/lab/simulation"
	"referendum/voter"
)

// twoDevices has a voter of the last run wait on a second device too, from each of some moments.
// The two take the place from each other about once a second.
func twoDevices(t *testing.T, first, second voter.Choices) {
	for i := range 16 {
		s, step := townWith(t, 1, 200, hours{0, townCloses}, hours{0, townCloses}), i/2
		if i%2 == 1 {
			fillPoolFirst(t, s)
		}
		voters := addLastCrowd(s)
		voters[0].Choices = first
		other := voters[0].Plan
		other.Arrives, other.Choices, other.RoundTrip = townLastCall-4*time.Second+time.Duration(step)*300*time.Millisecond, second, 400*time.Millisecond
		s.AddVoter(other)
		finishVote(t, s)
		for q := range 2 {
			if saved := int(s.Seal(leaf, q).Saved()) - len(s.Fillers); saved != len(voters) {
				t.Fatalf("case %d: question %d has %d ballots of %d", i, q, saved, len(voters))
			}
		}
	}
}

func TestOneOfTwoDevicesAtLastCallVotes(t *testing.T) {
	t.Parallel()
	twoDevices(t, voter.Choices{0: 0, 1: 0}, voter.Choices{0: 0, 1: 0})
}

func TestASecondDeviceWithFewerQuestionsCostsNoVote(t *testing.T) {
	t.Parallel()
	twoDevices(t, voter.Choices{0: 0, 1: 0}, voter.Choices{1: 0})
}

func TestADeadDeviceWithMoreQuestionsKeepsNoOtherOut(t *testing.T) {
	t.Parallel()
	s := busyTownWith(t, 1, 200, hours{0, townCloses}, hours{0, townCloses})
	voters := addLastCrowd(s)
	other := voters[0].Plan
	other.Arrives, other.Choices = townLastCall-500*time.Millisecond, voter.Choices{1: 0}
	voters[0].Choices, voters[0].Silent, voters[0].Returns = voter.Choices{0: 0, 1: 0}, true, townCloses
	s.After(other.Arrives, voters[0].Vanish)
	expectSaved(t, s, []*simulation.Voter{s.AddVoter(other)})
}

func TestTwoDevicesWithAQuestionEachBothVote(t *testing.T) {
	t.Parallel()
	twoDevices(t, voter.Choices{0: 0}, voter.Choices{1: 0})
}

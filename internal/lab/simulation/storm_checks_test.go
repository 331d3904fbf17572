package simulation_test

import (
	"fmt"
	"testing"
	"time"

	"referendum/internal/lab/simulation"
	"referendum/voter"
)

// One honest voter in three checks at once, while the faults go on, and again after the seals.
// The storm's own promises show that this costs no vote, and lists nobody as a voter who waited.
func TestNoStormGivesASecondDeviceAFalseAlarm(t *testing.T) {
	t.Parallel()
	for seed := seeds.From; seed <= seeds.To; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var checkers []*simulation.Voter
			ended := 0
			s := stormWith(t, seed, func(s *simulation.Simulation) {
				for i, v := range s.Voters {
					if i%3 == 0 && v.Offence == 0 {
						checkers = append(checkers, v)
						s.CheckOnSecondDevice(v, func() { ended++ })
					}
				}
			})
			for _, v := range checkers {
				s.CheckOnSecondDevice(v, func() { ended++ })
			}
			if err := s.Await("the checks", patience, func() bool { return ended == 2*len(checkers) }); err != nil || ended == 0 {
				t.Fatalf("%d checks have ended: %v", ended, err)
			}
		})
	}
}

// Her first answer is that the ballot is not saved. The office still shows it, so the check code of any other visit would raise an alarm.
func TestAVoterWhoStaysUntilHerBallotIsDroppedGetsItsCheckCode(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 200, time.Minute)
	v := addHonest(s, 1, sec, sec)[0]
	finishVote(t, s)
	if r := v.Results[0]; r.State != voter.NotSaved || len(voter.CheckCodes(s.Manifest, v.Results)) != 1 {
		t.Errorf("her ballot is %v (%v), and she has no check code", r.State, r.Err)
	}
}

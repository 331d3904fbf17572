package simulation_test

// This file has voters whose first request was in time, and who come back after the closing time with nothing that shows it.

import (
	"testing"
	"time"

	"referendum/internal/lab/simulation"
	"referendum/protocol"
	"referendum/voter"
)

// inOvertime has a town lose two replicas from before the last call of its first question until after that has closed.
// It returns the town, and a time at which it is making that up. Its second question closes much later.
func inOvertime(t *testing.T) (*simulation.Simulation, time.Duration) {
	s := townWith(t, 1, 200, hours{0, townCloses}, hours{0, time.Hour})
	s.FillPool(leaf, 0, sec)
	for _, m := range s.Offices[leaf][:2] {
		s.After(townLastCall-6*sec, func() { s.After(townCloses+3*sec-s.Now(), outages["kill"](m)) })
	}
	return s, townCloses + 10*sec
}

func TestAVoterWhoAskedInTimeIsPunctualOnAnyDeviceAndWhateverSheAdds(t *testing.T) {
	t.Parallel()
	for name, choices := range map[string]voter.Choices{"a second device": {0: 0}, "one more question": {0: 0, 1: 0}} {
		t.Run(name, func(t *testing.T) {
			s, later := inOvertime(t)
			first := s.AddVoter(simulation.Plan{Office: leaf, Choices: voter.Choices{0: 0}, Arrives: townLastCall - 4*sec, RoundTrip: 20 * time.Millisecond})
			s.After(townLastCall-sec, first.Quit)
			again := s.AddVoter(simulation.Plan{Office: leaf, Choices: choices, Arrives: later, RoundTrip: 20 * time.Millisecond})
			latecomer := s.AddVoter(simulation.Plan{Office: leaf, Place: 1, Choices: voter.Choices{0: 0}, Arrives: later, RoundTrip: 20 * time.Millisecond})
			s.Pass(later + time.Minute)
			if !again.Done || again.Results[0].State != voter.Saved {
				t.Errorf("she is told %+v", again.Results)
			}
			expectRefusal(t, latecomer, 0, protocol.Closed)
		})
	}
}

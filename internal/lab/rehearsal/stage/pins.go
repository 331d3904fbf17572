package stage

import (
	"errors"
	"fmt"

	"referendum/federation"
	"referendum/internal/base/self"
)

// pin sets cores aside for the replicas of the pinned offices. All other
// children share the rest, so that a pinned replica has its cores to itself.
func (s *Stage) pin() (err error) {
	if len(s.Pins) == 0 {
		return nil
	}
	for id, cores := range s.Pins {
		if _, err := s.Scenario.OfficeIndex(id); err != nil {
			return fmt.Errorf("pinning: %w", err)
		}
		if cores < 1 {
			return fmt.Errorf("pinning: the replicas of %s need at least one core each", id)
		}
	}
	if s.SpareCores, err = self.Cores(); err != nil {
		return err
	}
	s.pinned = map[federation.ReplicaID][]int{}
	for _, id := range s.Plan.Replicas(s.Machine) {
		cores := s.Pins[s.Scenario.Offices[id.Office].ID]
		if cores >= len(s.SpareCores) {
			return errors.New("pinning: this machine has too few cores to leave one for everything else")
		}
		s.pinned[id], s.SpareCores = s.SpareCores[:cores], s.SpareCores[cores:]
	}
	return nil
}

func (s *Stage) coresOf(id federation.ReplicaID) []int {
	if own := s.pinned[id]; len(own) > 0 {
		return own
	}
	return s.SpareCores
}

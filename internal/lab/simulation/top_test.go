package simulation_test

import (
	"testing"
	"time"

	"referendum/internal/lab/simulation/world"
)

// The top office is put back to before a restart, so its keepers know of entries that it lacks.
func TestATotalOutlivesARestoredTopOffice(t *testing.T) {
	t.Parallel()
	const top = 1
	s := newTown(t, 1, 200, townCloses)
	voters := addLastCrowd(s)
	s.Pass(2 * time.Second)
	old := map[*world.Machine]world.Image{}
	for _, m := range s.Offices[top] {
		old[m] = m.Disk.Image()
	}
	restartOffices(s, top)
	s.Pass(3 * time.Second)
	for _, m := range s.Offices[top] {
		m.Disk.Restore(old[m])
	}
	each(s.Offices[top], (*world.Machine).Start)
	voteAll(t, s, voters, townCloses+time.Minute)
	if err := s.Await("the total", townCloses+overtime, func() bool { return s.Seal(top, 0) != nil }); err != nil {
		t.Errorf("there is no total, and the top office says %q", s.Running(top)[0].Replica().Waiting)
	}
}

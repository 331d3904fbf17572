package simulation_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation"
)

// The disk stays hung until the total is out. A large office's voters
// go to all its replicas, so there a follower's matters too. With the last two seeds they come fast enough for runs.
func TestVotersAreServedWhileADiskHangs(t *testing.T) {
	t.Parallel()
	const closes, quietSeeds = 50 * time.Second, 6
	for seed := range uint64(quietSeeds + 2) {
		hung := int(seed % 2)
		t.Run(fmt.Sprintf("replica %d, seed %d", hung, seed), func(t *testing.T) {
			s := newSimulation(t, simulation.Config{Seed: seed, Federation: newFederation(seed, 3, 300, nil, 1, hours{0, closes})})
			s.WrapSession = func(_ *simulation.Voter, session simulation.Session) simulation.Session {
				return sideDoor(session, s.Rand.IntN(3))
			}
			lastComes := 35 * time.Second
			if seed >= quietSeeds {
				lastComes = 12 * time.Second
				expectARun(t, s)
			}
			voters := addHonest(s, 280, time.Second, lastComes)
			waits := timeWaits(s, voters)
			s.Pass(s.Between(5*time.Second, 10*time.Second))
			resume, resumeParent := s.Offices[leaf][hung].Disk.Hang(), s.Offices[1][hung].Disk.Hang()

			s.Pass(10 * time.Second)
			if status := simulation.NodeOn(s.Offices[leaf][hung]).Status(); status.Ready || status.Waiting == "" {
				t.Errorf("the hung replica says %+v", status)
			}
			s.Pass(federationtest.Opens.Add(closes).Sub(s.Wall()))
			if err := s.Await("the total", 8*time.Second, func() bool { return s.Seal(1, 0) != nil }); err != nil {
				t.Fatal(err)
			}
			if len(*waits) != len(voters) || slices.Max(*waits) > 10*time.Second {
				t.Errorf("%d of %d voters have receipts, the slowest after %v", len(*waits), len(voters), slices.Max(*waits))
			}
			t.Log("the slowest took", slices.Max(*waits))
			resume()
			resumeParent()
			expectSaved(t, s, voters)
		})
	}
}

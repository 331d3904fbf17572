package simulation_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/api"
	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
)

func voteAll(t *testing.T, s *simulation.Simulation, voters []*simulation.Voter, within time.Duration) {
	t.Helper()
	if err := s.Await("the receipts", within, func() bool {
		return !slices.ContainsFunc(voters, func(v *simulation.Voter) bool { return !hasVoted(v) })
	}); err != nil {
		t.Fatal(err)
	}
}

// In a federation of two offices, replicas 0 and 1 of each know of a batch. Then each 0 is away, and each 1 loses it.
func TestABatchOutlivesOneBadDiskInEachOffice(t *testing.T) {
	t.Parallel()
	s := newBusyTown(t, 1, 200, time.Minute)
	town, parent := s.Offices[leaf], s.Offices[1]
	s.Pass(time.Second)
	old := parent[1].Disk.Image()
	mends := []func(){town[2].Isolate(), parent[2].Isolate()}
	voters := addHonest(s, 48, time.Second, 2*time.Second)
	voteAll(t, s, voters, 20*time.Second)
	back := []func(){town[0].Isolate(), parent[0].Isolate()}
	town[1].Disk.Restore(nil)
	parent[1].Disk.Restore(old)
	each([]*world.Machine{town[1], parent[1]}, (*world.Machine).Start)
	for _, step := range [][]func(){mends, back} {
		for _, mend := range step {
			mend()
		}
		s.Pass(10 * time.Second)
	}
	expectSaved(t, s, voters)
}

// The town is down, so it cannot refill its keepers.
func TestACopyOutlivesEachOfItsKeepersDisksInTurn(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 200, time.Minute)
	s.Pass(time.Second)
	old := map[*world.Machine]world.Image{}
	for _, m := range slices.Concat(s.Offices...) {
		old[m] = m.Disk.Image()
	}
	voters := addHonest(s, 48, time.Second, 2*time.Second)
	voteAll(t, s, voters, 20*time.Second)
	killOffice(s, leaf)
	for _, m := range slices.Concat(s.Offices[1], s.Offices[leaf]) {
		if m.Disk.Restore(old[m]); m.ID.Office != leaf {
			m.Start()
			s.Pass(time.Second)
		}
	}
	each(s.Offices[leaf], (*world.Machine).Start)
	expectSaved(t, s, voters)
}

// It still reaches its keepers, so only the relays' silence can move it.
func TestALeaderThatReachesNoRelayHandsOver(t *testing.T) {
	t.Parallel()
	spec := federationtest.Flat(200, 40, 40)
	spec.Mixing, spec.Referenda = townMixing, append(spec.Referenda, hours{0, 5 * time.Minute}.referendum(0))
	s := newSimulation(t, simulation.Config{Seed: 1, Federation: federationtest.New(spec)})
	s.Pass(time.Second)
	leader := s.Leader(leaf).ID
	s.Drop = func(e world.Event) bool {
		return e.Machine == leader && e.Peer.Office != leaf && e.Message != host.KindKeeper
	}
	s.FillPool(leaf, 0, time.Second)
	expectARun(t, s)
	voteAll(t, s, addHonest(s, 48, time.Second, 2*time.Second), 20*time.Second)
	if err := s.Await("another leader", 21*time.Second-s.Now(), func() bool { return s.Leader(leaf) != nil && s.Leader(leaf).ID != leader }); err != nil {
		t.Fatal(err)
	}
	voteAll(t, s, addHonest(s, 100, time.Second, 2*time.Second), 20*time.Second)
}

// The office is started once more after its backup, so the backup lacks entries. Its keepers are gone.
func TestABackupMadeAfterTheLastSealServesIt(t *testing.T) {
	t.Parallel()
	for _, office := range []int{leaf, 1} {
		s := newTown(t, 1, 200, townCloses)
		expectSaved(t, s, addLastCrowd(s))
		s.Pass(2 * time.Second)
		killOffice(s, office)
		var backups []world.Image
		for _, m := range s.Offices[office] {
			backups = append(backups, m.Disk.Image())
			m.Start()
		}
		s.Pass(2 * time.Second)
		for i, m := range s.Offices[office] {
			m.Disk.Restore(backups[i])
		}
		killOffice(s, 1-office)
		each(s.Offices[office], (*world.Machine).Start)
		s.Pass(3 * time.Second)
		for _, node := range s.Running(office) {
			if _, err := node.Seal(0); err != nil || !strings.Contains(node.Replica().Waiting, "serving only its seals") || s.Err() != nil {
				t.Errorf("a replica says %q, and of its seal %v; the simulator: %v", node.Replica().Waiting, err, s.Err())
			}
		}
	}
}

// The copy is made as soon as the seal is out. The other replicas' disks are lost.
func TestOneBackupMadeJustAfterTheLastSealServesIt(t *testing.T) {
	t.Parallel()
	for _, office := range []int{leaf, 1} {
		s := newTown(t, 1, 200, townCloses)
		addLastCrowd(s)
		if err := s.Await("the seal", time.Minute, func() bool { return s.Seal(office, 0) != nil }); err != nil {
			t.Fatal(err)
		}
		s.Pass(50 * time.Millisecond)
		kept := s.Offices[office][0]
		backup := kept.Disk.Image()
		s.Pass(time.Second)
		restartOffices(s, office)
		s.Pass(2 * time.Second)
		each(s.Offices[office], func(m *world.Machine) { m.Disk.Restore(nil) })
		kept.Disk.Restore(backup)
		each(s.Offices[office], (*world.Machine).Start)
		s.Pass(3 * time.Second)
		if _, err := simulation.NodeOn(kept).Seal(0); err != nil || s.Err() != nil {
			t.Errorf("it says %q, and of its seal %v; the simulator: %v", simulation.NodeOn(kept).Replica().Waiting, err, s.Err())
		}
	}
}

// The office and two of its three keeper offices each have a replica off and a slow clock.
func TestKeeperOfficesThatCannotTellTheTimeHoldUpNoClose(t *testing.T) {
	t.Parallel()
	s := newHeldVote(t)
	s.Pass(5 * time.Second)
	for _, office := range []int{leaf, heldHolders[0], heldHolders[1]} {
		s.Offices[office][1].Skew = -time.Hour
		s.Offices[office][2].Kill()
	}
	expectSealWithin(t, s, heldCloses+overtime)
}

// It stores the close only on its keepers' clocks, and its first question to them was lost.
func TestAFollowerWithASlowClockAsksItsKeepersAgain(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 200, townCloses)
	voters, slow := addLastCrowd(s), s.Offices[leaf][2]
	s.Pass(time.Second)
	slow.Kill()
	slow.Skew = -time.Hour
	s.Drop = func(e world.Event) bool {
		return e.Machine == slow.ID && e.Peer.Office != leaf && s.Now() < 5*time.Second
	}
	slow.Start()
	s.Pass(6 * time.Second)
	s.Offices[leaf][1].Kill()
	expectSaved(t, s, voters)
}

func TestOneFastClockDoesNotCallAParentClosed(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 200, time.Minute)
	parent := s.Offices[1][1]
	parent.Skew = time.Hour
	s.Pass(2 * time.Second)
	if phase := simulation.NodeOn(parent).Status().Referenda[0].Phase; phase != api.Open {
		t.Errorf("the parent says %v", phase)
	}
}

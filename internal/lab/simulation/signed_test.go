package simulation_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/disklog"
	"referendum/internal/node/host"
	"referendum/record"
	"referendum/shuffle"
)

// runsShown returns the runs whose receipts a replica publishes with a referendum.
func runsShown(m *world.Machine, referendum int) (runs []shuffle.RunID) {
	for _, s := range simulation.NodeOn(m).Signed(referendum) {
		if run, err := record.RunOfBundle(s.Body); err == nil {
			runs = append(runs, run)
		}
	}
	return runs
}

func TestASoundOfficeShowsNoBatchesComing(t *testing.T) {
	t.Parallel()
	s := townWith(t, 1, 600, hours{0, townCloses}, hours{0, 3 * townCloses})
	addHonest(s, 200, time.Second, 10*time.Second)
	addHonest(s, 200, townCloses+time.Second, townCloses+10*time.Second)
	for s.Now() < 4*townCloses {
		s.Run(100 * time.Millisecond)
		for _, m := range s.Offices[leaf] {
			if runs := slices.Concat(runsShown(m, 0), runsShown(m, 1)); runs != nil && s.Now() > townCloses+time.Second && s.Now() < 3*townCloses-time.Second {
				t.Fatalf("at %v, with a question open, a replica shows %d runs", s.Now(), len(runs))
			}
		}
	}
	if m := s.Offices[leaf][1]; len(simulation.NodeOn(m).Signed(1)) != 3 || runsShown(m, 1) != nil {
		t.Error("a sealed replica shows something else than its closing, its seal and one docket")
	}
}

// The follower gets no close, so its receipts are all that it could hold against a seal.
func TestAReplicaWithoutTheCloseShowsItsRunsSorted(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 800, townCloses)
	addHonest(s, 600, time.Second, 10*time.Second)
	follower := s.Offices[leaf][1]
	if s.Run(townCloses - time.Second); runsShown(follower, 0) != nil {
		t.Fatal("it shows runs before the closing time")
	}
	s.Drop = func(e world.Event) bool { return e.Message == host.KindLog && e.Peer == follower.ID }
	s.Run(time.Minute)
	runs := runsShown(follower, 0)
	if len(runs) < 6 || !slices.IsSortedFunc(runs, func(a, b shuffle.RunID) int { return bytes.Compare(a[:], b[:]) }) {
		t.Errorf("it shows the runs %v", runs)
	}
}

func TestAFollowerSyncsAReceiptBeforeItCompletesIt(t *testing.T) {
	t.Parallel()
	t.Run("of a lodgement", func(t *testing.T) {
		s := newTown(t, 1, 400+townMixing.Floor, townCloses)
		s.FillPool(leaf, 0, time.Second)
		loseReceiptsBeforeTheirSync(t, s, func() bool { return true })
	})
	t.Run("of a run", func(t *testing.T) {
		s := newBusyTown(t, 1, 400, townCloses)
		loseReceiptsBeforeTheirSync(t, s, s.HadRun)
	})
}

// loseReceiptsBeforeTheirSync cuts each follower's power when it first syncs a receipt while the fault is on.
func loseReceiptsBeforeTheirSync(t *testing.T, s *simulation.Simulation, isOn func() bool) {
	voters := addHonest(s, 100, time.Second, 2*time.Second)
	for _, m := range s.Offices[leaf][1:] {
		m.Disk.Mishap = func(file string, op world.Op) world.Mishap {
			if file == disklog.ProofFile && op == world.Sync && isOn() {
				return world.PowerCutBefore
			}
			return world.None
		}
	}
	if s.Run(20 * time.Second); slices.ContainsFunc(voters, hasVoted) {
		t.Fatal("there is a receipt that only the leader holds")
	}
	for _, m := range s.Offices[leaf][1:] {
		m.Disk.Mishap = nil
		m.Start()
	}
	s.Run(time.Minute)
	expectSaved(t, s, voters)
}

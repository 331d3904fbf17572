package simulation_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"referendum/api"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/disklog"
	"referendum/internal/node/host"
	"referendum/internal/node/replica"
	"referendum/record"
	"referendum/record/recordtest"
)

// diskLosses each give one machine the disk that it has after a loss, given its backup.
var diskLosses = map[string]func(s *simulation.Simulation, m *world.Machine, backup world.Image){
	"restored": func(_ *simulation.Simulation, m *world.Machine, backup world.Image) { m.Disk.Restore(backup) },
	"wiped":    func(_ *simulation.Simulation, m *world.Machine, _ world.Image) { m.Disk.Restore(nil) },
	"set up anew": func(s *simulation.Simulation, m *world.Machine, _ world.Image) {
		m.Disk.Restore(nil)
		must.Do(replica.Init(m.Disk, s.Manifest, m.ID))
	},
}

// The simulator checks that every receipt is in the total, and that no run's outcome, slot or seal changes.
// A town that signed a second cut or closing would be refused by its holders, and never seal.
func TestEveryBallotOutlivesTheLossOfAnyOfficesDisks(t *testing.T) {
	const closes, voters = 30 * time.Second, 60
	f := federationtest.New(newSpec(1, 3, voters, []int{3, 3}, 2, hours{0, closes}))
	victims := map[string]int{"town": leaf, "province": f.Office("P1"), "top office": f.Office("P2"), "holder": f.Office("N1")}
	isSent := func(e world.Event, kind host.Kind) bool { return e.Kind == world.Sent && e.Message == kind }
	moments := map[string]func(s *simulation.Simulation, e world.Event) bool{
		"in the rush": func(s *simulation.Simulation, _ world.Event) bool { return saved(s) >= voters/2 },
		"in the close": func(_ *simulation.Simulation, e world.Event) bool {
			return e.At >= closes && isSent(e, host.KindFromHolder) && e.Peer.Office == leaf
		},
		"as the seals go up": func(_ *simulation.Simulation, e world.Event) bool {
			return isSent(e, host.KindToParent) && e.Machine.Office == victims["province"]
		},
	}
	for who, office := range victims {
		for how, lose := range diskLosses {
			for when, hasCome := range moments {
				if how != "wiped" && when != "in the close" { // the storms have those
					continue
				}
				t.Run(fmt.Sprint(who, ",", how, ",", when), func(t *testing.T) {
					t.Parallel()
					s := newSimulation(t, simulation.Config{Seed: 1, Federation: f})
					all := addHonest(s, voters, time.Second, 4*time.Second)
					s.Pass(time.Second / 2)
					strike(t, s, hasCome, backUpAndLose(s, office, lose))
					expectSaved(t, s, all)
					if total := s.Seal(f.Manifest.Top, 0); total == nil || total.Saved() != voters {
						t.Errorf("the total is %+v", total)
					}
				})
			}
		}
	}
}

// backUpAndLose makes a backup of an office. The result takes all its disks, and starts it again.
func backUpAndLose(s *simulation.Simulation, office int, lose func(*simulation.Simulation, *world.Machine, world.Image)) func() {
	backups := map[*world.Machine]world.Image{}
	each(s.Offices[office], func(m *world.Machine) { backups[m] = m.Disk.Image() })
	return func() {
		each(s.Offices[office], func(m *world.Machine) { lose(s, m, backups[m]) })
		each(s.Offices[office], (*world.Machine).Start)
	}
}

// strike has a fault follow the first event that passes a test, which must come.
func strike(t *testing.T, s *simulation.Simulation, hasCome func(*simulation.Simulation, world.Event) bool, fault func()) {
	struck := false
	s.Tap(func(e world.Event) {
		if !struck && hasCome(s, e) {
			struck = true
			s.After(0, fault)
		}
	})
	t.Cleanup(func() {
		if !struck {
			t.Error("the moment for the fault never came")
		}
	})
}

func TestADeclarationOutlivesTheLossOfTheTopOffice(t *testing.T) {
	t.Parallel()
	const closes = 30 * time.Second
	f := federationtest.New(newSpec(1, 3, 40, []int{3, 3, 3}, 1, hours{0, closes}))
	s, gone, top := newSimulation(t, simulation.Config{Seed: 1, Federation: f}), f.Office("N3"), f.Manifest.Top
	addHonest(s, 40, time.Second, 2*time.Second)
	s.Pass(10 * time.Second)
	killOffice(s, gone)
	if err := s.Await("the total", closes+patience, func() bool {
		if s.Pass(time.Second); s.Now() > closes {
			declare(s, gone)
		}
		return s.Seal(top, 0) != nil || s.Now() > closes+patience
	}); err != nil || s.Seal(top, 0) == nil {
		t.Fatal("there is no total: ", err)
	}
	backUpAndLose(s, top, diskLosses["wiped"])()
	finishVote(t, s) // which waits for each replica to serve the same total
}

// A disk of 0.7.0 has no proofs, and so only its own signature of the seal.
func TestOneBackupWithoutProofsServesItsSealOnceItsKeepersAnswer(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 200, townCloses)
	expectSaved(t, s, addLastCrowd(s))
	s.Pass(3 * time.Second)
	kept := s.Offices[leaf][0]
	backup := kept.Disk.Image()
	delete(backup, disklog.ProofFile)
	each(s.Offices[leaf], func(m *world.Machine) { m.Disk.Restore(nil) })
	kept.Disk.Restore(backup)
	s.Drop = func(e world.Event) bool { // the keepers of such a vote have no entries to give
		const kindFetch = 5
		return e.Message == host.KindKeeper && e.Body[1] == kindFetch
	}
	each(s.Offices[leaf], (*world.Machine).Start)
	s.Pass(3 * time.Second)
	if _, err := simulation.NodeOn(kept).Seal(0); err != nil || s.Err() != nil {
		t.Errorf("it says %q, and of its seal %v; the simulator: %v", simulation.NodeOn(kept).Replica().Waiting, err, s.Err())
	}
}

func leaveOutOrder(s *simulation.Simulation, office, keeper int, life time.Duration) *record.Order {
	l := record.LeaveOut{Keeper: keeper, Until: federationtest.Opens.Add(life)}
	each(s.Offices[office], func(m *world.Machine) {
		m.Turn(func() { l.Occasions = append(l.Occasions, simulation.NodeOn(m).Status().Occasion) })
	})
	return recordtest.Signed(s.Federation, must.Get(record.NewLeaveOut(s.Manifest, office, l)))
}

// giveOrder gives it once to each of an office's replicas.
func giveOrder(s *simulation.Simulation, office int, order *record.Order) (done bool, err error) {
	each(s.Offices[office], func(m *world.Machine) {
		m.Turn(func() {
			isOut, refusal := simulation.NodeOn(m).Order(order)
			done, err = done || isOut, errors.Join(err, refusal)
		})
	})
	return done, err
}

// leaveOutEverywhere has each running office do without some keepers that have just failed. Those need that which have only one left.
func leaveOutEverywhere(t *testing.T, s *simulation.Simulation, keepers ...int) {
	t.Helper()
	for office, o := range s.Manifest.Offices {
		for _, keeper := range keepers {
			if len(s.Running(office)) == 0 || !slices.Contains(o.Keepers, keeper) {
				continue
			}
			if _, err := giveOrder(s, office, leaveOutOrder(s, office, keeper, time.Hour)); err != nil {
				t.Fatal(err)
			}
		}
	}
}

// The power fails everywhere, and a village that keeps the town and its parent never comes back.
func TestAnOrderLetsOfficesOfAnyLevelStartWithoutAKeeper(t *testing.T) {
	t.Parallel()
	f := federationtest.New(newSpec(1, 3, 40, []int{3, 3}, 1, hours{0, time.Minute}))
	s, gone, top := newSimulation(t, simulation.Config{Seed: 1, Federation: f}), f.Office("N2"), f.Manifest.Top
	s.Pass(2 * time.Second)
	killOffice(s, gone)
	restartOffices(s, leaf, top)
	s.Pass(5 * time.Second)
	give := func(to, of int, life time.Duration) (done bool, err error) {
		order := leaveOutOrder(s, of, gone, life)
		for range 10 {
			isOut, refusal := giveOrder(s, to, order)
			done, err = done || isOut, errors.Join(err, refusal)
			s.Pass(time.Second / 2)
		}
		return done, err
	}
	_, expired := give(leaf, leaf, time.Second)
	_, misplaced := give(leaf, top, time.Hour)
	if !errors.Is(expired, api.ErrRefused) || !errors.Is(misplaced, api.ErrRefused) || s.Leader(leaf) != nil {
		t.Fatalf("an expired order gives %v, and another office's %v", expired, misplaced)
	}
	for _, office := range []int{leaf, top} {
		if done, err := give(office, office, time.Hour); !done || err != nil {
			t.Fatalf("office %d has not carried out its order: %v", office, err)
		}
	}
	voteAll(t, s, addHonest(s, 40, 0, time.Second), 20*time.Second)
}

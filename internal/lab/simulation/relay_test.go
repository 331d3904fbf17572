package simulation_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/voter"
)

var relayFaults = map[string]func(*world.Machine){
	"killed":    (*world.Machine).Kill,
	"dark":      (*world.Machine).CutPower,
	"hung":      func(m *world.Machine) { m.Pause() },
	"restarted": func(m *world.Machine) { m.CutPower(); m.Start() },
}

// firstRelay follows a town until its first run begins, and then returns that run's relay.
func firstRelay(s *simulation.Simulation) func() *world.Machine {
	var relay *world.Machine
	s.Tap(func(e world.Event) {
		if relay == nil && framed(world.FrameOut, protocol.KindInvitation)(e) {
			relay = relaysOf(s)[must.Get(shuffle.InvitationHeader(e.Body[1:])).Key.By.Relay]
		}
	})
	return func() *world.Machine { return relay }
}

// The batch is the final one, so a voter who is not rerun is stranded. Once it has
// mixed, the run outlives its relay.
func TestARelaysFailureCostsOneRerunOnTheSameConnection(t *testing.T) {
	t.Parallel()
	for name, fault := range relayFaults {
		for i, step := range steps {
			t.Run(name+" at "+step.name, func(t *testing.T) {
				t.Parallel()
				s := newBusyTown(t, 1, 200, townCloses)
				voters, relay := addLastCrowd(s), firstRelay(s)
				counts := countStages(voters)
				step.await(t, s)
				fault(relay())
				if err := s.Await("the receipts", 4*time.Second, func() bool { return saved(s) == len(voters) }); err != nil {
					t.Fatal(err)
				}
				runs := 2
				if i >= mixedStep {
					runs = 1
				}
				if counts.most(voter.Invited) != runs || counts.most(voter.Retrying) > 0 {
					t.Errorf("a voter was in %d runs, and dialled again %d times", counts.most(voter.Invited), counts.most(voter.Retrying))
				}
				if name == "hung" {
					relay().Kill() // or it would never serve its own seal
				}
				expectSaved(t, s, voters)
			})
		}
	}
}

// stopRelays has the office's relays answer nothing. They go on as its keepers and its parent.
func stopRelays(s *simulation.Simulation) (resume func()) {
	s.Drop = func(e world.Event) bool { return e.Message == host.KindToRelay || e.Message == host.KindToOffice }
	return func() { s.Drop = nil }
}

func TestRelaysThatStopInTheLastRunCostNoVote(t *testing.T) {
	t.Parallel()
	for _, late := range []time.Duration{500 * time.Millisecond, 4 * time.Second, townMixing.Overtime - 15*time.Second} {
		for _, step := range steps {
			t.Run(fmt.Sprintf("from %s until %v after the close", step.name, late), func(t *testing.T) {
				t.Parallel()
				s := newBusyTown(t, 1, 200, townCloses)
				voters := addLastCrowd(s)
				step.await(t, s)
				resume := stopRelays(s)
				s.Pass(townCloses + late - s.Now())
				resume()
				expectSaved(t, s, voters)
			})
		}
	}
}

// The relays' machines stay dead until the seal, so this office needs other keepers.
func TestWithAllRelaysDeadForGoodEveryVoterIsServed(t *testing.T) {
	t.Parallel()
	spec := federationtest.Spec{Seed: 1, Replicas: 3, Mixing: townMixing, Referenda: []federation.DraftReferendum{hours{0, townCloses}.referendum(0)}}
	for _, id := range []string{"M", "N1", "N2", "N3", "N4"} {
		spec.Offices = append(spec.Offices, federationtest.Office{ID: id, Parent: "P", Voters: 200})
	}
	spec.Offices = append(spec.Offices, federationtest.Office{ID: "P"})
	s := newSimulation(t, simulation.Config{Seed: 1, Federation: federationtest.New(spec)})
	fillPoolForLastCall(s)
	voters := addLastCrowd(s)
	s.Pass(time.Second)
	each(relaysOf(s), (*world.Machine).Kill)
	isEmbargoed := func() bool { return s.Running(leaf)[0].Status().Referenda[0].Embargoed } // for the relays' own towns
	if err := s.Await("a count that lacks nothing else", townCloses+patience, isEmbargoed); err != nil {
		t.Fatal(err)
	}
	if passUntil(s, townCloses+townMixing.Overtime+time.Second); !isEmbargoed() {
		t.Fatal("the count does not wait for the towns that are down")
	}
	for _, town := range s.Manifest.Offices[s.Manifest.Offices[leaf].Parent].Children {
		for s.Leader(town) == nil && s.Slot(town, 0).Empty() && s.Now() < townCloses+townMixing.Overtime+time.Minute {
			declare(s, town)
			s.Pass(time.Second / 2)
		}
	}
	if s.Pass(time.Second); s.Seal(leaf, 0) == nil {
		t.Fatal("there is no seal, although the towns that are down are recorded as failed")
	}
	each(relaysOf(s), (*world.Machine).Start) // for their own offices' seals
	expectSaved(t, s, voters)
}

func TestWithAllRelaysDeadEveryVoterIsServed(t *testing.T) {
	t.Parallel()
	start := step{"the start", func(world.Event) bool { return true }}
	for _, step := range slices.Concat([]step{start}, steps[:mixedStep]) {
		t.Run("from "+step.name, func(t *testing.T) {
			t.Parallel()
			s := newTown(t, 1, 200, townCloses)
			fillPoolForLastCall(s)
			voters := addLastCrowd(s)
			if step.await(t, s); step.name == start.name {
				s.Pass(time.Second)
			}
			// The relays' machines are also the office's only keepers, without which it could not close.
			s.Drop = func(e world.Event) bool { return e.Message == host.KindToRelay || e.Message == host.KindToOffice }
			for _, m := range relaysOf(s) {
				m.Kill()
				s.After(time.Second, m.Start)
			}
			expectSaved(t, s, voters)
			if runs := simulation.NodeOn(s.Leader(leaf)).Status().Runs; runs.Void > uint64(len(relaysOf(s))) {
				t.Errorf("the office began %d runs in vain", runs.Void)
			}
		})
	}
}

// Whichever replica each office loses, a village keeps a relay.
func TestOneDeadFollowerInEachOfficeLeavesAVillageARelay(t *testing.T) {
	t.Parallel()
	spec := federationtest.Flat(70, 70, 70, 70, 70)
	spec.Mixing, spec.Referenda = townMixing, []federation.DraftReferendum{{ID: "q", Closes: federationtest.Opens.Add(townCloses)}}
	s := newSimulation(t, simulation.Config{Seed: 1, Federation: federationtest.New(spec)})
	fillPoolFirst(t, s)
	voters := addLastCrowd(s)
	s.Pass(5 * time.Second)
	for _, m := range relaysOf(s) {
		if len(s.Running(m.ID.Office)) == len(s.Offices[m.ID.Office]) {
			m.CutPower()
		}
	}
	expectSaved(t, s, voters)
}

func TestASlowRelayIsPassedOverUntilItIsQuickAgain(t *testing.T) {
	t.Parallel()
	mixing := townMixing
	mixing.Batch = mixing.Floor
	s := busyTownMixedBy(t, 1, 2000, mixing, hours{0, time.Hour})
	slow, runs := relaysOf(s)[1], 0
	slow.Lag = timing.LongQueue
	s.Tap(func(e world.Event) {
		if e.Kind == world.Sent && e.Peer == slow.ID && sent(protocol.TopicMix)(e) {
			runs++
		}
	})
	addHonest(s, 12*mixing.Batch, time.Second, 20*time.Second)
	if passUntil(s, 20*time.Second); runs > 1 {
		t.Errorf("it had %d runs", runs)
	}
	slow.Lag, runs = 0, 0
	addHonest(s, 12*mixing.Batch, 0, 20*time.Second)
	if passUntil(s, 40*time.Second); runs == 0 {
		t.Error("it never had a run again")
	}
}

// The other relays are sound, and only far away. The liar gives its keys at once, and never mixes.
func TestAQuickRelayThatSpoilsItsRunsDoesNotGetThemAll(t *testing.T) {
	t.Parallel()
	const batches = 12
	mixing := townMixing
	mixing.Batch = mixing.Floor
	s := busyTownMixedBy(t, 1, 2000, mixing, hours{0, time.Hour})
	liar := relaysOf(s)[0]
	each(relaysOf(s)[1:], func(m *world.Machine) { m.Lag = timing.LongQueue })
	s.Drop = func(e world.Event) bool { return e.Peer == liar.ID && sent(protocol.TopicMix)(e) }
	elsewhere := 0
	s.Tap(func(e world.Event) {
		if e.Kind == world.Sent && e.Peer != liar.ID && sent(protocol.TopicMix)(e) {
			elsewhere++
		}
	})
	voters := addHonest(s, batches*mixing.Batch, time.Second, 20*time.Second)
	if passUntil(s, time.Minute); saved(s) != len(voters) || elsewhere < batches/2 {
		t.Errorf("%d of %d voters have receipts, and the other relays had %d runs", saved(s), len(voters), elsewhere)
	}
}

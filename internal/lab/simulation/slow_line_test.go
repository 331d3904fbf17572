package simulation_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	holding "referendum/internal/node/holder"
	"referendum/internal/node/host"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/voter"
)

// slowRequests has each request to mix take some time to reach its relay. As on a real
// link, the questions behind it wait, and its sender is told that it is on its way.
func slowRequests(s *simulation.Simulation, takes time.Duration) (requests *int) {
	requests, busy := new(int), map[federation.ReplicaID]time.Duration{}
	deliver := func(after time.Duration, from, to federation.ReplicaID, kind host.Kind, body []byte) {
		m := s.Offices[to.Office][to.Replica]
		s.After(after, func() { m.Turn(func() { m.Program().Peer(from, kind, body) }) })
	}
	s.Drop = func(e world.Event) bool {
		if e.Message != host.KindToRelay {
			return false
		}
		if sent(protocol.TopicMix)(e) {
			*requests++
			busy[e.Peer] = max(busy[e.Peer], s.Now()) + takes
			for at := timing.SlowMessage; at < takes; at += timing.SlowMessage {
				deliver(at, e.Peer, e.Machine, host.KindSlow, nil)
			}
		}
		deliver(max(busy[e.Peer]-s.Now(), 0)+time.Millisecond, e.Machine, e.Peer, e.Message, e.Body)
		return true
	}
	return requests
}

func TestARelayThatIsStillTakingInARequestIsNotLost(t *testing.T) {
	t.Parallel()
	for _, takes := range []time.Duration{3 * time.Second, timing.MixLimit + 500*time.Millisecond} {
		s := newBusyTown(t, 1, 200, townCloses)
		voters, requests := addLastCrowd(s), slowRequests(s, takes)
		counts := countStages(voters)
		if expectSaved(t, s, voters); counts.most(voter.Invited) != 1 || *requests != 1 {
			t.Errorf("with %v for a request: %d runs and %d requests", takes, counts.most(voter.Invited), *requests)
		}
	}
}

func TestARelayThatPretendsToBeSlowLosesItsRun(t *testing.T) {
	t.Parallel()
	s := newBusyTown(t, 1, 200, townCloses)
	voters := addLastCrowd(s)
	slowRequests(s, time.Minute)
	awaitDispatch(t, s, protocol.TopicMix)
	s.Pass(time.Second)
	s.Drop = nil
	if err := s.Await("the receipts", 2*timing.MixLimit, func() bool { return saved(s) == len(voters) }); err != nil {
		t.Fatal(err)
	}
}

func TestAHolderIsSentTheKeySetWithOneWarrantOnly(t *testing.T) {
	t.Parallel()
	alwaysCarry := []holding.Topic{holding.Deal, holding.Confirm, holding.Batch, holding.Mix}
	for _, restart := range []bool{false, true} {
		open := hours{0, townCloses}
		s := townWith(t, 1, 200, open, open, open, hours{0, townCloses + 10*time.Second})
		voters := addHonest(s, townMixing.Floor, time.Second, 2*time.Second)
		carried := map[[2]federation.ReplicaID]int{}
		s.Tap(func(e world.Event) {
			if e.Kind != world.Sent || e.Message != host.KindToHolder {
				return
			}
			if q, _ := holding.ParseMessage(e.Body); !slices.Contains(alwaysCarry, q.Topic) && bytes.Contains(q.Body, s.Keys(leaf).Body()) {
				way := [2]federation.ReplicaID{e.Machine, e.Peer}
				if carried[way]++; carried[way] > 1 && !restart {
					t.Errorf("%v was sent the key set again", e.Peer)
				}
			}
		})
		s.Drop = func(e world.Event) bool { // so that every replica is sent it
			return restart && s.Now() < townCloses+2*time.Second && e.Message == host.KindFromHolder && topicOf(e).Topic == holding.Share
		}
		if passUntil(s, townCloses+5*time.Second); restart { // and forgets it
			for _, office := range s.Manifest.Holders(leaf) {
				each(s.Offices[office], func(m *world.Machine) { m.Kill(); m.Start() })
			}
		}
		if expectSaved(t, s, voters); len(carried) == 0 {
			t.Error("no warrant was seen")
		}
	}
}

func TestOnASlowLineRunsStartOneAtATime(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 1000, 2*time.Minute)
	voters, most := addHonest(s, 5*townMixing.Batch, time.Second, 6*time.Second), 0
	slowRequests(s, 6*time.Second)
	before := 0 // a run that has been mixed counts for a few more milliseconds, until the log has its entry
	for passUntil(s, 14*time.Second); s.Now() < time.Minute; s.Pass(20 * time.Millisecond) {
		if s.Now() == 14*time.Second {
			voters = append(voters[:len(voters):len(voters)], addHonest(s, 3*townMixing.Batch, 15*time.Second, 16*time.Second)...)
		}
		if s.Now() > 15*time.Second {
			now := simulation.NodeOn(s.Leader(leaf)).Status().Runs.InFlight
			most, before = max(most, min(now, before)), now
		}
	}
	if most != 1 || saved(s) <= len(voters)-townMixing.Floor {
		t.Errorf("%d runs were under way at once, and %d of %d were served", most, saved(s), len(voters))
	}
}

// Its notes to the keepers wait behind its own request, and its peers' pings do not.
func TestALeaderWhoseRequestFillsTheLineDoesNotHandOver(t *testing.T) {
	t.Parallel()
	s := newBusyTown(t, 1, 200, townCloses)
	voters := addLastCrowd(s)
	counts := countStages(voters)
	slowRequests(s, 6*time.Second)
	awaitDispatch(t, s, protocol.TopicMix)
	leader, until, slow := s.Leader(leaf), s.Now()+5*time.Second, s.Drop
	s.Drop = func(e world.Event) bool {
		return slow(e) || e.Message == host.KindKeeper && e.Machine == leader.ID && s.Now() < until
	}
	if expectSaved(t, s, voters); counts.most(voter.Invited) != 1 {
		t.Errorf("a voter was in %d runs", counts.most(voter.Invited))
	}
}

func TestABurstOfRunsFitsASlowLine(t *testing.T) {
	t.Parallel()
	const alone = 40 * time.Second
	s := newTown(t, 1, 2000, 10*time.Minute)
	addHonest(s, 5*townMixing.Batch, 3*time.Second, 3*time.Second+100*time.Millisecond)
	requests := slowRequests(s, alone)
	if s.Pass(8 * time.Second); time.Duration(*requests)*alone > timing.SlowMixLimit {
		t.Errorf("%d requests share the line, and none would be through within its limit", *requests)
	}
}

func TestABurstOfRunsFitsALineThatHasJustTurnedSlow(t *testing.T) {
	t.Parallel()
	const alone = 40 * time.Second
	s := newTown(t, 1, 2000, 10*time.Minute)
	addHonest(s, 2*townMixing.Batch, 3*time.Second, 3*time.Second+100*time.Millisecond)
	s.Pass(10 * time.Second)
	addHonest(s, 5*townMixing.Batch, 3*time.Second, 3*time.Second+100*time.Millisecond)
	requests := slowRequests(s, alone)
	if s.Pass(8 * time.Second); time.Duration(*requests)*alone > timing.SlowMixLimit {
		t.Errorf("%d requests share the line, and none would be through within its limit", *requests)
	}
}

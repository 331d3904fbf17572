package replica_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/internal/node/keeper"
	"referendum/internal/node/replica"
	"referendum/internal/timing"
)

func (g *group) setQueues(queues ...time.Duration) {
	for i, queue := range queues {
		g.machines[i].Turn(func() { g.node(i).Queued(queue) })
	}
}

func TestLeaderBehindAQueueHandsOverToAPeerWithoutOne(t *testing.T) {
	const long, short = time.Second, timing.ShortQueue
	for _, c := range []struct {
		queues []time.Duration
		leader int
	}{
		{[]time.Duration{long, 0, 0}, 1},
		{[]time.Duration{long, long, 0}, 2},
		{[]time.Duration{long, short, long}, 0},
		{[]time.Duration{short, 0, 0}, 0},
		{[]time.Duration{0, long, long}, 0},
	} {
		g := newGroup(t, 1, 3)
		g.settle()
		g.setQueues(c.queues...)
		if g.keepBusy(30 * time.Second); g.leader() != c.leader || len(g.leaders) != 1+min(c.leader, 1) {
			t.Errorf("with the queues %v, the leaders by term were %v", c.queues, g.leaders)
		}
	}
}

func TestBurstsUnseatNoLeader(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	for range 20 {
		g.setQueues(time.Second)
		g.keepBusy(timing.QueuedFor / 2)
		g.setQueues(0)
		g.keepBusy(timing.QueuedFor / 2)
	}
	if len(g.leaders) != 1 {
		t.Errorf("the leaders by term were %v", g.leaders)
	}
}

func TestAQueueThatFollowsTheLeadMovesItOnlyNowAndThen(t *testing.T) {
	const terms = 4
	g := newGroup(t, 1, 3)
	g.settle()
	for range terms * timing.LeastLead / time.Second {
		queues := make([]time.Duration, 3)
		if leader := g.leader(); leader >= 0 {
			queues[leader] = time.Second
		}
		g.setQueues(queues...)
		g.keepBusy(time.Second)
	}
	if len(g.leaders) > terms+1 {
		t.Errorf("the leaders by term were %v", g.leaders)
	}
}

// Where all machines are short of packets, each has a moment without a queue now and then.
func TestTheLeadDoesNotMoveToAPeerWhoseQueueComesAndGoes(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	for range 5 {
		g.setQueues(time.Second, time.Second, time.Second)
		g.keepBusy(2 * time.Second)
		g.setQueues(time.Second, 0, 0)
		g.keepBusy(5 * time.Second)
	}
	if len(g.leaders) != 1 {
		t.Errorf("the leaders by term were %v", g.leaders)
	}
	if g.keepBusy(20 * time.Second); g.leader() == 0 {
		t.Error("it stayed although the peers have had room for long")
	}
}

func TestLeaderBehindAQueueHandsOverWhileItsPeerFetchesACopy(t *testing.T) {
	groups, _ := startEveryOffice(t, world.New(1, federationtest.Opens), federations[3])
	g, kept := groups[0], groups[1]
	g.settle()
	leader := g.leader()
	g.machines[leader].Turn(func() { g.node(leader).Queued(time.Second) })
	for range 10 {
		fetch := keeper.Fetch{Office: kept.office}.Encode()
		g.machines[leader].Turn(func() { g.node(leader).Outside(g.machines[(leader+1)%3].ID, fetch) })
		g.keepBusy(time.Second)
	}
	if g.leader() == leader {
		t.Errorf("the leaders by term were %v", g.leaders)
	}
}

// putBehindAQueue delays all that a keeper sends or is sent, and lets it know.
func putBehindAQueue(m *world.Machine, queue time.Duration) {
	m.Lag = queue / 2
	m.Turn(func() { m.Program().(*notebook).Queued(queue) })
}

// The leader takes the slow keeper's long messages for a sign that its own line is busy.
func TestKeeperBehindAQueuePassesNothingOnToItsPeers(t *testing.T) {
	g := newGroupIn(t, 1, newFederation(1, 3))
	g.settle()
	slow := g.keepers[2]
	putBehindAQueue(slow, 4*time.Second)
	g.commit("a")
	g.Run(timing.KeeperLag + 5*time.Second)
	g.Tap(func(e world.Event) {
		if e.Kind == world.Sent && e.Message == host.KindCopy && e.Machine == slow.ID && e.Peer.Office == slow.ID.Office {
			t.Fatal("it was to pass a piece on")
		}
	})
	for n := range 5 {
		g.machines[0].Turn(g.node(0).LineIsBusy)
		g.commit(fmt.Sprint(n, strings.Repeat(".", 100<<10)))
	}
	g.Run(timing.KeeperLag)
}

func TestKeeperBehindAQueueIsNotAskedAgainAtEveryHeartbeat(t *testing.T) {
	const span = 4 * timing.RetimeQueue
	g := newGroupIn(t, 1, newFederation(1, 3))
	g.settle()
	slow, sent := g.keepers[2], 0
	putBehindAQueue(slow, time.Second)
	g.commit("a")
	g.Run(timing.KeeperLag + 2*time.Second)
	slow.Lag = span
	g.commit("b")
	g.Tap(func(e world.Event) {
		if e.Kind == world.Sent && e.Peer == slow.ID && e.Machine.Office == g.office {
			sent++
		}
	})
	if g.Run(span); sent > 4*int(span/timing.RetimeQueue) {
		t.Errorf("it was sent %d messages in %v", sent, span)
	}
}

func TestTheLeadGoesToThePeerThatAnswersSoonest(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	g.machines[1].Lag = timing.ShortQueue
	g.Run(time.Second)
	g.setQueues(time.Second)
	if g.Run(10 * time.Second); g.leader() != 2 {
		t.Errorf("the leaders by term were %v", g.leaders)
	}
}

func TestASuccessorThatHadAQueueBeforeItLedPassesTheLeadOn(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	g.setQueues(time.Second)
	g.await("the handover", 5*time.Second, func() bool { return g.node(1).Status().Leader == replica.NoLeader })
	g.setQueues(time.Second, time.Second)
	if g.Run(timing.LeastLead / 3); g.leader() != 2 {
		t.Errorf("the leaders by term were %v", g.leaders)
	}
}

// A peer without a queue is no better off if it reaches no other office. It learns that from one attempt to lead.
func TestLeaderBehindAQueueDoesNotLoseTheOfficeToAPeerThatIsCutOff(t *testing.T) {
	for seed := range uint64(3) {
		for _, third := range []string{"is well", "has a queue", "is dead"} {
			g := newGroup(t, seed, 3)
			g.commit("a")
			mend := g.sever(g.machines[1:2], g.keepers)
			queues := []time.Duration{timing.LongQueue, 0}
			switch third {
			case "has a queue":
				queues = append(queues, timing.LongQueue)
			case "is dead":
				g.machines[2].Kill()
			}
			g.Run(5 * time.Second)
			g.setQueues(queues...)
			idle := 0
			for range 60 {
				before := len(g.committed)
				if g.keepBusy(time.Second); len(g.committed) == before {
					idle++
				}
			}
			if idle > 5 || third == "is well" && g.leader() != 2 {
				t.Errorf("seed %d, and the third %s: nothing counted in %d of 60 s, and the leaders by term were %v", seed, third, idle, g.leaders)
			}
			mend()
			if g.keepBusy(timing.LeastLead); third != "is well" && g.leader() != 1 {
				t.Errorf("seed %d, and the third %s: once the peer was in reach again, the leaders by term were %v", seed, third, g.leaders)
			}
		}
	}
}

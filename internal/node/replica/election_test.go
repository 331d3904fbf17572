package replica_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"referendum/api"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/replica"
	"referendum/internal/timing"
)

// All times in this file are simulated.

func TestReplicaZeroLeadsFirst(t *testing.T) {
	for seed := range uint64(40) {
		g := newGroup(t, seed, 3+2*int(seed%2))
		for _, m := range g.machines {
			m.Kill()
			g.After(g.Between(0, 2*time.Second), m.Start)
		}
		if leader := g.awaitLeader(); leader != 0 {
			t.Errorf("seed %d: replica %d leads", seed, leader)
		}
	}
}

func TestFailover(t *testing.T) {
	silent := timing.BriskSilence(0) + 60*time.Millisecond
	for name, c := range map[string]struct {
		fault func(*world.Machine)
		limit time.Duration
	}{
		"killed":   {(*world.Machine).Kill, 60 * time.Millisecond},
		"paused":   {func(m *world.Machine) { m.Pause() }, silent},
		"isolated": {func(m *world.Machine) { m.Isolate() }, silent},
	} {
		for seed := range uint64(200) {
			g := newGroup(t, seed, 3+2*int(seed%2))
			g.Weather.Message.Max = 3 * time.Millisecond
			g.commit("before")
			g.Run(g.Between(0, time.Second))
			g.propose(0, "in flight")
			g.Run(g.Between(0, 3*time.Millisecond))
			c.fault(g.machines[0])
			g.await(fmt.Sprint("a successor to the ", name, " leader of seed ", seed), c.limit, func() bool { return g.leader() > 0 })
		}
	}
}

// Stalls of the leader grow by half each time, as on a machine that fills up.
func TestLeaderThatIsOftenLateEarnsMoreTime(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	for stall := 250 * time.Millisecond; stall < 1300*time.Millisecond; stall += stall / 2 {
		g.keepBusy(time.Second)
		g.After(stall, g.machines[0].Pause())
		g.Run(stall)
	}
	if g.keepBusy(2 * time.Minute); len(g.leaders) != 1 {
		t.Fatalf("the leaders by term were %v", g.leaders)
	}
	g.machines[0].Pause()
	g.await("a successor, with the stalls forgotten", timing.BriskSilence(0)+60*time.Millisecond, func() bool { return g.leader() > 0 })
}

func TestPoorLinksUnseatNoBusyLeader(t *testing.T) {
	for seed := range uint64(10) {
		g := newGroup(t, seed, 3)
		g.settle()
		g.Weather.Message = world.Delay{Min: 100 * time.Millisecond, Max: 200 * time.Millisecond, Rare: 0.02, Worst: 600 * time.Millisecond}
		for range 10 { // it turns brisk and slow again
			g.keepBusy(2 * time.Second)
			g.Run(4 * time.Second)
		}
		if len(g.leaders) != 1 {
			t.Errorf("seed %d: the leaders by term were %v", seed, g.leaders)
		}
	}
}

func TestIdleLeaderBeatsRarelyAndIsReplacedAsSoon(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.Run(20 * time.Second)
	beats := 0
	g.Tap(func(e world.Event) {
		if e.Kind == world.Sent && e.Peer.Replica == 1 {
			beats++
		}
	})
	if g.Run(7 * time.Second); beats != 10 || len(g.leaders) != 1 {
		t.Errorf("%d heartbeats in 7 s, and the leaders by term were %v", beats, g.leaders)
	}
	g.machines[0].Pause()
	g.await("a successor", 1600*time.Millisecond, func() bool { return g.leader() > 0 })
}

func TestOneBadLinkUnseatsNobody(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	mend := g.cutOff(0, 1)
	g.machines[1].Turn(func() { g.node(1).Replica.LinkDown(0) })
	g.Run(time.Minute)
	mend()
	g.commit("a")
	g.settle()
	if len(g.leaders) != 1 {
		t.Errorf("the leaders by term were %v", g.leaders)
	}
}

// A machine that is suspended with all three replicas on it wakes with every
// timer overdue.
func TestCommonStallUnseatsNobody(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	for range 10 {
		for _, m := range g.machines {
			g.After(5*time.Second+g.Between(0, 100*time.Millisecond), m.Pause())
		}
		g.Run(8 * time.Second)
	}
	if len(g.leaders) != 1 {
		t.Errorf("the leaders by term were %v", g.leaders)
	}
}

func TestCutOffLeaderStepsDown(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	g.machines[0].Isolate()
	g.await("replica 0 to step down", 5100*time.Millisecond, func() bool { return !g.node(0).Status().Leading })
	if err := g.node(0).Propose([]byte("a")); !errors.Is(err, replica.ErrNotLeader) {
		t.Errorf("Propose gives %v", err)
	}
}

// The leader's sync runs beside the followers', the keepers' follows, and all hear of the commit at once.
func TestCommitTakesTwoSyncsAndTwoRoundTrips(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	const hop, sync = 10 * time.Millisecond, 30 * time.Millisecond
	g.Weather = world.Weather{Message: world.Delay{Min: hop, Max: hop}, Work: world.Delay{Min: sync, Max: sync}}
	g.Run(time.Second)
	g.propose(0, "a")
	g.await("the leader to apply", 4*hop+2*sync+time.Millisecond, func() bool { return g.node(0).applied == founding+1 })
	g.await("the followers to apply", hop+time.Millisecond, func() bool { return g.node(1).applied == founding+1 && g.node(2).applied == founding+1 })
}

func TestOnlyTheLeaderTakesEntriesAndNoEmptyOne(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	g.machines[0].Turn(func() {
		if err := g.node(0).Propose(nil); !errors.Is(err, replica.ErrEntrySize) {
			t.Errorf("proposing nothing gives %v", err)
		}
	})
	g.machines[1].Turn(func() {
		if err := g.node(1).Propose([]byte("proposed")); !errors.Is(err, replica.ErrNotLeader) {
			t.Errorf("proposing at a follower gives %v", err)
		}
	})
	g.Run(time.Second)
	if g.isCommitted("proposed") {
		t.Errorf("committed: %v", g.committed)
	}
}

func TestClockIgnoresAMinority(t *testing.T) {
	for _, size := range []int{3, 5} {
		for _, skew := range []time.Duration{-time.Hour, time.Hour} {
			g := newGroup(t, 1, size)
			for _, m := range g.machines[:size/2] {
				m.Skew = skew
			}
			g.settle()
			g.Run(1234 * time.Millisecond)
			now, ok := g.node(0).Clock()
			if behind := g.Wall().Sub(now); !ok || behind < 0 || behind > 2*time.Millisecond {
				t.Errorf("with %d of %d clocks off by %v, the clock is %v behind (%v)", size/2, size, skew, behind, ok)
			}
			g.machines[size-1].Kill()
			g.Run(time.Second)
			if now, ok := g.node(0).Clock(); !ok || g.Wall().Sub(now).Abs() > 2*time.Millisecond {
				t.Errorf("with a right clock gone, the time is %v and not %v (%v)", now, g.Wall(), ok)
			}
			g.machines[0].Isolate()
			g.Run(3 * time.Second)
			if _, ok := g.node(0).Clock(); ok {
				t.Error("a replica on its own has a majority's clock")
			}
		}
	}
}

// The leap is seen by the leader of the moment, and by whoever follows it.
func TestLeapOfOneTimeSourceNeverMovesTheClock(t *testing.T) {
	for seed := range uint64(48) {
		g, leaper, dead := newGroup(t, seed, 3), int(seed%2), seed/2%2 == 1
		if g.settle(); dead {
			g.machines[2].Kill()
		}
		g.Run(g.Between(3*time.Second, 4*time.Second))
		g.machines[leaper].Leap([]time.Duration{3 * time.Second, time.Minute, time.Hour}[seed%3])
		watch := func() {
			for range 3000 {
				if i := g.leader(); i != replica.NoLeader {
					if now, ok := g.node(i).Clock(); ok && g.Wall().Sub(now).Abs() > 10*time.Millisecond {
						t.Fatalf("seed %d: replica %d is %v ahead", seed, i, now.Sub(g.Wall()))
					}
				}
				g.Run(time.Millisecond)
			}
			if _, ok := g.node(g.awaitLeader()).Clock(); !ok {
				t.Fatalf("seed %d: the leader does not know the time", seed)
			}
		}
		if watch(); !dead {
			g.machines[g.leader()].Kill()
			watch()
		}
	}
}

func TestNewLeaderInheritsTheClock(t *testing.T) {
	for _, size := range []int{3, 5} {
		for slow := 1; slow < size; slow++ {
			g := newGroup(t, 1, size)
			g.machines[slow].Skew = -time.Hour
			g.Run(2 * time.Second)
			for _, m := range g.machines[:size/2] {
				m.Kill()
			}
			now, ok := g.node(g.awaitLeader()).Clock()
			if behind := g.Wall().Sub(now); !ok || behind < 0 || behind > 5*time.Millisecond {
				t.Errorf("with replica %d of %d slow, the clock is %v behind (%v)", slow, size, behind, ok)
			}
		}
	}
}

func TestClockFollowsACorrectionOfAll(t *testing.T) {
	g := newGroup(t, 1, 3)
	for _, m := range g.machines {
		m.Skew = time.Hour
	}
	g.Run(2 * time.Second)
	g.machines[0].Kill()
	g.machines[1].Skew, g.machines[2].Skew = 0, 0
	if now, ok := g.node(g.awaitLeader()).Clock(); !ok || now.After(g.Wall()) {
		t.Errorf("the time is %v and not %v (%v)", now, g.Wall(), ok)
	}
}

// With one replica dead and one clock slow, only the last agreed time says which clock is right.
func TestLateMessagesDoNotSetTheClockBackForGood(t *testing.T) {
	for slow := range 2 {
		g := newGroup(t, 1, 3)
		g.settle()
		g.node(0).Clock()
		g.machines[2].Kill()
		g.machines[slow].Skew = -12 * time.Second
		usual := g.Weather.Message
		for _, delay := range []world.Delay{usual, {Min: time.Second, Max: time.Second}, usual} {
			g.Weather.Message = delay
			for range 100 {
				g.Run(50 * time.Millisecond)
				g.node(0).Clock()
			}
		}
		if now, ok := g.node(g.awaitLeader()).Clock(); !ok || g.Wall().Sub(now).Abs() > 5*time.Millisecond {
			t.Errorf("with replica %d slow, the clock is %v behind (%v)", slow, g.Wall().Sub(now), ok)
		}
	}
}

func TestCorrectedTimeIsForgotten(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	g.machines[2].Kill()
	for _, skews := range [][2]time.Duration{{time.Hour, time.Hour}, {0, 0}, {0, time.Hour}} {
		g.machines[0].Skew, g.machines[1].Skew = skews[0], skews[1]
		for range 90 {
			g.Run(time.Second)
			g.node(0).Clock()
		}
	}
	if now, ok := g.node(0).Clock(); !ok || now.After(g.Wall()) {
		t.Errorf("the time is %v and not %v (%v)", now, g.Wall(), ok)
	}
}

// A time source that runs fast makes no gap. The third replica dies before that begins, or when it has gained a minute.
func TestFastTimeSourceDoesNotCarryTheClockAlong(t *testing.T) {
	for seed := range uint64(24) {
		g, fast, diesAt := newGroup(t, seed, 3), int(seed%2), int(seed/2%2)*600
		dies := 2 * (1 - fast) // the leader, unless that is the fast one
		g.settle()
		for step := range 900 {
			if step == diesAt {
				g.machines[dies].Kill()
			}
			g.machines[fast].Leap(100 * time.Millisecond)
			g.Run(50 * time.Millisecond)
			if i := g.leader(); i != replica.NoLeader {
				if now, ok := g.node(i).Clock(); ok && g.Wall().Sub(now).Abs() > api.MaxSkew {
					t.Fatalf("seed %d: replica %d is %v ahead", seed, i, now.Sub(g.Wall()))
				}
			}
		}
		if _, ok := g.node(g.awaitLeader()).Clock(); !ok {
			t.Fatalf("seed %d: the leader does not know the time", seed)
		}
	}
}

func TestFastTimeSourceDoesNotCarryTheClockAlongWithoutKeepers(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	fast := g.awaitLeader()
	g.machines[(fast+1)%3].Kill()
	for _, m := range g.keepers {
		m.Kill()
	}
	for range 450 {
		g.machines[fast].Leap(100 * time.Millisecond)
		g.Run(50 * time.Millisecond)
		if now, ok := g.node(fast).Clock(); ok && now.Sub(g.Wall()) > api.MaxSkew {
			t.Fatalf("the leader is %v ahead", now.Sub(g.Wall()))
		}
	}
}

// Every office has a dead replica and a slow clock.
func TestLateKeepersDoNotSetTheClockBackForGood(t *testing.T) {
	g := newGroupIn(t, 1, newFederation(2, 3))
	g.settle()
	for i, m := range slices.Concat(g.machines, g.keepers) {
		if i%3 == 1 {
			m.Skew = -30 * time.Second
		}
	}
	for step := range 300 {
		for i, m := range slices.Concat(g.machines, g.keepers) {
			if step == 20 && i%3 == 2 {
				m.Kill()
			}
		}
		for _, m := range g.keepers {
			if m.Lag = 0; step >= 50 && step < 150 {
				m.Lag = 2 * time.Second
			}
		}
		g.Run(100 * time.Millisecond)
		if now, ok := g.node(0).Clock(); !ok || g.Wall().Sub(now).Abs() > 5*time.Millisecond {
			t.Fatalf("at step %d the clock is %v behind (%v)", step, g.Wall().Sub(now), ok)
		}
	}
}

// The leader's peer is slow, and so are all of one keeper office, or one of the two that each has left.
func TestSlowKeepersDoNotHoldTheClockBack(t *testing.T) {
	for _, whole := range []bool{true, false} {
		g := newGroupIn(t, 1, newFederation(2, 3))
		g.settle()
		g.Run(time.Second)
		for i, m := range g.keepers {
			if whole && i < 3 || !whole && i%3 == 0 {
				m.Skew = -time.Hour
			} else if !whole && i%3 == 1 {
				m.Kill()
			}
		}
		g.machines[1].Skew = -time.Hour
		g.Run(time.Second)
		g.machines[2].Kill()
		g.Run(10 * time.Second)
		if now, ok := g.node(g.awaitLeader()).Clock(); !ok || g.Wall().Sub(now).Abs() > 5*time.Millisecond {
			t.Errorf("with a whole office slow (%v), the clock is %v behind (%v)", whole, g.Wall().Sub(now), ok)
		}
	}
}

// After many campaigns that nobody heard, all three stand at the same moment, and refuse each other.
func TestASplitVoteAfterAnOutageIsSoonRepeated(t *testing.T) {
	for seed := range uint64(20) {
		g := newGroup(t, seed, 3)
		g.settle()
		g.After(8*time.Second, g.cutOff(0, 1, 2))
		g.After(8*time.Second, g.cutOff(1, 2))
		g.Run(7 * time.Second)
		for _, m := range g.machines {
			g.After(1100*time.Millisecond, m.Pause())
		}
		g.Run(1100 * time.Millisecond)
		g.await("a leader", time.Second, func() bool { return g.leader() != replica.NoLeader })
	}
}

func TestRefusedCandidatesLetAWinnerReachFarKeepers(t *testing.T) {
	for seed := range uint64(20) {
		g := newGroup(t, seed, 5)
		g.settle()
		for _, m := range g.machines {
			m.Lag = 100 * time.Millisecond
		}
		for _, m := range g.keepers {
			m.Lag = 400 * time.Millisecond
		}
		g.Run(3 * time.Second)
		for i := range 4 {
			g.After(8*time.Second, g.cutOff(i, []int{1, 2, 3, 4}[i:]...))
		}
		g.Run(8 * time.Second)
		g.await("a leader", 10*time.Second, func() bool { return g.leader() != replica.NoLeader })
	}
}

func TestTheOnlyReplicaThatCanWinGivesNoHeadStart(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	mend := g.cutOff(1, 0, 2)
	g.commit("a")
	mend()
	g.machines[0].Kill()
	g.machines[2].Kill()
	g.machines[2].Start()
	g.await("a leader", 900*time.Millisecond, func() bool { return g.leader() == 2 })
}

// Each keeper answers at some time after the restart, and never all at once. So the replicas recover, and elect nobody.
func TestOfficeWhoseCandidateHasEveryVoteNamesTheKeeperThatItWaitsFor(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	g.Run(time.Second)
	cutPower(g.keepers[:3]...)
	g.restart()
	g.Run(4 * time.Second)
	cutPower(g.keepers[3:6]...)
	g.Run(5 * time.Second)
	start(g.keepers[:3]...)
	if g.expectStall(""); !g.says("[M2]") || !g.says("The wait ends once they answer") {
		t.Errorf("replica 0 says %+v", g.node(0).Status())
	}
}

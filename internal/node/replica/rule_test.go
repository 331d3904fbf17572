package replica_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/internal/node/replica"
)

// sever cuts each of some machines off from each of others, both ways.
func (g *group) sever(some, others []*world.Machine) (mend func()) {
	var mends []func()
	for _, a := range some {
		for _, b := range others {
			mends = append(mends, g.Cut(a, b), g.Cut(b, a))
		}
	}
	return func() {
		for _, mend := range mends {
			mend()
		}
	}
}

// The third replica has run all along, and is behind. The keepers are out of reach at first.
func TestRestoredMajorityDoesNotTrustARunningPeer(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	g.Run(time.Second)
	back, restore := g.machines[2].Isolate(), backUp(g.machines[:2]...)
	g.commit("saved")
	mend := g.sever(g.machines, g.keepers)
	restore()
	back()
	g.expectStall("waiting to hear that its disk is not old", 0, 1)
	mend()
	g.expectRebuild(3 * time.Second)
}

// Replicas 0 and 1 of every office know of an entry. Then each 0 is away, and each 1 is put back to before it.
func TestOneOldDiskInEveryOfficeForksNothing(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	g.Run(time.Second)
	var numbered [3][]*world.Machine
	for _, m := range slices.Concat(g.machines, g.keepers) {
		numbered[m.ID.Replica] = append(numbered[m.ID.Replica], m)
	}
	rewind, mend := backUp(numbered[1]...), g.sever(numbered[2], g.machines[:2])
	g.commit("saved")
	back := g.sever(numbered[0], slices.Concat(numbered[1], numbered[2]))
	rewind()
	mend()
	g.expectStall("waiting for an answer from replicas [0]", 1)
	back()
	g.commit("new")
	g.settle()
}

func TestNoReplicaIsReadyBeforeItHasAppliedAllThatCounted(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	g.Run(2 * time.Second)
	g.commit("b", "c")
	counted := len(g.committed)
	for _, m := range g.machines {
		m.Kill() // before the last effects are written
	}
	g.AfterTurn = func(m *world.Machine) {
		if n := m.Program().(*notebook); m.ID.Office == 0 && n.Status().Ready && n.applied < counted {
			t.Fatalf("replica %d is ready at entry %d of %d", n.id, n.applied, counted)
		}
	}
	start(g.machines...)
	g.settle()
}

func TestPowerCutAfterWhichAnyMinorityStaysDown(t *testing.T) {
	for seed := range uint64(40) {
		g := newGroup(t, seed, 3+2*int(seed%2))
		g.commit("a")
		if seed%4 < 2 { // it need not be the one that was down before
			g.machines[1].Kill()
			g.keepBusy(5 * time.Second)
		}
		g.propose(0, "in flight")
		g.Run(g.Between(0, 10*time.Millisecond))
		order := slices.Clone(g.machines)
		g.Rand.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
		cutPower(order...)
		start(order[len(order)/2:]...)
		g.expectService(3 * time.Second)
	}
}

func TestOfficeRestartsWithoutAKeeperOfficeThatItHasLeftOut(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	gone := g.keepers[:3]
	cutPower(gone...)
	g.keepBusy(5 * time.Second)
	cutPower(g.machines...)
	start(g.machines...)
	g.expectService(3 * time.Second)

	// Until it is taken back, a note that it alone holds would be lost to a restore.
	restore, mend := backUp(g.machines...), g.sever(g.machines, g.keepers[3:])
	start(gone...)
	g.propose(g.leader(), "b")
	g.expectStall("stalled", g.leader())
	mend()
	g.keepBusy(2 * time.Second)
	mend = g.commitAtFirstKeeper("saved")
	mend()
	cutPower(gone...)
	restore()
	g.expectStall("waiting to hear that its disk is not old", 0, 1, 2)
	start(gone...)
	g.expectRebuild(3 * time.Second)
}

// Replica 0 has a vote of replica 1 for a high term, which no keeper has heard of. Replica 1 then loses its
// disk, and goes on with replica 2 in a lower term. Replica 0 reaches only keepers that hear of no entry.
func TestVoteOfADeadProcessElectsNobodyBehindAFence(t *testing.T) { eachHalf(t, standBehindAFence) }

func standBehindAFence(t *testing.T, g *group, near, far []*world.Machine) {
	g.commit("a")
	g.Run(time.Second)
	rewind, apart := backUp(g.machines[1]), g.cutOff(2, 0, 1)
	votes, term := 0, uint64(0)
	g.Drop = func(e world.Event) bool {
		m := raftMessage(e)
		if m.GetType() == pb.MsgVoteResp && !m.GetReject() {
			votes, term = votes+1, m.GetTerm()
			return votes < 6
		}
		return m.GetType() == pb.MsgPreVote && e.Machine.Replica != 0 || votes == 0 && m.GetType() == pb.MsgHeartbeatResp
	}
	g.await("the first vote", time.Minute, func() bool { return votes == 1 })
	dark := g.sever(g.machines, g.keepers)
	g.await("a high term", time.Minute, func() bool { return votes == 6 })
	g.Run(10 * time.Millisecond)
	back := g.machines[0].Isolate()
	dark()
	apart()
	g.cutOff(0, 1)
	mend := g.cutOff(0, 2)
	g.Drop = func(e world.Event) bool {
		const kindTell = 2
		return e.Message == host.KindKeeper && e.Body[1] == kindTell && e.Machine.Replica != 0 && isFor(e, near)
	}
	rewind()
	g.commitThrough(far, "saved")
	if now := g.node(g.leader()).Status().Term; now >= term {
		t.Fatalf("the office is in term %d, and replica 0 stands in %d", now, term)
	}
	g.sever(g.machines[:1], far)
	back()
	g.Run(2 * time.Second)
	mend()
	g.Run(5 * time.Second)
	if _, led := g.leaders[term]; led || len(g.errs) > 0 {
		t.Errorf("the leaders by term were %v; errors: %v", g.leaders, g.errs)
	}
}

// Replica 2's old process sleeps, and a twin takes its place. Replica 1 restarts, and meets only the old one.
func TestTwinsMakeNoSecondMajority(t *testing.T) {
	for _, c := range []struct{ meetsLeader, twinStands bool }{{true, true}, {false, true}, {false, false}} {
		eachHalf(t, func(t *testing.T, g *group, near, far []*world.Machine) {
			g.commit("a")
			g.settle()
			leader, follower, old := g.machines[:1], g.machines[1:2], g.machines[2:]
			back := old[0].Isolate()
			twin := []*world.Machine{old[0].Twin(nil)}
			if !c.meetsLeader {
				g.sever(follower, slices.Concat(leader, twin))
			}
			// The twin's start can bring an election, which either of the two can win.
			g.Drop = func(e world.Event) bool {
				return !c.twinStands && e.Machine == old[0].ID && raftMessage(e).GetType() == pb.MsgPreVote
			}
			g.keepBusy(5 * time.Second)
			g.Drop = nil
			g.sever(twin, follower)
			g.sever(old, leader)
			follower[0].Kill()
			back()
			follower[0].Start()
			g.Run(900 * time.Millisecond)
			g.sever(leader, follower)
			mend := g.sever(leader, far)
			g.sever(slices.Concat(follower, old), near)
			if !g.suffices(near) {
				rejoin := g.sever(twin, far)
				g.propose(0, "b")
				g.expectStall("stalled", 0)
				mend()
				rejoin()
				g.machines = slices.Concat(leader, follower, twin) // to which the leader may have handed over
			}
			if twin[0].Program().(*notebook).Status().Leading {
				g.keepBusy(10 * time.Second) // the other two are offered entries first
				g.machines = slices.Concat(leader, follower, twin)
			}
			before := len(g.committed)
			if g.keepBusy(10 * time.Second); len(g.committed) < before+90 {
				t.Errorf("only %d entries", len(g.committed)-before)
			}
		})
	}
}

func TestOneOfTwoTwinsThatStartTogetherGoesOn(t *testing.T) {
	for seed := range uint64(200) {
		g := newGroup(t, seed, 3)
		g.Weather.Message.Max = 20 * time.Millisecond
		twin := g.machines[1].Twin(g.machines[1].Disk.Image())
		g.keepBusy(5 * time.Second)
		if a, b := g.node(1), twin.Program().(*notebook); a.Superseded() == b.Superseded() {
			t.Fatalf("seed %d: one says %+v, and the other %+v", seed, a.Status(), b.Status())
		}
	}
}

func TestLeaderThatReachesNoKeeperHandsOver(t *testing.T) {
	for seed := range uint64(20) {
		g := newGroup(t, seed, 3+2*int(seed%2))
		g.commit("a")
		cut := 1 + int(seed%4)/2 // the next in turn may be no better off
		g.sever(g.machines[:cut], g.keepers)
		if len(g.machines) == 5 {
			g.machines[4].Kill()
		}
		g.propose(0, "b")
		g.await("a commit", 5*time.Second, func() bool { return g.isCommitted("b") })
		if g.keepBusy(20 * time.Second); g.leader() < cut || len(g.leaders) != 2 {
			t.Errorf("seed %d: the leaders by term were %v", seed, g.leaders)
		}
	}
}

// It can open no new connection, and those for entries have broken. One whose entries are only slow stays.
func TestLeaderWhoseEntriesCannotLeaveHandsOver(t *testing.T) {
	for _, broken := range []bool{true, false} {
		g := newGroup(t, 1, 3)
		g.settle()
		leader := g.machines[0]
		g.Drop = func(e world.Event) bool {
			lost := e.Message == host.KindLog && e.Machine == leader.ID
			if lost && broken {
				g.After(time.Second, func() { leader.Turn(func() { g.node(0).LinkDown(e.Peer) }) })
			}
			return lost
		}
		before := len(g.committed)
		if g.keepBusy(10 * time.Second); len(g.committed) > before != broken || len(g.leaders) > 2 {
			t.Errorf("with broken links %v, there are %d entries, and the leaders %v", broken, len(g.committed)-before, g.leaders)
		}
	}
}

func TestCandidateThatReachesNoKeeperHandsOver(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	g.settle()
	g.sever(g.machines[1:2], g.keepers)
	g.machines[0].Kill()
	g.expectService(5 * time.Second)
}

// Nobody could do better, so the leader keeps its line.
func TestOfficeThatIsCutOffWholeKeepsItsLeader(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	mend := g.sever(g.machines, g.keepers)
	g.keepBusy(20 * time.Second)
	mend()
	g.commit("a")
	for _, m := range g.keepers {
		m.Lag = 2 * time.Second
	}
	if g.keepBusy(30 * time.Second); len(g.leaders) != 1 {
		t.Errorf("the leaders by term were %v", g.leaders)
	}
	g.machines[0].Kill()
	g.expectService(10 * time.Second)
}

func TestCopyOverASlowLinkSendsEachEntryOnce(t *testing.T) {
	const entry, entries, perByte = 3 << 20, 3, 2 * time.Microsecond
	g := newGroup(t, 1, 3)
	for i := range entries {
		g.commit(strings.Repeat(string(rune('a'+i)), entry))
	}
	var sent int
	var free time.Duration // when the link will have carried all that it has taken
	g.Drop = func(e world.Event) bool {
		if e.Message != host.KindLog || e.Peer != g.machines[2].ID {
			return false
		}
		sent, free = sent+len(e.Body), max(free, g.Now())+time.Duration(len(e.Body))*perByte
		g.After(free-g.Now(), func() { g.machines[2].Turn(func() { g.node(2).Replica.Peer(e.Machine.Replica, e.Body) }) })
		return true
	}
	wipe(g.machines[2])
	g.await("the copy", entries*entry*perByte+2*time.Second, func() bool { return g.node(2).Status().Ready })
	if sent > entries*entry+entry/10 {
		t.Errorf("%d bytes were sent for %d", sent, entries*entry)
	}
}

// One replica stays down after a power cut, so the office has never agreed on a time, and one of its two clocks is wrong.
func TestKeepersSayWhichOfTwoClocksIsRight(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, -3 * time.Second, 3 * time.Second, time.Hour} {
		for wrong := range 2 {
			g := newGroup(t, 1, 3)
			g.commit("a")
			cutPower(g.machines...)
			for _, m := range append(g.minorities(), g.machines[wrong]) {
				m.Skew = skew
			}
			start(g.machines[:2]...)
			now, ok := g.node(g.awaitLeader()).Clock()
			if behind := g.Wall().Sub(now); !ok || behind < 0 || behind > 5*time.Millisecond {
				t.Errorf("with replica %d off by %v, the clock is %v behind (%v)", wrong, skew, behind, ok)
			}
		}
	}
}

func TestLateMessagesDoNotSetTheClockBack(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	cutPower(g.keepers...)
	var delay time.Duration
	g.Drop = func(e world.Event) bool {
		if e.Peer != g.machines[0].ID {
			return false
		}
		g.After(delay, func() { g.machines[0].Turn(func() { g.node(0).Replica.Peer(e.Machine.Replica, e.Body) }) })
		return true
	}
	for range 200 {
		delay = min(delay+200*time.Millisecond, 3*time.Second)
		g.Run(700 * time.Millisecond)
		if now, ok := g.node(0).Clock(); !ok || g.Wall().Sub(now).Abs() > 5*time.Millisecond {
			t.Fatalf("with messages %v late, the clock is %v behind (%v)", delay, g.Wall().Sub(now), ok)
		}
	}
}

func TestListIsNoEntryOfTheMachine(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	if g.propose(0, "\xff\x02\x00\x00\x00\x00"); len(g.proposed) > 0 || g.leader() == replica.NoLeader {
		t.Error("the machine can leave out an office")
	}
}

// Its number is above its successor's, which has never heard of it.
func TestDeadProcessWithAFastClockTakesNoPlace(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	m := g.machines[2]
	var late []byte
	g.Drop = func(e world.Event) bool {
		if e.Machine == m.ID && e.Peer == g.machines[0].ID {
			late = e.Body
		}
		return e.Machine == m.ID
	}
	m.Kill()
	m.Skew = time.Minute
	m.Start()
	m.Kill()
	g.Drop, m.Skew = nil, 0
	m.Start()
	g.settle()
	g.machines[0].Turn(func() { g.node(0).Replica.Peer(2, late) })
	if g.keepBusy(15 * time.Second); len(g.errs) > 0 || g.node(2).Superseded() {
		t.Errorf("it has lost its place; errors: %v", g.errs)
	}
}

// The leader loses its uplink and one follower, and then dies.
func TestLeaderThatFailsStepByStepLeavesASoundMajority(t *testing.T) {
	for gap := time.Duration(0); gap < 6*time.Second; gap += 400 * time.Millisecond {
		g := newGroup(t, 1, 3)
		g.commit("a")
		g.sever(g.machines[:1], append(g.keepers[:9:9], g.machines[2]))
		g.keepBusy(gap)
		g.machines[0].CutPower()
		g.expectService(5 * time.Second)
	}
}

// Every keeper office lacks a replica, so those are left out. They come back, and others go.
func TestKeeperThatIsLeftOutHoldsNoNote(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	cutPower(g.minorities()...)
	g.keepBusy(5 * time.Second)
	cutPower(g.keepers[1], g.keepers[5], g.keepers[6])
	start(g.minorities()...)
	g.propose(0, "b")
	g.expectStall("stalled", 0)
	start(g.keepers[1])
	g.keepBusy(2 * time.Second)
	cutPower(g.keepers[1])
	g.expectService(time.Second)
}

// Every office lacks a replica. In one keeper office after another, that one comes back just as a second fails.
func TestKeeperThatComesBackMakesAMajority(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	cutPower(append(g.minorities(), g.machines[2])...)
	g.keepBusy(5 * time.Second)
	for i, second := range []int{1, 5, 6} {
		cutPower(g.keepers[second])
		start(g.minorities()[i])
		g.expectService(time.Second)
		g.keepBusy(4 * time.Second)
	}
	cutPower(g.machines...)
	start(g.machines[1:]...)
	g.expectService(3 * time.Second)
}

// One keeper office is gone, another lacks a replica, and a machine stays down after a power cut.
func TestOfficeThatLacksAReplicaNeedsNothingOfAnOfficeThatItHasLeftOut(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	cutPower(g.keepers[:4]...)
	g.keepBusy(5 * time.Second)
	cutPower(g.machines...)
	start(g.machines[1:]...)
	g.expectService(3 * time.Second)
}

// Only replicas 0 and 1, and some keepers, hear of an entry. Then each 0 is away, each 1 is put back
// to before it, and so is the whole of the first keeper office.
func TestEntryOutlivesTheRestoreOfAKeeperOffice(t *testing.T) {
	for name, c := range map[string]struct {
		deaf, away, old []int
		counts          bool
	}{
		"that office hears":        {deaf: []int{3, 4, 5, 6, 7, 8}},
		"two offices hear":         {deaf: []int{6, 7, 8}, away: []int{3}, old: []int{4}, counts: true},
		"a majority of each hears": {deaf: []int{2, 5, 8}, away: []int{3, 6}, old: []int{4, 7}, counts: true},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, 1, 3)
			g.commit("a")
			g.Run(time.Second)
			keepers := func(places []int) (machines []*world.Machine) {
				for _, i := range places {
					machines = append(machines, g.keepers[i])
				}
				return machines
			}
			restore := backUp(slices.Concat(g.machines[1:2], g.keepers[:3], keepers(c.old))...)
			mend := g.sever(g.machines[:2], append(keepers(c.deaf), g.machines[2]))
			g.propose(0, "saved")
			g.Run(100 * time.Millisecond)
			back := g.machines[0].Isolate()
			cutPower(keepers(c.away)...)
			restore()
			mend()
			if g.keepBusy(10 * time.Second); g.isCommitted("saved") != c.counts {
				t.Errorf("that the entry has counted is %v", !c.counts)
			}
			back()
			start(g.keepers...)
			g.expectService(10 * time.Second)
		})
	}
}

// The office has left out a keeper office, and lacks replica 2. The keeper office comes back as another is cut off.
// Then replica 0 is away, and replica 1 and the third keeper office are restored. Those who answer now look just as
// after a power cut, so they go on, and must not have lost an entry that counted.
func TestEntryDoesNotCountOnAKeeperOfficeThatARestartDoesWithout(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	returning, cutOff, third := g.keepers[:3], g.keepers[3:6], g.keepers[6:]
	cutPower(returning...)
	g.keepBusy(10 * time.Second)
	g.settle()
	g.machines[2].CutPower()
	restore, mend := backUp(slices.Concat(g.machines[1:2], third)...), g.sever(g.machines, cutOff)
	start(returning...)
	g.propose(0, "saved")
	g.Run(10 * time.Second)
	said := g.node(0).Status().Waiting

	g.machines[0].CutPower()
	cutPower(returning...)
	restore()
	g.machines[2].Start()
	mend()
	g.expectService(10 * time.Second)
	if want := "the offices [M2]. Keepers in [M1] were left out"; !strings.Contains(said, want) {
		t.Errorf("the leader said %q, without %q", said, want)
	}
}

// One of two keeper offices is gone, and so is a replica. Once the order is carried out, the leader's uplink fails.
func TestOrderForOneOfTwoKeeperOfficesNeedsTheWholeOffice(t *testing.T) {
	g := newGroupIn(t, 1, twoKeeperOffices)
	g.commit("a")
	cutPower(slices.Concat(g.keepers[:3], g.machines[2:])...)
	g.propose(0, "b")
	if done, err := g.order(g.keepers[0], g.machines[:2]...); done || err != nil {
		t.Fatalf("the order has had an effect; error: %v", err)
	}
	g.expectStall("stalled: a replica is missing", 0)
	start(g.machines...)
	g.leaveOut(g.keepers[0], g.machines...)
	g.sever(g.machines[:1], g.keepers)
	g.keepBusy(5 * time.Second)
	g.expectService(0)
}

// An entry has counted by order at one of two keepers, and the leader dies before a list has left out the other.
func TestOrderForOneOfTwoKeeperOfficesServesNoMajorityWithoutItsLeader(t *testing.T) {
	g := newGroupIn(t, 1, twoKeeperOffices)
	g.commit("a")
	cutPower(g.keepers[:3]...)
	g.propose(0, "b")
	g.Run(5 * time.Second)
	g.ordered = true
	for i, m := range g.machines {
		m.Turn(func() { _, _ = g.node(i).LeaveOut(g.keepers[0].ID.Office, g.node(i).Occasion(), false) })
	}
	g.await("the commit", time.Second, func() bool { return g.isCommitted("b") })
	g.machines[0].Kill()
	if g.expectStall(""); !g.says("stalled: a replica is missing") {
		t.Errorf("the replicas say %+v and %+v", g.node(1).Status(), g.node(2).Status())
	}
	start(g.machines...)
	g.leaveOut(g.keepers[0], g.machines...)
	g.expectService(5 * time.Second)
}

func TestLeaderThatLacksAFollowerHandsOverToOneThatReachesTwoOffices(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	g.machines[2].Kill()
	g.sever(g.machines[:1], g.keepers[3:])
	g.propose(0, "b")
	g.await("a commit", 5*time.Second, func() bool { return g.isCommitted("b") })
}

func TestOfficeSaysAtOnceThatKeepersHaveGoneDuringItsStart(t *testing.T) {
	for gone := 2; gone <= 3; gone++ {
		g := newGroup(t, 1, 3)
		g.machines[2].Kill()
		g.Run(500 * time.Millisecond)
		cutPower(g.minorities()[:gone]...)
		if g.Run(4500 * time.Millisecond); !g.says("keepers answer") {
			t.Errorf("without %d, replica 0 says %+v", gone, g.node(0).Status())
		}
	}
}

// It has read them, and one fails before the election.
func TestOfficeSaysAtOnceThatItCannotReadItsKeepersAgain(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	g.keepers[0].Kill()
	g.keepBusy(5 * time.Second)
	cutPower(g.machines...)
	start(g.machines[:2]...)
	g.Run(100 * time.Millisecond)
	g.keepers[3].Kill()
	if g.Run(4800 * time.Millisecond); !g.says("keepers answer") {
		t.Errorf("replica 0 says %+v", g.node(0).Status())
	}
}

// Only replica 0 has heard a process whose clock was fast, and it is away while the next recovers.
func TestPredecessorWithAFastClockDoesNotPassForATwin(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	m := g.machines[2]
	apart := g.cutOff(1, 0, 2)
	m.Kill()
	m.Skew = time.Minute
	m.Start()
	g.Run(20 * time.Millisecond)
	m.Kill()
	back := g.machines[0].Isolate()
	apart()
	m.Skew = 0
	m.Start()
	g.Run(1500 * time.Millisecond)
	back()
	if g.keepBusy(5 * time.Second); g.node(2).Superseded() {
		t.Errorf("it says %+v", g.node(2).Status())
	}
}

// Replica 2 hears of one twin that has come and gone, and then of a second. Replica 1 has never met it.
func TestOutdatedProcessSetsOffNoEndlessExchange(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	for range 2 {
		back, twin := g.machines[2].Isolate(), g.machines[2].Twin(nil)
		g.Run(time.Second)
		twin.Kill()
		g.machines[1].Kill()
		g.machines[1].Start()
		g.Run(2 * time.Second)
		back()
		sent := 0
		g.Drop = func(e world.Event) bool {
			if e.Machine == g.machines[2].ID && e.Message == host.KindReplica {
				sent++
			}
			return false
		}
		if g.Run(time.Second); sent > 50 {
			t.Fatalf("it has sent %d messages in a second", sent)
		}
	}
}

func TestFollowerThatIsFarBehindSaysSo(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	g.Drop = func(e world.Event) bool { return e.Message == host.KindLog && e.Peer == g.machines[2].ID }
	if g.keepBusy(7 * time.Second); !strings.Contains(g.node(2).Status().Waiting, "catching up") || g.node(1).Status().Waiting != "" {
		t.Errorf("the followers say %+v and %+v", g.node(1).Status(), g.node(2).Status())
	}
	g.Drop = nil
	if g.keepBusy(time.Second); g.node(2).Status().Waiting != "" {
		t.Errorf("it still says %+v", g.node(2).Status())
	}
}

func TestReplicaWhoseClockHasFallenTo1970Joins(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	g.machines[2].Kill()
	g.machines[2].Skew = time.Unix(0, 0).Sub(g.Wall())
	g.machines[2].Start()
	g.settle()
}

// A twin of replica 2 recovers unseen by the others, who then elect a leader and go on with the first process.
func TestLeaderDoesNotCountForOneProcessWhatAnotherAcknowledged(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	leader, old := g.machines[0], g.machines[2]
	g.sever(g.machines[1:2], []*world.Machine{leader, old})
	deposing := false
	g.Drop = func(e world.Event) bool {
		m := raftMessage(e)
		return m.GetType() == pb.MsgPreVote && e.Machine != leader.ID || deposing && m.GetType() == pb.MsgHeartbeatResp
	}
	back := leader.Isolate() // for the twin's first messages
	twin := old.Twin(nil)
	mend := g.sever([]*world.Machine{twin}, g.machines[:1])
	back()
	g.Run(time.Second)
	deposing = true
	g.await("a later term", time.Minute, func() bool { return g.node(0).Status().Leading && g.node(0).Status().Term > 2 })
	deposing = false
	g.commit("a")
	old.Kill()
	mend()
	g.Drop = nil
	g.await("the twin", 2*time.Second, func() bool { return statusOf(twin.Program()).Ready }) // before the leader misses its majority
}

// The office is idle, and has not noticed that the first keeper has lost power when the second restarts.
func TestNoKeeperIsLeftOutThatTheOfficeNeeds(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	g.keepers[1].Kill() // while other offices are there in full
	g.Run(5 * time.Second)
	cutPower(g.keepers[0], g.keepers[3], g.keepers[6])
	start(g.keepers[1])
	g.expectService(time.Second)

	g = newGroup(t, 1, 3)
	g.settle()
	g.keepers[0].CutPower()
	for _, m := range []*world.Machine{g.keepers[1], g.keepers[3], g.keepers[6]} {
		m.Kill()
	}
	g.Run(10 * time.Second)
	start(g.keepers[1])
	g.expectService(time.Second)
}

func TestLeaderWhoseOwnTransfersFillItsLineDoesNotHandOver(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	g.sever(g.machines[:1], g.keepers)
	for range 20 {
		g.machines[0].Turn(g.node(0).LineIsBusy)
		g.keepBusy(time.Second)
	}
	if len(g.leaders) != 1 {
		t.Fatalf("the leaders by term were %v", g.leaders)
	}
	g.await("a successor, once nothing gets through", 12*time.Second, func() bool { return g.leader() > 0 })
}

func TestHungLeaderThatHearsOneFollowerStepsAside(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	g.cutOff(0, 2)
	g.Run(5 * time.Second)
	g.machines[0].Disk.Hang()
	g.propose(0, "a")
	g.await("a successor", 4*time.Second, func() bool { return g.leader() > 0 })
}

func TestFollowerThatMissesItsLeaderDoesNotCallItsDiskOld(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		g := newGroup(t, 1, 3)
		g.settle()
		g.cutOff(0, 2)
		if g.keepBusy(time.Second); restarts {
			g.machines[2].Kill()
			g.machines[2].Start()
		}
		for range 100 {
			if g.keepBusy(100 * time.Millisecond); g.says("These disks are old") {
				t.Fatalf("it says %+v", g.node(2).Status())
			}
		}
		if !strings.HasPrefix(g.node(2).Status().Waiting, "behind: ") {
			t.Errorf("it says %+v", g.node(2).Status())
		}
	}
}

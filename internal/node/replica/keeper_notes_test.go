package replica_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/internal/node/keeper"
	"referendum/internal/node/replica"
)

// backUp copies some machines' disks. restore puts the copies back, and starts the machines.
func backUp(machines ...*world.Machine) (restore func()) {
	var images []world.Image
	for _, m := range machines {
		images = append(images, m.Disk.Image())
	}
	return func() {
		for i, m := range machines {
			m.Disk.Restore(images[i])
		}
		start(machines...)
	}
}

func start(machines ...*world.Machine) {
	for _, m := range machines {
		m.Start()
	}
}

func cutPower(machines ...*world.Machine) {
	for _, m := range machines {
		m.CutPower()
	}
}

func wipe(machines ...*world.Machine) {
	for _, m := range machines {
		m.Disk.Restore(nil)
		m.Start()
	}
}

// expectStall lets time pass, in which nothing may be committed. The replicas must then say why.
func (g *group) expectStall(reason string, replicas ...int) {
	g.t.Helper()
	before := len(g.committed)
	if g.Run(20 * time.Second); len(g.committed) > before {
		g.t.Fatalf("the office went on to commit %v", g.committed[before:])
	}
	for _, i := range replicas {
		if s := g.node(i).Status(); !strings.Contains(s.Waiting, reason) {
			g.t.Fatalf("replica %d says %+v, and not %q", i, s, reason)
		}
	}
}

func (g *group) expectService(within time.Duration) {
	g.t.Helper()
	data := fmt.Sprint("entry at ", g.Now())
	g.await("a leader", within, func() bool { return g.leader() != replica.NoLeader })
	g.commit(data)
}

// expectRebuild waits for all replicas to serve. The group checks that each has every entry that had counted.
func (g *group) expectRebuild(within time.Duration) {
	g.t.Helper()
	g.expectService(within)
	g.settle()
}

// minorities returns as many machines of each keeper office as it may lose.
func (g *group) minorities() (machines []*world.Machine) {
	for i, office := range slices.Collect(slices.Chunk(g.keepers, len(g.machines))) {
		machines = append(machines, office[i:i+len(office)/2]...)
	}
	return machines
}

// Every office has lost as many replicas as it may, among them its keepers'.
func TestMinorityDeadAndTheRestRestart(t *testing.T) {
	for seed := range uint64(60) {
		g := newGroup(t, seed, 3+2*int(seed%2))
		g.commit("a")
		g.settle()
		order := slices.Clone(g.machines)
		g.Rand.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
		dead, rest := order[:len(order)/2], order[len(order)/2:]
		spoil := world.Pick(g.World, []func(){func() {}, backUp(rest[0]), func() { wipe(rest[0]) }})
		cutPower(slices.Concat(dead, g.minorities())...)
		g.Run(4 * time.Second)
		g.commit("b")
		restarted := rest[:1+g.Rand.IntN(len(rest))]
		cutPower(restarted...)
		spoil()
		start(restarted...)
		g.await("the restarted replica", 5*time.Second, func() bool { return g.node(rest[0].ID.Replica).Status().Ready })
		g.expectService(time.Second)
	}
}

func TestSourceDiesDuringTheCopy(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	g.settle()
	wipe(g.machines[2])
	g.await("the copy to start", time.Second, func() bool { return strings.Contains(g.node(2).Status().Waiting, "copying the log of replica 0") })
	g.machines[0].CutPower()
	g.expectService(5 * time.Second)
}

// commitAtFirstKeeper leaves the first keeper office as the only one with some entries that have counted.
// The second holds them too, and is then restored. The office stays cut off from all but the first until mend.
func (g *group) commitAtFirstKeeper(entries ...string) (mend func()) {
	g.t.Helper()
	forget, mendRest := backUp(g.keepers[3:6]...), g.sever(g.machines, g.keepers[6:])
	g.commit(entries...)
	mendSecond := g.sever(g.machines, g.keepers[3:6])
	forget()
	return func() { mendSecond(); mendRest() }
}

// onlyOneOfficeHears lets the keepers of only one office know of an entry, and then has them answer late.
// It returns what puts the office back to before that entry.
func onlyOneOfficeHears(t *testing.T, election bool, lag time.Duration) (g *group, restore func()) {
	g = newGroup(t, 1, 3)
	g.commit("a")
	g.Run(2 * time.Second)
	restore = backUp(g.machines...)
	if election {
		g.machines[0].Kill()
		g.machines[0].Start()
	}
	mend := g.commitAtFirstKeeper("saved", "and known to count")
	cutPower(g.machines...)
	mend()
	for _, m := range g.keepers[:3] {
		m.Lag = lag
	}
	return g, restore
}

func TestRestoreThatOnlySlowKeepersKnowOf(t *testing.T) {
	for _, lag := range []time.Duration{300 * time.Millisecond, 3 * time.Second} {
		for _, election := range []bool{false, true} {
			g, restore := onlyOneOfficeHears(t, election, lag)
			restore()
			g.expectRebuild(2*time.Second + 10*lag)
		}
	}
}

func TestFederationComesBackInAnyOrder(t *testing.T) {
	for seed := range uint64(30) {
		g := newGroup(t, seed, 3+2*int(seed%2))
		g.commit("a")
		g.propose(0, "in flight")
		g.Run(g.Between(0, 8*time.Millisecond))
		for _, m := range slices.Concat(g.machines[1:], g.keepers) {
			m.CutPower()
			g.After(g.Between(0, time.Minute), m.Start)
		}
		g.machines[0].CutPower() // for good
		g.Run(time.Minute)
		g.expectService(5 * time.Second)
	}
}

func TestNewOfficeIsReadyBeforeTheOpeningAndWritesOnceItHasReadItsKeepers(t *testing.T) {
	g := newGroup(t, 1, 3)
	cutPower(slices.Concat(g.machines, g.keepers)...)
	for _, m := range g.machines {
		m.Skew = federationtest.Opens.Add(-time.Hour).Sub(g.Wall())
	}
	restore := backUp(g.machines...)
	start(slices.Concat(g.machines, g.keepers[:3])...)
	g.expectStall("")
	if s := g.node(0).Status(); !s.Ready || s.Waiting != "" || s.Leading || g.node(2).Status().Leader != 0 || !strings.Contains(s.Alarm, "only 3 of the office's 9 keepers") {
		t.Fatalf("replica 0 says %+v", s)
	}
	start(g.keepers[3:6]...)
	g.expectStall("")
	start(g.keepers[6:8]...)
	g.expectService(5 * time.Second)

	// Orders are taken before the opening, so an empty log may be an old one.
	cutPower(g.keepers...)
	start(g.keepers[6:]...)
	counted := g.committed
	g.committed = nil // it is ready with its empty log, and has nothing to serve
	restore()
	g.expectStall("")
	g.committed = counted
	start(g.keepers[:3]...)
	g.expectStall("waiting to hear that its disk is not old", 0)
	start(g.keepers[3:6]...)
	g.expectRebuild(5 * time.Second)
}

func TestNothingCountsWithoutTheKeepers(t *testing.T) {
	for name, c := range map[string]struct{ victim, speaker int }{"to elect": {0, 1}, "to commit": {2, 0}, "with all replicas": {-1, 0}} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, 1, 3)
			g.settle()
			g.Run(time.Second)
			cutPower(append(g.minorities(), g.keepers[1])...)
			if c.victim >= 0 {
				g.machines[c.victim].Kill()
			}
			if c.victim != 0 {
				g.propose(0, "a")
			}
			g.expectStall("only 5 of the office's 9 keepers", c.speaker)
			if len(g.leaders) != 1 {
				t.Fatalf("the leaders by term were %v", g.leaders)
			}
			g.keepers[0].Start()
			g.expectService(5 * time.Second)
		})
	}
}

// lateNote has replicas 0 and 2 sync an entry, and holds back the keepers' note of
// it. Then 0 is cut off from its office, and 2 loses the entry. Nobody
// is elected before the given time.
func lateNote(t *testing.T, electFrom time.Duration) (g *group, deliver, mend func()) {
	g = newGroup(t, 1, 3)
	g.settle()
	g.Run(time.Second)
	rewind, late := backUp(g.machines[2]), true
	g.Drop = func(e world.Event) bool {
		return late && e.Message == host.KindKeeper && e.Machine == g.machines[0].ID ||
			raftMessage(e).GetType() == pb.MsgPreVote && g.Now() < electFrom
	}
	mend1 := g.cutOff(0, 1)
	g.propose(0, "late")
	g.Run(20 * time.Millisecond)
	mend2 := g.cutOff(0, 2)
	rewind()
	return g, func() { late = false }, func() { mend1(); mend2() }
}

func TestNoteThatComesAfterAnElectionIsRefused(t *testing.T) {
	g, deliver, mend := lateNote(t, 0)
	held := g.Drop // the successor gets no entry to the keepers before the late note comes
	g.Drop = func(e world.Event) bool { return held(e) || raftMessage(e).GetType() == pb.MsgApp }
	g.await("a successor", 2200*time.Millisecond, func() bool { return g.node(1).Status().Leader > 0 })
	deliver()
	g.Run(time.Second)
	g.Drop = nil
	mend()
	if g.settle(); g.isCommitted("late") {
		t.Error("a deposed leader has committed an entry")
	}
}

func TestNoteThatComesBeforeAnElectionStopsIt(t *testing.T) {
	g, deliver, mend := lateNote(t, 3*time.Second)
	g.Run(time.Second)
	if s := g.node(2).Status(); s.Ready || !strings.Contains(s.Waiting, "elect a leader") {
		t.Fatalf("replica 2 says %+v", s)
	}
	deliver()
	g.await("the commit", time.Second, func() bool { return g.isCommitted("late") })
	g.await("a successor that has fetched it", 10*time.Second, func() bool { return g.leader() > 0 })
	g.commit("next")
	mend()
	g.settle()
}

// The leader, which replica 2 cannot reach as it recovers, must not go on counting
// what 2 acknowledged before.
func TestMissingLeaderIsDeposed(t *testing.T) {
	g, _, mend := lateNote(t, 4*time.Second)
	g.Run(time.Second)
	mend()
	if g.settle(); g.node(0).Status().Term == 1 || len(g.errs) > 0 {
		t.Errorf("replica 0 says %+v; errors: %v", g.node(0).Status(), g.errs)
	}
}

// Only six keepers hear of an entry that replica 1 lacks. Replica 0 then dies,
// replica 2 loses the entry, and so do some of the six, while the others are away.
func TestKeepersThatForget(t *testing.T) {
	for name, c := range map[string]struct {
		forget func(g *group, rewind func(keepers ...int))
		away   int
		reason string // for a stall, or empty if the others are a reading and give the entry back
	}{
		"two are rewound":               {func(_ *group, rewind func(...int)) { rewind(0, 3) }, 1, ""},
		"and more away":                 {func(_ *group, rewind func(...int)) { rewind(0, 3) }, 3, "from more keepers"},
		"two of one office are rewound": {func(_ *group, rewind func(...int)) { rewind(0, 1) }, 1, ""},
		"and the other office is away":  {func(_ *group, rewind func(...int)) { rewind(0, 1) }, 3, "from more keepers"},
		"and so is their third":         {func(_ *group, rewind func(...int)) { rewind(0, 1) }, 4, "from more keepers"},
		"all are wiped": {func(g *group, _ func(...int)) {
			wipe(g.keepers[:6]...)
			cutPower(g.keepers[:6]...)
			start(g.keepers[:6]...)
		}, 0, "from more keepers"},
		"all are damaged": {func(g *group, _ func(...int)) {
			for _, m := range g.keepers[:6] {
				m.Kill()
				m.Disk.Flip(keeper.FileName(0), 8*700)
				m.Start()
			}
		}, 0, "from more keepers"},
		"all lose power": {func(g *group, _ func(...int)) {
			cutPower(g.keepers[:6]...)
			start(g.keepers[:6]...)
		}, 0, ""},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, 1, 3)
			g.commit("a", "b", "c")
			g.Run(time.Second)
			var rewinds []func()
			for _, m := range g.keepers {
				rewinds = append(rewinds, backUp(m))
			}
			rewind := backUp(g.machines[2])
			cutPower(g.keepers[6:]...)
			g.cutOff(0, 1)
			g.commit("saved")
			g.machines[0].CutPower()
			g.machines[2].Kill()
			c.forget(g, func(keepers ...int) {
				for _, i := range keepers {
					rewinds[i]()
				}
			})
			cutPower(g.keepers[6-c.away : 6]...)
			start(g.keepers[6:]...)
			rewind()
			if c.reason == "" {
				g.expectService(5 * time.Second)
			} else {
				g.expectStall(c.reason, 2)
			}
		})
	}
}

func TestKeeperAnswersOnlyAfterItsSync(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	g.Run(time.Second)
	g.machines[2].Kill()
	for _, m := range g.keepers {
		g.After(30*time.Second, m.Disk.Hang())
	}
	g.propose(0, "a")
	g.expectStall("keepers answer", 0)
	g.await("the commit", 11*time.Second, func() bool { return g.isCommitted("a") })
}

func TestTheAlarmNamesOnlyTheSilentKeepers(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	for _, m := range append(g.minorities()[1:], g.keepers[3], g.keepers[6], g.keepers[0]) {
		m.Kill()
	}
	g.keepBusy(5 * time.Second)
	want := "only 4 of the office's 9 keepers answer, and the silent ones are in the offices [M1 M2 TOP]. Have"
	if alarm := g.node(g.leader()).Status().Alarm; !strings.Contains(alarm, want) {
		t.Errorf("the alarm is %q, and lacks %q", alarm, want)
	}
}

func TestReplacedKeepersLearnFromAnIdleOffice(t *testing.T) {
	g := newGroup(t, 1, 3)
	restore := backUp(g.machines...)
	g.commit("saved")
	g.Run(time.Second)
	wipe(g.keepers...)
	g.Run(time.Second)
	restore()
	g.expectRebuild(time.Second)
}

func TestKeeperCannotInventAnEntry(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	liar, lies := g.keepers[0].ID, 0
	g.Drop = func(e world.Event) bool {
		if e.Machine != liar {
			return false
		}
		const termOfEntry = 10 + 2 + 57 + 2*73 // behind the header, the version, the flag and the claim
		lie := bytes.Clone(e.Body)
		lie[termOfEntry]++
		lies++
		g.After(0, func() { g.machines[e.Peer.Replica].Turn(func() { g.node(e.Peer.Replica).Outside(liar, lie) }) })
		return true
	}
	cutPower(g.machines...)
	start(g.machines...)
	if g.expectService(5 * time.Second); lies == 0 {
		t.Error("the keeper never lied")
	}
}

// newGroupNear returns a group whose keeper offices have just become slow, but for one and the next.
func newGroupNear(t *testing.T, nearest int) *group {
	g := newGroup(t, 1, 3)
	g.settle()
	for i, m := range g.keepers {
		if i/3 != nearest && i/3 != (nearest+1)%3 {
			m.Lag = time.Second
		}
	}
	return g
}

// The first entry may go to an office that has just become slow, and then to all.
func TestOfficeWaitsOnlyForItsTwoNearestKeeperOffices(t *testing.T) {
	for nearest := range 3 {
		g := newGroupNear(t, nearest)
		for n, limit := 0, 45*time.Millisecond; n < 500; n, limit = n+1, 9*time.Millisecond {
			g.propose(0, fmt.Sprint(n))
			g.await(fmt.Sprint("commit ", n), limit, func() bool { return g.isCommitted(fmt.Sprint(n)) })
		}
	}
}

// The restore follows the last commit at once.
func TestBusyOfficeIsRestored(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	var restore func()
	for i := range 400 {
		data := fmt.Sprint("entry ", i)
		restore = backUp(g.machines...)
		g.propose(0, data)
		g.await("the commit", 10*time.Millisecond, func() bool { return g.isCommitted(data) })
	}
	restore()
	g.expectRebuild(time.Second)
}

func TestTwinDoesNoHarmAndRaisesAnAlarm(t *testing.T) {
	for victim := range 3 {
		g := newGroup(t, uint64(victim), 3)
		g.commit("a")
		old := g.machines[victim].Disk.Image()
		g.commit("b")
		twin := g.machines[victim].Twin(old)
		g.keepBusy(10 * time.Second)
		terms, entries := len(g.leaders), len(g.committed)
		if g.keepBusy(10 * time.Second); len(g.leaders) != terms || len(g.committed) < entries+95 {
			t.Errorf("replica %d: %d entries in 10 s, and the leaders by term were %v", victim, len(g.committed)-entries, g.leaders)
		}
		if s := g.node(victim).Status(); !s.Aside || !strings.Contains(s.Waiting, "another machine") {
			t.Errorf("replica %d says %+v", victim, s)
		}
		if s := g.node((victim + 1) % 3).Status(); !strings.Contains(s.Alarm, fmt.Sprint("two machines have run as replica ", victim)) {
			t.Errorf("its peer says %+v", s)
		}
		twin.Kill()
		g.machines[victim].Kill()
		g.machines[victim].Start()
		g.settle()
	}
}

// Replica 2 sleeps while its twin acknowledges an entry, and its peers restart.
func TestProcessThatWakesBehindItsTwin(t *testing.T) {
	for _, twinLives := range []bool{true, false} {
		g := newGroup(t, 1, 3)
		g.settle()
		back := g.machines[2].Isolate()
		twin := g.machines[2].Twin(nil)
		g.commit("a")
		g.Run(time.Second)
		if !twinLives {
			twin.Kill()
		}
		cutPower(g.machines[:2]...)
		start(g.machines[:2]...)
		g.keepBusy(5 * time.Second)
		back()
		g.keepBusy(15 * time.Second)
		if twinLives && (!g.node(2).Superseded() || twin.Program().(*notebook).Superseded() || len(g.errs) > 0) {
			t.Errorf("the earlier says %+v, and the later %+v; errors: %v", g.node(2).Status(), statusOf(twin.Program()), g.errs)
		}
		if !twinLives {
			if len(g.errs) != 1 || !errors.Is(g.errs[0], replica.ErrOutdated) {
				t.Fatalf("the errors are %v", g.errs)
			}
			g.machines[2].Start()
			g.settle()
		}
	}
}

// However late its messages come, a dead process is not taken for a twin, even if its clock was ahead.
func TestRestartsRaiseNoAlarm(t *testing.T) {
	for seed := range uint64(40) {
		g := newGroup(t, seed%20, 3)
		g.Weather.Message.Rare, g.Weather.Message.Worst, g.Weather.Repeat = 0.3, 2*time.Second, 0.2
		for range 40 {
			g.Run(g.Between(0, 300*time.Millisecond))
			m := world.Pick(g.World, g.machines)
			if n := g.node(m.ID.Replica); n.Superseded() || strings.Contains(n.Status().Alarm, "two machines") {
				t.Fatalf("seed %d: %+v", seed, n.Status())
			}
			if m.Kill(); seed >= 20 && m.ID.Replica == 0 {
				m.Skew -= time.Minute
			}
			m.Start()
		}
	}
}

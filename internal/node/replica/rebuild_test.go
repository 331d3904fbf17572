package replica_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/chain"
	"referendum/internal/node/disklog"
	"referendum/internal/node/host"
	"referendum/internal/node/keeper"
	"referendum/internal/node/replica"
)

const awaitsReading = "waiting to hear that its disk is not old"

// keeperMessage returns the message to or from a keeper that an event holds, if it is of the given type.
func keeperMessage[T any](e world.Event) (message T, ok bool) {
	if e.Kind == world.Sent && (e.Message == host.KindKeeper || e.Message == host.KindCopy) {
		message, ok = must.Get(keeper.Decode(e.Body)).(T)
	}
	return message, ok
}

func isFetch(e world.Event) bool {
	_, is := keeperMessage[keeper.Fetch](e)
	return is
}

// losses each prepare one way for some machines to lose all that follows. The result does that, and starts them again.
var losses = map[string]func(g *group, machines []*world.Machine) (strike func()){
	"restored": func(_ *group, machines []*world.Machine) func() { return backUp(machines...) },
	"wiped":    func(_ *group, machines []*world.Machine) func() { return func() { wipe(machines...) } },
	"set up anew": func(g *group, machines []*world.Machine) func() {
		return func() {
			for _, m := range machines {
				m.Disk.Restore(nil)
				must.Do(replica.Init(m.Disk, g.manifest, m.ID))
			}
			start(machines...)
		}
	},
}

func TestOfficeThatHasLostItsLogWaitsForItsKeepersAndThenHasEveryEntry(t *testing.T) {
	for how, prepare := range losses {
		for _, c := range [][2]int{{2, 3}, {3, 3}, {3, 5}, {5, 5}} {
			t.Run(fmt.Sprint(c[0], " of ", c[1], " ", how), func(t *testing.T) {
				g := newGroup(t, 1, c[1])
				g.commit("a")
				strike := prepare(g, g.machines[:c[0]])
				g.machines[0].Kill()
				g.commit("in another term")
				g.machines[0].Start()
				g.settle()
				g.commit("saved")
				cutPower(slices.Concat(g.machines, g.keepers)...)
				strike()
				start(g.machines...)
				g.expectStall(awaitsReading, 0, 1, 2)
				start(g.keepers[:c[1]+1]...)
				g.expectStall(awaitsReading, 0, 1, 2)
				start(g.keepers...)
				g.expectRebuild(2 * time.Second)
			})
		}
	}
}

// Empty disks become an empty log only once a reading has shown that nothing ever counted.
func TestEmptyDisksMakeNoGroupWithoutAReading(t *testing.T) {
	g := newGroup(t, 1, 3)
	cutPower(g.keepers[3:]...)
	wipe(g.machines...)
	g.expectStall(awaitsReading, 0, 1, 2)
	start(g.keepers...)
	g.expectRebuild(2 * time.Second)
}

// Only the first keeper office holds the last entry. Everybody answers, and nobody knows of it.
// The others hold the entry before it, which shows the office that it has lost something.
func TestOfficeThatIsWipedWithAKeeperWaitsForOneOfTheirDisks(t *testing.T) {
	for how, prepare := range losses {
		for _, howTheKeeper := range []string{"wiped", "set up anew"} {
			t.Run(how+", and its keeper "+howTheKeeper, func(t *testing.T) {
				g := newGroup(t, 1, 3)
				g.commit("a")
				strike, strikeKeeper := prepare(g, g.machines), losses[howTheKeeper](g, g.keepers[:3])
				g.commit("b")
				g.Run(15 * time.Second)
				mend := g.commitAtFirstKeeper("saved")
				found := backUp(g.keepers[:3]...)
				strike()
				strikeKeeper()
				mend()
				g.Run(time.Second)
				g.restart()
				g.expectStall("have lost their copies", 0, 1, 2)
				found()
				g.expectRebuild(3 * time.Second)
			})
		}
	}
}

func TestWipedOfficeFetchesLargeEntriesOnce(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit(strings.Repeat("a", 3<<20), strings.Repeat("b", 3<<20), strings.Repeat("c", replica.MaxEntry), "d")
	fetched := 0
	g.Tap(func(e world.Event) {
		if e.Kind == world.Sent && e.Message == host.KindCopy && e.Peer == g.machines[0].ID {
			fetched += len(e.Body)
		}
	})
	wipe(g.machines...)
	g.await("replica 0", 2*time.Second, func() bool { return g.node(0).Status().Ready })
	if log := 6<<20 + replica.MaxEntry; fetched > log+log/100 {
		t.Errorf("%d bytes were fetched for %d", fetched, log)
	}
}

// The backup is from before the list that leaves out the keeper which is gone.
func TestRestoredOfficeLearnsFromItsCopyWhomItHasLeftOut(t *testing.T) {
	for how, prepare := range losses {
		t.Run(how, func(t *testing.T) {
			g := newGroup(t, 1, 3)
			g.commit("a")
			strike := prepare(g, g.machines[:2])
			cutPower(g.keepers[:3]...)
			g.keepBusy(6 * time.Second)
			cutPower(g.machines...)
			strike()
			g.expectService(10 * time.Second)
		})
	}
}

// tellOnlyOneKeeper leaves an entry that never counts with one keeper's replica. The office stays cut off from the others until mend.
func tellOnlyOneKeeper(t *testing.T) (g *group, only *world.Machine, mend func()) {
	g = newGroup(t, 1, 3)
	g.commit("saved")
	mend = g.sever(g.machines, g.keepers[1:])
	g.propose(0, "lost")
	g.Run(time.Second)
	return g, g.keepers[0], mend
}

// That keeper names the entry, and then dies or gives nothing.
func TestNoteThatNeverCountedHoldsUpNoRebuild(t *testing.T) {
	for _, dies := range []bool{true, false} {
		g, only, mend := tellOnlyOneKeeper(t)
		g.Drop = func(e world.Event) bool {
			if isFetch(e) && dies && only.Program() != nil {
				only.CutPower()
			}
			return isFetch(e) && e.Peer == only.ID
		}
		wipe(g.machines...)
		mend()
		if g.expectRebuild(8 * time.Second); g.isCommitted("lost") {
			t.Error("the entry was fetched after all")
		}
	}
}

// That keeper is further away than the others, so each start has its reading before it hears of the entry.
func TestRebuildWaitsForAFarKeeperThatStopsItsElections(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{48, 90, 135, 168, 239} {
		g, only, mend := tellOnlyOneKeeper(t)
		random := rand.New(rand.NewPCG(seed, 0))
		for _, m := range slices.Concat(g.machines, g.keepers) {
			m.Lag = time.Duration(random.IntN(20)) * time.Millisecond
		}
		only.Lag *= 6
		wipe(g.machines...)
		mend()
		g.expectRebuild(8 * time.Second)
	}
}

// That keeper lies: it names the entry to every candidate, and to no starting replica, which would try to fetch it.
func TestKeeperThatTellsOnlyCandidatesOfANoteStopsNoRebuild(t *testing.T) {
	g, only, mend := tellOnlyOneKeeper(t)
	for _, m := range g.keepers[1:] {
		m.Lag = 20 * time.Millisecond
	}
	g.Drop = func(e world.Event) bool {
		answer, _ := keeperMessage[keeper.Answer](e)
		return e.Machine == only.ID && answer.Report == nil
	}
	wipe(g.machines...)
	mend()
	g.expectRebuild(time.Minute)
}

// A keeper office has missed an election. The first that it hears of the term is the note of an entry that reaches no keeper.
func TestNoteWithoutItsEntriesHoldsUpNoRebuild(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	missed := g.keepers[:3]
	g.Drop = func(e world.Event) bool {
		return isFor(e, missed) || isFor(e, g.keepers) && len(e.Body) > len(largeEntry)
	}
	g.machines[0].Kill()
	g.machines[0].Start()
	g.commit("saved")
	g.propose(g.leader(), largeEntry)
	g.Run(200 * time.Millisecond)
	missed = nil
	g.Run(time.Second)
	wipe(g.machines...)
	g.Drop = nil
	g.expectRebuild(time.Minute)
}

// That keeper is heard just after what seemed the last piece, while a round of recovery still waits for a peer.
func TestRebuildGoesOnAfterALateNote(t *testing.T) {
	t.Parallel()
	g, only, mend := tellOnlyOneKeeper(t)
	wake, fetching := only.Pause(), false
	g.Tap(func(e world.Event) { fetching = fetching || isFetch(e) })
	wipe(g.machines...)
	mend()
	g.await("a fetch", time.Second, func() bool { return fetching })
	for _, m := range g.keepers[1:] {
		g.After(800*time.Millisecond, m.Pause())
	}
	g.After(900*time.Millisecond, wake)
	g.After(2*time.Second, g.machines[2].Pause())
	g.expectRebuild(8 * time.Second)
}

// The keepers that hold the last entry answer, and give nothing.
func TestRebuildNeverGivesUpAnEntryThatCounted(t *testing.T) {
	g, restore := onlyOneOfficeHears(t, false, 0)
	g.Drop = isFetch
	restore()
	for range 5 {
		g.expectStall("fetching its log from its keepers", 0, 1, 2)
	}
	g.Drop = nil
	g.expectRebuild(3 * time.Second)
}

// The same, where the third keeper of that office has only earlier entries.
func TestRebuildNeverGivesUpAnEntryThatAMajorityOfAnOfficeHolds(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	g.Run(15 * time.Second)
	restore, rejoin := backUp(g.machines...), g.sever(g.machines, g.keepers[2:3])
	mend := g.commitAtFirstKeeper("saved")
	g.Drop = isFetch
	restore()
	rejoin()
	mend()
	g.expectStall("fetching its log from its keepers", 0, 1, 2)
	g.Drop = nil
	g.expectRebuild(3 * time.Second)
}

func TestKeeperCannotChangeWhatItGivesBack(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("saved")
	g.Run(15 * time.Second)
	honest, lies := g.keepers[len(g.keepers)-1], 0
	g.Drop = func(e world.Event) bool {
		if _, isPiece := keeperMessage[keeper.Fetched](e); !isPiece || e.Machine == honest.ID {
			return false
		}
		lie := bytes.Clone(e.Body)
		lie[len(lie)-1-lies%20]++
		lies++
		g.After(0, func() { g.machines[e.Peer.Replica].Turn(func() { g.node(e.Peer.Replica).Outside(e.Machine, lie) }) })
		return true
	}
	wipe(g.machines...)
	if g.expectRebuild(20 * time.Second); lies == 0 {
		t.Error("no keeper lied")
	}
}

// A parent's secrets of version 1 have nothing in common, so a keeper can seal entries for it.
func TestKeeperCannotForgeTheLogOfAParentWithoutASharedSecret(t *testing.T) {
	f := newFederation(3, 3)
	top := f.Manifest.Top
	for i := range f.Secrets[top] {
		f.Secrets[top][i].Shared = [32]byte{}
	}
	groups, _ := startEveryOffice(t, world.New(1, federationtest.Opens), f)
	g, lies := groups[top], 0
	g.commit(strings.Repeat("a", 3<<20), strings.Repeat("b", 3<<20), "saved")
	g.Run(15 * time.Second)
	keys, honest := chain.NewKeys(f.Manifest, top, federation.Secrets{}), g.keepers[len(g.keepers)-1].ID.Office
	g.Drop = func(e world.Event) bool {
		fetched, _ := keeperMessage[keeper.Fetched](e)
		if len(fetched.Piece.Entries) == 0 || e.Machine.Office == honest {
			return false
		}
		const term = 9
		fetched.Piece.Entries = []keeper.Sealed{{Term: term, Bytes: keys.Seal(fetched.Piece.After, term, []byte("forged"))}}
		lies++
		g.After(0, func() {
			g.machines[e.Peer.Replica].Turn(func() { g.node(e.Peer.Replica).Outside(e.Machine, fetched.Encode()) })
		})
		return true
	}
	wipe(g.machines...)
	if g.expectRebuild(20 * time.Second); lies == 0 {
		t.Error("no keeper lied")
	}
}

// A keeper's replica holds a deposed leader's entry, and offers it in place of its successor's.
func TestAbandonedBranchReplacesNoEntryInARebuild(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	g.Run(time.Second)
	rewind := backUp(g.machines...)
	var abandoned keeper.Piece
	g.Drop = func(e world.Event) bool {
		tell, isTell := keeperMessage[keeper.Tell](e)
		if len(tell.Piece.Entries) > 0 {
			abandoned = tell.Piece
		}
		return isTell
	}
	g.propose(0, "abandoned")
	g.Run(100 * time.Millisecond)
	g.Drop = nil
	rewind()
	g.commit("saved")
	g.settle()
	restore := backUp(g.machines...) // before its effects are written
	g.commit("later")
	g.Drop = isFetch
	restore()
	g.Run(100 * time.Millisecond)
	g.machines[0].Turn(func() { g.node(0).Outside(g.keepers[0].ID, keeper.Fetched{Piece: abandoned}.Encode()) })
	if g.Run(time.Second); len(abandoned.Entries) == 0 || bytes.Contains(g.machines[0].Disk.Bytes(disklog.LogFile), []byte("abandoned")) {
		t.Error("the abandoned entry was not offered, or is in the log")
	}
	g.Drop = nil
	g.expectRebuild(3 * time.Second)
}

// New machines take the office's place on empty disks. The old ones still run, and reach each other and the keepers.
func TestReplacedMachinesThatStillRunDoNoHarm(t *testing.T) {
	for seed := range uint64(20) {
		g := newGroup(t, seed, 3)
		g.commit("a")
		g.Weather.Message.Max = 10 * time.Millisecond
		old, fresh := g.machines, g.Replace(g.machines)
		g.sever(old, fresh)
		g.keepBusy(time.Duration(seed%4) * time.Second) // with the voters who are still connected
		g.machines = fresh
		g.expectRebuild(10 * time.Second)

		for range 100 {
			for _, m := range old {
				m.Turn(func() { _ = m.Program().(*notebook).Propose([]byte("of the old")) }) // it may know that it no longer leads
			}
			g.Run(100 * time.Millisecond)
		}
		if g.machines = old; g.isCommitted("of the old") || !g.says("other machines have gone on as this office") {
			t.Fatalf("seed %d: an old machine says %+v", seed, g.node(0).Status())
		}
		g.machines = fresh
		terms, entries := len(g.leaders), len(g.committed)
		if g.keepBusy(10 * time.Second); len(g.committed) < entries+99 || len(g.leaders) > terms {
			t.Errorf("seed %d: %d entries in 10 s, and the leaders by term were %v", seed, len(g.committed)-entries, g.leaders)
		}
	}
}

// The new machines have read all keepers, and then do not reach those with their claim that the old leader writes to.
// If only two are replaced, the third runs on beside the new ones.
func TestReplacementLeadsOnlyOnceTheOldLeaderCanWriteNowhere(t *testing.T) {
	for _, c := range []struct{ keepers, replaced int }{{2, 3}, {3, 2}, {3, 3}, {4, 2}, {4, 3}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			g := newGroupIn(t, 1, withTwoToFourKeepers[c.keepers-2])
			g.commit("a")
			old, ofTheNew := g.machines[:c.replaced], 3*(c.keepers/2)
			fresh := slices.Concat(g.Replace(old), g.machines[c.replaced:])
			g.sever(old, slices.Concat(fresh, g.keepers[:ofTheNew]))
			g.Drop = func(e world.Event) bool { return raftMessage(e).GetType() == pb.MsgPreVote }
			g.Run(time.Second)
			g.Drop = func(e world.Event) bool {
				tell, isTell := keeperMessage[keeper.Tell](e)
				return isTell && tell.Note.IsClaim() && isFor(e, g.keepers[ofTheNew:])
			}
			g.Run(20 * time.Second)
			g.sever(fresh, g.keepers[ofTheNew:])
			g.Run(20 * time.Second)
			if c.keepers == 2 { // the old leader goes on with its one keeper
				g.leaveOut(g.keepers[0], old...)
			}
			g.commit("of the old") // the group checks that the new ones have not used its index
			if len(g.leaders) > 1 {
				t.Errorf("the leaders by term were %v", g.leaders)
			}
		})
	}
}

// The parent is set up anew with the office, and the keeper that has the log is late.
func TestKeeperThatWasSetUpAnewHidesNoLog(t *testing.T) {
	for _, how := range []string{"wiped", "set up anew"} {
		g := newGroupIn(t, 1, twoKeeperOffices)
		g.commit("saved")
		g.Run(15 * time.Second)
		mend := g.sever(g.machines, g.keepers[:3])
		losses["set up anew"](g, g.keepers[3:])()
		losses[how](g, g.machines)()
		g.expectStall(awaitsReading, 0, 1, 2)
		mend()
		g.expectStall("have lost their copies", 0, 1, 2)
		_, _ = g.order(g.keepers[3], g.machines...) // it is refused once that keeper is refilled
		g.expectRebuild(time.Second)
	}
}

// The keepers have never been told anything, as in a vote that release 0.5.0 began.
func TestTwoEmptyDisksWaitForTheThirdWhileNoKeeperHasAnEntry(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("saved")
	cutPower(g.machines...)
	losses["set up anew"](g, g.keepers)()
	wipe(g.machines[1:]...)
	g.expectStall("waiting for an answer from replicas [0]", 1, 2)
}

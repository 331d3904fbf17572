package replica_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/internal/node/keeper"
	"referendum/internal/timing"
)

const (
	backlogEntry = 100 << 10
	backlogBytes = 120 * backlogEntry
	// thinRate carries the backlog in 40 s, which is longer than a leader may stay behind a queue.
	thinRate = backlogBytes / 40
)

// leaveBehind has the log grow by backlogBytes, and gives all who are there the time to get it.
func (g *group) leaveBehind() {
	g.keepBusy(5 * time.Second)
	for n := range backlogBytes / backlogEntry {
		g.commit(fmt.Sprint(n, strings.Repeat(".", backlogEntry)))
	}
	g.Run(timing.KeeperLag + time.Second)
}

// thinUplink limits what a replica sends, and tells it of the queue as soundings would. Its router holds half a second.
func (g *group) thinUplink(m *world.Machine) *world.Line {
	line := g.Limit(thinRate, func(from, _ federation.ReplicaID) bool { return from == m.ID })
	var sent int
	var backlog time.Duration
	var sound func()
	sound = func() {
		backlog = max(backlog+time.Duration(line.Sent-sent)*time.Second/thinRate-timing.SoundingGap, 0)
		if sent = line.Sent; m.Program() != nil {
			setQueue(min(backlog, 500*time.Millisecond).Truncate(timing.ShortQueue), m)
			if backlog > 0 {
				m.Turn(m.Program().(*notebook).LineIsBusy)
			}
		}
		g.After(timing.SoundingGap, sound)
	}
	sound()
	return line
}

func setQueue(queue time.Duration, machines ...*world.Machine) {
	for _, m := range machines {
		m.Turn(func() { m.Program().(*notebook).Queued(queue) })
	}
}

// traffic is what has been sent since a count began.
type traffic struct{ messages, bytes int }

func (g *group) count(which func(world.Event) bool) *traffic {
	t := new(traffic)
	g.Tap(func(e world.Event) {
		if e.Kind == world.Sent && which(e) {
			t.messages, t.bytes = t.messages+1, t.bytes+len(e.Body)
		}
	})
	return t
}

func (g *group) countBulkTo(machines ...*world.Machine) *traffic {
	return g.count(func(e world.Event) bool {
		return (e.Message == host.KindCopy || e.Message == host.KindLog) && isFor(e, machines)
	})
}

// awaitBacklog runs in steps, since a look at a disk costs more than a turn.
func (g *group) awaitBacklog(limit time.Duration, machines ...*world.Machine) (took time.Duration) {
	g.t.Helper()
	last, began := g.committed[len(g.committed)-1], g.Now()
	sealed, _ := g.node(g.leader()).SealedEntry(last.Index)
	lacksIt := func(m *world.Machine) bool {
		if m.ID.Office == g.office {
			return m.Program().(*notebook).applied < int(last.Index)
		}
		return !bytes.Contains(m.Disk.Bytes(keeper.FileName(g.office)), sealed)
	}
	for slices.ContainsFunc(machines, lacksIt) {
		if g.Run(max(limit/20, 10*time.Millisecond)); g.Now()-began > limit {
			g.t.Fatalf("after %v some still lack entries, and the leaders by term were %v", limit, g.leaders)
		}
	}
	return g.Now() - began
}

// absences each take some machines away, and return those and the way to bring them back.
var absences = map[string]func(g *group) (away []*world.Machine, bringBack func()){
	"a keeper office that was off": func(g *group) ([]*world.Machine, func()) {
		cutPower(g.keepers[:3]...)
		return g.keepers[:3], func() { start(g.keepers[:3]...) }
	},
	"a follower that was off": func(g *group) ([]*world.Machine, func()) {
		cutPower(g.machines[2])
		return g.machines[2:], func() { start(g.machines[2]) }
	},
	"a follower that was cut off": func(g *group) ([]*world.Machine, func()) {
		mend := g.cutOff(2, 0, 1)
		g.machines[0].Turn(func() { g.node(0).Replica.LinkDown(2) })
		return g.machines[2:], mend
	},
}

// eachAbsence runs a test once those who were away are back, and lack the backlog.
func eachAbsence(t *testing.T, beforeReturn func(g *group), test func(t *testing.T, g *group, away []*world.Machine)) {
	for name, leave := range absences {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := newGroup(t, 1, 3)
			if *trace {
				g.Trace(t.Output())
			}
			g.settle()
			away, bringBack := leave(g)
			g.leaveBehind()
			beforeReturn(g)
			bringBack()
			test(t, g, away)
		})
	}
}

func TestRefillOverAThinUplinkUnseatsNoLeader(t *testing.T) {
	thin := func(g *group) { g.thinUplink(g.machines[0]) }
	eachAbsence(t, thin, func(t *testing.T, g *group, away []*world.Machine) {
		sent := g.count(func(e world.Event) bool { return e.Machine.Office == g.office && isFor(e, away) })
		took := g.awaitBacklog(100*time.Second, away...)
		if t.Logf("%v, %+v", took, *sent); len(g.leaders) > 1 || sent.bytes > backlogBytes*3/2 {
			t.Errorf("it took %d bytes, and the leaders by term were %v", sent.bytes, g.leaders)
		}
	})
}

func TestRefillOnAFreeLinkIsNotHeldBack(t *testing.T) {
	eachAbsence(t, func(*group) {}, func(t *testing.T, g *group, away []*world.Machine) {
		t.Log(g.awaitBacklog(time.Second, away...))
	})
}

// Dozens of refills begin together when a machine returns, and no sounding has shown their queue yet.
func TestRefillOfACopySendsLittleUntilItsPiecesArrivePromptly(t *testing.T) {
	groups, _ := startEveryOffice(t, world.New(1, federationtest.Opens), federations[3])
	g := groups[0]
	away := g.keepers[0]
	cutPower(away)
	g.leaveBehind()
	line := g.Limit(thinRate, func(_, to federation.ReplicaID) bool { return to == away.ID })
	start(away)
	const unsounded = 2 * time.Second
	if g.Run(unsounded); time.Duration(line.Sent)*time.Second/thinRate > unsounded+time.Second {
		t.Errorf("it was sent %d bytes in %v, on a line for %d a second", line.Sent, unsounded, thinRate)
	}
	g.awaitBacklog(time.Minute, away)
}

func TestRefillGivesWayToAQueueAtEitherEnd(t *testing.T) {
	for _, end := range []string{"sender", "receiver"} {
		t.Run(end, func(t *testing.T) {
			eachAbsence(t, func(*group) {}, func(t *testing.T, g *group, away []*world.Machine) {
				queued, sent := away, g.countBulkTo(away[0])
				if end == "sender" {
					queued = g.machines[:2]
				}
				setQueue(timing.ShortQueue, queued...)
				g.Run(10 * time.Second)
				early := sent.bytes
				g.Run(time.Minute)
				late := sent.bytes - early
				if t.Log(early, late); early > 2<<20 || late == 0 || late > 9*backlogEntry {
					t.Errorf("it was sent %d bytes in 10 s, and %d in the next minute", early, late)
				}
				setQueue(0, queued...)
				t.Log(g.awaitBacklog(20*time.Second, away...))
			})
		})
	}
}

// No keeper passes a piece on behind a queue, so each copy crosses the leader's link by itself.
func TestBehindAQueueOnlyAQuorumOfKeepersIsKeptUpToDate(t *testing.T) {
	const entries, quorum = 40, 10 // four majorities, and one for slack
	g := newGroupIn(t, 1, newFederation(6, 3))
	g.keepBusy(5 * time.Second)
	everybody := slices.Concat(g.machines, g.keepers)
	setQueue(timing.ShortQueue, everybody...)
	sent := g.count(func(e world.Event) bool { return e.Machine.Office == g.office && e.Peer.Office != g.office })
	for n := range entries {
		g.commit(fmt.Sprint(n, strings.Repeat(".", backlogEntry)))
		g.Run(timing.Tick)
	}
	if g.Run(timing.KeeperLag); sent.bytes > (quorum+2)*entries*backlogEntry {
		t.Errorf("the log left the office %.1f times", float64(sent.bytes)/entries/backlogEntry)
	}
	for office := range 2 { // one after the other, so that spares must take their places
		cutPower(g.keepers[3*office : 3*office+3]...)
		g.commit(fmt.Sprint("without ", office))
	}
	setQueue(0, slices.Concat(g.machines, g.keepers[6:])...)
	g.awaitBacklog(2*timing.KeeperLag, g.keepers[6:]...)
}

func TestBehindAQueueNoEntryWaitsForASpareBecauseOneKeeperFails(t *testing.T) {
	g := newGroupIn(t, 1, newFederation(6, 3))
	g.keepBusy(5 * time.Second)
	setQueue(timing.ShortQueue, slices.Concat(g.machines, g.keepers)...)
	sent := map[*world.Machine]*traffic{}
	for _, m := range g.keepers {
		sent[m] = g.countBulkTo(m)
	}
	g.leaveBehind()
	spares := slices.DeleteFunc(slices.Clone(g.keepers), func(m *world.Machine) bool { return sent[m].bytes >= backlogBytes })
	g.Limit(thinRate, func(_, to federation.ReplicaID) bool {
		return slices.ContainsFunc(spares, func(m *world.Machine) bool { return m.ID == to })
	})
	cutPower(slices.MaxFunc(g.keepers, func(a, b *world.Machine) int { return sent[a].bytes - sent[b].bytes }))
	g.propose(0, "live")
	g.await("the entry", timing.KeeperLag/2, func() bool { return g.isCommitted("live") })
}

// Another of the same kind fails, so that nothing counts until the refill has ended.
func TestRefillThatTheOfficeNeedsWaitsForNoQueue(t *testing.T) {
	eachAbsence(t, func(*group) {}, func(_ *testing.T, g *group, away []*world.Machine) {
		if len(away) > 1 { // the office has left those out, and could not take them back without the others. It needs emptied ones
			g.awaitBacklog(time.Second, away...)
			g.keepBusy(5 * time.Second)
			wipe(away...)
		}
		setQueue(timing.ShortQueue, slices.Concat(g.machines, away)...)
		if g.Run(2 * time.Second); len(away) == 1 {
			cutPower(g.machines[1])
		} else {
			cutPower(g.keepers[6:]...)
		}
		g.commit("needs it")
	})
}

// Two of three keeper offices, of which one lacks a replica, hold an entry only if all of the office's replicas have signed it.
func TestRefillOfAReplicaThatTooFewKeepersMakeNeededWaitsForNoQueue(t *testing.T) {
	for _, absence := range []string{"a follower that was off", "a follower that was cut off"} {
		t.Run(absence, func(t *testing.T) {
			g := newGroup(t, 1, 3)
			g.settle()
			cutPower(g.keepers[0])
			_, bringBack := absences[absence](g)
			g.leaveBehind()
			bringBack()
			setQueue(timing.ShortQueue, g.machines...)
			g.Run(2 * time.Second)
			cutPower(g.keepers[3:6]...)
			g.commit("needs it")
		})
	}
}

func TestNeededRefillOverAThinUplinkUnseatsNoLeader(t *testing.T) {
	g := newGroupIn(t, 1, newFederation(2, 3))
	g.leaveBehind()
	g.thinUplink(g.machines[0])
	wipe(g.keepers[3:]...)
	g.propose(0, "needs it")
	g.await("the entry", 100*time.Second, func() bool { return g.isCommitted("needs it") })
	if len(g.leaders) > 1 {
		t.Errorf("the leaders by term were %v", g.leaders)
	}
}

func TestRefillGoesOnAfterAnElectionAndAfterTheKeepersRestart(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	away := g.keepers[:1]
	cutPower(away...)
	g.leaveBehind()
	g.Limit(thinRate, func(_, to federation.ReplicaID) bool { return to == away[0].ID })
	start(away...)
	for round := range 6 { // none of which is long enough for half of it
		if g.Run(15 * time.Second); round%3 == 1 {
			cutPower(away...)
			start(away...)
		} else {
			leader := g.machines[g.awaitLeader()]
			leader.Kill()
			g.After(time.Second, leader.Start)
		}
	}
	g.awaitLeader()
	g.awaitBacklog(10*time.Second, away...)
}

func TestKeeperIsRefilledFromOneSource(t *testing.T) {
	groups, _ := startEveryOffice(t, world.New(1, federationtest.Opens), federations[3])
	g := groups[0]
	g.leaveBehind()
	emptied := g.keepers[0]
	line := g.Limit(8*thinRate, func(_, to federation.ReplicaID) bool { return to == emptied.ID })
	wipe(emptied)
	took := g.awaitBacklog(20*time.Second, emptied)
	if t.Log(took, line.Sent); line.Sent > backlogBytes*3/2 {
		t.Errorf("it was sent %d bytes for %d", line.Sent, backlogBytes)
	}
}

func TestRecoveryWaitsBehindNoRefill(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	g.Drop = func(e world.Event) bool { return e.Message == host.KindLog }
	g.machines[2].Kill()
	g.machines[2].Start()
	g.await("its recovery", time.Second, func() bool { return g.node(2).Status().Ready })
}

func TestReplicaBehindAQueueRepeatsItselfEverMoreSeldom(t *testing.T) {
	for name, stall := range map[string]func(g *group){
		"a recovery": func(g *group) {
			cutPower(g.machines...)
			g.machines[0].Start()
		},
		"a leader": func(g *group) { g.propose(0, "waits") },
	} {
		g := newGroup(t, 1, 3)
		g.settle()
		cutPower(g.keepers...)
		stall(g)
		setQueue(timing.ShortQueue, g.machines[0])
		g.Run(15 * time.Second)
		sent := g.count(func(e world.Event) bool {
			return e.Machine == g.machines[0].ID && (e.Peer.Office != g.office || g.node(e.Peer.Replica) == nil)
		})
		const span = 4 * timing.RetimeQueue
		if g.Run(span); sent.messages > 2*(len(g.keepers)+2)*int(span/timing.RetimeQueue) {
			t.Errorf("%s sent %d messages in %v", name, sent.messages, span)
		}
	}
}

func TestQueueOfAnEarlierRefillHoldsNoLaterOneBack(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	setQueue(timing.ShortQueue, g.machines[0])
	away, bringBack := absences["a follower that was cut off"](g)
	g.commit("a little")
	bringBack()
	g.awaitBacklog(5*time.Second, away...)
	setQueue(0, g.machines[0])
	away, bringBack = absences["a follower that was cut off"](g)
	g.leaveBehind()
	bringBack()
	g.awaitBacklog(time.Second, away...)
}

// It has lacked its keepers, so it is no successor for a leader behind a queue. But it has no queue itself.
func TestLeaderThatWasCutOffIsRefilledAtOnce(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	mend := g.machines[0].Isolate()
	g.propose(0, "never counts")
	g.await("a successor", 5*time.Second, func() bool { return g.leader() > 0 })
	g.leaveBehind()
	mend()
	g.awaitBacklog(3*time.Second, g.machines[0])
}

// Until its first entry counts, a leader's last note is its claim, which every follower seems to have reached.
func TestNewLeaderHoldsBackNoFollowerThatItNeeds(t *testing.T) {
	g := newGroup(t, 1, 5)
	g.settle()
	mend := g.sever(g.machines[3:], g.machines[:3])
	g.leaveBehind()
	setQueue(timing.ShortQueue, g.machines[3:]...)
	g.machines[0].Kill()
	mend()
	g.await("a successor's entry", 10*time.Second, func() bool { return g.leader() > 0 })
}

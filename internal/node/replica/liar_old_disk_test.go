package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"referendum/federation/federationtest"
	"referendum/internal/base/smallset"
	"referendum/internal/lab/known"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/chain"
	"referendum/internal/node/host"
	"referendum/internal/node/keeping"
	"referendum/internal/timing"
	"referendum/wire"
)

// Replica 0 lies, and one of its peers is restored. journal/liar-beside-an-old-disk.md says what would make the marked tests pass.

// hideAnEntry has the liar save an entry with replica 2 and the far keepers. Those keepers then fail, and replica 2 is put back to before
// the entry. It returns the log's end as both honest replicas now have it.
func (l *forger) hideAnEntry(far []*world.Machine) chain.Head {
	rewind, base := backUp(l.machines[2]), l.turn()
	if l.press(l.write(base, "hidden"), 2, far); !l.isCommitted("hidden") {
		l.t.Fatal("the first entry has not counted")
	}
	cutPower(far...)
	rewind()
	l.Run(200 * time.Millisecond)
	return base
}

// saveWithAll has both followers and the near keepers take an entry behind another.
func (l *forger) saveWithAll(prev chain.Head, near []*world.Machine) {
	next := l.write(prev, "in its place")
	l.show(next, 2)
	l.press(next, 1, near)
}

// An office that lacks a replica saves an entry at its parent and one more of four keepers. The liar has only left that replica out.
func TestLiarForksNothingBetweenTheHalvesOfFourKeepers(t *testing.T) {
	l := newForger(t, 1, fourKeeperOffices)
	l.saveWithAll(l.hideAnEntry(l.keepers[6:]), l.keepers[:6])
}

// This is that run without a liar, and without the first entry. So the rule that stops the fork stops this office too.
func TestOfficeWaitsWithHalfOfFourKeepersThatLacksTheParent(t *testing.T) {
	g := newGroupIn(t, 1, fourKeeperOffices)
	g.commit("a")
	g.Run(time.Second)
	cutPower(slices.Concat(g.keepers[6:], g.machines[2:])...)
	g.machines[2].Start()
	g.Run(200 * time.Millisecond)
	g.propose(0, "in its place")
	g.expectStall("referendum leave-out", 0)
	g.leaveOutAll(g.keepers[6:], g.machines...)
	g.expectService(time.Second)
}

// The liar tells replica 1 that an entry counts which no keeper has. To replica 2 and the keepers, the rest is a restart while a peer is down.
func TestLiarForksNothingThatNoKeeperHas(t *testing.T) {
	for _, f := range withTwoToFourKeepers {
		l := newForger(t, 1, f)
		rewind, base := backUp(l.machines[2]), l.turn()
		l.saveAt(base, nil)
		l.machines[1].Isolate()
		rewind()
		l.Run(2 * time.Second)
		if l.press(l.write(l.usurp(base, l.keepers, 2), "in its place"), 2, l.keepers); l.isCommitted("saved") {
			t.Errorf("with %d keepers, an entry has counted that none of them has", len(l.keepers)/3)
		}
	}
}

// The liar gives each of two keepers its own entry, and a follower is restored in between.
func TestLiarForksNothingBetweenTwoKeepers(t *testing.T) {
	l := newForger(t, 1, twoKeeperOffices)
	l.sever(l.machines[1:], l.keepers)
	for restored, keepers := range [][]*world.Machine{l.keepers[:3], l.keepers[3:]} {
		base := l.heads[slices.IndexFunc(l.heads, func(h chain.Head) bool { return string(l.links[h].data) == "a" })]
		l.turn()
		rewinds := []func(){backUp(l.machines[1]), backUp(l.machines[2])}
		next := l.write(base, fmt.Sprint("entry ", restored))
		l.show(next, 1, 2)
		l.press(next, 1+restored, keepers)
		rewinds[0]()
		rewinds[1]()
		l.Run(time.Second)
	}
	if len(l.committed) > founding+1 {
		t.Error("an entry has counted at one of two keepers")
	}
}

// The liar goes on with the near keepers as if the officials had given up the others.
func TestLiarCannotPretendToHaveAnOrder(t *testing.T) {
	for keepers, near := range map[int]int{3: 1, 6: 2} {
		for _, isElected := range []bool{false, true} {
			t.Run(fmt.Sprint(keepers, " keepers, in a new term: ", isElected), func(t *testing.T) {
				l := newForger(t, 1, newFederation(keepers, 3))
				end := l.hideAnEntry(l.keepers[3*near:])
				takers := l.keepers[:3*near]
				if isElected { // after that the far keepers may come back, since a later term replaces what they have
					end, takers = l.usurp(end, takers, 1, 2), l.keepers
					l.sever(l.machines[1:], takers)
					start(takers[3*near:]...)
				}
				l.saveWithAll(end, takers)
			})
		}
	}
}

// The liar leaves its peers with a longer chain than the one that has counted. One of them then stands, with the liar's vote and waiver.
func TestLiarCannotGiveAnHonestLeaderAnOrder(t *testing.T) {
	for _, keepers := range []int{1, 3, 6} {
		t.Run(fmt.Sprint(keepers, " keepers"), func(t *testing.T) {
			l := newForger(t, 1, newFederation(keepers, 3))
			mend := l.sever(l.machines[1:], l.keepers)
			l.show(l.write(l.hideAnEntry(l.keepers), "in its place", "more"), 1, 2)
			mend()
			start(l.keepers...)
			l.followWithWaivers(15 * time.Second)
		})
	}
}

// followWithWaivers lets the liar's real process vote and follow again. Meanwhile the liar keeps telling both peers that it has an order.
func (l *forger) followWithWaivers(d time.Duration) {
	l.Drop = nil
	cutPower(l.machines[0])
	start(l.machines[0])
	for range d / answerTime {
		waiver := keeping.SignWaiver(l.signer, keeping.ClaimOf(l.term), everyOffice)
		for _, to := range l.machines[1:] {
			body := slices.Concat(l.headers[to.ID.Replica], wire.AppendU64(nil, l.term), waiver.Append(nil))
			body[1] = kindWaiver
			l.deliver(to, host.KindReplica, body)
		}
		l.Run(answerTime)
	}
}

func TestOrderMustReachTheLeaderAndOnePeer(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	cutPower(g.keepers[6:]...)
	g.keepBusy(5 * time.Second)
	cutPower(g.keepers[3:]...)
	g.propose(0, "b")
	if done, err := g.order(g.keepers[3], g.machines[0]); done || err != nil {
		t.Fatalf("the order has had an effect at the leader alone; error: %v", err)
	}
	g.expectStall("referendum leave-out", 0)
	g.leaveOut(g.keepers[3], g.machines[:2]...)
	g.expectService(time.Second)
}

// The officials' command has ended by the time that a waiver gets through.
func TestLostWaiverStallsNoOrder(t *testing.T) {
	g := newGroupIn(t, 1, twoKeeperOffices)
	g.commit("a")
	cutPower(g.keepers[3:]...)
	g.propose(0, "b")
	g.Drop = isWaiver
	if done, err := g.order(g.keepers[3], g.machines...); done || err != nil || g.isCommitted("b") {
		t.Fatalf("the order has had an effect without a waiver; error: %v", err)
	}
	g.Drop = nil
	g.await("the commit", 2*time.Second, func() bool { return g.isCommitted("b") })
}

const kindWaiver = 14

func isWaiver(e world.Event) bool { return e.Message == host.KindReplica && e.Body[1] == kindWaiver }

// Either half of the four that are left may be the office's own operator's.
func TestHalfOfFourKeepersThatAreLeftOfSixNeedsOrders(t *testing.T) {
	for _, first := range []int{6, 12} {
		g := newGroupIn(t, 1, sixKeepers)
		g.commit("a")
		cutPower(g.keepers[:6]...)
		g.keepBusy(5 * time.Second)
		gone := g.keepers[first:][:6]
		cutPower(gone...)
		g.propose(0, "b")
		g.expectStall("referendum leave-out", 0)
		if done, err := g.order(gone[0], g.machines...); done || err != nil || g.isCommitted("b") {
			t.Fatalf("an order has excused a keeper that it does not name; error: %v", err)
		}
		g.leaveOut(gone[3], g.machines...)
		g.expectService(time.Second)
	}
}

// The order gives up a keeper that never had the first entry. The two that do have it are at work, and nobody asks them.
func TestLiarForksNothingUnderAnOrderForAnotherKeeper(t *testing.T) {
	l := newForger(t, 1, federations[3])
	cutPower(l.keepers[6:]...)
	l.sever(l.machines[1:], l.keepers)
	rewind, base := backUp(l.machines[2]), l.turn()
	if l.press(l.write(base, "hidden"), 2, l.keepers[:6]); !l.isCommitted("hidden") {
		t.Fatal("the first entry has not counted")
	}
	rewind()
	l.Run(200 * time.Millisecond)
	l.machines[1].Turn(func() { _, _ = l.node(1).LeaveOut(l.keepers[6].ID.Office, l.node(1).Occasion(), false) })
	l.Run(answerTime)
	l.saveWithAll(base, nil)
}

// orderAtReplica1 gives that follower the order to leave out a machine's office, and time to find out who else is silent.
func (l *forger) orderAtReplica1(keeper *world.Machine) {
	l.machines[1].Turn(func() { _, _ = l.node(1).LeaveOut(keeper.ID.Office, l.node(1).Occasion(), false) })
	l.idle(2 * timing.LeaveOutOffice)
}

// idle keeps the liar in the lead for a while. Its real process would step down.
func (l *forger) idle(d time.Duration) {
	defer l.machines[0].Pause()()
	for end := l.Now() + d; l.Now() < end; l.Run(answerTime) {
		l.send(1, &pb.Message{Type: pb.MsgHeartbeat.Enum(), Term: new(l.term)})
		l.send(2, &pb.Message{Type: pb.MsgHeartbeat.Enum(), Term: new(l.term)})
	}
}

// The order gives up one of the two keepers that have the first entry. The other answers the follower who has the order.
func TestLiarForksNothingThatAKeeperInReachHas(t *testing.T) {
	for _, isElected := range []bool{false, true} {
		t.Run(fmt.Sprint("in a new term: ", isElected), func(t *testing.T) {
			l := newForger(t, 1, federations[3])
			l.sever(l.machines[2:], l.keepers)
			end, takers := l.hideAnEntry(l.keepers[3:]), l.keepers[:3]
			start(l.keepers[3:6]...)
			if l.orderAtReplica1(l.keepers[6]); isElected {
				end, takers = l.usurp(end, takers, 1, 2), l.keepers
			}
			l.saveWithAll(end, takers)
		})
	}
}

// Orders name two keepers. The liar leaves out neither, and goes on in the same term when that follower has restarted, and has no orders.
func TestWaiverHoldsForNoLaterEntry(t *testing.T) {
	l := newForger(t, 1, federations[3])
	l.sever(l.machines[2:], l.keepers)
	cutPower(l.keepers[3:]...)
	l.turn()
	l.orderAtReplica1(l.keepers[3])
	l.orderAtReplica1(l.keepers[6])
	l.sever(l.machines[1:2], l.keepers)
	start(l.keepers[3:]...)
	l.idle(2 * timing.Heartbeat)
	l.machines[1].Kill()
	l.machines[1].Start()
	l.Run(200 * time.Millisecond)
	l.saveWithAll(l.hideAnEntry(l.keepers[3:]), l.keepers[:3])
}

// An entry counts by order at the last keeper. The two that were given up come back, and the restored follower knows of no order.
func TestLiarForksNothingWithKeepersThatAnOrderHasGivenUp(t *testing.T) {
	known.Bug(t, "liar-beside-an-old-disk", "which was \"by order\"")
	l := newForger(t, 1, federations[3])
	cutPower(l.keepers[3:]...)
	rewind, base := backUp(l.machines[2]), l.turn()
	l.orderAtReplica1(l.keepers[3])
	l.orderAtReplica1(l.keepers[6])
	saved := l.write(base, "by order")
	l.show(saved, 2)
	rewind()
	l.Run(200 * time.Millisecond)
	l.press(saved, 1, l.keepers[:3])
	start(l.keepers[3:]...)
	l.Run(answerTime)
	l.press(l.write(base, "in its place"), 2, l.keepers[3:])
}

// The order names one of the two keepers that have the first entry. The other runs, and has only just lost its link to that follower.
func TestLiarForksNothingThatABrieflySilentKeeperHas(t *testing.T) {
	l := newForger(t, 1, federations[3])
	l.sever(l.machines[2:], l.keepers)
	end := l.hideAnEntry(l.keepers[3:])
	start(l.keepers[3:6]...)
	l.sever(l.machines[1:2], l.keepers[3:6])
	l.machines[1].Turn(func() { _, _ = l.node(1).LeaveOut(l.keepers[6].ID.Office, l.node(1).Occasion(), false) })
	l.idle(timing.PeerDoubt + timing.Heartbeat)
	l.saveWithAll(end, l.keepers[:3])
}

// Two majorities of the only keeper office share one replica. That is restored, and signs a report before it has heard its peers.
func TestLiarForksNothingBesideAKeeperOnAnOldDisk(t *testing.T) {
	known.Bug(t, "liar-beside-an-old-disk", "which was \"saved\"")
	l := newForger(t, 1, newFederation(1, 3))
	rewind, base := backUp(l.keepers[1]), l.turn()
	l.press(l.write(base, "saved"), 1, l.keepers[:2])
	rewind()
	l.Run(200 * time.Millisecond)
	l.press(l.write(base, "other"), 2, l.keepers[1:])
}

// Earlier releases stored mandates without the keepers' reports, so under their manifests a liar might write one too.
func TestLiarForksNothingByAMandateWithoutReports(t *testing.T) {
	for _, c := range []struct{ version, towns int }{{5, 3}, {6, 2}, {6, 5}, {7, 2}, {7, 3}, {7, 5}} {
		t.Run(fmt.Sprintf("manifest %d with %d towns", c.version, c.towns), func(t *testing.T) {
			l := newForger(t, 1, newOlderFederation(c.towns, c.version))
			l.sever(l.machines[1:], l.keepers)
			first := l.usurp(l.hideAnEntry(l.keepers), nil, 1, 2)
			start(l.keepers...)
			l.Run(time.Second)
			l.saveWithAll(first, l.keepers)
		})
	}
}

// The liar has kept the votes that it won before an upgrade. In that term its lists would need no reports.
func TestLiarMakesNothingCountInATermOfAnEarlierRelease(t *testing.T) {
	f := newOlderFederation(2, 6)
	l := newForger(t, 1, f)
	base := l.turn()
	term := l.usurp(base, l.keepers, 1, 2).Term
	var mandate keeping.Mandate
	for replica := range l.machines {
		body := chain.Head{}.Append(base.Append(wire.AppendU8(wire.AppendU64(nil, term), 0)))
		mandate.Votes = append(mandate.Votes, keeping.Vote{Replica: replica, End: base, IsEarly: true, Signature: f.Signer(0, replica).Sign("leader vote", body)})
	}
	if l.saveWithAll(l.add(base, term, mandate.Entry()), l.keepers); l.isCommitted("in its place") {
		t.Error("an entry has counted")
	}
}

// Every replica has voted for the liar, and only the first keeper backs it. Nobody has an order.
func TestLiarCannotWaiveReportsInItsOwnMandate(t *testing.T) {
	for signer := range 2 {
		t.Run(fmt.Sprint("in the name of replica ", signer), func(t *testing.T) {
			l := newForger(t, 1, federations[3])
			end := l.hideAnEntry(l.keepers[3:])
			first := l.usurp(end, l.keepers[:3], 1, 2)
			waiver := keeping.SignWaiver(l.signer, keeping.ClaimOf(first.Term), everyOffice)
			waiver.Replica = signer
			l.sever(l.machines[1:], l.keepers)
			start(l.keepers[3:]...)
			l.saveWithAll(l.add(end, first.Term, waiver.Append(slices.Clone(l.links[first].data))), l.keepers)
		})
	}
}

// As in [TestLiarCannotGiveAnHonestLeaderAnOrder], but one keeper lacks the entry, and so backs the longer chain.
func TestLiarCannotGiveAnHonestLeaderAnOrderForSomeKeepers(t *testing.T) {
	l := newForger(t, 1, federations[3])
	mend := l.sever(l.machines[1:], l.keepers)
	l.show(l.write(l.hideAnEntry(l.keepers[3:]), "in its place", "more"), 1, 2)
	mend()
	start(l.keepers[3:]...)
	l.followWithWaivers(15 * time.Second)
}

// The liar leaves replica 1 and the first keeper with one entry, and replica 2 and the second keeper with another. It then fails, and
// the others restart. No disk is old, so the office must go on. It would see the same if either entry had counted before a restore.
func TestOfficeGoesOnAfterALiarHasSplitTwoKeepers(t *testing.T) {
	l := newForger(t, 1, twoKeeperOffices)
	base := l.turn()
	give := func(follower int, more ...string) {
		l.press(l.write(l.write(base, fmt.Sprint("of replica ", follower)), more...), follower, l.keepers[3*follower-3:3*follower])
	}
	give(2)
	give(1, "more")
	give(2, "more")
	cutPower(l.machines...)
	start(l.machines[1:]...)
	l.expectHonestService()
}

// TestStormWithALiarBesideOldDisks puts either follower back at any time. The group checks that no two replicas apply different entries.
func TestStormWithALiarBesideOldDisks(t *testing.T) {
	seeds.Each(t, lieBesideOldDisks(newFederation(1, 3), twoKeeperOffices, federations[3], fourKeeperOffices, sixKeepers))
}

func lieBesideOldDisks(federations ...*federationtest.Federation) func(*testing.T, uint64) {
	return func(t *testing.T, seed uint64) {
		l := newForger(t, seed, federations[seed%uint64(len(federations))])
		l.turn()
		if l.Chance(0.8) { // or else a restored follower soon hears of what it has lost
			l.sever(l.machines[1:], l.keepers)
		}
		for n := range 5 {
			restored, end := 1+l.Rand.IntN(2), l.heads[slices.IndexFunc(l.heads, l.isLastCounted)]
			rewind := backUp(l.machines[restored])
			peers := [][]int{{restored}, {3 - restored, restored}, {restored, 3 - restored}}
			l.lieBehind(end, fmt.Sprint("entry ", n), world.Pick(l.World, peers))
			rewind()
			l.Run(l.Between(50*time.Millisecond, 300*time.Millisecond))
			l.lieBehind(end, fmt.Sprint("other ", n), world.Pick(l.World, peers))
		}
	}
}

// TestStormWithALiarUnderAnOrder has replica 1 hold an order for one keeper, which may be at work all the same. The liar writes no list, since
// a list could leave so few keepers that the named one makes a proof by itself.
func TestStormWithALiarUnderAnOrder(t *testing.T) {
	federations := []*federationtest.Federation{federations[3], fourKeeperOffices, sixKeepers}
	shareOfSeeds(3).Each(t, func(t *testing.T, seed uint64) {
		l := newForger(t, seed, federations[seed%3])
		l.writesNoList = true
		l.turn()
		l.sever(l.machines[2:], l.keepers)
		named := world.Pick(l.World, l.keepers)
		for n := range 3 {
			end, rewind := l.heads[slices.IndexFunc(l.heads, l.isLastCounted)], backUp(l.machines[2])
			peers := [][]int{{2}, {1, 2}, {2, 1}}
			l.orderAtReplica1(named)
			l.lieBehind(end, fmt.Sprint("entry ", n), world.Pick(l.World, peers))
			rewind()
			l.Run(l.Between(50*time.Millisecond, 300*time.Millisecond))
			l.lieBehind(end, fmt.Sprint("other ", n), world.Pick(l.World, peers))
		}
	})
}

// TestStormWithALiarThatThenFollows has the liar leave its peers with another chain, and help them to elect each other.
func TestStormWithALiarThatThenFollows(t *testing.T) {
	federations := []*federationtest.Federation{newFederation(1, 3), twoKeeperOffices, federations[3], fourKeeperOffices, sixKeepers}
	shareOfSeeds(3).Each(t, func(t *testing.T, seed uint64) {
		l := newForger(t, seed, federations[seed%5])
		l.turn()
		mend := l.sever(l.machines[1:], l.keepers)
		restored, end := 1+l.Rand.IntN(2), l.heads[slices.IndexFunc(l.heads, l.isLastCounted)]
		rewind := backUp(l.machines[restored])
		l.lieBehind(end, "entry", []int{restored})
		rewind()
		l.Run(l.Between(50*time.Millisecond, 300*time.Millisecond))
		for n := range 1 + l.Rand.IntN(2) {
			l.lieBehind(l.write(end, fmt.Sprint("other ", n)), fmt.Sprint("more ", n), world.Pick(l.World, [][]int{{1, 2}, {2, 1}, {restored}}))
		}
		var dark []*world.Machine
		for office := range slices.Chunk(l.keepers, 3) {
			if l.Chance(0.3) {
				dark = append(dark, office[l.Rand.IntN(3):]...)
			}
		}
		cutPower(dark...)
		mend()
		l.followWithWaivers(6 * time.Second)
		if start(dark...); l.Chance(0.5) {
			rewind()
		}
		l.followWithWaivers(3 * time.Second)
	})
}

func (l *forger) isLastCounted(h chain.Head) bool {
	last := l.committed[len(l.committed)-1]
	isOwn := keeping.IsOwnEntry(l.links[h].data)
	return h.Index == last.Index && h.Term == last.Term && (isOwn || string(l.links[h].data) == string(last.Data))
}

// lieBehind gives a new entry to some followers and keepers, perhaps in a new term or behind a list.
func (l *forger) lieBehind(end chain.Head, data string, peers []int) {
	var keepers []*world.Machine
	share := world.Pick(l.World, []float64{0.3, 0.6, 1})
	for office := range slices.Chunk(l.keepers, 3) {
		if l.Chance(share) {
			keepers = append(keepers, office[l.Rand.IntN(4)/3:]...)
		}
	}
	if end.Term < l.term || l.Chance(0.2) {
		end = l.usurp(end, keepers, peers...)
	}
	if !l.writesNoList && l.Chance(0.2) {
		out := smallset.Set(l.Rand.IntN(1<<(len(l.keepers)/3) - 1))
		end = l.leaveOut(end, out, end)
		l.show(end, peers...)
		l.press(end, peers[0], keepers)
		end = l.leaveOut(end, out, end)
	}
	end = l.write(end, data)
	l.show(end, peers...)
	l.press(end, peers[0], keepers)
}

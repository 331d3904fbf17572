package replica_test

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/replica"
)

// Most of these runs end as a power cut would: each machine that answers is a new process, on the disk that it had at one moment.
// So an office that starts after that power cut starts here too. They show why some stalls in open_bugs_test.go stay.

// offerBehindAPowerCut lets some keepers fail and others come back, and offers the office an entry. Those that came back
// then fail. The office and all keepers that had run on are restored, and those that failed first start on their own disks.
func (g *group) offerBehindAPowerCut(failing, returning []*world.Machine) (hasCounted bool) {
	cutPower(failing...)
	restored := slices.DeleteFunc(slices.Concat(g.machines, g.keepers), func(m *world.Machine) bool {
		return slices.Contains(failing, m) || slices.Contains(returning, m)
	})
	restore := backUp(restored...)
	start(returning...)
	g.propose(g.leader(), "offered")
	g.Run(time.Minute)
	cutPower(slices.Concat(restored, returning)...)
	restore()
	start(failing...)
	return g.isCommitted("offered")
}

// If the keeper that is back gave the second copy, this start would lose the entry.
func TestNoEntryRestsOnAKeeperOfficeThatAStartSkips(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	cutPower(g.keepers[:3]...)
	g.keepBusy(10 * time.Second)
	g.Run(15 * time.Second)
	g.offerBehindAPowerCut(g.keepers[3:6], g.keepers[:3])
	g.expectRebuild(10 * time.Second)
}

func TestNoEntryRestsOnAKeeperOfficeOfFourThatAStartSkips(t *testing.T) {
	g := newGroupIn(t, 1, fourKeeperOffices)
	g.commit("a")
	cutPower(g.keepers[:6]...)
	g.keepBusy(10 * time.Second)
	g.Run(15 * time.Second)
	g.offerBehindAPowerCut(g.keepers[6:9], g.keepers[:6])
	g.expectRebuild(10 * time.Second)
}

// The same holds for the replicas of one keeper office, of which only one is restored.
func TestNoEntryRestsOnAKeeperThatAStartSkips(t *testing.T) {
	g := newGroupIn(t, 1, newFederation(1, 3))
	g.commit("a")
	cutPower(g.keepers[0])
	g.keepBusy(5 * time.Second)
	g.offerBehindAPowerCut(g.keepers[1:2], g.keepers[:1])
	g.expectRebuild(10 * time.Second)
}

// The last keeper is only cut off, and runs on. All that it sees is what it sees of a power cut at the office.
func TestNoEntryRestsOnAKeeperInPlaceOfTheLast(t *testing.T) {
	g := newGroupWithOneKeeperLeft(t)
	restore, mend := backUp(g.machines...), g.sever(g.machines, g.keepers[3:])
	start(g.keepers[:3]...)
	g.propose(0, "offered")
	g.Run(2 * time.Second)
	_, _ = g.order(g.keepers[3], g.machines...)
	cutPower(slices.Concat(g.machines, g.keepers[:3])...)
	mend()
	restore()
	g.expectRebuild(10 * time.Second)
}

// An office goes on without one keeper office, or a minority of each. So the dark ones may have the last copy of an entry.
func TestStartWaitsForADarkKeeperThatWasNeverLeftOut(t *testing.T) {
	for _, isOffice := range []bool{true, false} {
		g := newGroup(t, 1, 3)
		g.commit("a")
		k := g.keepers
		failing, dark := k[3:6], k[:3]
		if !isOffice {
			failing, dark = []*world.Machine{k[1], k[4], k[7]}, []*world.Machine{k[0], k[3], k[6]}
		}
		if !g.offerBehindAPowerCut(failing, dark) {
			t.Fatal("the entry has not counted")
		}
		g.expectStall(awaitsReading, 0, 1, 2)
		start(dark...)
		g.expectRebuild(3 * time.Second)
	}
}

// Keepers that were only cut off have lost nothing, and still do not know that the office went on without them.
func TestStartWaitsForADarkKeeperThoughTheOthersRanOn(t *testing.T) {
	for i, f := range withTwoToFourKeepers {
		t.Run(fmt.Sprint(2+i, " keepers"), func(t *testing.T) {
			g := newGroupIn(t, 1, f)
			g.commit("a")
			g.Run(15 * time.Second)
			dark, others := g.keepers[:3], g.keepers[3:]
			restore, mend := backUp(g.machines...), g.sever(g.machines, others)
			g.leaveOutAll(others, g.machines...)
			g.commit("saved")
			cutPower(slices.Concat(g.machines, dark)...)
			restore()
			mend()
			g.expectStall(awaitsReading, 0, 1, 2)
			start(dark...)
			g.expectRebuild(5 * time.Second)
		})
	}
}

// stopBesideADeadKeeper returns an office that has left out its first keeper, and the other machines, which have all lost their power.
// Behind that power cut the officials may have given up the second keeper, and the first come back to hold an entry.
func stopBesideADeadKeeper(t *testing.T, hidesAnOrder bool) (_ *group, stopped []*world.Machine) {
	g := newGroup(t, 1, 3)
	dead, givenUp, restored := g.keepers[:3], g.keepers[3:6], slices.Concat(g.machines, g.keepers[6:])
	g.commit("a")
	cutPower(dead...)
	g.keepBusy(5 * time.Second)
	g.Run(15 * time.Second)
	stopped = slices.Concat(restored, givenUp)
	cutPower(stopped...)
	if !hidesAnOrder {
		return g, stopped
	}
	backups := imagesOf(restored)
	start(slices.Concat(restored, dead)...)
	g.leaveOut(givenUp[0], g.machines...)
	g.keepBusy(5 * time.Second)
	g.commit("saved")
	cutPower(slices.Concat(restored, dead)...)
	for i, m := range restored {
		m.Disk.Restore(backups[i])
	}
	return g, stopped
}

func imagesOf(machines []*world.Machine) (images []world.Image) {
	for _, m := range machines {
		images = append(images, m.Disk.Image())
	}
	return images
}

// Only the dead keeper knows of the order. So a rule that makes the restored office wait stops this one too.
func TestPowerCutBesideADeadKeeperLooksLikeARestoreToBeforeAnOrder(t *testing.T) {
	g, stopped := stopBesideADeadKeeper(t, false)
	if _, restored := stopBesideADeadKeeper(t, true); !reflect.DeepEqual(imagesOf(stopped), imagesOf(restored)) {
		t.Error("the disks differ")
	}
	start(stopped...)
	g.expectRebuild(10 * time.Second)
}

// A lastCopy is a way in which an office may save an entry by order, and a later start hears just one of the keepers that have it.
type lastCopy struct {
	name        string
	keepers     int
	cutOff      []int // the keeper offices that get nothing
	last        int   // the one that has the entry, and is heard at the start
	darkAtStart []int // the others that have it
}

var lastCopies = []lastCopy{
	{name: "an order for one of two", keepers: 2, cutOff: []int{1}, last: 0},
	{name: "an order for three of six", keepers: 6, cutOff: []int{3, 4, 5}, last: 2, darkAtStart: []int{0, 1}},
}

func (g *group) keepersIn(offices ...int) (machines []*world.Machine) {
	for _, office := range offices {
		machines = append(machines, g.keepers[3*office:][:3]...)
	}
	return machines
}

// play backs up the office and its last keeper, and may then save an entry. It ends with every machine off.
func (c lastCopy) play(t *testing.T, saves bool) (_ *group, restoreOffice, restoreKeeper func()) {
	g := newGroupIn(t, 1, newFederation(c.keepers, 3))
	g.commit("a")
	g.Run(time.Minute)
	backUpForLater := func(machines []*world.Machine) func() {
		backups := imagesOf(machines)
		return func() {
			for i, m := range machines {
				m.Disk.Restore(backups[i])
			}
		}
	}
	restoreOffice, restoreKeeper = backUpForLater(g.machines), backUpForLater(g.keepersIn(c.last))
	mend := g.sever(g.machines, g.keepersIn(c.cutOff...))
	if saves {
		g.leaveOutAll(g.keepersIn(c.cutOff...), g.machines...)
		g.commit("saved")
	}
	for _, m := range slices.Concat(g.machines, g.keepers) {
		m.Kill() // a backup has what is not synced too, and a power cut may spare all of that
	}
	mend()
	return g, restoreOffice, restoreKeeper
}

func (c lastCopy) answering(g *group) []*world.Machine {
	return slices.Concat(g.machines, g.keepersIn(c.last), g.keepersIn(c.cutOff...))
}

// The office must start after a power cut if all its keepers answer. So it starts after this restore too, which is the price of the order.
func TestPowerCutLooksLikeARestoreOfAnOfficeWithItsLastKeeper(t *testing.T) {
	c := lastCopies[0]
	g, _, _ := c.play(t, false)
	restored, restoreOffice, restoreKeeper := c.play(t, true)
	restoreOffice()
	restoreKeeper()
	if !reflect.DeepEqual(imagesOf(c.answering(g)), imagesOf(c.answering(restored))) {
		t.Error("the disks differ")
	}
	start(c.answering(g)...)
	g.expectRebuild(10 * time.Second)
}

// The two keepers that still have the entry are dark, and the other four know nothing of it.
func TestStartSkipsNotAllKeepersThatAnOrderHasLeftWithAnEntry(t *testing.T) {
	c := lastCopies[1]
	g, restoreOffice, restoreKeeper := c.play(t, true)
	restoreOffice()
	restoreKeeper()
	start(c.answering(g)...)
	g.expectStall(awaitsReading, 0, 1, 2)
	start(g.keepersIn(c.darkAtStart...)...)
	g.expectRebuild(10 * time.Second)
}

// The group checks that no replica is ready without the entry.
func TestEntryOutlivesTheRestoreOfTheOfficeOrOfItsLastKeeper(t *testing.T) {
	for _, c := range lastCopies {
		for _, isOffice := range []bool{true, false} {
			t.Run(fmt.Sprint(c.name, ", the office: ", isOffice), func(t *testing.T) {
				g, restoreOffice, restoreKeeper := c.play(t, true)
				if isOffice {
					restoreOffice()
				} else {
					restoreKeeper()
				}
				start(c.answering(g)...)
				g.Run(20 * time.Second)
				start(g.keepersIn(c.darkAtStart...)...)
				g.expectRebuild(10 * time.Second)
			})
		}
	}
}

// A keeper that has lost nothing so far may yet be restored. With one that missed the election, it then serves the replaced machines.
func TestStartWaitsForAWholeKeeperOfficeThoughMajoritiesRanOn(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	g.Run(15 * time.Second)
	ofEach := func(i int) []*world.Machine {
		return []*world.Machine{g.keepers[i], g.keepers[3+i], g.keepers[6+i]}
	}
	old, restore := g.machines, backUp(ofEach(1)...)
	mend := g.sever(old, g.keepers)
	cutPower(ofEach(0)...)
	g.machines = g.Replace(old)
	g.sever(old, g.machines)
	if g.Run(10 * time.Second); g.leader() != replica.NoLeader {
		g.commit("of the new")
	}
	cutPower(slices.Concat(g.machines, ofEach(2))...)
	restore()
	start(ofEach(0)...)
	mend()
	g.machines = old
	g.Run(5 * time.Second)
	g.expectService(10 * time.Second)
}

// Every office has two clocks left, which differ by the same in both runs. To go by the later would close one of those votes early.
func TestTimeGoesByTheEarlierClockWhereNoOfficeCanTellWhichIsRight(t *testing.T) {
	for _, skews := range [][2]time.Duration{{30 * time.Second, 0}, {0, -30 * time.Second}} {
		g := newGroupIn(t, 1, twoKeeperOffices)
		g.commit("a")
		for office := range slices.Chunk(slices.Concat(g.machines, g.keepers), 3) {
			office[0].Skew, office[1].Skew = skews[0], skews[1]
			office[2].Kill()
		}
		g.keepBusy(5 * time.Second)
		cutPower(g.machines...) // so that nobody remembers the time
		start(g.machines[:2]...)
		g.expectService(10 * time.Second)
		if now, ok := g.node(g.leader()).Clock(); !ok || (now.Sub(g.Wall())-skews[1]).Abs() > 5*time.Millisecond {
			t.Errorf("with clocks off by %v, the time is off by %v (%v)", skews, now.Sub(g.Wall()), ok)
		}
	}
}

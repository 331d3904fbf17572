package replica_test

import (
	"fmt"
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/internal/timing"
)

// newIdleGroup returns an office that replica 0 leads, and whose first entries have long counted.
func newIdleGroup(t *testing.T) *group {
	g := newGroup(t, 1, 3)
	g.settle()
	g.Run(time.Second)
	return g
}

func (g *group) proposeUnhurried(data string) {
	g.machines[0].Turn(func() { must.Do(g.node(0).ProposeUnhurried([]byte(data))) })
}

// countTells counts the messages to keepers from now on.
func (g *group) countTells() *int {
	messages := new(0)
	g.Tap(func(e world.Event) {
		if e.Kind == world.Sent && e.Message == host.KindKeeper && isFor(e, g.keepers) {
			*messages++
		}
	})
	return messages
}

func TestUnhurriedEntrySharesTheNoteOfTheNext(t *testing.T) {
	g := newIdleGroup(t)
	messages := g.countTells()
	g.proposeUnhurried("routine")
	g.Run(time.Second)
	g.commit("urgent")
	if twoOffices := 6; *messages != twoOffices {
		t.Errorf("the keepers were sent %d messages", *messages)
	}
}

func TestUnhurriedEntriesShareOneNote(t *testing.T) {
	g := newIdleGroup(t)
	messages := g.countTells()
	const entries = 10
	for i := range entries {
		g.proposeUnhurried(fmt.Sprint(i))
		g.Run(timing.Unkept / entries)
	}
	g.await("the last entry", timing.IdleHeartbeat, func() bool { return g.isCommitted(fmt.Sprint(entries - 1)) })
	if twoOffices := 6; *messages != twoOffices {
		t.Errorf("%d keepers were sent %d messages", len(g.keepers), *messages)
	}
}

func TestUnhurriedEntryAddsNothingToTheHeartbeats(t *testing.T) {
	g := newIdleGroup(t)
	g.proposeUnhurried("routine")
	g.Run(100 * time.Millisecond)
	g.Tap(func(e world.Event) {
		if e.Kind == world.Sent && e.Message == host.KindLog {
			t.Fatal("the leader sends an append")
		}
	})
	g.Run(timing.Unkept / 2)
}

// The keepers hear of the first entry before any follower has synced the second.
func TestUnhurriedEntryJustBehindAnotherGetsNoNoteOfItsOwn(t *testing.T) {
	g := newIdleGroup(t)
	g.Weather.Work = world.Delay{Min: time.Millisecond, Max: time.Millisecond}
	g.propose(0, "urgent")
	g.Run(2 * time.Millisecond)
	g.proposeUnhurried("routine")
	if g.Run(time.Second); !g.isCommitted("urgent") || g.isCommitted("routine") {
		t.Errorf("the entries that have counted are %v", g.committed[founding:])
	}
}

func TestUnhurriedEntryHoldsUpNothing(t *testing.T) {
	for name, next := range map[string]func(*group){
		"an ordinary entry":  func(g *group) { g.propose(0, "urgent") },
		"the leader's death": func(g *group) { g.machines[0].Kill() },
		"a follower's death": func(g *group) { g.machines[2].Kill() },
	} {
		g := newIdleGroup(t)
		g.proposeUnhurried("routine")
		g.Run(100 * time.Millisecond)
		next(g)
		g.await("the entry, after "+name, 100*time.Millisecond, func() bool { return g.isCommitted("routine") })
	}
}

// A replica is ready only once it has applied all that it copied.
func TestUnhurriedEntriesKeepNoRestartedReplicaWaiting(t *testing.T) {
	for delay := time.Duration(0); delay < 20*time.Millisecond; delay += time.Millisecond {
		g := newIdleGroup(t)
		g.machines[2].Kill()
		g.machines[2].Start()
		g.Run(delay)
		g.proposeUnhurried("routine")
		g.await(fmt.Sprint("replica 2, with an entry after ", delay), time.Second, func() bool { return g.node(2).Status().Ready })
	}
}

package simulation_test

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/protocol"
	"referendum/voter"
)

var inTowns = flag.Bool("in-towns", false, "play TestLongOutages in towns, and not in villages")

// Each village has the default times, and an outage over last call that lasts from 9 to 19 minutes. Its own failure must cost no vote.
// That of the voters' network may, but then the seal must have a mark, unless no door had any sign of that outage.
func TestLongOutages(t *testing.T) {
	t.Parallel()
	closeSeeds.Each(t, func(t *testing.T, seed uint64) {
		x, r := drawVillage(seed), rand.New(rand.NewPCG(seed, 9))
		if *inTowns {
			x = drawSetting(seed, false)
			x.Day, x.Spread, x.Cheats = 40*sec, oneOf(r, 15*sec, 38*sec), 0
		}
		x.Faults, x.LastCall, x.Overtime, x.Extension, x.Liars, x.Late, x.Stay = nil, defaultLastCall, defaultOvertime, 0, 0, 0, seed%2 == 0
		x.Questions, x.Gap, x.Later, x.Skips, x.Ends = 1, 0, 0, 0, 0
		e := newEvening(t, seed, x)
		kind := oneOf(r, "packets-stop", "packets-stop", "voters-cut", "voters-cut", "dark", "restart")
		at := e.Day - time.Duration(r.Int64N(int64(min(x.Spread, 6*sec))))
		lasts := 9*time.Minute + time.Duration(r.Int64N(int64(oneOf(r, 3*time.Minute, 10*time.Minute))))
		strike := func(name string, at, lasts time.Duration) {
			e.After(at, func() {
				for _, mend := range e.fail(name) {
					e.After(lasts, mend)
				}
			})
		}
		strike(kind, at, lasts)
		each(e.servers(), func(m *world.Machine) { m.Proxied = kind == "voters-cut" }) // that fault is a proxy's
		second := oneOf(r, "", "", "leader-kill", "power-cut")
		if second != "" && kind != "restart" {
			strike(second, oneOf(r, at+sec, at+5*time.Minute), 3*sec)
		}
		e.add(e.Crowd, max(e.Day-e.Spread, 2*sec), e.Day)
		witnesses := e.watchDoors(at)
		if err := e.Finish(e.Overtime + 2*time.Minute); err != nil {
			t.Fatal(err)
		}
		seal, unserved := e.Seal(leaf, 0), 0
		for _, p := range e.people {
			if e.standingOf(p, 0) == owed && p.resultOf(0).State != voter.Saved && (seal.Tokens > 0 || !p.hasCast(0)) {
				unserved++
			}
		}
		signs := witnesses(seal.Closed.Sub(federationtest.Opens))
		t.Logf("LONG seed=%d kind=%s second=%s lasts=%.0f unserved=%d signs=%d marked=%t %v",
			seed, kind, second, lasts.Seconds(), unserved, signs, seal.IsMarked(), seal.Evening.Since(federationtest.Opens))
		if unserved > 0 && (kind == "restart" || kind == "dark") {
			t.Error("the office has not made up its own outage")
		}
		if unserved > 0 && signs > 0 && !seal.IsMarked() {
			t.Errorf("%d punctual voters are lost under a seal with no mark, although %d showed the outage to a door", unserved, signs)
		}
	})
}

// watchDoors returns a function that counts the voters who have shown a door an outage, which begins at some time, before a close.
// Each had joined by a connection that the outage ended or left hanging, or has joined since. It knows nothing of what an office takes for a sign.
func (e *evening) watchDoors(outage time.Duration) (witnesses func(closed time.Duration) int) {
	type connection struct {
		door federation.ReplicaID
		conn host.Conn
	}
	type visit struct {
		voter  *resident
		joined time.Duration
		isOver bool // it had ended before the outage, or its voter has ended it just afterwards with all that she came for
	}
	var visits []*visit
	open := map[connection]*visit{}
	e.Tap(func(event world.Event) {
		c := connection{event.Machine, event.Conn}
		switch v := open[c]; {
		case event.Machine.Office != leaf:
		case event.Kind == world.Connected:
			delete(open, c) // a door that has restarted uses its numbers again
		case v == nil && framed(world.FrameIn, protocol.KindJoin)(event):
			open[c] = &visit{voter: e.people[event.Address], joined: e.Now()}
			visits = append(visits, open[c])
		case v != nil && event.Kind == world.Disconnected:
			v.isOver = e.Now() <= outage || e.Now() <= outage+v.voter.RoundTrip && v.voter.IsAway()
		}
	})
	return func(closed time.Duration) int {
		voters := map[*resident]bool{}
		for _, v := range visits {
			if !v.isOver && v.joined < closed {
				voters[v.voter] = true
			}
		}
		return len(voters)
	}
}

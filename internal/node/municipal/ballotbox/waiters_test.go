package ballotbox

import (
	"slices"
	"testing"

	"referendum/federation"
	"referendum/protocol"
)

// A lying leader logs a voter's request, so that the doors forget it, and forges others before and after it.
func TestForgedWaitersNeitherStandForAGenuineOneNorPushItOut(t *testing.T) {
	f := townUnder(federation.LineageVersion)
	b := New(f.Manifest, 0, f.Rolls[0], f.Secrets[0][0].Gateway)
	join := protocol.Join{Lanes: 1}
	join.Sign(f.Manifest, 0, new(f.Credentials[0][0].Key()))
	genuine := Waiter{Lanes: 1, Request: join.Request(f.Manifest)}
	forged, voter := genuine, b.voterOf(&genuine.Request)
	forged.Request.Rest[0]++
	log := func(w Waiter, times int) {
		_, _, r := split(WaitersEntry(slices.Repeat([]Waiter{w}, times)))
		b.applyWaiters(r)
	}
	if log(forged, maxWaiters-1); b.Unlogged(voter, genuine) != 1 {
		t.Error("a forged request stands for the genuine one")
	}
	log(genuine, 1)
	if log(forged, 3*maxWaiters); b.Unlogged(voter, genuine) != 0 || !slices.Contains(b.Waiters(0)[voter], genuine.Request) {
		t.Error("the genuine request was pushed out")
	}
}

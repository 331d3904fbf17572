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

// In an overload each voter joins again and again, with a new request. A check of a signature allocates, and so can be counted.
func TestALoggedRequestIsCheckedOnceHoweverOftenItsVoterJoins(t *testing.T) {
	f := townUnder(federation.LineageVersion)
	b := New(f.Manifest, 0, f.Rolls[0], f.Secrets[0][0].Gateway)
	var joins [2]Waiter
	for i := range joins {
		join := protocol.Join{Lanes: 1}
		join.Salt[0] = byte(i)
		join.Sign(f.Manifest, 0, new(f.Credentials[0][0].Key()))
		joins[i] = Waiter{Lanes: 1, Request: join.Request(f.Manifest)}
	}
	forged, voter := joins[0], b.voterOf(&joins[0].Request)
	forged.Request.Rest[0]++
	for logged, want := range []federation.Lanes{1, 0} {
		_, _, r := split(WaitersEntry([]Waiter{forged, joins[0]}[logged:][:1]))
		b.applyWaiters(r)
		if allocations := testing.AllocsPerRun(10, func() {
			if got := b.Unlogged(voter, joins[1]); got != want {
				t.Errorf("with %d logged requests she is unlogged in %v", logged+1, got)
			}
		}); allocations > 0 {
			t.Errorf("with %d logged requests each further join is checked against them", logged+1)
		}
	}
}

// A lying leader fills its close with copies of one request, so that there is no room for the waiter that it has left out.
func TestACloseWithNoRoomForAWaiterSaysThatVotersAreUncounted(t *testing.T) {
	f := townUnder(federation.LineageVersion)
	b := New(f.Manifest, 0, f.Rolls[0], f.Secrets[0][0].Gateway)
	var requests [2]federation.Request
	for i := range requests {
		join := protocol.Join{Lanes: 1}
		join.Sign(f.Manifest, 0, new(f.Credentials[0][i].Key()))
		requests[i] = join.Request(f.Manifest)
	}
	_, _, r := split(WaitersEntry([]Waiter{{Lanes: 1, Request: requests[0]}}))
	b.applyWaiters(r)
	for _, copies := range []int{MaxRequests - 1, MaxRequests} {
		_, _, r := split(b.judgeClose(&finding{closing: &Close{Closes: b.Closes(0), Requests: slices.Repeat(requests[1:], copies)}}))
		c := readClose(r)
		if isListed := slices.Contains(c.Requests, requests[0]); c.Uncounted == isListed {
			t.Errorf("behind %d copies she is listed: %v, and voters are uncounted: %v", copies, isListed, c.Uncounted)
		}
	}
}

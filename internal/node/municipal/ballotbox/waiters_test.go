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

package ballotbox

import (
	"maps"
	"slices"

	"referendum/federation"
	"referendum/shuffle"
	"referendum/wire"
)

// A Waiter is the request of a voter who has asked in time for some lanes, and has no ballot in them.
// The log keeps it so that a later leader can still serve that voter, or list it as not served.
type Waiter struct {
	Lanes   federation.Lanes
	Request federation.Request
	Present bool // the voter was still there when this was logged
}

// waiters are those that the log has. Some have been served since.
type waiters struct {
	byPlace map[int][]Waiter
	swept   int // how many places the last sweep left

	latest []int  // some of the places that were last logged as present
	tokens uint64 // of all lanes, when they were
}

// maxWaiters is how many are kept of one credential. One would not do, since a door may have forged it.
const maxWaiters = 8

// WaitersEntry returns the entry that notes up to MaxRequests waiters.
func WaitersEntry(some []Waiter) []byte {
	entry := wire.AppendList(head(kindWaiters, shuffle.RunID{}, len(some)*(5+federation.RequestSize)), some, func(b []byte, w Waiter) []byte {
		return w.Request.Append(wire.AppendU32(b, int(w.Lanes)))
	})
	for _, w := range some {
		entry = wire.AppendBool(entry, w.Present)
	}
	return entry
}

func readWaiters(r *wire.Reader) []Waiter {
	some := wire.ReadList(r, MaxRequests, func(r *wire.Reader) Waiter {
		return Waiter{Lanes: federation.Lanes(r.U32()), Request: federation.ReadRequest(r)}
	})
	if r.Len() > 0 {
		for i := range some {
			some[i].Present = r.Bool()
		}
	}
	return some
}

// judgeWaiters checks no signature, since a close checks each request that it lists. The entry is its own effect.
func judgeWaiters(entry []byte) []byte {
	_, _, r := split(entry)
	if readWaiters(r); r.Done() != nil {
		return nil
	}
	return entry
}

func (b *Box) applyWaiters(r *wire.Reader) Event {
	all := b.waiters.byPlace
	b.waiters.latest, b.waiters.tokens = b.waitersSinceLastToken(), b.allTokens()
	for _, w := range readWaiters(r) {
		if voter, onRoll := b.roll.Index(w.Request.Credential); onRoll {
			kept := all[voter]
			all[voter] = append(kept[:min(len(kept), maxWaiters-1)], w)
			if w.Present && len(b.waiters.latest) < MaxMissed {
				b.waiters.latest = append(b.waiters.latest, voter)
			}
		}
	}
	// Nearly all are served within seconds. A sweep each time that they have doubled costs a constant for each.
	if len(all) > 2*b.waiters.swept {
		maps.DeleteFunc(all, func(voter int, kept []Waiter) bool {
			return !slices.ContainsFunc(kept, func(w Waiter) bool { return w.Lanes&^b.Settled(voter) != 0 })
		})
		b.waiters.swept = len(all)
	}
	return Event{}
}

// Waiters returns the logged requests of those who still lack a ballot in an open lane, by place on the roll.
func (b *Box) Waiters(lane int) map[int][]federation.Request {
	requests := map[int][]federation.Request{}
	for voter, kept := range b.waiters.byPlace {
		for _, w := range kept {
			if (w.Lanes &^ b.Settled(voter)).Has(lane) {
				requests[voter] = append(requests[voter], w.Request)
			}
		}
	}
	return requests
}

// Waited returns the lanes for which the log has a voter as a waiter. It may leave out those that are settled.
func (b *Box) Waited(voter int) (lanes federation.Lanes) {
	for _, w := range b.waiters.byPlace[voter] {
		lanes |= w.Lanes
	}
	return lanes
}

// LastWaiting returns the places of voters who may still have been connected when the log ended: those who are held
// in a lane, and some of the waiters since whom nobody has been served. One who is still there is served with the next.
func (b *Box) LastWaiting(lane int) []int {
	places := slices.Clone(b.waitersSinceLastToken())
	for _, g := range b.pools[lane].held() {
		places = append(places, g.voter)
	}
	return places
}

func (b *Box) waitersSinceLastToken() []int {
	if b.allTokens() != b.waiters.tokens {
		return nil
	}
	return b.waiters.latest
}

func (b *Box) allTokens() (tokens uint64) {
	for lane := range b.lanes {
		tokens += b.Tokens(lane)
	}
	return tokens
}

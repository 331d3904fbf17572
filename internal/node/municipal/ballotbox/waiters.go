package ballotbox

import (
	"maps"
	"slices"

	"referendum/federation"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// A Waiter is the request of a voter who has asked in time for some lanes, and has no ballot in them.
// The log keeps it so that a later leader can still serve that voter, or list it as not served.
type Waiter struct {
	Lanes   federation.Lanes
	Request federation.Request
}

// waiters are those that the log has. Some have been served since.
type waiters struct {
	byPlace map[int][]Waiter
	swept   int   // how many places the last sweep left
	latest  []int // the places of some who have been logged since a ballot last was

	// verdicts say of some logged requests whether they are genuine. They only save work, and are no part of the state.
	verdicts map[federation.Request]bool
}

// maxWaiters is how many are kept of one credential. One would not do, since a door may have forged it.
const maxWaiters = 8

// WaitersEntry returns the entry that notes up to MaxRequests waiters.
func WaitersEntry(some []Waiter) []byte {
	return wire.AppendList(head(kindWaiters, shuffle.RunID{}, len(some)*(5+federation.RequestSize)), some, AppendWaiter)
}

// AppendWaiter appends a waiter's encoding.
func AppendWaiter(b []byte, w Waiter) []byte {
	return w.Request.Append(wire.AppendU32(b, int(w.Lanes)))
}

// ReadWaiter reads what [AppendWaiter] wrote.
func ReadWaiter(r *wire.Reader) Waiter {
	return Waiter{Lanes: federation.Lanes(r.U32()), Request: federation.ReadRequest(r)}
}

func readWaiters(r *wire.Reader) []Waiter {
	some := wire.ReadList(r, MaxRequests, ReadWaiter)
	if r.Len() > 0 {
		for range some {
			r.Bool() // 0.9.0 noted who was still there
		}
	}
	return some
}

// judgeWaiters checks no signature, since each request is checked at the close. The entry is its own effect.
func judgeWaiters(entry []byte) []byte {
	_, _, r := split(entry)
	if readWaiters(r); r.Done() != nil {
		return nil
	}
	return entry
}

func (b *Box) applyWaiters(r *wire.Reader) Event {
	all := b.waiters.byPlace
	for _, w := range readWaiters(r) {
		if voter, onRoll := b.roll.Index(w.Request.Credential); onRoll {
			all[voter] = b.withWaiter(all[voter], w)
			if len(b.waiters.latest) < MaxMissed {
				b.waiters.latest = append(b.waiters.latest, voter)
			}
		}
	}
	// Nearly all are served within seconds. A sweep each time that they have doubled costs a constant for each.
	if len(all) > 2*b.waiters.swept {
		maps.DeleteFunc(all, func(voter int, kept []Waiter) bool {
			return !slices.ContainsFunc(kept, func(w Waiter) bool { return w.Lanes&^b.Settled(voter) != 0 })
		})
		b.waiters.swept, b.waiters.verdicts = len(all), nil
	}
	return Event{}
}

// withWaiter adds to a voter's waiters. Under manifest 6 no number of forged or repeated ones can push out a genuine one.
func (b *Box) withWaiter(kept []Waiter, w Waiter) []Waiter {
	if len(kept) < maxWaiters || b.manifest.Version < federation.LineageVersion {
		return append(kept[:min(len(kept), maxWaiters-1)], w)
	}
	var covered federation.Lanes
	return slices.DeleteFunc(b.Genuine(append(kept, w)), func(w Waiter) bool {
		more := w.Lanes & w.Request.Lanes &^ covered
		covered |= more
		return more == 0
	})
}

// Genuine returns those of some waiters whose credentials have signed their requests.
func (b *Box) Genuine(some []Waiter) (genuine []Waiter) {
	var batch sig.Batch
	for _, w := range some {
		batch.Add(w.Request.Credential, w.Request.Digest(b.manifest, b.office), w.Request.Signature)
	}
	forged := batch.Verify()
	for i, w := range some {
		if !slices.Contains(forged, i) {
			genuine = append(genuine, w)
		}
	}
	return genuine
}

// isGenuine checks a logged request only once. In an overload its voter joins every few seconds, and each time it is asked about.
func (b *Box) isGenuine(logged Waiter) bool {
	verdict, isKnown := b.waiters.verdicts[logged.Request]
	if !isKnown {
		if b.waiters.verdicts == nil {
			b.waiters.verdicts = map[federation.Request]bool{}
		}
		verdict = len(b.Genuine([]Waiter{logged})) > 0
		b.waiters.verdicts[logged.Request] = verdict
	}
	return verdict
}

// Unlogged returns the lanes in which a close should list a waiter who is entitled, and for which the log has no genuine request of that voter.
func (b *Box) Unlogged(voter int, w Waiter) federation.Lanes {
	if b.Cheated(voter) {
		return 0
	}
	lanes := w.Lanes & w.Request.Lanes &^ b.Settled(voter)
	for _, logged := range b.waiters.byPlace[voter] {
		covers := lanes & logged.Lanes & logged.Request.Lanes
		if covers != 0 && (logged.Request == w.Request || b.isGenuine(logged)) {
			lanes &^= covers
		}
	}
	return lanes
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

// LatestWaiters returns the places on the roll of some waiters who have been logged since a ballot last was.
func (b *Box) LatestWaiters() []int { return b.waiters.latest }

// Waited returns the lanes for which the log has a voter as a waiter. It may leave out those that are settled.
func (b *Box) Waited(voter int) (lanes federation.Lanes) {
	for _, w := range b.waiters.byPlace[voter] {
		lanes |= w.Lanes
	}
	return lanes
}

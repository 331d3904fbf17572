package coordinator

import (
	"cmp"
	"slices"
	"time"

	"referendum/internal/door"
	"referendum/protocol"
)

// A step waits for each member as long as that member needs, not for a fixed
// time. A silent dropout with a short round trip then costs the batch nothing,
// and a voter on a bad line is not cut.
const (
	maxRoundTrip = 5 * time.Second
	maxWork      = 3 * time.Second
	// baseSlack covers jitter on a quiet machine and network.
	baseSlack = protocol.LeastSlack
	// stall is the extra time of a step that most have yet to answer. The fault
	// is then more likely the office's than theirs.
	stall = 1500 * time.Millisecond
	// dialTrips is the round trips from an invitation to a member's first answer
	// through the relay: half for the invitation, three to connect, and one and
	// a half to ask, hear and answer.
	dialTrips = 5
	// relayFailover is what members need to give up on a relay and reach the next.
	relayFailover = 4 * time.Second
	// openingTime covers the wallet's write before an opening, and the relay's tick.
	openingTime = 500 * time.Millisecond
	// castMargin is what a bundle needs from the relay into the log.
	castMargin = 300 * time.Millisecond
)

// fit sets what a voter's answers should and may take. The allowance grows
// each time that the voter has been cut.
func (v *voter) fit(a *door.Arrival, p *past) {
	v.roundTrip = min(max(a.RoundTrip, 0), maxRoundTrip)
	v.usual = v.roundTrip + min(max(a.Work, 0), maxWork)
	v.allowed = v.usual + v.roundTrip/4
	if a.Early {
		v.early = earlyDials
	}
	if p != nil && p.cuts > 0 {
		v.allowed += baseSlack << min(p.cuts-1, 5)
	}
}

// takes returns how long a run with this voter lasts, up to its bundle's entry:
// either the steps one after another, or the dial to the relay beside them.
func (v *voter) takes() time.Duration {
	dial := v.allowed + baseSlack + (dialTrips-1)*v.roundTrip
	if v.early > 0 {
		dial = dialTrips * v.roundTrip // the bare time that relayed leaves
	}
	return max(3*(v.allowed+baseSlack)+v.usual, dial) + castMargin
}

// A stopwatch times the answers to one step.
type stopwatch struct {
	trustUntil time.Duration // silence most likely means delay, as nobody has dropped out here
	final      bool          // whoever is cut may find no other batch, so the slack counts twice
	began      time.Duration
	notBefore  time.Duration   // the step goes on at least until then
	late       []time.Duration // by how much each answer exceeded its usual time, ascending
}

func (r *run) newStopwatch() stopwatch {
	c := r.c
	past := c.queue.PastLastCall(r.lanes, c.now())
	s := stopwatch{began: c.Host.Now(), final: past >= 0}
	if s.final && c.dropouts == 0 {
		// The rest of the time is kept for a rerun, or one cheat could dawdle it away.
		s.trustUntil = s.began - past + c.manifest.Mixing.LastCall/3
	}
	return s
}

func (s *stopwatch) answered(v *voter, now time.Duration) {
	late := max(now-s.began-v.usual, 0)
	at, _ := slices.BinarySearch(s.late, late)
	s.late = slices.Insert(s.late, at, late)
}

// slack grows with the load, which makes everyone late alike: it is the lateness
// of nine answers in ten, and as much again as that exceeds the median. A few
// voters cannot stretch it by dawdling.
func (s *stopwatch) slack() time.Duration {
	if len(s.late) == 0 {
		return baseSlack
	}
	return baseSlack + 2*s.late[(len(s.late)-1)*9/10] - s.late[(len(s.late)-1)/2]
}

// deadline returns when to stop waiting for the members who are pending.
func (s *stopwatch) deadline(members []*voter) time.Duration {
	var pending int
	var longest time.Duration
	for _, v := range members {
		if v.pending {
			pending, longest = pending+1, max(longest, v.allowed)
		}
	}
	if pending > len(members)/4 {
		longest += longest + stall
	}
	if s.final {
		longest += s.slack()
	}
	due := s.began + longest + s.slack()
	return max(due, min(due+stall, s.trustUntil), s.notBefore)
}

// dialling returns how much longer a member needs to reach the relay, which it
// began to dial when it was told to, or else when its invitation came.
func (r *run) dialling(v *voter) time.Duration {
	return max(cmp.Or(v.dialled, r.invited)+(dialTrips-1)*v.roundTrip-r.c.Host.Now(), 0)
}

// answerTime returns how long a member needs from now to hear through the relay
// and answer. One who is still connecting to it needs longer.
func (r *run) answerTime(v *voter) time.Duration { return v.allowed + r.dialling(v) + r.slack }

// relayed returns how long every member needs for that. The office must not learn
// whose early connection was lost, so it also leaves everyone the bare time for a
// dial at the invitation.
func (r *run) relayed() (longest time.Duration) {
	for place := range r.shuffle.Members().All() {
		v := r.members[place]
		longest = max(longest, r.answerTime(v), r.invited+dialTrips*v.roundTrip-r.c.Host.Now())
	}
	return longest
}

// gatherTime returns how long four members in five need from now to return their
// shares. Nearly every key has twelve by then, whoever has vanished.
func (r *run) gatherTime() time.Duration {
	needs := []time.Duration{0}
	for place := range r.shuffle.Members().All() {
		v := r.members[place]
		needs = append(needs, v.usual+r.dialling(v))
	}
	slices.Sort(needs)
	return needs[len(needs)*4/5]
}

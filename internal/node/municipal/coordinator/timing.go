package coordinator

import (
	"slices"
	"time"

	"referendum/internal/node/municipal/door"
	"referendum/protocol"
)

// A step waits for each member as long as that member needs, not for a fixed
// time. A silent dropout with a short round trip then costs the batch nothing,
// and a voter on a bad line is not cut.
const (
	maxRoundTrip = 5 * time.Second
	maxWork      = 3 * time.Second
	// baseSlack covers jitter on a quiet machine and network.
	baseSlack = 100 * time.Millisecond
	// stall is the extra time of a step that most have yet to answer. The fault
	// is then more likely the office's than theirs.
	stall = 1500 * time.Millisecond
	// dialTrips is the round trips from cause to dial to the first frame at the
	// other end: half to hear, three to connect and half to send.
	dialTrips = 4
	// depositPatience is the extra time of a deposit that is held up. TCP sends a lost
	// packet again at least twice in it, and the first of a dial once.
	depositPatience = 2 * time.Second
	// busyRelay is the extra time of a relay that answers probes, but not a run's needs.
	busyRelay = 4 * time.Second
	// openingTime covers the wallet's write before an opening, and the relay's tick.
	openingTime = 500 * time.Millisecond
	// castMargin is what a bundle needs from the relay into the log.
	castMargin = 300 * time.Millisecond
	// rerunTime is what ordinary voters need after their vectors for a blame and a rerun.
	rerunTime = 2900 * time.Millisecond
)

// fit sets what a voter's answers should and may take. The allowance grows
// each time that the voter has been cut.
func (v *voter) fit(a *door.Arrival, p *past) {
	v.roundTrip = min(max(a.RoundTrip, 0), maxRoundTrip)
	v.redial = v.roundTrip + min(max(a.Connected, v.roundTrip), 2*v.roundTrip)
	v.usual = v.roundTrip + min(max(a.Work, 0), maxWork)
	v.allowed = v.usual + v.roundTrip/4
	v.pass, v.early = a.Pass, earlyDials
	if p != nil && p.cuts > 0 {
		v.allowed += baseSlack << min(p.cuts-1, 5)
	}
}

// takes returns how long a run with this voter lasts, up to its bundle's entry:
// either the steps one after another, or the dial to the relay beside them. A slow
// voter dials long before, and needs only its own two steps. It must leave time
// for a rerun, since it may be a cheat.
func (v *voter) takes() time.Duration {
	step := v.allowed + baseSlack
	return min(max(3*step, (dialTrips+1)*v.roundTrip)+castMargin, 2*step+rerunTime)
}

// A stopwatch times the answers to one step.
type stopwatch struct {
	trustUntil time.Duration // silence most likely means delay, as nobody has dropped out here
	sawLeaver  bool          // in this step, so that holds only while the run needs the silent for its floor
	final      bool          // whoever is cut may find no other batch, so the slack counts twice
	began      time.Duration
	slowUntil  time.Duration // a batch that can do without its slow members waits no longer for them
	floor      int
	answers    int
	notBefore  time.Duration   // the step goes on at least until then
	late       []time.Duration // by how much each answer exceeded its usual time, ascending
}

func (r *run) newStopwatch() stopwatch {
	c := r.c
	past := c.queue.PastLastCall(r.lanes, c.now())
	s := stopwatch{began: c.Host.Now(), final: past >= 0, floor: c.manifest.Mixing.Floor}
	s.slowUntil = s.began - past + c.manifest.Mixing.LastCall - rerunTime
	if s.final && c.dropouts == 0 {
		// The rest of the time is kept for a rerun, or one cheat could dawdle it away.
		s.trustUntil = s.began - past + c.manifest.Mixing.LastCall/3
	}
	return s
}

func (s *stopwatch) answered(v *voter, now time.Duration) {
	s.answers++
	s.heard(v, now)
}

// heard times a member's first word in the step.
func (s *stopwatch) heard(v *voter, now time.Duration) {
	if v.waits == 0 {
		late := max(now-s.began-v.usual, 0)
		at, _ := slices.BinarySearch(s.late, late)
		s.late = slices.Insert(s.late, at, late)
	}
}

// waits gives more time to a member who says that its vector waits for the relay.
// It must keep saying so, and so a dropout is soon known from a lost packet. A
// dial at the invitation always fits; the way there is at worst that by the office.
func (s *stopwatch) waits(v *voter, now, link time.Duration) {
	s.heard(v, now)
	v.waits++
	dial := (dialTrips + 1) * (v.allowed + link)
	limit := max(dial, min(dial+depositPatience, s.slowUntil-s.began))
	next := now - s.began + protocol.WaitingGap(v.waits)
	v.needs, v.stuck = min(next, limit), next >= limit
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
	var silent int
	var longest, clipped time.Duration
	for _, v := range members {
		if !v.pending {
			continue
		}
		if v.waits == 0 {
			silent++
		}
		needs := v.needs
		if longest = max(longest, needs); v.ticket.Slow() {
			needs = min(needs, s.slowUntil-s.began)
		}
		clipped = max(clipped, needs)
	}
	if silent > len(members)/4 {
		longest += longest + stall
	} else if s.answers >= s.floor {
		longest = clipped
	}
	if s.final {
		longest += s.slack()
	}
	due := s.began + longest + s.slack()
	if !s.sawLeaver || s.answers < s.floor {
		due = max(due, min(due+stall, s.trustUntil))
	}
	return max(due, s.notBefore)
}

// answerTime returns how long a member needs to hear through the relay and answer.
func (r *run) answerTime(v *voter) time.Duration { return v.allowed + 2*r.link + r.slack }

// allAnswer returns how long every member needs for that.
func (r *run) allAnswer() (longest time.Duration) {
	for place := range r.shuffle.Members().All() {
		longest = max(longest, r.answerTime(r.members[place]))
	}
	return longest
}

// gatherTime returns how long four members in five need to return their shares.
// Nearly every key has twelve by then, whoever has vanished.
func (r *run) gatherTime() time.Duration {
	needs := []time.Duration{0}
	for place := range r.shuffle.Members().All() {
		needs = append(needs, r.members[place].usual)
	}
	slices.Sort(needs)
	return needs[len(needs)*4/5]
}

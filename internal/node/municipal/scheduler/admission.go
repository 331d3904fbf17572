package scheduler

import (
	"time"

	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/municipal/door"
	"referendum/internal/node/municipal/finisher"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/shuffle"
)

// freeStrikes is how many runs a voter may leave unfinished without a delay.
const freeStrikes = 2

// A past is what the leader remembers of a voter who was in a run and has to join again.
type past struct {
	strikes   int           // runs left unfinished
	cuts      int           // those of them in which it was too slow
	notBefore time.Duration // the end of the delay that the strikes have earned
	rerun     bool          // its last run came to nothing through no fault of its own
}

func (s *Scheduler) pastOf(v *voter) *past {
	if s.pasts[v.index] == nil {
		s.pasts[v.index] = new(past)
	}
	return s.pasts[v.index]
}

// strike notes that a voter did not finish a run. Silence proves nothing, so it
// earns only a delay that doubles, and more time to answer in the next run.
func (s *Scheduler) strike(v *voter) {
	p := s.pastOf(v)
	if p.strikes++; v.pending {
		p.cuts++
	}
	if over := p.strikes - freeStrikes; over > 0 {
		p.notBefore = s.Host.Now() + min(timing.RetryAfter<<min(over-1, 6), timing.LongWait)
	}
}

// arrive takes a join from a door.
func (s *Scheduler) arrive(at seat, a *door.Arrival) {
	v := &voter{
		seat: at, index: a.Voter, request: a.Request(s.manifest), lanes: a.Lanes & s.office.Lanes(), pad: a.Pad,
		asked: time.UnixMilli(a.Ticket.Asked), since: s.now().Add(-a.Waited),
		roundTrip: min(max(a.RoundTrip, 0), timing.Slowest), work: min(a.Work, timing.Slowest),
	}
	if p := s.pasts[v.index]; p != nil {
		v.rerun, p.rerun = p.rerun, false
		if p.strikes > 0 {
			v.since = s.now() // or with one old ticket it could start batch after batch early
		}
		if p.cuts > 0 {
			v.extra = timing.Slack << min(p.cuts-1, 5)
		}
	}
	s.seats[at], s.stale = v, true
	s.giveUpEarlier(v)
	switch {
	case a.After == nil || !s.Signer.Manifest().TakesVoters():
		s.admit(v)
	case s.Box.Run(a.After.Run).Stage == ballotbox.Unknown && s.byID[a.After.Run] == nil:
		s.dismiss(v, protocol.Refusal{Code: protocol.Unavailable, RetryAfter: timing.RetryAfter}) // a later leader's run, or none
	default:
		// Anyone can name a void run, so only a voter's first join of the term is owed a rerun for it.
		v.rerun = v.rerun || s.seen.Bit(v.index) == 0 && s.Box.Run(a.After.Run).Stage == ballotbox.Void
		v.place = a.After.Place
		s.follow(a.After.Run, v)
	}
}

// giveUpEarlier takes a device out of a run that still lacks its vector, if it has come
// back on a new connection. When a door goes silent its voters notice first, so neither
// they nor the rest of their batch wait for the step to run out.
func (s *Scheduler) giveUpEarlier(v *voter) {
	earlier := s.present[v.index]
	if earlier == nil || earlier.run == nil || earlier.pad == v.pad || !earlier.asked.Equal(v.asked) {
		return // it is the same join by another door, or a device with another ticket
	}
	if r := earlier.run; !r.busy && (r.stage == commits || earlier.pending) {
		s.dismiss(earlier, protocol.Refusal{Code: protocol.Superseded, RetryAfter: timing.RetryAfter})
		s.leave(earlier)
		s.release(earlier)
	}
}

// follow has voters wait to hear how a run ended.
func (s *Scheduler) follow(run shuffle.RunID, voters ...*voter) {
	s.followers[run] = append(s.followers[run], voters...)
	s.Follow(run)
}

// Ended tells the followers of a run how it ended, and queues them for whatever
// they have left.
func (s *Scheduler) Ended(run shuffle.RunID, end finisher.End) {
	var served, members, others []*voter
	for _, v := range s.followers[run] {
		if !end.Mixed.Members.Has(v.place) {
			others = append(others, v)
			continue
		}
		if v.lanes &^= end.Mixed.Lanes & s.Box.Spent(v.index); v.lanes == 0 {
			served = append(served, v)
		} else {
			members = append(members, v)
		}
	}
	delete(s.followers, run)
	s.unseat(door.Dismiss, end.ForMembers, served...)
	s.note(door.Tell, end.ForMembers, members...)
	s.note(door.Tell, end.ForOthers, others...)
	s.readmit(append(members, others...))
}

// readmit queues those of some voters who are still connected, with their next pad keys.
func (s *Scheduler) readmit(voters []*voter) {
	for _, v := range voters {
		if s.seated(v) {
			s.admit(v)
		}
	}
	s.stale = true
}

// admit puts a voter in the line, or refuses it.
func (s *Scheduler) admit(v *voter) {
	now, earlier := s.now(), s.present[v.index]
	s.keepHours(now)
	if refusal := s.screen(v, earlier); refusal.Code != 0 {
		s.dismiss(v, refusal)
		return
	}
	if !s.narrow(v, now) {
		return
	}
	if earlier != nil && s.present[v.index] == earlier {
		// The earlier connection may be dead, so the newer one gets the place.
		s.dismiss(earlier, protocol.Refusal{Code: protocol.Superseded, RetryAfter: timing.RetryAfter})
		s.leave(earlier)
		v.since, v.displaced, earlier.displaced = earliest(v.since, earlier.since), earlier, nil
	}
	if s.seen.Bit(v.index) == 0 {
		// Only once, or one voter could pass for a rush and so end the hold-back.
		s.seen.SetBit(&s.seen, v.index, 1)
		s.policy.forecast.observe(v.asked)
	}
	s.present[v.index] = v
	s.line.add(v)
	if s.calendar.quiet {
		s.tellWait(v) // at once, before the voter puts the phone away
	}
}

// screen returns the refusal that a voter has earned whatever its lanes, if any.
func (s *Scheduler) screen(v, earlier *voter) protocol.Refusal {
	switch p := s.pasts[v.index]; {
	case s.Box.Cheated(v.index):
		return protocol.Refusal{Code: protocol.Blamed}
	case earlier != nil && earlier.request == v.request && earlier.pad == v.pad:
		// One join has come by two doors, and its voter keeps the one that answered first.
		return protocol.Refusal{Code: protocol.Reserved}
	case earlier != nil && earlier.run != nil, s.Box.Reserved(v.index)&v.lanes != 0:
		return protocol.Refusal{Code: protocol.Reserved, RetryAfter: timing.RetryAfter}
	case p != nil && p.notBefore > s.Host.Now():
		return protocol.Refusal{Code: protocol.Backoff, RetryAfter: p.notBefore - s.Host.Now()}
	case earlier == nil && !v.rerun && s.line.len() >= MaxWaiting:
		s.disturb() // the office must not close while those whom it turned away are coming back
		return protocol.Refusal{Code: protocol.Overloaded, RetryAfter: timing.RetryAfter}
	}
	return protocol.Refusal{}
}

package voter

import (
	"errors"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/timing"
	"referendum/protocol"
)

// This file ends a visit in which the office has refused a ballot.

// deny records why those of some lanes that are still wanted get no token.
func (s *Session) deny(lanes federation.Lanes, why error) {
	for _, referendum := range s.config.office().ReferendaOf(lanes & s.wanted()) {
		s.denied[referendum] = why
	}
}

// conclude ends a visit that wants nothing more. One replica's word must not end a
// ballot, so a voter who was refused first asks another. The leader speaks through every
// door, so one who may have sent a ballot goes round the replicas until a refusal is seconded.
func (s *Session) conclude() {
	d := &s.dialer
	if d.close(); len(s.denied) > 0 && s.doubted == nil {
		denier := d.replicas[s.denier]
		d.replicas = s.servers // an earlier refusal may have been put to the others, and contradicted
		d.shun(slices.Index(s.servers, denier))
		s.askAgain(0)
		return
	}
	s.wallet.retire(func(*Token) bool { return true })
	s.changed = s.changed || s.unsure
	s.done = true
	for referendum, why := range s.denied {
		switch refusal, seconded := s.seconded[referendum]; {
		case refusal.Undoable && s.mayLeaveWithdrawn(referendum):
		case seconded && !refusal.Undoable:
			s.giveUp(referendum, why)
		case s.needsSecond(referendum, why):
			s.done = false
		}
	}
	if !s.done {
		replicas := replicasOf(s.config.Manifest, s.config.Office)
		d.replicas, d.next = replicas, (slices.Index(replicas, d.replicas[s.denier])+1)%len(replicas)
		s.askAgain(s.pause)
		s.pause = min(s.pause+timing.RetryAfter, timing.MostBackOff/2)
	}
}

// mayLeaveWithdrawn reports whether a cancellation that officials can undo ends the visit. It does for a voter
// who would have left the ballot as held. One who stays for a final answer, or has had none at all, goes on asking.
func (s *Session) mayLeaveWithdrawn(referendum int) bool {
	g := s.wallet.lodgement(referendum)
	return !s.config.Stay && g != nil && g.Doubt != Undoubted
}

// giveUp acts on a refusal that two replicas have signed.
func (s *Session) giveUp(referendum int, why error) {
	refusal, _ := errors.AsType[protocol.Refusal](why)
	switch g := s.wallet.lodgement(referendum); {
	case g == nil || g.Receipt == nil:
		s.wallet.forget(referendum)
	case refusal.Code != protocol.Blamed: // the only one that a door seconds while a lodgement stands
		g.Refused = refusal.Code // the voter keeps the word that it was held, to check against the sealed log
	}
}

// needsSecond reports whether a refusal leaves a ballot that may count. A token of 0.7.0 may have been drawn
// for a question that opens much later, and nobody seconds that refusal.
func (s *Session) needsSecond(referendum int, why error) bool {
	refusal, _ := errors.AsType[protocol.Refusal](why)
	return s.wallet.answers(referendum) > 0 || s.wallet.lodgement(referendum) != nil ||
		s.wallet.othersMayCount(referendum) && refusal.Code != protocol.NotOpen
}

func (s *Session) askAgain(pause time.Duration) {
	s.doubted, s.denied, s.dialer.dialAt = s.denied, map[int]error{}, s.now+pause
	s.dialer.found()
}

// mayCount reports whether a ballot may have left in a referendum whose refusal is in doubt.
func (s *Session) mayCount() bool {
	for referendum, why := range s.doubted {
		if s.needsSecond(referendum, why) {
			return true
		}
	}
	return s.unsettled()
}

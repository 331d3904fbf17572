package voter

import (
	"referendum/api"
	"referendum/federation"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/record"
)

// This file gets the office's keys for a voter who comes without them. That takes one
// more round trip, on the connection that then carries the join.

// deliver gives a frame to the part of the session that it is for.
func (s *Session) deliver(c *call, kind protocol.Kind, body []byte) error {
	if kind == protocol.KindBriefing {
		return s.briefed(c, body)
	}
	if s.config.Keys == nil && kind != protocol.KindRefusal && !c.briefed {
		return unexpected(kind) // no join has gone
	}
	s.hear(c, kind)
	return s.take(kind, body)
}

// firstFrame returns what a new connection begins with.
func (s *Session) firstFrame() []byte {
	if s.config.Keys == nil {
		return protocol.Enquiry{Credential: s.config.Key.Public(), WantsKeys: true}.Frame()
	}
	return s.joinFrame()
}

// briefed verifies the keys in a briefing, and joins.
func (s *Session) briefed(c *call, body []byte) error {
	b, err := protocol.ParseBriefing(body)
	switch {
	case err != nil:
		return err
	case c.briefed || s.dialer.chosen != nil:
		return unexpected(protocol.KindBriefing)
	case s.config.Keys != nil: // another replica was quicker
	case b.Manifest != s.config.Manifest.Hash:
		return s.otherVote(c)
	case len(b.Keys) == 0 && record.Encrypted(s.config.Manifest) && !s.isOver(&b):
		return protocol.Refusal{Code: protocol.Unavailable, RetryAfter: timing.RetryAfter} // its holders have yet to deal
	case len(b.Keys) == 0: // a join gets the office's signed reason
	default:
		s.join = nil
		if s.config.Keys, err = record.OpenKeySet(s.config.Manifest, s.config.Office, b.Keys, s.config.Memo); err != nil {
			return err
		}
	}
	s.floorless = floorless(&b)
	// From here on the connection is reckoned as if the join had been its first frame.
	roundTrip := (s.now - c.dialled) / 3
	c.briefed, c.dialled = true, c.dialled+roundTrip
	c.renew(s.now)
	s.dialer.dialAt = max(s.dialer.dialAt, s.now+roundTrip+timing.Tick)
	s.out.add(Effect{Action: Send, Link: c.link, Data: s.joinFrame()})
	return nil
}

// otherVote ends the visit once a majority of the office's replicas serve another vote.
func (s *Session) otherVote(c *call) error {
	if replica := s.dialer.replicas[c.replica]; !s.config.Manifest.IsDoor(replica) {
		s.strangers[replica] = true
	}
	if len(s.strangers) < s.config.office().Majority() {
		return api.ErrOtherVote
	}
	s.deny(s.wanted(), api.ErrOtherVote)
	s.dialer.close()
	s.done = true
	return nil
}

// isOver reports whether a briefing says that all the voter's referenda have closed.
func (s *Session) isOver(b *protocol.Briefing) bool {
	var closed federation.Lanes
	for lane, closes := range b.Closes {
		if !b.Open.Has(lane) && !b.Clock.Before(closes) {
			closed |= federation.Lane(lane)
		}
	}
	return s.wanted()&^closed == 0 && !s.unsettled()
}

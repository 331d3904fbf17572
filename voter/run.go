package voter

import (
	"errors"
	"maps"

	"referendum/federation"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// This file takes a voter from its join to its answer.

// take handles a frame of the chosen connection. An error gives that connection up.
func (s *Session) take(kind protocol.Kind, body []byte) error {
	switch {
	case kind == protocol.KindTicket:
		return s.takeTicket(body)
	case kind == protocol.KindWait:
		return nil
	case kind == protocol.KindQueued:
		return s.queued(body)
	case kind == protocol.KindConfirmation:
		return s.takeConfirmation(body)
	case kind == protocol.KindRefusal:
		return s.refused(body)
	case kind == protocol.KindAgain:
		return s.joinAgain(string(body) == protocol.TooLate)
	case kind == protocol.KindInvitation && s.member != nil:
		return s.answer(body)
	case kind == protocol.KindReceipts:
		return s.takeReceipts(body)
	case kind == protocol.KindVoid:
		return s.takeVoid(body)
	case kind == protocol.KindLodge && s.config.Keys != nil:
		return s.lodge(body)
	case kind == protocol.KindLodged && s.config.Keys != nil:
		return s.takeLodged(body)
	}
	return unexpected(kind)
}

// preparation returns the config's, or one of the session's own, with the choices for new ballots.
func (s *Session) preparation() *Preparation {
	if s.config.Preparation == nil {
		s.config.Preparation = NewPreparation(s.config)
	}
	p := s.config.Preparation
	p.Choose(s.choices.remembered())
	maps.Copy(p.choices, s.config.Choices) // a new run is needed only if the wallet's came to nothing
	return p
}

// offer makes a member for the voter's next run. Stakes that have answered no roster
// serve again, so a join that comes to nothing costs no more than a pad key.
func (s *Session) offer(lanes federation.Lanes) shuffle.Offer {
	for lane := range lanes.All() {
		for s.stakes[lane] == nil {
			if stake, t := s.preparation().take(lane); !s.wallet.hasUsed(t.Secret.Seed) {
				s.stakes[lane], s.offered = stake, append(s.offered, t)
			}
		}
	}
	s.member = shuffle.NewMember(s.config.member(), s.stakes)
	return s.member.Offer()
}

// joinFrame returns the voter's join. Dials that race each other carry the same one,
// so that the office can tell them from a second device. Leaving a run before the
// answer costs nothing, since only an answer spends an entitlement.
func (s *Session) joinFrame() []byte {
	c := &s.config
	if s.join == nil {
		// Officials may have extended a referendum that the office has refused but not closed.
		maps.DeleteFunc(s.denied, func(_ int, why error) bool {
			refusal, _ := errors.AsType[protocol.Refusal](why)
			return (refusal.Code == protocol.Closed || refusal.Code == protocol.Unheard) && !refusal.Seconded
		})
		salt := sig.Random(c.Rand)
		last, _ := s.wallet.Unsettled()
		s.join = &protocol.Join{Lanes: s.wanted(), Salt: [16]byte(salt[:]), Work: c.Work + s.disk, Unsure: s.unsure, Wary: true, Term: last.Term()}
		s.lodging = s.lodges()
		if s.join.Lodges, s.member = s.lodging, nil; c.Keys != nil && !s.lodging {
			s.join.Offer = s.offer(s.wanted())
		} else { // it will answer no run, but a door reads no join without a pad key
			s.join.Offer.Pad = sig.NewExchange(sig.Random(c.Rand)).Public
		}
		s.join.Sign(c.Manifest, c.Office, &c.Key)
		s.told, s.trust.mark = false, protocol.MarkOf(c.Manifest, new(s.join.Request(c.Manifest)))
	}
	s.join.Waited, s.join.Earlier, s.join.Ticket = s.now-s.started, s.earlierIn(s.join.Lanes), s.wallet.Ticket
	s.join.Page, s.join.Shared = c.Household != nil, c.household().Votes > 1
	return s.join.Frame()
}

func (s *Session) joinAgain(tooLate bool) error {
	if tooLate {
		s.leave(Progress{Stage: LeftOut})
		s.config.Lodge = true // a voter who was too slow for one run may be for the next
	}
	s.dialer.send(s.joinFrame())
	s.join = nil
	s.reportJoined()
	return nil
}

func (s *Session) reportJoined() {
	s.trust.joined = s.now
	belowFloor := s.config.office().ReferendaOf(s.floorless & s.wanted())
	s.out.report(Progress{Stage: Joined, Replica: s.dialer.replicas[s.dialer.chosen.replica], BelowFloor: belowFloor})
}

// takeTicket keeps the time at which the voter first asked, for a visit after a reload.
func (s *Session) takeTicket(body []byte) error {
	r := wire.NewReader(body)
	if ticket := protocol.ReadTicket(r); r.Done() == nil && ticket != s.wallet.Ticket {
		s.wallet.Ticket, s.changed = ticket, true
	}
	s.prepareAt = min(s.prepareAt, s.now)
	return r.Done()
}

func (s *Session) queued(body []byte) error {
	queued, err := protocol.ParseQueued(body)
	if err == nil && s.lodging {
		s.reportQueued(queued) // it is of the pool
		return nil
	}
	if err != nil || s.unsettled() {
		return err // one who is in a run, or is to hear its end, is told this too
	}
	s.leave(Progress{Stage: LeftOut})
	s.admitted()
	switch narrowed := s.stopAsking(s.config.office().Lanes()); {
	case s.wanted() == 0:
		s.conclude()
	case narrowed: // or the office would count on the voter in a lane that it will not answer
		s.redial()
	default:
		s.reportQueued(queued)
	}
	return nil
}

func (s *Session) reportQueued(q protocol.Queued) {
	s.out.report(Progress{Stage: Queued, Count: q.Waiting, Needed: q.Needed, OfPool: s.lodging})
}

// stopAsking gives up those of some lanes that the voter has only asked about, and reports whether there were any.
func (s *Session) stopAsking(lanes federation.Lanes) bool {
	before := s.wanted()
	s.asked |= lanes
	return s.wanted() != before
}

// prepareRerun does what is left of that work while the voter waits in line, since a rerun would
// wait for it. A step takes no longer than an answer, and a slow device hears its office between two.
func (s *Session) prepareRerun() {
	if s.prepareAt > s.now {
		return
	}
	s.prepareAt = never
	for s.member != nil && !s.unsettled() && s.preparation().stepNext(s.wanted()) {
		if s.config.Work > 0 {
			s.prepareAt = s.now + s.config.Work
			return
		}
	}
}

// admitted notes that the office has taken the join, whatever another replica said before.
func (s *Session) admitted() { s.doubted = nil }

// answer answers an invitation. An office invites nobody whose last run has counted.
//
// The wallet has the answer's tokens before it leaves, so a ballot that the wallet lacks cannot count.
func (s *Session) answer(invitation []byte) error {
	c := &s.config
	if s.stopAsking(c.office().Lanes()); s.wanted() == 0 {
		s.conclude()
		return nil
	}
	body, seat, err := s.member.Answer(invitation, s.wanted())
	if err != nil {
		return err
	}
	s.admitted()
	s.leave(Progress{Stage: LeftOut})
	s.out.report(Progress{Stage: Invited, Run: seat.Run, Referenda: c.office().ReferendaOf(seat.Lanes)})
	for _, t := range s.offered {
		if seat.Lanes&c.office().LanesOf(t.Referendum) != 0 {
			t.Run, t.Position = seat.Run, seat.Position
			s.wallet.settle(t)
			s.out.report(Progress{Stage: Deposited, Run: seat.Run, Ballot: &t.Ballot, Choice: t.number(c.Manifest)})
		}
	}
	s.settleChoices()
	s.member, s.stakes, s.offered, s.unsure = nil, shuffle.Stakes{}, nil, true
	answer := protocol.Answer{Body: body}
	if !s.lodges() && s.preparation().ready(s.wanted()) { // or else its batch would wait while it is made
		answer.Next = new(s.offer(s.wanted()))
	}
	s.save()
	s.dialer.send(answer.Frame())
	s.out.report(Progress{Stage: Mixing, Run: seat.Run})
	return nil
}

// refused returns the refusal if it is a reason to try again.
func (s *Session) refused(body []byte) error {
	c := &s.config
	refusal, err := protocol.CheckRefusal(c.Manifest.InForce(), c.Office, body, c.Memo)
	if err != nil {
		return err
	}
	if refusal.Subject != c.Key.Public() && refusal.Subject != (sig.PublicKey{}) {
		return errors.New("a refusal meant for somebody else")
	}
	lanes := c.office().LanesOf(refusal.Referenda...)
	if len(refusal.Referenda) == 0 {
		lanes = s.wanted()
	} else if refusal.Code == protocol.Served && s.told && lanes&s.wanted() == 0 {
		return nil // it follows the voter's own receipts
	}
	s.out.report(Progress{Stage: Refused, Referenda: refusal.Referenda, Err: refusal})
	tooEarly := refusal.Code == protocol.NotOpen && (s.served || refusal.RetryAfter > timing.LongWait)
	if refusal.Code.Temporary() && !tooEarly {
		return refusal
	}
	if tooEarly {
		s.opensAt = min(s.opensAt, s.now+min(max(refusal.RetryAfter, timing.RetryAfter), timing.LongWait))
	}
	if refusal.Code == protocol.Served && (s.unsettled() || lanes&s.awaitsLodged() != 0) && !s.told {
		return errUntold // the receipts come first, so they were lost on the way from the leader
	}
	if s.denier = s.dialer.chosen.replica; refusal.Seconded {
		for _, referendum := range c.office().ReferendaOf(lanes) {
			s.seconded[referendum] = refusal
		}
	}
	s.doubtHeld(lanes)
	s.deny(lanes, refusal)
	if s.wanted() == 0 {
		s.conclude()
	}
	return nil
}

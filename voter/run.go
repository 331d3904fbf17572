package voter

import (
	"errors"

	"referendum/elgamal"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// This file takes a voter from its join to its vector.

// take handles a frame of the chosen line. An error gives that line up.
func (s *Session) take(kind protocol.Kind, body []byte) error {
	switch seated := s.wallet.Seat != nil; {
	case kind == protocol.KindTicket:
		return s.takeTicket(body)
	case kind == protocol.KindQueued:
		return s.queued(body)
	case kind == protocol.KindRefusal:
		return s.refused(body)
	case kind == protocol.KindAgain:
		s.joinAgain(string(body) == protocol.TooLate)
		return nil
	case kind == protocol.KindInvitation && !seated:
		return s.commit(body)
	case kind == protocol.KindList && s.tokens != nil:
		return s.sendVector(body)
	case kind == protocol.KindMixed && seated:
		return s.takeMixed(body)
	case kind == protocol.KindJammed && seated:
		return s.takeJammed(body)
	case kind == protocol.KindVoid && seated:
		return s.takeVoid(body)
	}
	return unexpected(kind)
}

// joinFrame returns the voter's join. Dials that race each other carry the same one,
// so that the office can tell them from a second device. Leaving a run before the
// vector costs nothing, since only a vector spends an entitlement.
func (s *Session) joinFrame() []byte {
	c := &s.config
	if s.join == nil {
		salt := sig.Random(c.Rand)
		s.member, s.tokens = shuffle.NewMember(c.member()), nil
		s.join = &protocol.Join{Lanes: s.wanted(), Pad: s.member.Pad(), Salt: [16]byte(salt[:]), Work: c.Work}
		s.join.Sign(c.Manifest, c.Office, &c.Key)
		if seat := s.wallet.Seat; seat != nil {
			s.join.After = &protocol.After{Run: seat.Run, Place: seat.Place}
		}
	}
	s.join.Waited, s.join.Ticket = s.now-s.started, s.wallet.Ticket
	return s.join.Frame()
}

func (s *Session) joinAgain(tooLate bool) {
	if tooLate && s.tokens != nil {
		s.out.report(Progress{Stage: LeftOut, Run: s.member.Seat().Run})
	}
	s.dialer.send(s.joinFrame())
	s.join = nil
	s.reportJoined()
}

func (s *Session) reportJoined() {
	s.out.report(Progress{Stage: Joined, Replica: s.dialer.replicas[s.dialer.chosen.replica]})
}

// takeTicket keeps the time at which the voter first asked, for a visit after a reload.
func (s *Session) takeTicket(body []byte) error {
	r := wire.NewReader(body)
	if ticket := protocol.ReadTicket(r); r.Done() == nil && ticket != s.wallet.Ticket {
		s.wallet.Ticket = ticket
		s.save()
	}
	return r.Done()
}

func (s *Session) queued(body []byte) error {
	queued, err := protocol.ParseQueued(body)
	if err == nil && s.tokens == nil && s.wallet.Seat == nil {
		s.admitted()
		s.out.report(Progress{Stage: Queued, Count: queued.Waiting, Needed: queued.Needed, Gathering: queued.Gathering})
	}
	return err
}

// admitted notes that the office has taken the join, whatever another replica said before.
func (s *Session) admitted() { clear(s.doubted) }

// commit answers an invitation. The voter takes part only in lanes for which its
// wallet has no token, whatever the office says: by running a batch again without
// one voter, an office could subtract.
func (s *Session) commit(invitation []byte) error {
	commit, err := s.member.Commit(invitation, s.wanted(), s.cast)
	if err != nil {
		return err
	}
	s.admitted()
	s.out.report(Progress{Stage: Invited, Run: s.member.Seat().Run, Referenda: s.config.office().ReferendaOf(s.member.Lanes())})
	s.dialer.send(protocol.Frame(protocol.KindCommit, commit))
	return nil
}

// cast implements shuffle.Caster.
func (s *Session) cast(run shuffle.RunID, referendum int) (sig.PublicKey, shuffle.Envelope) {
	c := &s.config
	t, key, secret := Token{Choice: s.choices[referendum]}, c.Keys.Key(referendum), elgamal.Secret(sig.Random(c.Rand))
	t.Referendum = referendum
	t.Ballot, t.Secret = record.Encrypt(key, run, referendum, secret, t.number(c.Manifest)), record.NewSecret(key, secret)
	if len(s.sealers) == 0 {
		s.sealers = append(s.sealers, sig.NewSealer(c.Rand, c.office().Gateway))
	}
	envelope := t.Envelope(c.Manifest, c.Office, s.sealers[0])
	s.tokens, s.sealers = append(s.tokens, t), s.sealers[1:]
	return t.Token, envelope
}

func (s *Session) sendVector(list []byte) error {
	vector, err := s.member.Vector(list)
	if err != nil {
		return err
	}
	seat := s.member.Seat()
	s.wallet.Seat, s.wallet.Tokens = &seat, append(s.wallet.Tokens, s.tokens...)
	// A crash before the save leaves no trace, and one after it leaves a wallet
	// that can ask how the run ended.
	s.save()
	for _, t := range s.tokens {
		s.out.report(Progress{Stage: Deposited, Run: seat.Run, Ballot: &t.Ballot, Choice: t.number(s.config.Manifest)})
	}
	s.member, s.tokens = shuffle.NewMember(s.config.member()), nil
	s.dialer.send(protocol.Vector{Next: s.member.Pad(), Body: vector}.Frame())
	s.out.report(Progress{Stage: Mixing, Run: seat.Run})
	return nil
}

// refused returns the refusal if it is a reason to try again.
func (s *Session) refused(body []byte) error {
	c := &s.config
	refusal, err := protocol.CheckRefusal(c.Manifest, c.Office, body, c.Memo)
	if err != nil {
		return err
	}
	if refusal.Subject != c.Key.Public() && refusal.Subject != (sig.PublicKey{}) {
		return errors.New("a refusal meant for somebody else")
	}
	s.out.report(Progress{Stage: Refused, Referenda: refusal.Referenda, Err: refusal})
	tooEarly := refusal.Code == protocol.NotOpen && (s.served || refusal.RetryAfter > timing.LongWait)
	if refusal.Code.Temporary() && !tooEarly {
		return refusal
	}
	if s.wallet.Seat != nil && !s.unsaved {
		return errUntold // an office says that first, so it was lost on the way from the leader
	}
	lanes := c.office().LanesOf(refusal.Referenda...)
	if len(refusal.Referenda) == 0 {
		lanes = s.wanted()
	}
	s.denier = s.dialer.chosen.replica
	s.deny(lanes, refusal)
	if s.wanted() == 0 {
		s.conclude()
	}
	return nil
}

package voter

import (
	"errors"
	"slices"
	"time"

	"referendum/protocol"
	"referendum/record"
)

// A parcel is a ballot that has no final answer yet.
type parcel struct {
	id       uint8
	cast     record.Cast
	envelope *envelope     // as last sent
	sendAt   time.Duration // never, while the reply is awaited
}

// cast sends the ballots of the run's tokens, each in an envelope of its own.
func (s *Session) cast() {
	s.step, s.hasCast = awaitReceipts, true
	sendAt := s.now + s.headStart()
	for i := range s.wallet.Tokens {
		t := &s.wallet.Tokens[i]
		if choice, chosen := s.choices[t.Referendum]; chosen && t.Run == s.run && !t.answered() {
			t.Choice = choice
			s.parcels = append(s.parcels, parcel{id: uint8(len(s.parcels)), cast: t.cast(s.config.Manifest), sendAt: sendAt})
		}
	}
	// This fixes the choices, and takes the run's keys off the disk, so that no
	// later visit can be talked into opening them.
	s.save()
	if len(s.parcels) == 0 {
		s.advance()
		return
	}
	s.expectNews()
	s.sendParcels()
}

// headStart returns how much sooner than the slowest member's this voter's envelopes
// would reach the first relay. It waits that long, so that all arrive together, and
// a lost packet is as likely to make a near member late as a far one.
func (s *Session) headStart() time.Duration {
	line, roundTrip := s.relayed.chosen, s.reach/3
	// An outcome that came straight after the Watch may be old, and the hold nearly over.
	if !s.trail.known || s.trail.try > 0 || line == nil || s.now-line.dialled <= s.reach+roundTrip*5/4 {
		return 0
	}
	// The pace may be that of one who has dropped out, so the hold bounds it.
	slowest := min(s.trail.pace, s.hold-protocol.LeastSlack) * 4 / 5
	return max(slowest-s.config.Work-roundTrip, 0)
}

func (s *Session) sendParcels() {
	for i := range s.parcels {
		p, line := &s.parcels[i], s.relayed.chosen
		if line == nil || p.sendAt > s.now {
			continue
		}
		var err error
		if p.envelope, err = s.stock.envelope(s.config.Manifest, s.config.Office, p.cast.Token, protocol.PathBallot, p.cast.Encode()); err != nil {
			s.fail(&s.relayed, line, err)
			return
		}
		p.sendAt = never
		s.relayed.send(protocol.Parcel{ID: p.id, Body: p.envelope.sealed}.Frame(protocol.KindEnvelope))
		s.out.report(Progress{Stage: Cast, Run: s.run, Ballot: new(p.cast.Ballot), Replica: s.relayed.servers[line.server]})
	}
}

// withheld ends the visit without trying another relay, which would pass the
// ballots on alone. The wallet keeps them, so a relay that lies costs only a visit.
func (s *Session) withheld() {
	for _, p := range s.parcels {
		s.denied[p.cast.Referendum] = ErrWithheld
	}
	s.out.report(Progress{Stage: Withheld, Run: s.run, Err: ErrWithheld})
	s.finish()
}

func (s *Session) nextParcel() time.Duration {
	at := never
	for i := range s.parcels {
		at = min(at, s.parcels[i].sendAt)
	}
	return at
}

func (s *Session) takeReply(body []byte) error {
	reply, err := protocol.ParseParcel(body)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(s.parcels, func(p parcel) bool { return p.id == reply.ID && p.sendAt == never })
	if i < 0 {
		return nil // answered already
	}
	p := &s.parcels[i]
	token, progress := s.wallet.token(p.cast.Referendum), Progress{Run: s.run, Ballot: new(p.cast.Ballot)}
	receipt, err := s.openReceipt(p, reply.Body)
	switch refusal, refused := errors.AsType[protocol.Refusal](err); {
	case err == nil:
		token.Receipt, progress.Stage, progress.Receipt = receipt, Receipted, receipt
	case refused && (refusal.Code == protocol.Closed || refusal.Code == protocol.TokenUsed):
		token.Refused, progress.Stage, progress.Err = refusal.Code, Refused, refusal
	case refused && refusal.Code.Temporary():
		p.sendAt = s.now + max(refusal.RetryAfter, leastPause)
		return nil
	default:
		// A majority signed for this token, so one replica's other refusals are
		// no reason to give it up.
		return err
	}
	s.out.report(progress)
	s.save()
	if s.parcels = slices.Delete(s.parcels, i, i+1); len(s.parcels) == 0 {
		s.advance()
	}
	return nil
}

func (s *Session) openReceipt(p *parcel, reply []byte) (*record.Receipt, error) {
	body, err := p.envelope.open(reply, s.config.Memo)
	if err != nil {
		return nil, err
	}
	receipt, err := record.ParseReceipt(body)
	if err != nil {
		return nil, err
	}
	if receipt.Cast != p.cast || receipt.Statement.Office != s.config.Office {
		return nil, errors.New("the receipt of another ballot")
	}
	return receipt, receipt.Check(s.config.Manifest, s.config.Memo)
}

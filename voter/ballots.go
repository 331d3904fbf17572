package voter

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"referendum/internal/server/ohttp"
	"referendum/protocol"
	"referendum/record"
)

// A parcel is a ballot that has no final answer yet.
type parcel struct {
	id       uint8
	cast     record.Cast
	envelope *envelope // as last sent
	// deposited ballots are never sent again, which would tell them from the rest
	// of their batch. Their replies are claimed.
	deposited bool
	blank     bool // it stands for no ballot, and is treated as one in all that a relay sees
	asked     bool // its reply is awaited on the present connection
}

// A deposit is what a member has for the relay and from the office, while its vector waits for both.
type deposit struct {
	protocol.Deposit
	invited time.Duration
	list    []byte // nil until it has come

	waits    int // times that the office has been told that the vector waits
	nextWait time.Duration
}

func (d *deposit) sayAt() time.Duration {
	if d == nil || d.waits == 0 {
		return never
	}
	return d.nextWait
}

// errSpoilt marks a bad reply to a ballot, which only a lie can cause.
var errSpoilt = errors.New("a false reply")

// spoiltPause bounds the random wait after one. It is long beside any dial.
const spoiltPause = 30 * time.Second

// addParcel numbers parcels in turn, so that one which is sent later does not show its referendum.
func (s *Session) addParcel(t *Token, asked bool) *parcel {
	p := parcel{id: uint8(len(s.parcels)), blank: t.Choice == NoChoice, asked: asked}
	if !p.blank {
		p.cast = t.cast(s.config.Manifest)
	}
	p.cast.Run, p.cast.Referendum, p.cast.Token = t.Run, t.Referendum, t.Key.Public()
	s.parcels = append(s.parcels, p)
	return &s.parcels[p.id]
}

func (s *Session) seal(p *parcel) (err error) {
	path, body := protocol.PathBallot, p.cast.Encode()
	if p.blank {
		path, body = protocol.PathBlank, protocol.ProofQuery{Referendum: p.cast.Referendum, Run: p.cast.Run, Token: p.cast.Token}.Encode()
	} else if p.deposited || s.wallet.token(p.cast.Referendum).Withheld {
		path = protocol.PathDeposit
	}
	p.envelope, err = s.stock.envelope(s.config.Manifest, s.config.Office, p.cast.Token, path, body)
	return err
}

// prepareDeposit seals an envelope for each of the run's tokens.
func (s *Session) prepareDeposit() error {
	d := protocol.Deposit{Place: s.member.Place(), Pass: s.pass}
	for i := range s.tokens {
		t := &s.tokens[i]
		p := s.addParcel(t, true)
		p.deposited = true
		if err := s.seal(p); err != nil {
			return err
		}
		t.Deposit, t.Fingerprint = p.envelope.pending.Encode(), protocol.FingerprintOf(p.envelope.sealed)
		d.Envelopes = append(d.Envelopes, protocol.Parcel{ID: p.id, Body: p.envelope.sealed})
	}
	s.deposit = &deposit{Deposit: d, invited: s.now}
	return nil
}

func (s *Session) sendDeposit() {
	s.deposit.Since = s.now - s.deposit.invited
	s.relayed.send(s.deposit.Frame())
	for i := range s.parcels {
		if p := &s.parcels[i]; !p.blank {
			s.reportSent(Deposited, p)
		}
	}
}

func (s *Session) reportSent(stage Stage, p *parcel) {
	s.out.report(Progress{Stage: stage, Run: s.run, Ballot: new(p.cast.Ballot), Replica: s.relayed.servers[s.relayed.chosen.server]})
}

// awaitDeposited takes up what an earlier visit deposited for the run, unless its ballots are all answered.
func (s *Session) awaitDeposited() {
	awaited := func(t Token) bool { return t.Run == s.run && len(t.Deposit) > 0 && !t.answered() }
	if !slices.ContainsFunc(s.wallet.Tokens, func(t Token) bool { return awaited(t) && t.deposited() }) {
		return
	}
	for i := range s.wallet.Tokens {
		if t := &s.wallet.Tokens[i]; awaited(*t) {
			p := s.addParcel(t, true)
			pending := ohttp.RestorePending([ohttp.PendingSize]byte(t.Deposit))
			p.deposited, p.envelope = true, &envelope{manifest: s.config.Manifest, office: s.config.Office, token: p.cast.Token, pending: pending}
		}
	}
}

// cast awaits the replies of an issued run, and sends its ballots that were not deposited.
func (s *Session) cast() {
	s.step, s.hasCast = awaitReceipts, true
	for i := range s.wallet.Tokens {
		t := &s.wallet.Tokens[i]
		if choice, chosen := s.choices[t.Referendum]; chosen && t.Run == s.run && !t.deposited() && !t.answered() {
			t.Choice, t.Deposit = choice, nil
			s.addParcel(t, false)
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

func (s *Session) sendParcels() {
	for i := range s.parcels {
		p, line := &s.parcels[i], s.relayed.chosen
		if line == nil || p.asked {
			continue
		}
		if p.asked = true; p.deposited {
			label, fingerprint := p.envelope.pending.Label(), s.wallet.token(p.cast.Referendum).Fingerprint
			s.relayed.send(protocol.Parcel{ID: p.id, Body: append(label[:], fingerprint[:]...)}.Frame(protocol.KindClaim))
			continue
		}
		if err := s.seal(p); err != nil {
			s.fail(&s.relayed, line, err)
			return
		}
		s.relayed.send(protocol.Parcel{ID: p.id, Body: p.envelope.sealed}.Frame(protocol.KindEnvelope))
		s.reportSent(Cast, p)
	}
}

// claiming reports whether a deposited ballot awaits its reply. Only such a ballot
// can be withheld, or one relay could turn a voter away on every visit.
func (s *Session) claiming() bool {
	return slices.ContainsFunc(s.parcels, func(p parcel) bool { return p.deposited })
}

// sentAlone reports whether a ballot that was not deposited awaits its reply.
func (s *Session) sentAlone() bool {
	return slices.ContainsFunc(s.parcels, func(p parcel) bool { return p.asked && !p.deposited })
}

// withheld ends the visit, because ballots that were sent now would come in the order of
// their voters' round trips. The next visit sends them, to count if a crowd of their batch has.
func (s *Session) withheld() {
	for _, p := range s.parcels {
		if t := s.wallet.token(p.cast.Referendum); p.deposited && !p.blank {
			t.Deposit, t.Withheld = nil, true
		}
	}
	s.save()
	s.giveUp()
}

// giveUp ends the visit without an answer to its ballots.
func (s *Session) giveUp() {
	for _, p := range s.parcels {
		if !p.blank {
			s.denied[p.cast.Referendum] = ErrWithheld
		}
	}
	s.out.report(Progress{Stage: Withheld, Run: s.run, Err: ErrWithheld})
	s.finish()
}

func (s *Session) takeReply(body []byte) error {
	reply, err := protocol.ParseParcel(body)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(s.parcels, func(p parcel) bool { return p.id == reply.ID && p.asked })
	if i < 0 || s.step != awaitReceipts {
		return nil // answered already, or ahead of the outcome
	}
	p := &s.parcels[i]
	if p.blank {
		if _, err := p.envelope.open(reply.Body, s.config.Memo); err != nil {
			return s.spoilt(err)
		}
		// The relay can time this write, and sees what a later visit claims.
		s.wallet.token(p.cast.Referendum).Deposit = nil
		s.save()
		s.removeParcel(i)
		return nil
	}
	token, progress := s.wallet.token(p.cast.Referendum), Progress{Run: s.run, Ballot: new(p.cast.Ballot)}
	receipt, err := s.openReceipt(p, reply.Body)
	switch refusal, refused := errors.AsType[protocol.Refusal](err); {
	case err == nil:
		token.Receipt, progress.Stage, progress.Receipt = receipt, Receipted, receipt
	case refused && (refusal.Code == protocol.Closed || refusal.Code == protocol.TokenUsed):
		token.Refused, progress.Stage, progress.Err = refusal.Code, Refused, refusal
	default:
		// A majority signed for this token, so one replica's other refusals are
		// no reason to give it up.
		return s.spoilt(err)
	}
	s.out.report(progress)
	s.save()
	s.removeParcel(i)
	return nil
}

// spoilt gives up a relay that has a bad reply, since only another can get a new one.
// If there is still no crowd then, only other members' visits can bring one.
func (s *Session) spoilt(cause error) error {
	if refusal, _ := errors.AsType[protocol.Refusal](cause); refusal.Code == protocol.NoCrowd && s.pause > 0 {
		s.giveUp()
		return nil
	}
	return fmt.Errorf("%w: %w", errSpoilt, cause)
}

func (s *Session) removeParcel(i int) {
	if s.parcels = slices.Delete(s.parcels, i, i+1); len(s.parcels) == 0 {
		s.advance()
	}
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

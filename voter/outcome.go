package voter

import (
	"errors"
	"slices"

	"referendum/federation"
	"referendum/protocol"
	"referendum/record"
)

// This file reads how a run ended. A voter who has sent a vector gives up a token,
// and so is free to send another, only on one of three proofs that the office will
// never read its ballot: the secret of the escrow key, the relay's word that it left
// the voter or the lane out, or a majority's void that a relay has countersigned.

// maxVoids is how many of its runs a visit lets a majority void. A majority that
// lies could read the batch each time, so the voter is then asked whether to go on.
const maxVoids = 5

func (s *Session) takeJammed(secret []byte) error {
	if len(secret) != 32 || !s.wallet.Seat.Jammed([32]byte(secret)) {
		return errors.New("that is not the secret of the run's escrow key")
	}
	s.leave(Progress{Stage: Voided, Blame: true})
	return nil
}

func (s *Session) takeVoid(body []byte) error {
	c := &s.config
	void, err := protocol.OpenVoid(c.Manifest, c.Office, s.wallet.Seat.Run, body, c.Memo)
	if err != nil {
		return err
	}
	if void.By == nil {
		s.unsaved = true // the refusals that follow say why
		return nil
	}
	s.leave(Progress{Stage: Voided})
	if s.voids++; s.voids == maxVoids {
		s.deny(s.wanted(), ErrVoided)
		s.dialer.close()
		s.done = true
	}
	return nil
}

// leave ends a run that is proven to have given this voter nothing.
func (s *Session) leave(why Progress) {
	why.Run = s.wallet.Seat.Run
	s.forgetRun()
	s.out.report(why)
}

func (s *Session) forgetRun() {
	s.wallet.Seat, s.unsaved = nil, false
	s.wallet.Tokens = slices.DeleteFunc(s.wallet.Tokens, func(t Token) bool { return !t.Issued })
	s.settleChoices()
	s.save()
}

func (s *Session) takeMixed(body []byte) error {
	c, seat := &s.config, *s.wallet.Seat
	x, err := protocol.ParseMixed(body)
	if err != nil {
		return err
	}
	if err := x.CheckBy(c.Manifest, c.Office, seat.Relay, c.Memo); err != nil {
		return err
	}
	switch {
	case x.Run != seat.Run:
		return errors.New("the outcome of another run")
	case !x.Members.Has(seat.Place):
		s.leave(Progress{Stage: LeftOut})
		return nil
	case x.Receipts == nil || x.Receipts.Run != seat.Run:
		return errors.New("the run's receipts are lacking")
	}
	if err := x.Receipts.Check(c.Manifest, c.Office, c.Memo); err != nil {
		return err
	}
	var issued []*Token
	for i := range s.wallet.Tokens {
		if t := &s.wallet.Tokens[i]; !t.Issued && x.Lanes&c.office().LanesOf(t.Referendum) != 0 {
			t.Issued, issued = true, append(issued, t)
		}
	}
	// Whatever the voter does on the wire is settled here, before it looks for its own
	// ballots. An office that left one out must not learn whose it was.
	if s.served = true; s.wanted() == 0 {
		s.conclude()
	}
	s.takeReceipts(x.Receipts, x.Members.Len(), issued)
	return nil
}

func (s *Session) takeReceipts(receipts *record.Receipts, members int, tokens []*Token) {
	office := s.config.office()
	var lanes federation.Lanes
	var reports []Progress
	for _, t := range tokens {
		lane := office.LanesOf(t.Referendum)
		if receipts.Lanes&lane == 0 {
			t.Refused = protocol.NoRelay // the referendum closed while the run was held
			reports = append(reports, Progress{Stage: Refused, Referenda: []int{t.Referendum}, Err: protocol.Refusal{Code: t.Refused}})
			continue
		}
		lanes |= lane
		if receipt, found := receipts.Of(t.Ballot); found {
			t.Receipt, receipt.Secret = receipt, t.Secret
			reports = append(reports, Progress{Stage: Receipted, Run: t.Run, Ballot: &receipt.Cast.Ballot, Receipt: receipt})
		}
	}
	s.out.report(Progress{Stage: Issued, Run: receipts.Run, Referenda: office.ReferendaOf(lanes), Count: members})
	for _, report := range reports {
		s.out.report(report)
	}
	s.forgetRun()
}

package voter

import (
	"slices"

	"referendum/federation"
	"referendum/protocol"
	"referendum/record"
)

// This file reads how a run ended. Only a majority's receipts are proof. The office's
// word that a run gave nothing is taken, since a rerun makes everything anew and the log
// counts one ballot a voter. In case that word is false, the wallet keeps the old tokens.

// takeVoid takes the word that the voter's run has come to nothing. The office has its next offer.
func (s *Session) takeVoid(body []byte) error {
	void, err := protocol.ParseVoid(body)
	if run, _ := s.wallet.Unsettled(); err == nil && void.Run == run {
		s.leave(Progress{Stage: Voided, Blame: void.Jammed})
	}
	return err
}

// leave gives up the tokens of the voter's last run, if it has any.
func (s *Session) leave(why Progress) {
	if run, unsettled := s.wallet.Unsettled(); unsettled {
		why.Run = run
		s.retire(s.config.office().Lanes())
		s.out.report(why)
	}
}

// retire stops counting on the voter's unsettled tokens in some lanes.
func (s *Session) retire(lanes federation.Lanes) {
	s.wallet.retire(func(t *Token) bool { return lanes&s.config.office().LanesOf(t.Referendum) != 0 })
	s.settleChoices()
	s.changed = true
}

func (s *Session) takeReceipts(body []byte) error {
	c := &s.config
	receipts, err := protocol.ParseReceipts(body)
	if err != nil {
		return err
	}
	if err := receipts.Check(c.Manifest.InForce(), c.Office, c.Memo); err != nil {
		return err
	}
	s.told = true
	referenda := s.wallet.issue(func(t *Token) bool { return s.issues(receipts, t) })
	if referenda == nil {
		return nil // another device has voted, and a refusal follows
	}
	// Whatever the voter does on the wire is settled here, before it looks for its own
	// ballots. An office that left one out must not learn whose it was.
	s.retire(c.office().Lanes())
	if s.served = true; s.wanted() == 0 {
		s.conclude()
	}
	s.out.report(Progress{Stage: Issued, Run: receipts.Run, Referenda: referenda, Count: receipts.Members.Len()})
	for _, referendum := range referenda {
		t := s.wallet.token(referendum)
		t.Run = receipts.Run
		if receipt, found := receipts.Of(t.Ballot); found {
			t.Receipt, receipt.Secret = receipt, t.Secret
			s.out.report(Progress{Stage: Receipted, Run: t.Run, Ballot: &receipt.Cast.Ballot, Receipt: receipt})
		} else if t.Plain != (record.Plain{}) {
			t.Refused = protocol.Closed // it was still to be cast, and no office takes plain ballots any more
		}
	}
	return nil
}

// issues reports whether the run of some receipts has issued a token.
func (s *Session) issues(receipts *record.Receipts, t *Token) bool {
	switch {
	case !slices.Contains(s.config.office().ReferendaOf(receipts.Lanes), t.Referendum):
		return false
	case t.answered():
		return t.Run == receipts.Run && (t.Encrypted == "" || receipts.Members.Has(t.Position)) // a plain one has no position
	}
	// Release 0.7.0 saved a token before its invitation, and its run only after the answer had left.
	ballot := t.Ballot
	ballot.Run = receipts.Run
	_, found := receipts.Of(ballot)
	return found
}

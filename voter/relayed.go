package voter

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"referendum/federation"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/wire"
)

// This file is the relayed leg up to the outcome. Nothing sent on it is signed
// by the credential or names it.

var errNoNews = errors.New("the relay has no news from the office")

// watch starts on the run's relays. A deposit can go only to the first.
func (s *Session) watch() {
	l := &s.relayed
	l.servers = s.config.Manifest.RelayOrder(s.config.Office, s.run)
	if s.deposit != nil {
		l.servers = l.servers[:1]
	}
	l.first, l.failures, l.stagger = 0, 0, protocol.RelaySilence+s.reach
	l.open(s.now)
}

// allowFallbacks lets the relayed leg go on from the first relay, since any can
// tell how the run ended and fetch the replies.
func (s *Session) allowFallbacks() {
	l := &s.relayed
	l.servers, l.failures = s.config.Manifest.RelayOrder(s.config.Office, s.run), 0
	l.next = l.after(0)
	s.expectNews()
}

func (s *Session) relayConnected(line *line, reach time.Duration) {
	s.relayed.choose(line)
	s.reach = reach
	line.deadline = s.now + protocol.RelaySilence + s.reach
	s.expectNews()
	s.relayed.send(protocol.Watch{Office: s.config.Office, Run: s.run}.Frame())
	s.out.report(Progress{Stage: Watching, Run: s.run, Replica: s.relayed.servers[line.server]})
	if s.deposit != nil {
		s.sendDeposit()
		return
	}
	for i := range s.parcels {
		s.parcels[i].asked = false
	}
	s.sendParcels()
}

// expectNews gives the relay time for the run's next step.
func (s *Session) expectNews() {
	s.newsBy = s.now + protocol.NewsLimit(s.relayed.failures, len(s.relayed.servers))
	if s.member != nil {
		s.newsBy += 4 * s.member.Pace()
	}
}

func (s *Session) fromRelay(kind protocol.Kind, body []byte) error {
	s.relayed.chosen.deadline = s.now + protocol.RelaySilence + s.reach
	news := kind == protocol.KindStatus || kind == protocol.KindOutcome
	switch {
	case kind == protocol.KindWaiting, news && s.step == awaitReceipts:
		return nil
	case kind == protocol.KindHeld && s.step == awaitList:
		s.held = true
		s.check(&s.named, s.named.chosen, s.sendVector())
		return nil
	case news && s.step == awaitList:
		// Until the deposit is held, news may be of the last run on this connection.
		if s.held {
			s.missRun(kind, body)
		}
		return nil
	case kind == protocol.KindStatus:
		s.answerStatus(body)
		return nil
	case kind == protocol.KindOutcome:
		return s.takeOutcome(body)
	case kind == protocol.KindReply:
		return s.takeReply(body)
	case kind == protocol.KindWithheld && s.step == awaitReceipts && s.claiming():
		s.withheld()
		return nil
	}
	return unexpected(kind)
}

// missRun leaves a run that is past its vectors without this voter's. If it is void
// and the office has not said so itself, its leader has probably failed.
func (s *Session) missRun(kind protocol.Kind, body []byte) {
	why := LeftOut
	if kind == protocol.KindOutcome {
		outcome, err := record.OpenOutcome(s.config.Manifest, s.config.Office, body, s.config.Memo)
		if err == nil && outcome.Kind == record.Void {
			why = Voided
			s.preferSigner(body)
			s.named.open(s.now)
		}
	}
	s.out.report(Progress{Stage: why, Run: s.run})
	s.startOver()
}

// answerStatus passes over a status that the member refuses: the outcome, which
// a majority signs, is still to come on the same connection.
func (s *Session) answerStatus(body []byte) {
	shares, err := s.member.Shares(body)
	switch {
	case errors.Is(err, shuffle.ErrLeftOut):
		s.leave(LeftOut)
	case err == nil && shares != nil && s.held:
		s.relayed.send(protocol.Frame(protocol.KindShares, shares))
		s.expectNews()
	}
}

func (s *Session) takeOutcome(body []byte) error {
	outcome, err := record.OpenOutcome(s.config.Manifest, s.config.Office, body, s.config.Memo)
	switch {
	case err != nil:
		return err
	case outcome.Run != s.run:
		return errors.New("the outcome of another run")
	case outcome.Kind == record.Issued:
		s.takeTokens(&outcome)
	case outcome.Kind == record.Blame && s.held:
		return s.openKeys()
	default:
		s.preferSigner(body)
		s.leave(Voided)
	}
	return nil
}

// preferSigner picks the replica to join at from those that have just signed an
// outcome. A run is mostly void because its leader has failed, and that is where
// the voter is likely to have joined.
func (s *Session) preferSigner(outcome []byte) {
	signatures := federation.ReadStatement(wire.NewReader(outcome)).Signatures
	if !slices.ContainsFunc(signatures, func(by federation.ReplicaSignature) bool { return by.Replica == s.named.first }) {
		s.named.first = signatures[s.random()%uint64(len(signatures))].Replica
	}
}

func (s *Session) takeTokens(outcome *record.Outcome) {
	switch err := s.member.Issued(outcome.Members, outcome.Polynomials); {
	case errors.Is(err, shuffle.ErrLeftOut):
		s.leave(LeftOut)
	case err != nil:
		s.wallet.burn()
		s.deny(s.wanted(), fmt.Errorf("%w: %w", ErrUnsafe, err))
		s.leave(LeftOut)
	default:
		for i := range s.wallet.Tokens {
			s.wallet.Tokens[i].Issued = true
		}
		lanes := s.member.Lanes()
		s.member, s.wallet.Member, s.relayed.failures = nil, nil, 0
		if !s.resumed {
			s.deny(s.wanted(), ErrNotOffered)
		}
		s.out.report(Progress{Stage: Issued, Run: s.run, Referenda: lanes, Count: outcome.Members.Len()})
		s.cast()
	}
}

// openKeys lets blame clear this voter. The keys show which tokens were its
// own, so those are destroyed on disk before the keys leave. The voter then
// joins again at once, and the office keeps the join until the verdict.
func (s *Session) openKeys() error {
	opening, err := s.member.Opening()
	if err != nil {
		return err
	}
	s.forgetRun()
	s.out.report(Progress{Stage: Voided, Run: s.run, Blame: true})
	s.relayed.send(protocol.Frame(protocol.KindOpening, opening))
	s.keepRelay() // the office uses it for the rerun too
	s.advance()
	return nil
}

// leave ends a run that is known to have given this voter nothing.
func (s *Session) leave(why Stage) {
	s.forgetRun()
	s.out.report(Progress{Stage: why, Run: s.run})
	s.advance()
}

// forgetRun is the only way from a sent vector back to the named leg.
func (s *Session) forgetRun() {
	s.wallet.burn()
	s.member, s.wallet.Member, s.parcels, s.resumed, s.held = nil, nil, nil, false, false
	s.settleChoices()
	s.save()
}

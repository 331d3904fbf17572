package voter

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/wire"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
)

// This file is the relayed leg up to the outcome. Nothing sent on it is signed
// by the credential or names it.

var (
	errNoNews   = errors.New("the relay has no news from the office")
	errPassedOn = errors.New("the relay may have missed some of the batch")
)

// watch starts on the run's relays, in the order that all its members follow.
func (s *Session) watch(from trail) {
	l := &s.relayed
	s.trail = from
	l.servers = s.config.Manifest.RelayOrder(s.config.Office, s.run)
	l.first, l.failures, l.stagger = 0, 0, s.trail.patience(s.reach)
	if s.reach > 0 {
		// A dial that hangs must not keep a member from a relay when its turn comes again.
		l.limit = time.Duration(max(len(l.servers), 3)) * l.stagger
	}
	l.open(s.now)
}

func (s *Session) relayConnected(line *line) {
	s.relayed.choose(line)
	s.reach = s.now - line.dialled
	line.deadline = s.now + s.trail.patience(s.reach)
	watch := s.trail.arrive(s.now, s.reach, line.server, len(s.relayed.servers))
	watch.Office, watch.Run = s.config.Office, s.run
	s.expectNews()
	s.relayed.send(watch.Frame())
	s.out.report(Progress{Stage: Watching, Run: s.run, Replica: s.relayed.servers[line.server]})
	for i := range s.parcels {
		s.parcels[i].sendAt = s.now
	}
	s.sendParcels()
}

// expectNews gives the relay time for the run's next step. Members must not give
// up one by one. So the wait for an outcome counts from a time that they share,
// and the wait for a reply outlasts the relay's own, after which it sends all on.
func (s *Session) expectNews() {
	from, wait := s.now, protocol.NewsLimit(s.relayed.failures, len(s.relayed.servers))
	if s.member == nil {
		wait += 2*s.hold + protocol.MaxSpread(s.hold) + protocol.MaxDelay
	} else {
		wait += 4 * s.member.Pace()
		if s.trail.try == 0 && s.trail.known {
			from = max(from, s.trail.heard+s.trail.dialTime()) // when the slowest has connected
		}
	}
	s.newsBy = from + wait
}

func (s *Session) fromRelay(kind protocol.Kind, body []byte) error {
	if kind == protocol.KindPassOn {
		s.trail.passOn(s.now)
		return errPassedOn
	}
	s.trail.hear(s.now)
	s.relayed.chosen.deadline = s.now + s.trail.patience(s.reach)
	news := kind == protocol.KindStatus || kind == protocol.KindOutcome
	switch {
	case kind == protocol.KindOutcome && s.step == awaitReceipts && s.hold == 0:
		s.learnHold(body)
		return nil
	case kind == protocol.KindEcho:
		s.relayed.send(protocol.Frame(protocol.KindEcho, nil))
		return nil
	case kind == protocol.KindWithheld && s.step == awaitReceipts && s.trail.known:
		s.withheld()
		return nil
	case kind == protocol.KindWaiting, news && s.step == awaitReceipts:
		return nil
	case news && s.step == awaitList:
		// The run is past its vectors, and a late one could be unmasked.
		s.out.report(Progress{Stage: LeftOut, Run: s.run})
		s.startOver()
		return nil
	case kind == protocol.KindStatus:
		s.answerStatus(body)
		return nil
	case kind == protocol.KindOutcome:
		return s.takeOutcome(body)
	case kind == protocol.KindReply:
		return s.takeReply(body)
	}
	return unexpected(kind)
}

// learnHold tells a voter who had their tokens from an earlier visit how long the
// relay may keep the envelopes.
func (s *Session) learnHold(body []byte) {
	outcome, err := record.OpenOutcome(s.config.Manifest, s.config.Office, body, s.config.Memo)
	if err == nil && outcome.Run == s.run && outcome.Hold > 0 {
		s.hold = outcome.Hold
		s.expectNews()
	}
}

// answerStatus passes over a status that the member refuses: the outcome, which
// a majority signs, is still to come on the same connection.
func (s *Session) answerStatus(body []byte) {
	shares, err := s.member.Shares(body)
	switch {
	case errors.Is(err, shuffle.ErrLeftOut):
		s.leave(LeftOut)
	case err == nil && shares != nil:
		s.relayed.send(protocol.Frame(protocol.KindShares, shares))
	}
}

func (s *Session) takeOutcome(body []byte) error {
	outcome, err := record.OpenOutcome(s.config.Manifest, s.config.Office, body, s.config.Memo)
	if err != nil {
		return err
	}
	if outcome.Run != s.run {
		return errors.New("the outcome of another run")
	}
	switch outcome.Kind {
	case record.Issued:
		s.takeTokens(&outcome)
	case record.Blame:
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
			if t := &s.wallet.Tokens[i]; !t.Issued {
				t.Issued, t.Choice = true, NoChoice
			}
		}
		lanes := s.member.Lanes()
		s.member, s.wallet.Member, s.hold, s.relayed.failures = nil, nil, outcome.Hold, 0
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
	if s.advance(); s.step == awaitHello {
		s.dialEarly(s.relayed.servers[0]) // the office uses it for the rerun too
	}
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
	s.member, s.wallet.Member, s.resumed = nil, nil, false
	s.save()
}

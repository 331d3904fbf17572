package voter

import (
	"errors"
	"slices"
	"time"

	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

// This file is the named leg: all that a voter says to its office as itself.

const (
	namedStagger = time.Second
	// namedSilence, with the connection's own delay on top, is how long an
	// office may say nothing before the voter turns to another replica.
	namedSilence = protocol.NamedKeepAlive + time.Second/2
	// longestWaitToOpen is how early a voter may come and still be kept waiting.
	longestWaitToOpen = time.Minute
	// askIfOpenEvery bounds a wait that was worked out on a clock that may be slow.
	askIfOpenEvery = 3 * time.Second
	// longestBackOff bounds the doubling of the wait at an overloaded office.
	// Those refused most often must not get far fewer tries than newcomers.
	longestBackOff = 8 * time.Second
	// A voter who cannot read the refusals asks every replica on each try.
	leastBlindBackOff, longestBlindBackOff = time.Second, 2 * longestBackOff
)

// startOver leaves a run to which no vector was sent. That costs nothing, since
// only a vector spends an entitlement. The next keys are made here, because the
// office times the answer to its Hello.
func (s *Session) startOver() {
	if s.step == awaitHello && s.member != nil {
		return
	}
	s.relayed.close()
	s.step, s.member, s.held = awaitHello, shuffle.NewMember(s.config.member()), false
	s.tokens, s.deposit, s.parcels = nil, nil, nil
	// Blanks need their keys as early as ballots, or a deposit's delay would count them.
	s.stock.fill(s.config.office().Gateway, len(s.config.office().Referenda)-len(s.wallet.Tokens))
}

func (s *Session) fromOffice(line *line, kind protocol.Kind, body []byte) error {
	if kind == protocol.KindHello && s.named.chosen == nil {
		s.named.choose(line)
		s.reach = s.now - line.dialled
	}
	line.deadline = s.now + namedSilence + s.reach
	switch {
	case kind == protocol.KindRefusal:
		return s.refused(body)
	case kind == protocol.KindQueued:
		return s.queued(body)
	case line != s.named.chosen:
	case kind == protocol.KindHello:
		return s.join(body)
	case kind == protocol.KindRelay:
		return s.takeRelay(body)
	case kind == protocol.KindInvitation && s.step == awaitInvitation:
		return s.commit(body)
	case kind == protocol.KindList && s.step == awaitList:
		if s.deposit.list = body; !s.held {
			s.sayWaiting()
		}
		return s.sendVector()
	case kind == protocol.KindList && s.step == awaitHello:
		return nil // of a run that the relay has already said is past this step
	}
	return unexpected(kind)
}

func (s *Session) join(body []byte) error {
	hello, err := protocol.ParseHello(body)
	if err != nil {
		return err
	}
	s.startOver()
	signed, err := s.member.Join(hello.Term, hello.Nonce)
	if err != nil {
		return err
	}
	random := sig.Random(s.config.Rand)
	s.step, s.pass = awaitInvitation, protocol.Pass(random[:])
	s.named.send(protocol.Join{Nonce: hello.Nonce, Work: s.config.Work, Waited: s.now - s.started, Body: signed, Pass: s.pass}.Frame())
	s.out.report(Progress{Stage: Joined, Replica: s.named.servers[s.named.chosen.server]})
	return nil
}

func (s *Session) queued(body []byte) error {
	queued, err := protocol.ParseQueued(body)
	if err == nil && s.step == awaitInvitation {
		s.named.failures, s.overloads = 0, 0
		s.out.report(Progress{Stage: Queued, Count: queued.Waiting, Needed: queued.Needed})
	}
	return err
}

func (s *Session) commit(invitation []byte) error {
	commitment, err := s.member.Commit(invitation, s.newToken)
	if err != nil {
		return err
	}
	lanes := s.member.Lanes()
	if !slices.ContainsFunc(s.wanted(), func(referendum int) bool { return slices.Contains(lanes, referendum) }) {
		// Going on would spend entitlements that the voter did not ask to use.
		s.deny(s.wanted(), ErrNotOffered)
		s.finish()
		return nil
	}
	s.run = s.member.Run()
	if err := s.prepareDeposit(); err != nil {
		return err
	}
	s.step, s.named.failures, s.overloads = awaitList, 0, 0
	s.out.report(Progress{Stage: Invited, Run: s.run, Referenda: lanes})
	s.watch()
	s.useEarly()
	s.named.send(protocol.Frame(protocol.KindCommit, commitment))
	return nil
}

func (s *Session) newToken(referendum int) sig.PublicKey {
	key := record.NewTokenKey(s.config.Manifest, s.member.Run(), referendum, sig.Random(s.config.Rand))
	t := Token{Run: s.member.Run(), Referendum: referendum, Key: key, Salt: sig.Random(s.config.Rand), Choice: NoChoice}
	if choice, chosen := s.choices[referendum]; chosen {
		t.Choice = choice
	}
	if s.wallet.token(referendum) == nil {
		s.tokens = append(s.tokens, t)
	}
	return t.Key.Public()
}

// sayWaiting keeps the office from taking a voter whose deposit is held up for a dropout.
func (s *Session) sayWaiting() {
	d := s.deposit
	d.waits++
	d.nextWait = s.now + protocol.WaitingGap(d.waits)
	s.named.send(protocol.Frame(protocol.KindWaiting, nil))
}

// sendVector answers the list, once the relay holds the ballots. That order is
// what keeps a batch whole: whoever is a member has its ballots in the bundle.
func (s *Session) sendVector() error {
	if !s.held || s.deposit.list == nil {
		return nil
	}
	vector, err := s.member.Vector(s.deposit.list)
	if err != nil {
		return err
	}
	s.wallet.Member, s.wallet.Tokens = s.member.Encode(), append(s.wallet.Tokens, s.tokens...)
	s.tokens, s.deposit, s.step = nil, nil, awaitOutcome
	// A crash before the save leaves no trace, and one after it leaves a wallet
	// that can ask the relay whether the vector arrived.
	s.save()
	s.named.send(protocol.Frame(protocol.KindVector, vector))
	// Whatever the office says next, it must not learn who is still listening.
	s.named.close()
	s.allowFallbacks()
	s.out.report(Progress{Stage: Mixing, Run: s.run})
	return nil
}

// refused returns the refusal if it is a reason to try again.
func (s *Session) refused(body []byte) error {
	c := &s.config
	err := openRefusal(c.Manifest, c.Office, c.Key.Public(), body, c.Memo)
	refusal, ok := errors.AsType[protocol.Refusal](err)
	if !ok {
		return err
	}
	s.out.report(Progress{Stage: Refused, Referenda: refusal.Referenda, Err: refusal})
	if refusal.Code.Temporary() && (refusal.Code != protocol.NotOpen || refusal.RetryAfter <= longestWaitToOpen) {
		return refusal
	}
	if len(refusal.Referenda) == 0 {
		s.deny(s.wanted(), refusal)
	}
	s.deny(refusal.Referenda, refusal)
	// After these two, the office keeps the voter's place for what closes later.
	if refusal.Code != protocol.Stranded && refusal.Code != protocol.Closed {
		s.deny(s.wanted(), ErrNotOffered)
	}
	if len(s.wanted()) == 0 {
		s.finish()
	}
	return nil
}

// standBack returns how long to stay away after a temporary refusal, and picks
// the replica to ask then.
func (s *Session) standBack(from *line, refusal protocol.Refusal) time.Duration {
	if refusal.Code == protocol.Unavailable {
		return 0 // another replica may be ready now
	}
	if refusal.Code == protocol.Overloaded {
		// Other dials go on, since each may hold a place in a replica's queue.
		s.named.next = s.named.after(from.server)
		return s.backOff(refusal.RetryAfter, longestBackOff)
	}
	s.named.close()
	s.named.next = from.server
	if refusal.Code == protocol.NotOpen {
		return min(refusal.RetryAfter, askIfOpenEvery)
	}
	return refusal.RetryAfter
}

// backOff doubles a wait with each refusal for overload. Every try costs the
// office something, so a steady rate of them would keep it overloaded.
func (s *Session) backOff(least, longest time.Duration) time.Duration {
	s.overloads++
	return max(least, min(least<<min(s.overloads-1, 8), longest))
}

package relay

import (
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/protocol"
	"referendum/record"
)

func TestAClaimOfAKnownReplyTellsTheOfficeNothing(t *testing.T) {
	s := firstRelay(t)
	s.Disconnected(s.fill(2)[7])
	before := s.claimant(7)
	s.issue(everyone)
	during := s.claimant(7)
	s.answer(s.last())
	s.sent = nil
	s.until(10 * time.Second)
	after := s.claimant(7)
	s.until(20 * time.Second)
	s.expectReplies(before, 7, 1)
	s.expectReplies(during, 7, 1)
	if s.expectReplies(after, 7, 1); len(s.sent) > 0 {
		t.Errorf("the office got topic %d", s.last().Topic)
	}
	s.expectIdle()
}

func TestAClaimOfAnUnknownReplySendsTheWholeBundleAgain(t *testing.T) {
	s := firstRelay(t)
	first := s.fill(2)[7]
	s.issue(everyone)
	s.until(giveUp)
	s.expectTold(first, "held outcome hangup")
	s.sent = nil
	s.expectTold(s.claimant(99), "outcome withheld")
	s.expect(protocol.TopicBundle)

	again := s.claimant(7)
	s.claimant(8)
	s.expect(protocol.TopicBundle, "20s to 1: 72")
	s.expectBundle(everyone, 2)
	s.answer(s.last())
	s.expectReplies(again, 7, 1)
	s.expectIdle()
}

func TestAClaimNeedsNoFingerprintButMustNotHaveAnother(t *testing.T) {
	s := firstRelay(t)
	s.fill(1)
	s.issue(everyone)
	s.answer(s.last())
	own, other := protocol.FingerprintOf(envelopeOf(7, 0)), protocol.FingerprintOf(envelopeOf(8, 0))
	claim := func(fingerprint []byte) host.Conn {
		conn := s.watcher()
		s.Frame(conn, append(claimOf(7, 0), fingerprint...))
		return conn
	}
	for _, fingerprint := range [][]byte{nil, make([]byte, len(own)), own[:]} {
		s.expectReplies(claim(fingerprint), 7, 1)
	}
	s.expectTold(claim(other[:]), "outcome withheld")
	s.expectTold(claim(own[1:]), "outcome hangup")
}

func TestAClaimOnAnEmptyBundleIsRefused(t *testing.T) {
	s := firstRelay(t)
	member, claimant := s.fill(0)[0], s.claimant(0)
	s.issue(everyone)
	s.expectTold(member, "held outcome")
	s.expectTold(claimant, "outcome withheld")
	s.expect(protocol.TopicBundle)
	s.expectIdle()
}

func TestJunkInADepositCostsOnlyItsSender(t *testing.T) {
	s := firstRelay(t)
	s.open(ring)
	junk := depositOf(0, federation.MaxLanes)
	for i := range junk.Envelopes {
		junk.Envelopes[i] = protocol.Parcel{Body: make([]byte, protocol.EnvelopeSize)}
	}
	cheat, honest := s.deposit(junk), s.deposit(depositOf(1, 1))
	s.issue(everyone)
	bundle := s.last()
	for i, envelope := range bundle.Items {
		if envelope[0] == 0 {
			bundle.Items[i] = nil // it does not open
		}
	}
	s.answer(bundle)
	s.expectReplies(honest, 1, 1)
	if replies := s.told(cheat, protocol.KindReply); len(replies) != federation.MaxLanes || len(replies[0]) != 1 {
		t.Errorf("the cheat got %q", replies)
	}
	s.expect(protocol.TopicBundle, "0s to 0: 33")
	s.expectIdle()
}

func TestLateEnvelopesGoOnFixedTicksOnceTheRunIsIssued(t *testing.T) {
	s := secondRelay(t)
	early := s.watcher()
	s.cast(early, 0)
	s.until(900 * ms)
	s.announce(record.Issued)
	s.until(time.Second)
	s.answer(s.last())
	s.expectReplies(early, int(early), 1)
	for _, at := range []time.Duration{1001 * ms, 1249 * ms, 1251 * ms} {
		s.until(at)
		conn := s.watcher()
		s.cast(conn, 0)
		s.Disconnected(conn)
	}
	s.until(2 * time.Second)
	s.expect(protocol.TopicBundle, "1s to 0: 1", "1.25s to 0: 2", "1.5s to 0: 1")
	s.expectIdle()
}

func TestLateEnvelopesOfAFailedRunGoNowhere(t *testing.T) {
	s := firstRelay(t)
	before, after := s.watcher(), s.watcher()
	s.cast(before, 0)
	s.announce(record.Void)
	s.cast(after, 0)
	s.expectTold(before, "reply outcome")
	s.expectTold(after, "outcome hangup")
	s.expectIdle()
	s.expect(protocol.TopicBundle)
}

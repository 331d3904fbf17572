package relay

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/node/host"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// spareOf returns what the first relay makes of a run with two lanes.
func spareOf(t testing.TB, members shuffle.Places) []byte {
	s := firstRelay(t)
	s.fill(2)
	return s.spare(members)
}

func TestEveryRelayCanSendTheBundleFromItsSpare(t *testing.T) {
	members := without(3)
	spare := spareOf(t, members)
	if bytes.Contains(spare, []byte("envelope")) {
		t.Error("the office can read the spare")
	}
	for place := range testFederation().Manifest.Offices[0].Relays {
		s := newScript(t, shuffle.RunID{1}, place, 1)
		conn, other := s.claimant(5), s.claimant(6)
		s.until(tick)
		s.expect(protocol.TopicAsk, "250ms to 0: 0")
		s.announceIssue(members)
		s.until(1600 * ms)
		s.expect(protocol.TopicAskSpare, "500ms to 0: 0", "1.5s to 1: 0")
		s.push(1, protocol.TopicSpare, spare)
		s.push(0, protocol.TopicSpare, spare)
		s.expectBundle(members, 2)
		s.answer(s.last())
		s.expectReplies(conn, 5, 1)
		s.expectReplies(other, 6, 1)
		s.expectTold(s.claimant(3), "outcome withheld")
		s.expect(protocol.TopicBundle, "1.6s to 0: 70")
		s.expectIdle()
	}
}

func TestASpareIsTakenOnlyForAClaim(t *testing.T) {
	s := secondRelay(t)
	s.watcher()
	s.announce(record.Issued)
	s.push(0, protocol.TopicSpare, spareOf(t, everyone))
	if s.until(5 * time.Second); len(s.sent) > 0 || s.kept > 0 {
		t.Errorf("it sent %d messages, and keeps %d envelopes", len(s.sent), s.kept)
	}
}

func TestASpareOpensOnlyUnchangedAndForItsRunAndMembers(t *testing.T) {
	first := firstRelay(t)
	first.open(ring)
	first.deposit(depositOf(5, 1))
	spare := first.spare(everyone)
	// The voter is not told, or one replica could make it cast again.
	passedOver := func(s *script, conn host.Conn, spare []byte) {
		t.Helper()
		s.push(0, protocol.TopicSpare, spare)
		s.expectTold(conn, "outcome")
		s.expect(protocol.TopicBundle)
	}
	for id, members := range map[shuffle.RunID]shuffle.Places{{1}: without(3), {2}: everyone} {
		s := newScript(t, id, 1, 0)
		s.announceIssue(members)
		passedOver(s, s.claimant(5), spare)
	}
	s := secondRelay(t)
	s.announce(record.Issued)
	conn := s.claimant(5)
	for i := range spare {
		changed := slices.Clone(spare)
		changed[i] ^= 1
		if passedOver(s, conn, changed); t.Failed() {
			t.Fatalf("byte %d may change", i)
		}
		passedOver(s, conn, spare[:i])
	}
	s.push(0, protocol.TopicSpare, spare)
	s.answer(s.last())
	s.expectReplies(conn, 5, 1)
}

// signedBy puts a replica's signature under a spare for the script's one run.
func (s *script) signedBy(by federation.ReplicaID, unsigned []byte) []byte {
	return protocol.SignSpare(s.manifest, &s.f.Secrets[by.Office][by.Replica].Key, s.id, s.runList[0].members, slices.Clone(unsigned))
}

func unsigned(spare []byte) []byte { return spare[:len(spare)-len(sig.Signature{})] }

// Anyone can encrypt a bundle for the relays. One that lacks a ballot would have it withheld.
func TestOnlyTheFirstRelaysSignatureMakesASpare(t *testing.T) {
	s, empty := secondRelay(t), firstRelay(t)
	empty.open(ring)
	s.announce(record.Issued)
	conn, relays := s.claimant(5), s.manifest.RelayOrder(0, s.id)
	for _, forger := range append(relays[1:], federation.ReplicaID{}) {
		s.push(0, protocol.TopicSpare, s.signedBy(forger, unsigned(empty.spare(everyone))))
	}
	s.until(1300 * ms)
	s.expectTold(conn, "outcome")
	s.expect(protocol.TopicAskSpare, "250ms to 0: 0", "1.25s to 1: 0")
	s.push(1, protocol.TopicSpare, s.signedBy(relays[0], unsigned(spareOf(t, everyone))))
	s.expectBundle(everyone, 2)
}

func TestTheLargestSpareFitsItsLimit(t *testing.T) {
	s := firstRelay(t)
	s.open(federation.MaxBatch)
	for place := range federation.MaxBatch {
		s.deposit(depositOf(place, federation.MaxLanes))
	}
	size := len(s.spare(shuffle.AllPlaces(federation.MaxBatch)))
	if size < federation.MaxBatch*federation.MaxLanes*protocol.EnvelopeSize || size+federation.MaxRelays*maxWrap > protocol.MaxSpare {
		t.Errorf("it has %d bytes", size)
	}
}

func TestARestartedRelayOwnsUpToItsLoss(t *testing.T) {
	s := firstRelay(t)
	s.fill(1)
	s.until(time.Second)
	s.start(s.self)
	s.spare(everyone)
	s.expect(protocol.TopicPacked, "1s to 0: 0")

	s.open(ring) // a late copy
	s.until(1300 * ms)
	s.spare(everyone)
	if up := wire.NewReader(s.last().Items[1]).Duration(); up != 300*ms {
		t.Errorf("it says that it started %v ago", up)
	}
}

func TestARelayThatRestartedAfterItsSpareSendsThatAndNotWhatItHasSince(t *testing.T) {
	s := firstRelay(t)
	s.fill(2)
	spare := s.spare(everyone)
	s.start(s.self)
	s.open(ring) // a late copy
	held, back := s.deposit(depositOf(4, 2)), s.claimant(5)
	s.announce(record.Issued)
	s.until(tick)
	s.push(0, protocol.TopicSpare, spare)
	s.expectBundle(everyone, 2)
	s.answer(s.last())
	s.expectReplies(held, 4, 2)
	s.expectTold(back, "outcome reply")
	s.expectIdle()
}

// Whatever opens gives the envelopes that the first relay packed. Each input is
// also tried under that relay's signature, or none would get as far as the parser.
func FuzzSpare(f *testing.F) {
	s := secondRelay(f)
	s.announce(record.Issued)
	first := firstRelay(f)
	first.open(ring)
	first.deposit(depositOf(5, 2))
	spare := first.spare(everyone)
	open := func(spare []byte) ([][]byte, error) {
		unsigned, err := protocol.CheckSpare(s.manifest, 0, s.id, everyone, spare)
		if err != nil {
			return nil, err
		}
		lanes, err := s.openSpare(s.runList[0], unsigned)
		return slices.Concat(lanes...), err
	}
	want := must.Get(open(spare))
	f.Add(spare)
	f.Add(unsigned(spare))
	f.Add(first.runList[0].office.spareKey.head)
	f.Add([]byte{spareVersion, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, input []byte) {
		for _, spare := range [][]byte{input, s.signedBy(first.self, input)} {
			if got, err := open(spare); err == nil && !sameSet(got, want) {
				t.Errorf("%x opened to %q", spare, got)
			}
		}
	})
}

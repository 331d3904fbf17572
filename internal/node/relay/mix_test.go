package relay

import (
	"bytes"
	"slices"
	"testing"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/cheat"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/shuffle/shuffletest"
	"referendum/sig"
	"referendum/wire"
)

func TestRunKeysAreFreshSignedAndOnlyForItsOffices(t *testing.T) {
	s := newScript(t, 1)
	first, second := s.keys(), s.keys()
	if err := first.Check(town().Manifest, 0, nil); err != nil || first.By.Relay != 1 {
		t.Fatalf("the keys are from relay %d: %v", first.By.Relay, err)
	}
	if first.Escrow == first.Mix || first.Escrow == second.Escrow || first.Mix == second.Mix {
		t.Fatal("a key serves twice")
	}
	s.relay.Peer(federation.ReplicaID{Office: town().Office("TOP")}, protocol.Dispatch{Topic: protocol.TopicAskKeys}.Encode())
	s.expectNothing()
}

// With a spare and the escrow key of one pair, or two spares that differ by one
// voter, an office could link.
func TestAPairGivesOneAnswerAndRepeatsIt(t *testing.T) {
	for name, first := range map[string]protocol.Topic{"mixed": protocol.TopicMixed, "jammed": protocol.TopicJammed} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 0)
			keys := s.keys()
			b, other := summed(batch(keys, 22)), summed(batch(keys, 21))
			falseSum := slices.Clone(b.Request)
			falseSum[len(falseSum)-1] ^= 1
			requests := [][]byte{b.Request, falseSum, must.Get(b.Run.Shed(onlyFirst(22)))}
			if first == protocol.TopicJammed {
				b.Request = falseSum
			}
			answer := s.mix(b, first)
			for _, b.Request = range requests {
				if !bytes.Equal(s.mix(b, first), answer) {
					t.Fatal("a second request got another answer")
				}
			}
			s.mix(other, protocol.TopicLost)
			if s.relay.offices[0].stocks[0].pairs[keys.Escrow].secrets != nil {
				t.Fatal("the relay still has the secrets")
			}
			s.wait(timing.MixLimit)
			s.mix(b, protocol.TopicLost)
		})
	}
}

// onlyFirst returns the set of place 0 in a ring.
func onlyFirst(size int) shuffle.Places {
	bits := make([]byte, (size+7)/8)
	bits[0] = 1
	return shuffle.ReadPlaces(wire.NewReader(append(wire.AppendU16(nil, size), bits...)))
}

func TestRequestsThatRaceGetOneAnswer(t *testing.T) {
	s := newScript(t, 0)
	keys := s.keys()
	b, other := summed(batch(keys, 20)), summed(batch(keys, 21))
	s.begin(0, protocol.TopicMix, b.Roster.Run, b.Request)
	s.say(0, protocol.TopicMix, other.Roster.Run, other.Request)
	if _, _, _, err := b.Run.Mixed(s.expect(0, protocol.TopicMixed)); err != nil {
		t.Fatal(err)
	}
	s.expectNothing()
}

func TestSpoiltDepositsAndFalseRequestsLeaveThePairUnused(t *testing.T) {
	s := newScript(t, 0)
	b := batch(s.keys(), 21)
	b.Seats[0].Cheat(cheat.SpoiltDeposit)
	summed(b)
	s.say(0, protocol.TopicMix, b.Roster.Run, b.Request[:len(b.Request)-1])
	s.expect(0, protocol.TopicLost)
	s.say(0, protocol.TopicMix, shuffle.RunID{1}, b.Request)
	s.expect(0, protocol.TopicLost)
	s.say(0, protocol.TopicMix, b.Roster.Run, nil)
	s.expect(0, protocol.TopicLost)
	for range 2 {
		if spoilt := shuffle.ReadPlaces(wire.NewReader(s.mix(b, protocol.TopicSpoilt))); spoilt != onlyFirst(21) {
			t.Fatalf("spoilt are %v", slices.Collect(spoilt.All()))
		}
	}
	b.Request = must.Get(b.Run.Shed(onlyFirst(21)))
	s.mix(b, protocol.TopicMixed)
}

func TestUnusedKeysExpire(t *testing.T) {
	s := newScript(t, 0)
	used, unused := summed(batch(s.keys(), 20)), summed(batch(s.keys(), 20))
	s.wait(timing.KeyLife - 1)
	s.mix(used, protocol.TopicMixed)
	later := summed(batch(s.keys(), 20))
	s.wait(1)
	s.mix(unused, protocol.TopicLost)
	s.wait(timing.KeyLife + timing.KeyUse)
	s.mix(later, protocol.TopicLost)
	if stock := s.relay.offices[0].stocks[0]; len(stock.pairs)+len(stock.order)+len(s.timers) > 0 {
		t.Fatal("an idle relay keeps keys or timers")
	}
}

func TestARestartedRelayHasNoKeys(t *testing.T) {
	newScript(t, 0).mix(summed(batch(newScript(t, 0).keys(), 20)), protocol.TopicLost)
}

// A follower sees the roster, and as a door it may see every vector.
func TestAFollowerCannotSpendOrCrowdOutTheLeadersKeys(t *testing.T) {
	s := newScript(t, 0)
	b := summed(batch(s.keys(), 20))
	s.say(1, protocol.TopicMix, b.Roster.Run, b.Request)
	s.expect(1, protocol.TopicLost)
	for range maxPairs + 1 {
		s.say(1, protocol.TopicAskKeys, shuffle.RunID{}, nil)
		s.expect(1, protocol.TopicKeys)
	}
	if kept := len(s.relay.offices[0].stocks[1].pairs); kept != maxPairs {
		t.Fatalf("the relay keeps %d pairs for one replica", kept)
	}
	s.mix(b, protocol.TopicMixed)
}

func reveal(cover shuffle.Cover, office int, signers ...int) []byte {
	hold := signedBy(office, protocol.PurposeHold, cover.Name(), signers...)
	return (&protocol.Reveal{Cover: cover, Signatures: hold.Signatures}).Encode()
}

func TestAnyRelayRevealsAKeyButOnlyOnAMajoritysHold(t *testing.T) {
	spare := mixedRun().Spare
	other := must.Get(shuffletest.NewBatch(shuffletest.Config{Federation: town(), Voters: shuffletest.First(21)}).Play(nil, nil)).Spare
	forOther := must.Get(protocol.ParseReveal(reveal(other.Cover, 0, 0, 1)))
	forOther.Cover = spare.Cover
	for position := range town().Manifest.Offices[0].Relays {
		s := newScript(t, position)
		for _, body := range [][]byte{
			nil, reveal(spare.Cover, 0), reveal(spare.Cover, 0, 0), reveal(spare.Cover, 0, 0, 0),
			reveal(spare.Cover, 1, 0, 1), forOther.Encode(),
		} {
			s.say(0, protocol.TopicReveal, spare.Run, body)
			s.wait(timing.PledgeWait)
			s.expectNothing()
		}
		s.say(0, protocol.TopicReveal, spare.Run, reveal(spare.Cover, 0, 0, 2))
		s.wait(timing.PledgeWait)
		if !spare.Fits(sig.Cipher(s.expect(0, protocol.TopicKey))) {
			t.Fatalf("relay %d gave a false key", position)
		}
	}
}

// The other office signs a hold of a spare that was made for office 0, and that has a wrap for
// this relay at the position which it has in both.
func TestAnotherOfficeGetsNoKey(t *testing.T) {
	spare, offices := mixedRun().Spare, town().Manifest.Offices
	for position, id := range offices[0].Relays {
		s := newScript(t, position)
		stranger := 3 - id.Office
		s.relay.offices[stranger] = &office{index: stranger, position: position}
		s.relay.Peer(federation.ReplicaID{Office: stranger}, protocol.Dispatch{Topic: protocol.TopicReveal, Body: reveal(spare.Cover, stranger, 0, 1)}.Encode())
		if len(s.sent) != 1 || s.sent[0].Topic != protocol.TopicUnopened {
			t.Fatalf("relay %d answered %v", position, s.sent)
		}
		word := shuffle.ReadRelaySignature(wire.NewReader(s.sent[0].Body))
		if word.Relay = position; word.Check(town().Manifest, 0, protocol.PurposeUnopened, spare.Name(), nil) == nil {
			t.Fatal("its answer would void the run at office 0")
		}
	}
}

func TestRelaySignsThatASpareHasNoKeyForIt(t *testing.T) {
	s, spare := newScript(t, 1), mixedRun().Spare
	s.relay.exchange = sig.NewExchange([32]byte{1}) // as if the wrap were for another key
	s.say(0, protocol.TopicReveal, spare.Run, reveal(spare.Cover, 0, 0, 1))
	word := shuffle.ReadRelaySignature(wire.NewReader(s.expect(0, protocol.TopicUnopened)))
	if err := word.Check(town().Manifest, 0, protocol.PurposeUnopened, spare.Name(), nil); err != nil || word.Relay != 1 {
		t.Fatalf("the word of relay %d: %v", word.Relay, err)
	}
}

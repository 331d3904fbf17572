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
	"referendum/sig"
	"referendum/wire"
)

func TestRunKeysAreFreshSignedAndOnlyForItsOffices(t *testing.T) {
	s := newScript(t, 1)
	first, second := s.keys(), s.keys()
	if err := first.Check(town().Manifest, 0, nil); err != nil || first.By.Relay != 1 {
		t.Fatalf("the keys are from relay %d: %v", first.By.Relay, err)
	}
	if first.Mix == second.Mix {
		t.Fatal("a key serves twice")
	}
	s.relay.Peer(federation.ReplicaID{Office: town().Office("TOP")}, protocol.Dispatch{Topic: protocol.TopicAskKey}.Encode())
	s.expectNothing()
}

// With the envelopes and the pad secrets of one run, or two replies that differ by one
// voter, an office could link.
func TestAKeyGivesOneAnswerAndRepeatsIt(t *testing.T) {
	answers := map[protocol.Topic]protocol.Topic{protocol.TopicAskEnvelopes: protocol.TopicMixed, protocol.TopicAskOpenings: protocol.TopicJammed}
	for name, first := range map[string]protocol.Topic{"mixed": protocol.TopicAskEnvelopes, "jammed": protocol.TopicAskOpenings} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 0)
			keys := s.keys()
			b, other := summed(batch(keys, 22)), summed(batch(keys, 21))
			requests := [][]byte{b.Request, must.Get(b.Run.Shed(onlyFirst(22)))}
			repeats := func(topic protocol.Topic, answer []byte) {
				for _, b.Request = range requests {
					if !bytes.Equal(s.mix(b, topic), answer) {
						t.Fatal("a second request got another answer")
					}
				}
			}
			s.finish(0, b, first, protocol.TopicLost, sig.Digest{})
			repeats(protocol.TopicPads, s.mix(b, protocol.TopicPads))
			s.finish(0, other, first, protocol.TopicLost, sig.Digest{})
			answer := s.finish(0, b, first, answers[first], sig.Digest{})
			repeats(answers[first], answer)
			for question := range answers {
				if !bytes.Equal(s.finish(0, b, question, answers[first], sig.Digest{1}), answer) {
					t.Fatal("a second question got another answer")
				}
			}
			s.mix(other, protocol.TopicLost)
			if s.relay.stocks[replicaOf(0)].keys[keys.Mix].secret != nil {
				t.Fatal("the relay still has the secrets")
			}
			s.wait(timing.MixLimit)
			s.mix(b, protocol.TopicLost)
		})
	}
}

// onlyFirst returns the set of place 0 in a ring.
func onlyFirst(size int) shuffle.Positions {
	bits := make([]byte, (size+7)/8)
	bits[0] = 1
	return shuffle.ReadPositions(wire.NewReader(append(wire.AppendU16(nil, size), bits...)))
}

func TestRequestsThatRaceGetOneAnswer(t *testing.T) {
	s := newScript(t, 0)
	keys := s.keys()
	b, other := summed(batch(keys, 20)), summed(batch(keys, 21))
	s.begin(0, protocol.TopicMix, b.Invite().Run, b.Request)
	s.say(0, protocol.TopicMix, other.Invite().Run, other.Request)
	sums := must.Get(b.Run.Unpad(s.expect(0, protocol.TopicPads)))
	s.expectNothing()
	if _, err := b.Run.Mixed(s.finish(0, b, protocol.TopicAskEnvelopes, protocol.TopicMixed, sums)); err != nil {
		t.Fatal(err)
	}
}

func TestSpoiltDepositsAndFalseRequestsLeaveTheKeyUnused(t *testing.T) {
	s := newScript(t, 0)
	b := batch(s.keys(), 21)
	b.Seats[0].Cheat(cheat.SpoiltDeposit)
	summed(b)
	s.say(0, protocol.TopicMix, b.Invite().Run, b.Request[:len(b.Request)-1])
	s.expect(0, protocol.TopicLost)
	s.say(0, protocol.TopicMix, shuffle.RunID{1}, b.Request)
	s.expect(0, protocol.TopicLost)
	s.say(0, protocol.TopicMix, b.Invite().Run, nil)
	s.expect(0, protocol.TopicLost)
	for range 2 {
		if spoilt := shuffle.ReadPositions(wire.NewReader(s.mix(b, protocol.TopicSpoilt))); spoilt != onlyFirst(21) {
			t.Fatalf("spoilt are %v", slices.Collect(spoilt.All()))
		}
	}
	b.Request = must.Get(b.Run.Shed(onlyFirst(21)))
	s.mix(b, protocol.TopicPads)
}

func TestUnusedKeysExpire(t *testing.T) {
	s := newScript(t, 0)
	used, unused := summed(batch(s.keys(), 20)), summed(batch(s.keys(), 20))
	s.wait(timing.KeyLife - 1)
	s.mix(used, protocol.TopicPads)
	later := summed(batch(s.keys(), 20))
	s.wait(1)
	s.mix(unused, protocol.TopicLost)
	s.finish(0, used, protocol.TopicAskOpenings, protocol.TopicLost, sig.Digest{})
	s.wait(timing.KeyLife + timing.KeyUse)
	s.mix(later, protocol.TopicLost)
	if stock := s.relay.stocks[replicaOf(0)]; len(stock.keys)+len(stock.order)+len(s.timers) > 0 {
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
	s.say(1, protocol.TopicMix, b.Invite().Run, b.Request)
	s.expect(1, protocol.TopicLost)
	for range maxKeys + 1 {
		s.say(1, protocol.TopicAskKey, shuffle.RunID{}, nil)
		s.expect(1, protocol.TopicKey)
	}
	if kept := len(s.relay.stocks[replicaOf(1)].keys); kept != maxKeys {
		t.Fatalf("the relay keeps %d keys for one replica", kept)
	}
	s.mix(b, protocol.TopicPads)
	s.finish(1, b, protocol.TopicAskOpenings, protocol.TopicLost, sig.Digest{})
	s.finish(0, b, protocol.TopicAskEnvelopes, protocol.TopicMixed, sig.Digest{})
}

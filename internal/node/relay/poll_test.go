package relay

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
)

func voidOf(body []byte, signers ...int) []byte {
	return protocol.Void{Statement: signedBy(0, record.PurposeOutcome, body, signers...)}.Append(nil)
}

func (s *script) expectCountersigned(to int, run shuffle.RunID) {
	s.t.Helper()
	if void, err := protocol.OpenVoid(town().Manifest, 0, run, s.expect(to, protocol.TopicCountersigned), nil); err != nil || void.By == nil {
		s.t.Fatalf("the void is not countersigned: %v", err)
	}
}

// A fork is all of office 0's relays, and a run that the first has just mixed. Replica 0
// lies: it has one follower's signature on the run's hold, and the other's on its void.
type fork struct {
	t          *testing.T
	relays     []*script
	run        shuffle.RunID
	hold, void []byte
}

func newFork(t *testing.T) *fork {
	f := &fork{t: t}
	for position := range town().Manifest.Offices[0].Relays {
		f.relays = append(f.relays, newScript(t, position))
	}
	b := summed(batch(f.relays[0].keys(), 20))
	_, _, spare, err := b.Run.Mixed(f.relays[0].mix(b, protocol.TopicMixed))
	f.run = must.Get(spare, err).Run
	f.hold, f.void = reveal(spare.Cover, 0, 0, 1), voidOf(protocol.VoidBody(f.run), 0, 2)
	return f
}

func (f *fork) askKey(relay int)  { f.relays[relay].say(0, protocol.TopicReveal, f.run, f.hold) }
func (f *fork) askVoid(relay int) { f.relays[relay].say(0, protocol.TopicVoid, f.run, f.void) }
func (f *fork) restart(relay int) { f.relays[relay] = newScript(f.t, relay) }

// pass delivers one of the messages that a relay has sent to the others.
func (f *fork) pass(from, i int, lost ...int) {
	s := f.relays[from]
	l := s.toFellows[i]
	s.toFellows = slices.Delete(s.toFellows, i, i+1)
	if to := slices.Index(town().Manifest.Offices[0].Relays, l.to); !slices.Contains(lost, from) && !slices.Contains(lost, to) {
		f.relays[to].relay.Peer(s.relay.signer.ID(), l.Encode())
	}
}

// talk delivers all that the relays have to say, except to and from those that are cut off.
func (f *fork) talk(cutOff ...int) {
	for {
		from := slices.IndexFunc(f.relays, func(s *script) bool { return len(s.toFellows) > 0 })
		if from < 0 {
			return
		}
		f.pass(from, 0, cutOff...)
	}
}

// settle is talk, and then lets every poll run out.
func (f *fork) settle(cutOff ...int) {
	f.talk(cutOff...)
	for _, s := range f.relays {
		s.wait(timing.PledgeWait)
	}
}

func (f *fork) gave(topic protocol.Topic) bool {
	return slices.ContainsFunc(f.relays, func(s *script) bool {
		return slices.ContainsFunc(s.sent, func(l letter) bool { return l.Topic == topic })
	})
}

func TestAnOrdinaryRunWaitsForNoPoll(t *testing.T) {
	f := newFork(t)
	f.askKey(0)
	f.relays[0].expect(0, protocol.TopicKey)
}

func TestVoidIsCountersignedOnceTheLastRelayIsAccountedFor(t *testing.T) {
	relays := town().Manifest.Offices[0].Relays
	refuse := func(office int, hold func(shuffle.RunID) federation.Statement) func(*fork) {
		return func(f *fork) {
			proof := hold(f.run)
			proof.Office = office
			f.relays[0].relay.Peer(relays[1], protocol.Dispatch{Topic: protocol.TopicPledged, Run: f.run, Body: proof.Append(nil)}.Encode())
		}
	}
	holdBy := func(office int, signers ...int) func(*fork) {
		return refuse(0, func(run shuffle.RunID) federation.Statement {
			return signedBy(office, protocol.PurposeHold, run[:], signers...)
		})
	}
	for name, last := range map[string]func(*fork){
		"it refuses with one signature":         holdBy(0, 2),
		"it refuses with that twice":            holdBy(0, 2, 2),
		"it refuses with another office's hold": holdBy(1, 0, 2),
		"it refuses with another run's hold": refuse(0, func(shuffle.RunID) federation.Statement {
			return signedBy(0, protocol.PurposeHold, make([]byte, 64), 0, 2)
		}),
		"it refuses with signatures on no hold": refuse(0, func(run shuffle.RunID) federation.Statement {
			return signedBy(0, record.PurposeOutcome, run[:], 0, 2)
		}),
		"its link is down": func(f *fork) { f.relays[0].relay.LinkDown(relays[1]) },
		"it is silent":     func(f *fork) { f.relays[0].wait(1) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFork(t)
			s := f.relays[0]
			f.askVoid(0)
			f.talk(1)
			// No replica of the office can answer for it, and asking again does not ask it again.
			s.say(1, protocol.TopicPledged, f.run, signedBy(0, record.PurposeOutcome, protocol.VoidBody(f.run), 0, 2).Append(nil))
			s.relay.LinkDown(replicaOf(1))
			f.askVoid(0)
			f.talk()
			s.wait(timing.PledgeWait - 1)
			s.expectNothing()
			last(f)
			s.expectCountersigned(0, f.run)
			s.wait(timing.PledgeWait)
			s.expectNothing()
		})
	}
}

func TestOnlyAMajorityGetsAPledge(t *testing.T) {
	f, relays := newFork(t), town().Manifest.Offices[0].Relays
	body := protocol.VoidBody(f.run)
	for _, void := range [][]byte{nil, voidOf(body, 0), voidOf(body, 0, 0), voidOf(protocol.VoidBody(shuffle.RunID{2}), 0, 1)} {
		f.relays[0].say(0, protocol.TopicVoid, f.run, void)
	}
	for _, proof := range []federation.Statement{signedBy(0, record.PurposeOutcome, body, 0), {Office: 1 << 20}} {
		f.relays[0].relay.Peer(relays[1], protocol.Dispatch{Topic: protocol.TopicAskPledge, Run: f.run, Body: proof.Append(nil)}.Encode())
	}
	f.settle()
	f.askKey(0)
	f.relays[0].expect(0, protocol.TopicKey)
}

func TestAFollowerCannotDivertTheCountersignature(t *testing.T) {
	f := newFork(t)
	f.askVoid(1)
	f.relays[1].say(2, protocol.TopicVoid, f.run, f.void)
	f.talk()
	f.relays[1].expectCountersigned(0, f.run)
}

// The liar asks any relays for either end, while their messages cross in any order.
func TestLeaderGetsTheKeyOrTheVoidButNotBoth(t *testing.T) {
	var keys, voids int
	for seed := range uint64(60) {
		f, random := newFork(t), rand.New(rand.NewPCG(seed, 0))
		for range 40 {
			switch relay, step := random.IntN(len(f.relays)), random.IntN(12); {
			case step == 0:
				f.askKey(relay)
			case step == 1:
				f.askVoid(relay)
			case len(f.relays[relay].toFellows) > 0:
				f.pass(relay, random.IntN(len(f.relays[relay].toFellows)))
			}
		}
		switch f.settle(); {
		case f.gave(protocol.TopicKey) && f.gave(protocol.TopicCountersigned):
			t.Fatalf("seed %d: it got both", seed)
		case f.gave(protocol.TopicKey):
			keys++
		case f.gave(protocol.TopicCountersigned):
			voids++
		}
	}
	if keys == 0 || voids == 0 {
		t.Errorf("it got %d keys and %d voids, and each should be possible", keys, voids)
	}
}

func TestPledgesOutlastAnyOneRelay(t *testing.T) {
	type end struct {
		ask    func(*fork, int)
		answer protocol.Topic
	}
	key, void := end{(*fork).askKey, protocol.TopicKey}, end{(*fork).askVoid, protocol.TopicCountersigned}
	for _, order := range [][2]end{{key, void}, {void, key}} {
		for _, asked := range []int{0, 1} {
			for _, restarts := range []bool{false, true} {
				f, cutOff := newFork(t), []int{asked}
				order[0].ask(f, asked)
				if f.talk(); !f.gave(order[0].answer) {
					t.Fatalf("relay %d did not give topic %d", asked, order[0].answer)
				}
				if restarts {
					f.restart(asked)
					cutOff = nil
				}
				for relay := range f.relays {
					order[1].ask(f, relay)
				}
				if f.settle(cutOff...); f.gave(order[1].answer) {
					t.Errorf("topic %d was given after relay %d gave topic %d; it restarted: %v", order[1].answer, asked, order[0].answer, restarts)
				}
			}
		}
	}
}

// This is not defended, since a poll cannot wait for a relay that may be dead. It is
// also the control of the tests above: without pledges the same questions get both ends.
func TestLimitARelayThatOnlyTheLeaderReachesGivesTheOtherEnd(t *testing.T) {
	f := newFork(t)
	f.askKey(0)
	f.askVoid(1)
	if f.settle(0); !f.gave(protocol.TopicKey) || !f.gave(protocol.TopicCountersigned) {
		t.Error("the limit is gone")
	}
}

func TestARunThatWasReadIsVoidIfItsRelayLied(t *testing.T) {
	f := newFork(t)
	f.askKey(0)
	f.talk()
	f.relays[1].say(0, protocol.TopicVoid, f.run, voidOf(protocol.FalseSpareBody(f.run), 0))
	f.relays[1].expectNothing()
	f.relays[1].say(0, protocol.TopicVoid, f.run, voidOf(protocol.FalseSpareBody(f.run), 0, 1))
	f.relays[1].expectCountersigned(0, f.run)
}

func TestNoFloodOfVoidsFreesARelayFromAPledge(t *testing.T) {
	id := func(term, n uint64) (run shuffle.RunID) {
		binary.BigEndian.PutUint64(run[:], term)
		binary.BigEndian.PutUint64(run[8:], n)
		return run
	}
	b, hold, void := newBook(town().Manifest, &town().Manifest.Offices[0]), &pledge{}, &pledge{void: true}
	b.take(id(2, 0), void)
	b.take(id(1, 0), hold)
	for n := range uint64(3 * maxVoids) {
		b.take(id(2-n/(2*maxVoids), n+1), void) // the last third is of a lower term than those dropped before
	}
	switch {
	case len(b.voids) > maxVoids || b.voids[id(2, 0)] != nil:
		t.Errorf("%d voids are kept", len(b.voids))
	case b.take(id(2, 0), hold) != nil:
		t.Error("a void was washed out")
	case b.take(id(1, 0), void) != hold:
		t.Error("a hold was washed out")
	case b.take(id(3, 0), hold) != hold:
		t.Error("a run of the present term cannot be held")
	}
}

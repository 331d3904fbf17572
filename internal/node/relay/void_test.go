package relay

import (
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/municipal/pledge"
	"referendum/internal/node/replica"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/shuffle/shuffletest"
)

func voidBy(run shuffle.RunID, signers ...int) []byte {
	return protocol.Void{Statement: signedBy(0, record.PurposeOutcome, protocol.VoidBody(run), signers...)}.Append(nil)
}

// poll has replica 0 bring a void that it and replica 1 have signed.
func (s *script) poll(run shuffle.RunID) protocol.Dispatch {
	s.t.Helper()
	s.say(0, protocol.TopicVoid, run, voidBy(run, 0, 1))
	return protocol.Dispatch{Topic: protocol.TopicAskPledge, Run: run, Body: s.expect(2, protocol.TopicAskPledge)}
}

func (s *script) expectCountersigned(to int, run shuffle.RunID) {
	s.t.Helper()
	if void, err := protocol.OpenVoid(town().Manifest, 0, run, s.expect(to, protocol.TopicCountersigned), nil); err != nil || void.By == nil {
		s.t.Fatalf("the void is not countersigned: %v", err)
	}
}

func TestVoidIsCountersignedOnceTheLastReplicaIsAccountedFor(t *testing.T) {
	run := shuffle.RunID{1}
	refuse := func(hold federation.Statement) func(*script) {
		return func(s *script) { s.say(2, protocol.TopicHeld, run, hold.Append(nil)) }
	}
	for name, last := range map[string]func(*script){
		"it pledges":                            func(s *script) { s.say(2, protocol.TopicPledged, run, nil) },
		"its link is down":                      func(s *script) { s.relay.LinkDown(replicaOf(2)) },
		"it is silent":                          func(s *script) { s.wait(1) },
		"it refuses with its own signature":     refuse(signedBy(0, protocol.PurposeHold, run[:], 2)),
		"it refuses with that twice":            refuse(signedBy(0, protocol.PurposeHold, run[:], 2, 2)),
		"it refuses with another run's hold":    refuse(signedBy(0, protocol.PurposeHold, make([]byte, 65), 0, 2)),
		"it refuses with another office's hold": refuse(signedBy(1, protocol.PurposeHold, run[:], 0, 2)),
		"it refuses with signatures on no hold": refuse(signedBy(0, record.PurposeOutcome, run[:], 0, 2)),
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 0)
			s.poll(run)
			// Nobody else can answer for it, and asking again does not ask it again.
			s.say(1, protocol.TopicPledged, run, nil)
			s.say(2, protocol.TopicPledged, shuffle.RunID{2}, nil)
			s.relay.LinkDown(federation.ReplicaID{Office: 1, Replica: 2})
			s.say(0, protocol.TopicVoid, run, voidBy(run, 0, 1))
			s.wait(timing.PledgeWait - 1)
			s.expectNothing()
			last(s)
			s.expectCountersigned(0, run)
			s.wait(timing.PledgeWait)
			s.expectNothing()
		})
	}
}

func TestOnlyAMajoritysVoidStartsAPoll(t *testing.T) {
	s, run := newScript(t, 0), shuffle.RunID{1}
	for _, body := range [][]byte{nil, voidBy(run, 0), voidBy(run, 0, 0), voidBy(shuffle.RunID{2}, 0, 1)} {
		s.say(0, protocol.TopicVoid, run, body)
	}
	s.wait(timing.PledgeWait)
	s.expectNothing()
	s.say(0, protocol.TopicVoid, run, voidBy(run, 0, 1, 2))
	s.expectCountersigned(0, run)
}

func TestAFollowerCannotDivertTheCountersignature(t *testing.T) {
	s, run := newScript(t, 0), shuffle.RunID{1}
	s.say(2, protocol.TopicVoid, run, s.poll(run).Body)
	s.say(2, protocol.TopicPledged, run, nil)
	s.expectCountersigned(0, run)
}

// An honest replica signs what its own log says, and a liar can choose that log.
type honest struct {
	*pledge.Book
	box   *ballotbox.Box
	index uint64
}

func newHonest(replica int, log ...[]byte) *honest {
	h := &honest{box: ballotbox.New(town().Manifest, 0, town().Rolls[0], town().Secrets[0][0].Gateway)}
	h.Book = pledge.NewBook(town().Signer(0, replica), h.box)
	h.apply(log...)
	return h
}

func (h *honest) apply(entries ...[]byte) {
	for _, data := range entries {
		h.index++
		e := replica.Entry{Index: h.index, Term: 1, Data: data}
		h.box.Apply(e, h.box.Judge(e))
	}
}

// signsHold reports whether the replica signs a hold for a collector, when an asker has.
func (h *honest) signsHold(end shuffletest.End, collector, asker int) bool {
	body := protocol.HoldBody(&end.Spare.Mixed, collector)
	return h.Vouch(protocol.PurposeHold, body, signedBy(0, protocol.PurposeHold, body, asker).Signatures[0])
}

func (h *honest) signsVoid(run shuffle.RunID) bool {
	return h.Vouch(record.PurposeOutcome, protocol.VoidBody(run), federation.ReplicaSignature{})
}

// answer gives the relay replica 2's answer to its poll.
func (s *script) answer(h *honest, question protocol.Dispatch) {
	if d, ok := h.Ask(question); ok {
		s.say(2, d.Topic, d.Run, d.Body)
	}
}

// In the next tests replica 0 lies. It wants to read a batch and have it run again.

func TestLeaderGetsTheKeyOrTheVoidButNotBoth(t *testing.T) {
	end := mixedRun()
	hold := ballotbox.HoldEntry(end.Spare, end.Transcript)
	if shown := newHonest(1, ballotbox.VoidEntry(end.Run), hold); !shown.signsVoid(end.Run) || shown.signsHold(end, 0, 0) {
		t.Fatal("the follower that was shown a void should sign that alone")
	}

	s, follower := newScript(t, 0), newHonest(2, hold)
	if follower.signsVoid(end.Run) || !follower.signsHold(end, 0, 0) {
		t.Fatal("the follower that was shown the hold should sign that alone")
	}
	s.answer(follower, s.poll(end.Run))
	s.wait(timing.PledgeWait)
	s.expectNothing()

	follower = newHonest(2, hold)
	s.answer(follower, s.poll(end.Run))
	if s.expectCountersigned(0, end.Run); follower.signsHold(end, 0, 0) {
		t.Fatal("it signs the hold after its pledge")
	}
}

func TestLeaderCannotTurnAHoldIntoAVoidWithAClose(t *testing.T) {
	end, s := mixedRun(), newScript(t, 0)
	follower := newHonest(2, ballotbox.HoldEntry(end.Spare, end.Transcript))
	if !follower.signsHold(end, 0, 0) {
		t.Fatal("it does not sign the hold")
	}
	if follower.apply(ballotbox.CloseEntry(0, federationtest.Closes, nil), ballotbox.VoidEntry(end.Run)); follower.signsVoid(end.Run) {
		t.Fatal("it signs the void too")
	}
	s.answer(follower, s.poll(end.Run))
	s.wait(timing.PledgeWait)
	s.expectNothing()
}

// Replica 2 leads honestly, and has sent its signature of the hold to its followers.
// It has no second one, so it would pledge.
func TestFollowerGetsNoKeyWithTheLeadersSignature(t *testing.T) {
	end, s := mixedRun(), newScript(t, 0)
	s.say(0, protocol.TopicReveal, end.Run, reveal(end.Spare.Cover, 0, 2, 0, 2))
	s.expectNothing()
	other := newHonest(1, ballotbox.HoldEntry(end.Spare, end.Transcript))
	if other.signsHold(end, 2, 0) || other.signsHold(end, 0, 2) {
		t.Fatal("a follower signs for a collector that has not")
	}
	s.say(2, protocol.TopicReveal, end.Run, reveal(end.Spare.Cover, 0, 2, 0, 2))
	s.expect(2, protocol.TopicKey)
}

// This is not defended. A relay cannot wait for a replica that may be dead, and a
// replica keeps its proof in memory only.
func TestLimitAReadRunIsVoidedIfItsSignerIsSilentOrRestarts(t *testing.T) {
	end := mixedRun()
	hold := ballotbox.HoldEntry(end.Spare, end.Transcript)
	for _, restarts := range []bool{false, true} {
		s := newScript(t, 0)
		s.say(0, protocol.TopicReveal, end.Run, reveal(end.Spare.Cover, 0, 0, 0, 2))
		s.expect(0, protocol.TopicKey)
		if question := s.poll(end.Run); restarts {
			s.answer(newHonest(2, hold), question)
		} else {
			s.wait(timing.PledgeWait)
		}
		s.expectCountersigned(0, end.Run)
	}
}

func TestRelayCannotStopAHeldRunByAskingForPledges(t *testing.T) {
	end := mixedRun()
	follower := newHonest(2, ballotbox.HoldEntry(end.Spare, end.Transcript))
	if _, answered := follower.Ask(protocol.Dispatch{Run: end.Run, Body: voidBy(end.Run, 0)}); answered || !follower.signsHold(end, 0, 0) {
		t.Fatal("it pledged without a majority's void")
	}
}

func TestReplicaPledgesAfterItsHoldIfTheRelayLied(t *testing.T) {
	end, s := mixedRun(), newScript(t, 1)
	follower := newHonest(2, ballotbox.HoldEntry(end.Spare, end.Transcript))
	follower.signsHold(end, 0, 0)
	word := func(position int) shuffle.RelaySignature {
		return shuffle.SignAsRelay(newScript(t, position).relay.signer, 0, protocol.PurposeUnopened, end.Spare.Name())
	}
	follower.apply(ballotbox.UnopenedEntry(end.Run, word(1), word(2)))
	s.answer(follower, s.poll(end.Run))
	s.expectCountersigned(0, end.Run)
}

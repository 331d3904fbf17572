package relay

import (
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
)

func TestPollsCollapseIntoOneAskThatGoesRoundTheReplicas(t *testing.T) {
	s := firstRelay(t)
	for i := range 100 {
		s.until(time.Duration(i) * 30 * ms)
		s.watcher()
	}
	s.announce(record.Void)
	s.until(10 * time.Second)
	late := s.watcher()
	s.until(20 * time.Second)
	s.expect(protocol.TopicAsk, "250ms to 0: 0", "1.25s to 1: 0", "2.25s to 2: 0")
	for _, conn := range []host.Conn{1, late} {
		if n := len(s.told(conn, protocol.KindOutcome)); n != 1 {
			t.Errorf("voter %d got %d outcomes", conn, n)
		}
	}
	s.expectIdle()
}

func TestAWatcherHearsSomethingEverySecond(t *testing.T) {
	s := firstRelay(t)
	s.until(130 * ms)
	conn := s.watcher()
	for heard := 0; s.now < 5*time.Second; heard = len(s.frames[conn]) {
		if s.until(s.now + protocol.RelayedKeepAlive); len(s.frames[conn]) == heard {
			t.Fatalf("nothing came in the second before %v", s.now)
		}
	}
}

func TestFalseNewsIsNotPassedOn(t *testing.T) {
	s := firstRelay(t)
	conn := s.watcher()
	void := record.Outcome{Run: s.id, Kind: record.Void}
	s.push(0, protocol.TopicOutcome, s.f.Signer(0, 0).Statement(record.PurposeOutcome, void.Encode()).Append(nil))
	s.push(0, protocol.TopicOutcome, s.f.Majority(1, record.PurposeOutcome, void.Encode()).Append(nil))
	s.push(0, protocol.TopicOutcome, newScript(t, shuffle.RunID{2}, 0, 0).signed(record.Void, everyone))
	s.push(0, protocol.TopicStatus, []byte("junk"))
	s.Peer(federation.ReplicaID{Office: s.self.Office}, protocol.Dispatch{Topic: protocol.TopicOutcome, Run: s.id, Items: [][]byte{s.signed(record.Void, everyone)}}.Encode())
	if len(s.frames[conn]) > 0 {
		t.Errorf("the voter got %q", s.frames[conn])
	}
}

func TestAVoterOutOfOrderIsHungUpOn(t *testing.T) {
	watch, deposit, claim := protocol.Watch{Run: shuffle.RunID{1}}.Frame(), depositOf(0, 1).Frame(), claimOf(0, 0)
	envelope := func(size int) []byte { return protocol.Parcel{Body: make([]byte, size)}.Frame(protocol.KindEnvelope) }
	for name, frames := range map[string][][]byte{
		"no watch":             {envelope(1)},
		"an empty frame":       {watch, nil},
		"two watches":          {watch, watch},
		"an unknown office":    {protocol.Watch{Office: 99}.Frame()},
		"the relay's office":   {protocol.Watch{Office: firstRelay(t).self.Office}.Frame()},
		"an empty envelope":    {watch, envelope(0)},
		"a large envelope":     {watch, envelope(protocol.MaxEnvelope + 1)},
		"an unknown kind":      {watch, heldFrame},
		"an unwatched deposit": {deposit},
		"a short deposit":      {watch, deposit[:len(deposit)-1]},
		"two deposits":         {watch, deposit, deposit},
		"a short claim":        {watch, claim[:len(claim)-1]},
		"a large frame":        {watch, protocol.Frame(protocol.KindShares, make([]byte, MaxFrame))},
		"too many claims":      append([][]byte{watch}, slices.Repeat([][]byte{claim}, maxUnanswered+1)...),
		"a short opening":      {watch, protocol.Frame(protocol.KindOpening, []byte{1})},
		"too many envelopes":   append([][]byte{watch}, slices.Repeat([][]byte{envelope(1)}, maxUnanswered+1)...),
		"too many frames":      append([][]byte{watch}, slices.Repeat([][]byte{{byte(protocol.KindShares)}}, maxFrames)...),
	} {
		s := firstRelay(t)
		conn := s.connect()
		for i, frame := range frames {
			if s.Frame(conn, frame); s.hungUp[conn] != (i == len(frames)-1) {
				t.Errorf("%s: after frame %d, hung up is %v", name, i, s.hungUp[conn])
			}
		}
		s.expectIdle()
	}
}

func TestIdleConnectionsAreClosed(t *testing.T) {
	s := firstRelay(t)
	mute, watching := s.connect(), s.watcher()
	if s.until(watchTimeout); !s.hungUp[mute] || s.hungUp[watching] {
		t.Errorf("after %v: %v", s.now, s.hungUp)
	}
	if s.until(idleTimeout); !s.hungUp[watching] {
		t.Errorf("after %v: %v", s.now, s.hungUp)
	}
}

func TestARerunIsWatchedOnTheSameConnection(t *testing.T) {
	s := firstRelay(t)
	conn := s.fill(2)[3]
	s.announce(record.Blame)
	failed := s.id
	s.id = shuffle.RunID{2}
	s.open(ring)
	s.watch(conn)
	s.Frame(conn, depositOf(9, 1).Frame())
	s.id = failed
	s.announce(record.Verdict)
	s.id = shuffle.RunID{2}
	s.issue(everyone)
	s.answer(s.last())
	s.expectReplies(conn, 9, 1)
	s.id = shuffle.RunID{3}
	s.watch(conn) // an issued run has no rerun
	s.expectTold(conn, "held outcome held outcome reply hangup")
	s.expectIdle()
}

// Each Watch gets a copy of the run's news, and may be followed by an opening.
func TestAConnectionWatchesOnlySoManyRuns(t *testing.T) {
	s := firstRelay(t)
	s.announce(record.Blame)
	conn := s.connect()
	for range 100 {
		s.watch(conn)
	}
	if told := len(s.told(conn, protocol.KindOutcome)); told != maxWatches || !s.hungUp[conn] {
		t.Errorf("it got %d outcomes, and hung up is %v", told, s.hungUp[conn])
	}
}

func TestANewLeaderIsAskedAtOnce(t *testing.T) {
	s := firstRelay(t)
	s.fill(1)
	s.until(100 * ms)
	s.from(2, protocol.Dispatch{Topic: protocol.TopicLeads})
	s.expect(protocol.TopicAsk, "100ms to 2: 0")
}

package relay

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/host"
	"referendum/internal/must"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/shuffle/shuffletest"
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

func TestOnlyWholeKeysReachTheOfficeAndNotBeforeItsTime(t *testing.T) {
	batch := must.Get(shuffletest.NewBatch(shuffletest.Config{Federation: testFederation(), Voters: shuffletest.First(36)}))
	missing := []int{3, 20}
	batch.Run.Gather = 320 * ms
	if batch.Commit() != nil || batch.Vector(missing...) != nil {
		t.Fatal("the run failed")
	}
	s := newScript(t, batch.Roster.Run, 0, 0)
	s.push(1, protocol.TopicStatus, batch.Status)
	for place, seat := range batch.Seats {
		if slices.Contains(missing, place) {
			continue
		}
		s.until(s.now + ms)
		conn := s.watcher()
		if shares := must.Get(seat.Shares(s.told(conn, protocol.KindStatus)[0])); shares != nil {
			s.Frame(conn, protocol.Frame(protocol.KindShares, shares))
		}
	}
	s.until(1100 * ms)
	s.expect(protocol.TopicKeys, "320ms to 1: 2", "1s to 1: 2") // again, since no outcome came
	for _, key := range s.got(protocol.TopicKeys)[0].Items {
		if err := batch.Run.AddKey(key); err != nil {
			t.Error(err)
		}
	}
	if _, _, err := batch.Decode(); err != nil {
		t.Errorf("with the relay's keys: %v", err)
	}
	s.expectIdle()
}

func TestOpeningsGoOnlyDuringBlameAndOnceForEachVoter(t *testing.T) {
	s := firstRelay(t)
	open := func(conn host.Conn, fill byte) {
		s.Frame(conn, protocol.Frame(protocol.KindOpening, bytes.Repeat([]byte{fill}, shuffle.OpeningSize)))
	}
	a, b, c := s.watcher(), s.watcher(), s.watcher()
	open(a, 9)
	s.announce(record.Blame)
	s.announce(record.Blame)
	open(a, 2)
	open(a, 3)
	open(b, 2)
	open(c, 1)
	s.until(100 * ms)
	s.announce(record.Verdict)
	s.announce(record.Blame) // a late copy
	open(b, 4)
	s.until(5 * time.Second)
	s.expect(protocol.TopicOpenings, "50ms to 0: 2")
	if items := s.got(protocol.TopicOpenings)[0].Items; items[0][0] != 1 || items[1][0] != 2 {
		t.Errorf("the openings are not sorted: %v", items)
	}
	if early, late := s.told(a, protocol.KindOutcome), s.told(s.watcher(), protocol.KindOutcome); len(early) != 2 || len(late) != 1 || !bytes.Equal(late[0], early[1]) {
		t.Errorf("an early watcher got %d outcomes and a late one %d", len(early), len(late))
	}
}

func TestJunkDoesNotCrowdOutAnOpening(t *testing.T) {
	s := firstRelay(t)
	s.announce(record.Blame)
	var last []byte
	for i := range maxOpenings + 1 {
		last = fmt.Appendf(nil, "%0*d", shuffle.OpeningSize, i)
		s.Frame(s.watcher(), protocol.Frame(protocol.KindOpening, last))
	}
	s.until(100 * ms)
	passedOn := func(m sent) bool { return bytes.Equal(m.Items[len(m.Items)-1], last) }
	if !slices.ContainsFunc(s.got(protocol.TopicOpenings), passedOn) {
		t.Error("the last opening did not reach the office")
	}
	if kept := len(s.runList[0].recovery.openings.items); kept > maxOpenings {
		t.Errorf("the relay keeps %d openings", kept)
	}
}

func TestFalseNewsIsNotPassedOn(t *testing.T) {
	s := firstRelay(t)
	conn := s.watcher()
	void := record.Outcome{Run: s.id, Kind: record.Void}
	s.push(0, protocol.TopicOutcome, s.f.Signer(0, 0).Statement(record.PurposeOutcome, void.Encode()).Append(nil))
	s.push(0, protocol.TopicOutcome, s.f.Majority(1, record.PurposeOutcome, void.Encode()).Append(nil))
	s.push(0, protocol.TopicOutcome, newScript(t, shuffle.RunID{2}, 0, 0).signed(record.Void))
	s.push(0, protocol.TopicStatus, []byte("junk"))
	s.Peer(federation.ReplicaID{Office: s.self.Office}, protocol.Dispatch{Topic: protocol.TopicOutcome, Run: s.id, Items: [][]byte{s.signed(record.Void)}}.Encode())
	if len(s.frames[conn]) > 0 {
		t.Errorf("the voter got %q", s.frames[conn])
	}
}

func TestAVoterOutOfOrderIsHungUpOn(t *testing.T) {
	watch := protocol.Watch{Run: shuffle.RunID{1}}.Frame()
	envelope := func(size int) []byte { return protocol.Parcel{Body: make([]byte, size)}.Frame(protocol.KindEnvelope) }
	for name, frames := range map[string][][]byte{
		"no watch":           {envelope(1)},
		"an empty frame":     {watch, nil},
		"two watches":        {watch, watch},
		"an unknown office":  {protocol.Watch{Office: 99}.Frame()},
		"the relay's office": {protocol.Watch{Office: firstRelay(t).self.Office}.Frame()},
		"an empty envelope":  {watch, envelope(0)},
		"a large envelope":   {watch, envelope(protocol.MaxEnvelope + 1)},
		"an unasked echo":    {watch, echoFrame},
		"a short opening":    {watch, protocol.Frame(protocol.KindOpening, []byte{1})},
		"too many envelopes": append([][]byte{watch}, slices.Repeat([][]byte{envelope(1)}, maxUnanswered+1)...),
		"too many frames":    append([][]byte{watch}, slices.Repeat([][]byte{{byte(protocol.KindShares)}}, maxFrames)...),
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

func TestMadeUpRunsNeitherFloodTheOfficeNorStarveARealOne(t *testing.T) {
	s := firstRelay(t)
	const junk = 10 * maxAsks
	for i := range uint32(junk) {
		var id shuffle.RunID
		binary.BigEndian.PutUint32(id[20:], i)
		s.Frame(s.connect(), protocol.Watch{Run: id}.Frame())
	}
	s.watcher()
	s.until(11 * tick)
	asks := s.got(protocol.TopicAsk)
	if len(asks) != 11*maxAsks || asks[junk].Run != s.id {
		t.Errorf("%d asks, and the one after the junk is about %v", len(asks), asks[junk].Run)
	}
}

// FuzzRelay reads its input as a list of steps, each a byte that says who
// speaks and then a length and that many bytes.
func FuzzRelay(f *testing.F) {
	step := func(who byte, body []byte) []byte { return append([]byte{who, byte(len(body))}, body...) }
	watch, envelope := protocol.Watch{Run: shuffle.RunID{1}}.Frame(), []byte{byte(protocol.KindEnvelope), 0, 1}
	f.Add(slices.Concat(step(0, watch), step(0, envelope), step(3, []byte{1}), step(4, make([]byte, 9)), step(5, nil)))
	f.Add(slices.Concat(step(1, watch), step(3, []byte{3}), step(2, protocol.Dispatch{Topic: protocol.TopicRetry}.Encode())))
	f.Fuzz(func(t *testing.T, input []byte) {
		s := firstRelay(t)
		s.connect()
		s.connect()
		for len(input) >= 2 {
			who, body := input[0]%6, input[2:min(len(input), 2+int(input[1]))]
			input = input[2+len(body):]
			switch who {
			case 0, 1:
				s.Frame(host.Conn(who+1), body)
			case 2:
				s.Peer(federation.ReplicaID{}, body)
			case 3:
				s.announce(record.Kind(len(body)))
			case 4:
				s.until(s.now + time.Duration(len(body))*100*ms)
			case 5:
				s.LinkDown(federation.ReplicaID{Replica: len(body) % 3})
			}
		}
		s.expectIdle()
	})
}

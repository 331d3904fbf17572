package relay

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/host"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
)

// castInOrder has voters cast a millisecond apart, and runs to the end of the
// hold, which begins at 1 s.
func castInOrder(s *script, voters int) {
	for range voters {
		s.watcher()
	}
	s.until(time.Second)
	s.announce(record.Issued)
	for i := range voters {
		s.until(time.Second + time.Duration(i)*ms)
		s.cast(host.Conn(i+1), 7)
	}
	s.until(time.Second + hold)
}

func TestEnvelopesWaitOutTheHoldAndEachReplyFindsItsVoter(t *testing.T) {
	s := firstRelay(t)
	castInOrder(s, 100)
	s.expect(protocol.TopicBundle, "1.6s to 0: 100")
	s.answer(s.got(protocol.TopicBundle)[0])
	for conn := host.Conn(1); conn <= 100; conn++ {
		want := [][]byte{append([]byte{7}, envelopeOf(conn, 7)...)}
		if got := s.told(conn, protocol.KindReply); !reflect.DeepEqual(got, want) {
			t.Errorf("voter %d got %q", conn, got)
		}
	}
	s.expectIdle()
}

func TestABundlesOrderComesFromTheHostsRandomnessAlone(t *testing.T) {
	bundle := func(seed byte) [][]byte {
		s := newScript(t, shuffle.RunID{1}, 0, seed)
		castInOrder(s, 4)
		return s.got(protocol.TopicBundle)[0].Items
	}
	var places [4]int // of the first envelope to come
	for seed := range 200 {
		items := bundle(byte(seed))
		if !reflect.DeepEqual(items, bundle(byte(seed))) {
			t.Fatalf("seed %d gave two orders", seed)
		}
		places[slices.IndexFunc(items, func(item []byte) bool { return bytes.Equal(item, envelopeOf(1, 7)) })]++
	}
	if slices.Min(places[:]) < 30 {
		t.Errorf("the first envelope landed at each place %v times", places)
	}
}

func TestJunkDoesNotShortenTheHoldOrLeaveASmallBundle(t *testing.T) {
	s := firstRelay(t)
	castInOrder(s, protocol.MaxBundle+1)
	s.expect(protocol.TopicBundle, "1.6s to 0: 256", "1.6s to 0: 257")
}

func TestTheOfficeSeesTheSameWhoeverLeaves(t *testing.T) {
	play := func(leaver host.Conn) []sent {
		s := firstRelay(t)
		for range 10 {
			s.watcher()
		}
		s.until(1300 * ms)
		s.announce(record.Issued)
		for conn := range host.Conn(10) {
			s.cast(conn+1, 0)
		}
		s.Disconnected(leaver)
		s.until(3 * time.Second)
		return s.sent
	}
	if stayed, left := play(0), play(3); !reflect.DeepEqual(stayed, left) {
		t.Errorf("with all there: %v\nwith one gone: %v", stayed, left)
	}
}

func TestStragglersGoOnFixedTicks(t *testing.T) {
	s := firstRelay(t)
	castInOrder(s, 30)
	s.answer(s.got(protocol.TopicBundle)[0])
	for _, at := range []time.Duration{1601 * ms, 1999 * ms, 2001 * ms} {
		s.until(at)
		s.cast(s.watcher(), 0)
	}
	s.until(3 * time.Second)
	s.expect(protocol.TopicBundle, "1.6s to 0: 30", "2s to 0: 2", "3s to 0: 1")
}

func TestTheHoldStartsWithTheOutcomeOrTheFirstWatcher(t *testing.T) {
	early := firstRelay(t)
	early.cast(early.watcher(), 0) // right behind Watch
	early.until(900 * ms)
	early.announce(record.Issued)
	early.until(2 * time.Second)
	early.expect(protocol.TopicBundle, "1.5s to 0: 1")

	late := firstRelay(t)
	late.announce(record.Issued)
	late.until(5030 * ms)
	late.cast(late.watcher(), 0)
	late.until(6 * time.Second)
	late.expect(protocol.TopicBundle, "5.85s to 0: 1")
}

func TestAFallbackRelayAsksAndHoldsAfresh(t *testing.T) {
	s := newScript(t, shuffle.RunID{1}, 1, 0)
	s.until(100 * ms)
	s.cast(s.watcher(), 0)
	s.until(260 * ms)
	s.expect(protocol.TopicAsk, "250ms to 0: 0")
	s.push(2, protocol.TopicOutcome, s.signed(record.Issued))
	s.until(1200 * ms)
	s.cast(s.watcher(), 0)
	s.until(3 * time.Second)
	s.expect(protocol.TopicBundle, "2.65s to 2: 2")
}

func TestTheSameBundleMovesOnUntilItIsAnswered(t *testing.T) {
	s := firstRelay(t)
	castInOrder(s, 2)
	original := s.got(protocol.TopicBundle)[0]
	retry := protocol.Dispatch{Topic: protocol.TopicRetry, Bundle: original.Bundle}
	s.from(0, retry)
	s.from(0, retry) // a repeat, from a replica that no longer has it
	s.LinkDown(federation.ReplicaID{Replica: 1})
	s.until(3300 * ms) // replica 2 is silent
	s.from(0, retry)   // now each has had a turn
	s.until(3600 * ms)
	s.expect(protocol.TopicBundle, "1.6s to 0: 2", "1.6s to 1: 2", "1.6s to 2: 2", "3.25s to 0: 2", "3.5s to 0: 2")
	for _, again := range s.got(protocol.TopicBundle) {
		if !reflect.DeepEqual(again.Dispatch, original.Dispatch) {
			t.Errorf("the bundle changed to %v", again)
		}
		s.answer(again)
	}
	if replies := s.told(1, protocol.KindReply); len(replies) != 1 {
		t.Errorf("a voter got %d replies", len(replies))
	}
	s.expectIdle()
}

func TestABusyOfficeIsNotSentTheSameBundleAgainAndAgain(t *testing.T) {
	slow := firstRelay(t)
	castInOrder(slow, 2)
	for slow.now < 8*time.Second {
		slow.until(slow.now + time.Second)
		slow.announce(record.Issued) // any sign of life
	}
	slow.expect(protocol.TopicBundle, "1.6s to 0: 2", "7.75s to 1: 2")

	declining := firstRelay(t)
	castInOrder(declining, 2)
	for declining.now < giveUp {
		last := declining.sent[len(declining.sent)-1]
		declining.from(last.replica, protocol.Dispatch{Topic: protocol.TopicRetry, Bundle: last.Bundle})
		declining.until(declining.now + 10*ms)
	}
	if tries := len(declining.got(protocol.TopicBundle)); tries > 9+int(giveUp/maxPause) {
		t.Errorf("the bundle was sent %d times", tries)
	}
}

func TestALargeOfficesReplicasShareTheBundles(t *testing.T) {
	s := firstRelay(t)
	s.office(0).large = true
	castInOrder(s, 1)
	for i := range 2 {
		s.cast(1, 0)
		s.until(time.Duration(i+2) * time.Second)
	}
	used := map[int]bool{}
	for _, bundle := range s.got(protocol.TopicBundle) {
		used[bundle.replica] = true
	}
	if len(used) != 3 {
		t.Errorf("three bundles went to %v", used)
	}
}

func TestVotersAreSentOnIfTheOfficeNeverAnswers(t *testing.T) {
	for _, issued := range []bool{true, false} {
		s := firstRelay(t)
		conn := s.watcher()
		s.cast(conn, 0)
		if issued {
			s.announce(record.Issued)
		}
		s.until(giveUp + time.Second)
		if !s.hungUp[conn] {
			t.Errorf("issued %v: the voter is still waiting", issued)
		}
		s.expectIdle()
	}
}

func TestProofQueries(t *testing.T) {
	s := firstRelay(t)
	results := map[string]error{}
	query := func(office int, envelope string) {
		s.Oblivious(office, []byte(envelope), func(reply []byte, err error) {
			if results[envelope] = err; err == nil && string(reply) != envelope {
				t.Errorf("%q got the reply to %q", envelope, reply)
			}
		})
	}
	query(0, "one")
	query(0, "two")
	query(0, "")
	query(s.self.Office, "own office")
	query(-1, "no office")
	s.until(60 * ms)
	s.expect(protocol.TopicBundle, "50ms to 0: 2")
	s.answer(s.got(protocol.TopicBundle)[0])
	query(0, "lost")
	s.expectIdle()
	want := map[string]error{"one": nil, "two": nil, "": ErrUnopened, "own office": ErrNotRelay, "no office": ErrNotRelay, "lost": ErrNoAnswer}
	if !reflect.DeepEqual(results, want) {
		t.Errorf("got %v", results)
	}
}

func TestAFullRelayRefusesAndRecovers(t *testing.T) {
	s := firstRelay(t)
	busy := 0
	for range 3 * maxParcels {
		s.Oblivious(0, []byte("query"), func(_ []byte, err error) {
			if errors.Is(err, ErrBusy) {
				busy++
			}
		})
	}
	conn := s.watcher()
	if s.cast(conn, 0); busy != 2*maxParcels || !s.hungUp[conn] {
		t.Errorf("%d queries were refused; the voter was hung up on: %v", busy, s.hungUp[conn])
	}
	s.expectIdle()
}

package relay

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/protocol"
	"referendum/record"
)

// sendBundle has two envelopes leave at 1.6 s.
func sendBundle(s *script) {
	s.open(ring)
	s.deposit(depositOf(0, 1))
	s.deposit(depositOf(1, 1))
	s.until(1600 * ms)
	s.issue(everyone)
}

func TestALargeRunLeavesNoSmallBundleAndIsAnsweredAsAWhole(t *testing.T) {
	const lanes = protocol.MaxBundle/ring + 1
	s := firstRelay(t)
	conn := s.fill(lanes)[0]
	s.issue(everyone)
	s.expect(protocol.TopicBundle, "0s to 0: 288", "0s to 0: 252")
	for _, bundle := range s.got(protocol.TopicBundle) {
		for lane := range lanes {
			ofLane := func(envelope []byte) bool { return bytes.Contains(envelope, fmt.Appendf(nil, "/%d ", lane)) }
			if others := len(slices.DeleteFunc(slices.Clone(bundle.Items), ofLane)); others != len(bundle.Items) && others != len(bundle.Items)-ring {
				t.Errorf("lane %d is cut", lane)
			}
		}
		s.expectReplies(conn, 0, 0)
		s.answer(bundle)
	}
	s.expectReplies(conn, 0, lanes)
	s.expectIdle()
}

func TestTheSameBundleMovesOnUntilItIsAnswered(t *testing.T) {
	s := firstRelay(t)
	sendBundle(s)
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
	sendBundle(slow)
	for slow.now < 8*time.Second {
		slow.until(slow.now + time.Second)
		slow.announce(record.Issued) // any sign of life
	}
	slow.expect(protocol.TopicBundle, "1.6s to 0: 2", "7.75s to 1: 2")

	declining := firstRelay(t)
	sendBundle(declining)
	for declining.now < giveUp {
		last := declining.sent[len(declining.sent)-1]
		declining.from(last.replica, protocol.Dispatch{Topic: protocol.TopicRetry, Bundle: last.Bundle})
		declining.until(declining.now + 10*ms)
	}
	if tries := len(declining.got(protocol.TopicBundle)); tries > 9+int(giveUp/maxPause) {
		t.Errorf("the bundle was sent %d times", tries)
	}
}

func TestALargeOfficesFollowersShareTheBundles(t *testing.T) {
	s := firstRelay(t)
	s.office(0).large = true
	sendBundle(s)
	for i := range 2 {
		s.cast(1, 0)
		s.until(time.Duration(i+2) * time.Second)
	}
	used := map[int]bool{}
	for _, bundle := range s.got(protocol.TopicBundle) {
		used[bundle.replica] = true
	}
	if len(used) != 2 || used[0] {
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

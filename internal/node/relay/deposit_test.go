package relay

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
)

func TestADepositIsHeldOnceItsRunHasBegun(t *testing.T) {
	s := firstRelay(t)
	early := s.deposit(depositOf(0, federation.MaxLanes))
	s.until(time.Second)
	s.expectTold(early, "")
	s.open(ring)
	s.open(ring)
	s.expectTold(early, "held")
	s.expectTold(s.deposit(depositOf(1, 0)), "held")
	s.expectIdle()
}

func TestOnlyARunsFirstRelayTakesDeposits(t *testing.T) {
	for place := 1; place < len(testFederation().Manifest.Offices[0].Relays); place++ {
		s := newScript(t, shuffle.RunID{1}, place, 0)
		early := s.deposit(depositOf(0, 1))
		s.open(ring)
		s.expectTold(early, "")
		s.expectTold(s.deposit(depositOf(1, 1)), "")
		if s.kept != 0 || s.issue(everyone) != nil {
			t.Errorf("relay %d keeps %d envelopes, or makes a spare", place, s.kept)
		}
		s.expect(protocol.TopicBundle)
		s.expectIdle()
	}
}

// Otherwise a leader could begin the run again, and get a bundle of the last few deposits.
func TestARelayTakesNoDepositThatWasInvitedBeforeItStarted(t *testing.T) {
	for since, want := range map[time.Duration]string{0: "held", 300 * ms: "held", 301 * ms: "hangup", time.Second: "hangup"} {
		s := firstRelay(t)
		s.until(time.Minute)
		s.start(s.self)
		s.until(time.Minute + 300*ms)
		before, after := depositOf(0, 1), depositOf(1, 1) // the office begins the run
		before.Since, after.Since = since, since
		early := s.deposit(before)
		s.open(ring)
		s.expectTold(early, want)
		if s.expectTold(s.deposit(after), want); (s.kept == 0) != (want == "hangup") {
			t.Errorf("invited %v ago: it keeps %d envelopes", since, s.kept)
		}
	}
}

// Until then the voters of the process before may not have missed it, and still send vectors.
func TestARestartedRelayTakesOnlyDepositsThatWereInvited4sLater(t *testing.T) {
	for _, c := range []struct {
		age, since time.Duration
		open       bool
		want       string
	}{
		{0, 0, false, "hangup"},
		{3999 * ms, 0, false, "hangup"},
		{4000 * ms, 0, true, "held"},
		{5000 * ms, 1000 * ms, true, "held"},
		{5000 * ms, 1001 * ms, true, "hangup"},
	} {
		s := firstRelay(t)
		s.until(time.Minute)
		s.start(s.self)
		s.Restarted()
		s.until(time.Minute + c.age)
		s.open(ring)
		d := depositOf(0, 1)
		d.Since = c.since
		if s.expectTold(s.deposit(d), c.want); s.TakesDeposits() != c.open {
			t.Errorf("%v after a restart, it says that it takes deposits: %v", c.age, !c.open)
		}
	}
}

func TestARelayTakesNoDepositThatIsOlderThanItsMemory(t *testing.T) {
	for since, want := range map[time.Duration]string{remember - ms: "held", remember: "hangup"} {
		s := firstRelay(t)
		s.until(time.Hour)
		s.open(ring)
		d := depositOf(0, 1)
		d.Since = since
		s.expectTold(s.deposit(d), want)
	}
}

func TestADepositNeedsItsPlacesPass(t *testing.T) {
	s := firstRelay(t)
	stolen := depositOf(1, 1)
	stolen.Place = 0
	early := s.deposit(stolen)
	s.open(ring)
	s.push(0, protocol.TopicBegin, stolen.Pass[:]) // only the first passes count
	for _, conn := range []host.Conn{early, s.deposit(stolen), s.deposit(depositOf(ring, 1))} {
		s.expectTold(conn, "hangup")
	}
	s.expectTold(s.deposit(depositOf(0, 1)), "held")
}

func TestMalformedPassesBeginNothing(t *testing.T) {
	s := firstRelay(t)
	conn := s.deposit(depositOf(0, 1))
	s.open(0)
	s.open(federation.MaxBatch + 1)
	s.push(0, protocol.TopicBegin, []byte("short"))
	s.expectTold(conn, "")
}

func TestADepositMayBeRepeatedButNotReplaced(t *testing.T) {
	s := firstRelay(t)
	s.Disconnected(s.fill(1)[4])
	other := depositOf(4, 1)
	other.Envelopes[0].Body = envelopeOf(99, 0)
	for _, d := range []protocol.Deposit{other, depositOf(4, 0), depositOf(4, 2)} {
		s.expectTold(s.deposit(d), "hangup")
	}
	again := s.deposit(depositOf(4, 1))
	s.issue(everyone)
	s.expectBundle(everyone, 1)
	s.answer(s.last())
	s.expectTold(again, "held outcome reply")
	s.expectIdle()
}

func TestNoDepositIsHeldOnceTheMembersAreNamed(t *testing.T) {
	_, batch := withMissing(t, 3)
	for want, shut := range map[string]func(*script){
		"status":  func(s *script) { s.push(0, protocol.TopicStatus, batch.Status) },
		"outcome": func(s *script) { s.announce(record.Blame) },
		"":        func(s *script) { s.spare(everyone) },
	} {
		s := newScript(t, batch.Roster.Run, 0, 0)
		s.open(ring)
		shut(s)
		s.open(ring)
		if s.expectTold(s.deposit(depositOf(0, 1)), want); s.kept != 0 {
			t.Errorf("after %q, it keeps %d envelopes", want, s.kept)
		}
	}
}

func TestOnlyMembersEnvelopesLeaveAndEachReplyFindsItsVoter(t *testing.T) {
	s, members := firstRelay(t), without(3, 20)
	voters := s.fill(3)
	s.until(300 * ms)
	s.issue(members)
	s.announceIssue(members)
	s.expect(protocol.TopicBundle, "300ms to 0: 102")
	s.expectBundle(members, 3)
	s.answer(s.last())
	for place, conn := range voters {
		if members.Has(place) {
			s.expectTold(conn, "held outcome reply reply reply")
			s.expectReplies(conn, place, 3)
		} else {
			s.expectTold(conn, "held outcome")
		}
	}
	s.expectTold(s.claimant(3), "outcome withheld")
	s.expectIdle()
}

func TestTheOutcomeWaitsForTheRepliesOnlyUntilTheNextTick(t *testing.T) {
	s := firstRelay(t)
	conn := s.fill(1)[0]
	s.issue(everyone)
	s.expectTold(conn, "held")
	s.until(tick)
	s.expectTold(conn, "held outcome")
}

func TestABundlesOrderComesFromTheHostsRandomnessAlone(t *testing.T) {
	bundle := func(seed byte) [][]byte {
		s := newScript(t, shuffle.RunID{1}, 0, seed)
		s.open(ring)
		for place := range 4 {
			s.deposit(depositOf(place, 1))
		}
		s.issue(everyone)
		return s.last().Items
	}
	var places [4]int // of the first envelope to come
	for seed := range 200 {
		items := bundle(byte(seed))
		if !reflect.DeepEqual(items, bundle(byte(seed))) {
			t.Fatalf("seed %d gave two orders", seed)
		}
		places[slices.IndexFunc(items, func(item []byte) bool { return bytes.Equal(item, envelopeOf(0, 0)) })]++
	}
	if slices.Min(places[:]) < 30 {
		t.Errorf("the first envelope landed at each place %v times", places)
	}
}

func TestTheOfficeSeesTheSameWhoeverLeaves(t *testing.T) {
	play := func(from, to int) []sent {
		s := firstRelay(t)
		for _, conn := range s.fill(2)[from:to] {
			s.Disconnected(conn)
		}
		s.until(700 * ms)
		s.issue(everyone)
		s.sent[0].Items[0] = nil // a spare is encrypted afresh each time
		s.until(3 * time.Second)
		return s.sent
	}
	for _, gone := range [][2]int{{3, 4}, {10, 30}, {0, ring}} {
		if !reflect.DeepEqual(play(0, 0), play(gone[0], gone[1])) {
			t.Errorf("the office can tell that places %v left", gone)
		}
	}
}

func TestTheRelayActsOnOneSetOfMembers(t *testing.T) {
	s, batch := withMissing(t, 3)
	conn := s.fill(1)[4]
	s.push(0, protocol.TopicStatus, batch.Status)
	if s.issue(everyone) != nil || s.spare(without(3)) == nil || s.issue(without(4)) != nil {
		t.Error("a spare must be made for the members of the status, and for no others")
	}
	s.expect(protocol.TopicBundle)
	s.expectTold(conn, "held status")
	s.announceIssue(without(3))
	s.expectBundle(without(3), 1)

	// Shares would open the key of a voter whose ballot is in the spare.
	s = newScript(t, s.id, 0, 0)
	conn = s.fill(1)[4]
	s.spare(everyone)
	s.push(0, protocol.TopicStatus, batch.Status)
	s.expectTold(conn, "held")
}

func TestMembersMustBeACrowd(t *testing.T) {
	s := firstRelay(t)
	conn := s.fill(1)[0]
	for _, few := range []shuffle.Places{{}, shuffle.AllPlaces(1), shuffle.AllPlaces(s.manifest.Mixing.Floor - 1)} {
		s.issue(few)
	}
	if s.expectTold(conn, "held"); len(s.sent) > 0 {
		t.Errorf("the office got topic %d", s.last().Topic)
	}
	s.issue(everyone)
	s.expectBundle(everyone, 1)
}

func TestNoBlamePassesAfterASpare(t *testing.T) {
	s := firstRelay(t)
	conn := s.fill(1)[0]
	s.spare(everyone)
	s.announce(record.Blame)
	s.until(2 * remember)
	s.announce(record.Blame)
	s.expectTold(conn, "held")
	s.announce(record.Void)
	s.expectTold(conn, "held outcome")
	s.expectIdle()
}

func TestAFailedRunsEnvelopesAreDestroyed(t *testing.T) {
	for _, kind := range []record.Kind{record.Blame, record.Void, record.Verdict} {
		s := firstRelay(t)
		s.fill(1)
		s.announce(kind)
		s.open(ring)
		if s.kept != 0 || s.issue(everyone) != nil {
			t.Errorf("after kind %d, it keeps %d envelopes or makes a spare", kind, s.kept)
		}
		s.until(time.Second)
		s.expect(protocol.TopicBundle)
		s.expectIdle()
	}
}

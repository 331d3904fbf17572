package relay

import (
	"encoding/binary"
	"testing"
	"time"

	"referendum/internal/host"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
)

func (s *script) passedOn(conn host.Conn) bool {
	return s.hungUp[conn] && len(s.told(conn, protocol.KindPassOn)) == 1
}

func TestARelayThatCameBackTakesARunWholeOrNotAtAll(t *testing.T) {
	s := firstRelay(t)
	s.until(time.Second)
	first := s.member(1100*ms, 0) // set out before the relay started
	s.until(3 * time.Second)
	second, late := s.member(2500*ms, 0), s.watcher()
	if !s.passedOn(first) || !s.passedOn(second) || s.hungUp[late] {
		t.Errorf("the relay hung up on %v", s.hungUp)
	}
	if round := s.member(0, time.Second); s.hungUp[round] {
		t.Error("a member who has tried every relay was passed on")
	}
	s.expectIdle()

	s = firstRelay(t)
	s.until(time.Second)
	if s.member(900*ms, 0); s.hungUp[s.member(5*time.Second, 0)] || len(s.hungUp) > 0 {
		t.Errorf("of a run that it took, the relay hung up on %v", s.hungUp)
	}
}

func TestAMovedRunIsHeldForTheLongestSpreadWithinALimit(t *testing.T) {
	for spread, want := range map[time.Duration]string{ms: "2.25s to 0: 2", 4 * time.Second: "5.25s to 0: 2", time.Hour: "13.45s to 0: 2"} {
		s := newScript(t, shuffle.RunID{1}, 1, 0)
		s.announce(record.Issued)
		s.until(time.Second)
		s.cast(s.member(ms, time.Second), 0)
		s.until(2 * time.Second)
		s.cast(s.member(ms, spread), 0)
		for len(s.got(protocol.TopicBundle)) == 0 {
			s.until(s.now + tick)
		}
		s.expect(protocol.TopicBundle, want)
		s.expectIdle()
	}
}

func TestALateVoterDoesNotUseUpTheHoldOfAMovedRun(t *testing.T) {
	s := firstRelay(t)
	castInOrder(s, 1)
	s.answer(s.got(protocol.TopicBundle)[0])
	for i := range 3 {
		s.until(time.Duration(5+i) * time.Second)
		s.cast(s.member(0, 3*time.Second), 0)
	}
	s.until(9 * time.Second)
	s.expect(protocol.TopicBundle, "1.6s to 0: 1", "8.25s to 0: 3")
}

func TestNoWatcherSlowsARunWhoseFirstRelayIsWell(t *testing.T) {
	s := firstRelay(t)
	s.until(500 * ms)
	s.cast(s.member(100*ms, 0), 0)
	s.cast(s.member(time.Hour, time.Hour), 0)
	s.until(time.Second)
	s.announce(record.Issued)
	s.until(2 * time.Second)
	s.expect(protocol.TopicBundle, "1.6s to 0: 2")
}

func TestAFallbacksHoldEndsInTimeForTheClose(t *testing.T) {
	for _, spread := range []time.Duration{0, 5 * time.Second} {
		s := newScript(t, shuffle.RunID{1}, 1, 0)
		s.zero = s.f.Manifest.Referenda[0].Closes.Add(-2 * time.Second)
		outcome := record.Outcome{Run: s.id, Kind: record.Issued, Hold: hold, Members: shuffle.AllPlaces(0), Lanes: []int{0}, Polynomials: make([]shuffle.Polynomial, 1)}
		s.push(0, protocol.TopicOutcome, s.f.Majority(0, record.PurposeOutcome, outcome.Encode()).Append(nil))
		for _, at := range []time.Duration{100 * ms, 900 * ms, 1100 * ms, 1200 * ms} {
			s.until(at)
			s.cast(s.member(0, spread), 0)
		}
		s.until(2 * time.Second)
		s.expect(protocol.TopicBundle, "1s to 0: 2", "1.25s to 0: 2")
	}
}

func TestMadeUpRunsDoNotKeepARealOneOut(t *testing.T) {
	for _, envelopes := range []int{0, maxUnanswered} {
		s, made := firstRelay(t), uint32(0)
		junk := func(runs int) {
			for range runs {
				var id shuffle.RunID
				made++
				binary.BigEndian.PutUint32(id[20:], made)
				conn := s.connect()
				s.Frame(conn, protocol.Watch{Run: id}.Frame())
				for i := range envelopes {
					s.cast(conn, uint8(i))
				}
			}
		}
		junk(maxRuns)
		s.cast(s.watcher(), 0) // before the outcome, as after a failover
		junk(100)
		s.announce(record.Issued)
		junk(maxRuns)
		s.cast(s.watcher(), 0)
		if len(s.runs) > maxRuns || s.parcels > maxParcels {
			t.Errorf("the relay keeps %d runs and %d envelopes", len(s.runs), s.parcels)
		}
		s.until(time.Second)
		s.expect(protocol.TopicBundle, "850ms to 0: 2")
		s.expectIdle()
	}
}

func TestARelayThatWakesFromALongPausePassesItsRunsOn(t *testing.T) {
	for pause, moves := range map[time.Duration]bool{2 * time.Second: false, protocol.RelaySilence: true} {
		s := firstRelay(t)
		s.until(time.Second)
		conn := s.member(100*ms, 0)
		s.announce(record.Issued)
		s.cast(conn, 0)
		s.stall(pause)
		s.until(s.now + pause)
		if bundles := len(s.got(protocol.TopicBundle)); s.passedOn(conn) != moves || (bundles == 0) != moves {
			t.Errorf("after %v: passed on is %v, and %d bundles went", pause, s.passedOn(conn), bundles)
		}
		s.expectIdle()
	}
}

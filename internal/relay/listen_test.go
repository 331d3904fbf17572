package relay

import (
	"testing"
	"time"

	"referendum/internal/host"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
)

// A crowd is a run's members at their first relay. They come at 1 s, when the
// outcome does too, and cast at once. Each answers echoes within 10 ms.
type crowd struct {
	*script
	answered map[host.Conn]int
	silent   func(host.Conn) bool
}

func newCrowd(s *script, size int) *crowd {
	c := &crowd{s, map[host.Conn]int{}, func(host.Conn) bool { return false }}
	s.until(time.Second)
	for range size {
		s.cast(s.tries(100*ms, 0, 1), 0)
	}
	s.announce(record.Issued)
	return c
}

func (s *script) tries(since, spread time.Duration, try int) host.Conn {
	conn := s.connect()
	s.Frame(conn, protocol.Watch{Run: s.id, Since: since, Spread: spread, Try: try}.Frame())
	return conn
}

func (c *crowd) echoUntil(at time.Duration) {
	for c.now < at {
		c.until(c.now + 10*ms)
		for conn := host.Conn(1); conn <= c.conns; conn++ {
			for ; !c.silent(conn) && c.answered[conn] < len(c.told(conn, protocol.KindEcho)); c.answered[conn]++ {
				c.Frame(conn, echoFrame)
			}
		}
	}
}

func (s *script) stall(d time.Duration) {
	s.now += d
	for i := range s.timers {
		s.timers[i].at = max(s.timers[i].at, s.now)
	}
}

func TestAHoldCountsOnlyTimeInWhichTheRelayCouldBeReached(t *testing.T) {
	for name, c := range map[string]struct {
		trouble func(*crowd)
		want    []string
	}{
		"none":        {func(*crowd) {}, []string{"1.85s to 0: 30"}},
		"a pause":     {func(c *crowd) { c.stall(500 * ms) }, []string{"2.25s to 0: 30"}},
		"a short cut": {func(c *crowd) { c.until(c.now + 400*ms) }, []string{"3.07s to 0: 30"}},
		"a long cut":  {func(c *crowd) { c.until(c.now + 1500*ms) }, nil},
		"one falls quiet": {func(c *crowd) {
			gone := c.runList[0].ear.witnesses[0].conn
			c.silent = func(conn host.Conn) bool { return conn == gone }
		}, []string{"1.85s to 0: 30"}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newCrowd(firstRelay(t), 30)
			s.echoUntil(1200 * ms)
			c.trouble(s)
			s.echoUntil(3200 * ms)
			if s.expect(protocol.TopicBundle, c.want...); s.passedOn(30) != (c.want == nil) {
				t.Errorf("passed on is %v", s.passedOn(30))
			}
			s.expectIdle()
		})
	}
}

func TestWitnessesAreFewAndDrawnAtRandom(t *testing.T) {
	const seeds, size = 60, 30
	var asked, amongFirst int
	for seed := range byte(seeds) {
		s := newCrowd(newScript(t, shuffle.RunID{1}, 0, seed), size)
		s.echoUntil(1500 * ms)
		for _, w := range s.runList[0].ear.witnesses {
			if w.conn <= size/3 {
				amongFirst++
			}
		}
		s.echoUntil(3 * time.Second)
		for _, n := range s.answered {
			asked += n
		}
	}
	if third := seeds * witnesses / 3; amongFirst < third-15 || amongFirst > third+15 || asked > seeds*witnesses*size/2 {
		t.Errorf("%d of %d witnesses were in the first third, and %d echoes were asked for", amongFirst, seeds*witnesses, asked)
	}
}

func TestAFirstRelayThatManyDidNotReachPassesTheRestOn(t *testing.T) {
	few := newCrowd(firstRelay(t), 22)
	few.echoUntil(3 * time.Second)
	if few.expect(protocol.TopicBundle); !few.passedOn(1) {
		t.Error("22 of 30 members were kept")
	}

	// Clients that do not echo count too.
	late := newCrowd(firstRelay(t), 22)
	late.echoUntil(2 * time.Second)
	late.cast(late.member(time.Second, 0), 0)
	late.echoUntil(3200 * ms)
	late.expect(protocol.TopicBundle, "3s to 0: 23")
}

func TestARelayThatPassedARunOnTakesItOnlyAtALaterTry(t *testing.T) {
	s := firstRelay(t)
	s.until(time.Second)
	relays := s.office(0).relays
	missed := s.tries(2*time.Second, ms, 1+relays)
	same, earlier := s.tries(ms, ms, 1+relays), s.tries(ms, 0, 1)
	later, behind := s.tries(ms, ms, 1+2*relays), s.tries(2*time.Second, 0, 1)
	if !s.passedOn(missed) || !s.passedOn(same) || !s.passedOn(earlier) || s.hungUp[later] || s.hungUp[behind] {
		t.Errorf("the relay hung up on %v", s.hungUp)
	}
}

func TestARelayThatGetsNoAnswerPassesAllOnAtOnce(t *testing.T) {
	s := newCrowd(firstRelay(t), 30)
	s.echoUntil(2 * time.Second)
	if s.until(9750 * ms); len(s.hungUp) > 0 {
		t.Errorf("the relay hung up early on %v", s.hungUp)
	}
	if s.until(10 * time.Second); len(s.hungUp) != 30 {
		t.Errorf("the relay hung up on %d", len(s.hungUp))
	}
}

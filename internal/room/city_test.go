package room

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/protocol"
)

const (
	sec       = time.Second
	cityBatch = 100
)

// A city is a model of an office with its doors and its runs. Its leader always takes its links for full.
// A voter who has been called dials once a second until she is in, and goes back to the room if a sheet tells her so.
type city struct {
	capacity int                                  // voters a second
	arrivals func(at time.Duration) int           // a second, for two minutes
	stay     func(at time.Duration) time.Duration // the least from a seat to a receipt; a second if nil
	passing  func(at time.Duration) float64       // the share of the dials that the doors let in while they have room; all if nil
	elected  time.Duration                        // if set, the office has no leader before then, and lets nobody in
	tight    bool                                 // the doors let in only two seconds' voters, unless few dial
	slow     time.Duration                        // how much longer than a [way] a voter takes to act on a sheet
}

// A second is what happened in one.
type second struct{ served, dialling, held, inHand int }

type citizen struct{ began, turn time.Time }

// A day is the state of a city that is being played.
type day struct {
	city
	second
	caller  Caller
	random  *rand.Rand
	sheets  []protocol.Sheet // on the billboard at each tick
	outside []citizen
	line    int
	seated  []time.Time
}

const ticksPerSecond = int(sec / Tick)

// play returns each second until all are served, for 200 s at most.
func (m city) play() (seconds []second) {
	d := day{city: m, caller: Caller{Batch: cityBatch}, random: rand.New(rand.NewPCG(3, 4)), sheets: make([]protocol.Sheet, (way+m.slow)/Tick)}
	for at := time.Duration(0); (at < 2*time.Minute || len(d.outside)+d.inHand > 0) && at < 200*sec; at += Tick {
		now, stay, passing := federationtest.Opens.Add(at), sec, 1.0
		if m.stay != nil {
			stay = m.stay(at)
		}
		if m.passing != nil {
			passing = m.passing(at)
		}
		if at < m.elected {
			passing, d.caller = 0, Caller{Batch: cityBatch}
		}
		for i := 0; at < 2*time.Minute && i < m.arrivals(at)/ticksPerSecond; i++ {
			d.outside = append(d.outside, citizen{now, now.Add(time.Duration(d.random.Int64N(int64(protocol.TurnSpread))))})
		}
		strained := d.letIn(now, passing)
		d.serve(now, stay)
		d.call(Sight{now, d.inHand, strained, true})
		if (at+Tick)%sec == 0 {
			seconds, d.served = append(seconds, d.second), 0
		}
	}
	return seconds
}

// letIn has those dial who are called, and reports whether the doors have held any back.
func (d *day) letIn(now time.Time, passing float64) (strained bool) {
	called, window := now.Add(protocol.TurnSpread), max(6*d.capacity, int(d.caller.Places()))
	if sheet := d.sheets[len(d.sheets)-int((way+d.slow)/Tick)]; sheet.Lag > 0 {
		called = calledBy(sheet, now.Add(-way-d.slow))
	}
	if d.tight && (d.dialling > d.capacity || !d.caller.IsCalling()) {
		window = 2 * d.capacity
	}
	d.dialling, d.held = 0, 0
	d.outside = slices.DeleteFunc(d.outside, func(v citizen) bool {
		if v.turn.After(called) {
			d.held++
			return false
		}
		if d.dialling++; d.random.Float64() >= passing || d.line+len(d.seated) >= window {
			strained = true
			return false
		}
		d.caller.Admit(v.began, v.turn)
		d.line++
		return true
	})
	return strained
}

func (d *day) serve(now time.Time, stay time.Duration) {
	for ; d.line > 0 && (!d.caller.KeepsToSeats() || float64(len(d.seated)) < d.caller.Seats()); d.line-- {
		d.seated = append(d.seated, now)
	}
	for n := 0; n < d.capacity/ticksPerSecond && len(d.seated) > 0 && now.Sub(d.seated[0]) >= stay; n++ {
		d.caller.Served(now.Sub(d.seated[0]))
		d.seated = d.seated[1:]
		d.served++
	}
	d.inHand = d.line + len(d.seated)
}

func (d *day) call(seen Sight) {
	sheet, full := d.caller.Call(seen, func(time.Time) time.Duration { return protocol.LongestLife })
	if d.caller.Published(sheet.At); !full {
		sheet = d.sheets[len(d.sheets)-1]
	}
	d.sheets = append(d.sheets, sheet)
}

func steadily(perSecond int) func(time.Duration) int {
	return func(time.Duration) int { return perSecond }
}

// during returns a function that has one value for a span of time, and another otherwise.
func during[T any](from, to time.Duration, then, otherwise T) func(time.Duration) T {
	return func(at time.Duration) T {
		if at >= from && at < to {
			return then
		}
		return otherwise
	}
}

// share returns the part of its capacity that a city served in some seconds.
func (m city) share(seconds []second) float64 {
	served := 0
	for _, s := range seconds {
		served += s.served
	}
	return float64(served) / float64(m.capacity*len(seconds))
}

func TestACityWhoseRunsBecomeSlowGoesOnAtItsCapacity(t *testing.T) {
	t.Parallel()
	m := city{capacity: 1200, arrivals: during(5*sec, time.Hour, 2400, 800), stay: during(30*sec, time.Hour, 3*sec, sec)}
	seconds := m.play()
	if share := m.share(seconds[50:120]); share < 0.85 {
		t.Errorf("it served %.0f%% of its capacity", 100*share)
	}
}

func TestDoorsThatDropDialsDoNotEmptyTheRoom(t *testing.T) {
	t.Parallel()
	for _, passing := range []float64{0, 0.002, 0.02} {
		m := city{capacity: 1200, arrivals: during(5*sec, time.Hour, 2400, 800), passing: during(60*sec, 120*sec, passing, 1)}
		seconds := m.play()
		for at, s := range seconds[60:120] {
			if s.dialling > 10*m.capacity {
				t.Fatalf("with %v of the dials passing for %d s, %d voters dial and %d wait", passing, at, s.dialling, s.held)
			}
		}
		if share := m.share(seconds[120:180]); share < 0.8 {
			t.Errorf("after %v of the dials had passed, it served %.0f%% of its capacity", passing, 100*share)
		}
	}
}

func TestANewLeaderTakesTheCrowdOfAnOutageIntoTheRoom(t *testing.T) {
	t.Parallel()
	m := city{capacity: 1200, arrivals: steadily(1000), elected: time.Minute}
	seconds := m.play()
	for at, s := range seconds[75:] {
		if s.dialling > 3*m.capacity {
			t.Fatalf("%d s after the election, %d voters dial and %d wait", 15+at, s.dialling, s.held)
		}
	}
	if share := m.share(seconds[60:120]); share < 0.75 {
		t.Errorf("it served %.0f%% of its capacity", 100*share)
	}
}

// Doors that let in only as many as are served hide how large the crowd is.
func TestACrowdThatTheDoorsHideIsTakenIntoTheRoom(t *testing.T) {
	t.Parallel()
	for _, surge := range []int{780, 2600} {
		m := city{capacity: 164, arrivals: during(10*sec, 22*sec, surge, 128), tight: true}
		seconds := m.play()
		for at, s := range seconds[40:] {
			if s.dialling > 3*m.capacity {
				t.Fatalf("after %d s, %d voters dial and %d wait", 40+at, s.dialling, s.held)
			}
		}
		if share := m.share(seconds[10:110]); share < 0.9 {
			t.Errorf("it served %.0f%% of its capacity", 100*share)
		}
	}
}

func TestVotersWhoAreSlowToComeDoNotPassForEmptyTurns(t *testing.T) {
	t.Parallel()
	m := city{capacity: 240, arrivals: during(5*sec, time.Hour, 720, 160), slow: 3 * sec}
	seconds := m.play()
	for at, s := range seconds[40:] {
		if s.dialling > 20*m.capacity {
			t.Fatalf("after %d s, %d voters dial and %d wait", 40+at, s.dialling, s.held)
		}
	}
	if share := m.share(seconds[40:200]); share < 0.75 {
		t.Errorf("it served %.0f%% of its capacity", 100*share)
	}
}

func TestARoomSoonEmptiesAtAnIdleTown(t *testing.T) {
	t.Parallel()
	for _, trickle := range []int{0, 4} {
		m := city{capacity: 240, arrivals: during(0, 5*sec, 720, trickle), stay: during(0, 100*sec, time.Hour, sec)}
		arrivals := m.arrivals
		m.arrivals = func(at time.Duration) int { return arrivals(at) + during(110*sec, time.Hour, 4, 0)(at) }
		seconds, idle := m.play(), 0
		for _, s := range seconds {
			if s.held > 0 && s.inHand < cityBatch {
				idle++
			}
		}
		if idle > 15 {
			t.Errorf("with %d voters a second, some were held for %d s in which less than a batch was in hand", trickle, idle)
		}
	}
}

// Its keepers are behind queues, so a run takes 1 to 8 s whatever the city's own load.
func TestACityWhoseRunsAreSlowByFitsKeepsItsSeats(t *testing.T) {
	t.Parallel()
	const seeds = 4
	share := 0.0
	for seed := range uint64(seeds) {
		m := city{capacity: 600, arrivals: during(5*sec, time.Hour, 1200, 400)}
		m.stay = func(at time.Duration) time.Duration {
			if at < 30*sec {
				return sec
			}
			return sec + time.Duration(rand.New(rand.NewPCG(seed, uint64(at/(5*sec)))).Int64N(int64(7*sec)))
		}
		share += m.share(m.play()[50:170]) / seeds
	}
	if share < 0.72 {
		t.Errorf("it served %.0f%% of its capacity", 100*share)
	}
}

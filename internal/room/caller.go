package room

import (
	"cmp"
	"math"
	"slices"
	"time"

	"referendum/internal/timing"
	"referendum/protocol"
)

const (
	// Tick is how often a leader calls, and publishes a sheet.
	Tick = 250 * time.Millisecond
	// way is how long a voter takes from being called to her join.
	way = 1500 * time.Millisecond
	// The office has seats for those whom it serves in a stay, and for leastSeats batches in any case.
	// A stay is half as long again as the usual one, or as the quickest of late while the links are the limit, and leastStay at least. That quickest one is forgotten over stayMemory.
	leastStay, stayMemory = time.Second, 2 * time.Minute
	leastSeats            = 2
	// Free seats are filled within mendIn stays.
	mendIn = 3
	// memory is how far back the rates look.
	memory = 3 * time.Second
	// crowdedFor is how long twice the seats must be taken before that alone makes an office full.
	crowdedFor = 2 * time.Second
	// mostPace bounds the seconds of turns that are called in a second.
	mostPace = 4
	// The pace is at most quickening times what it has lately been, and leastStep more. Turns that
	// nobody answers may have been served already, and a crowd may stand just behind them.
	quickening, leastStep = 2, 0.1
	// While the links are the limit, it calls at most daring times as many as the office is known to serve.
	daring = 1.15
	// longestPause is how long it waits for strained doors. Strain may have another cause, such as a flood,
	// so it must then call for twice as long as it has paused.
	longestPause = time.Minute
	// caution is the part of the pace at which voters go on without the billboard.
	caution = 0.8
	// linger is how long an office stays on the billboard once nobody has to wait.
	linger = 10 * time.Second
	// mostSkippers is the share of voters out of turn from which the billboard is taken not to reach them.
	mostSkippers = 0.2
)

// A Sight is what a leader sees at a tick.
type Sight struct {
	Now      time.Time
	InHand   int  // voters who wait for a run or a docket, or are in one
	Strained bool // a door is holding voters back, for want of packets or processors
	Narrow   bool // the leader's links show that they are full
}

// A Caller decides how far a leader calls the turns. It has no clock or socket.
//
// It calls as many voters as it has been serving, and more or fewer to keep its seats filled. It cannot see how
// many have each second's turns, and so goes by how many came for the seconds that it called last.
// Only sheets that the billboard has taken count. Without one the office has no waiting room, and its gate does the work.
type Caller struct {
	Batch int

	now     time.Time
	offered []protocol.Sheet // the last few, the oldest first
	out     protocol.Sheet   // the latest that the billboard has taken, or zero once its life is over
	highest time.Time        // the last turn that has been called
	setAt   time.Time        // when it began, or last went back
	heldAt  time.Time        // when somebody last had to wait
	roomyAt time.Time        // when fewer than twice the seats were last taken
	fullAt  time.Time
	paused  time.Duration // for strained doors, and not yet made up for
	outside time.Time     // nobody with an earlier turn is still outside

	comers, leavers        int           // since the last tick
	served, joined, called float64       // a second, of late; called is in seconds of turns whose voters should have come
	best                   float64       // the most that served has lately been
	stayed                 time.Duration // those leavers, together
	usual                  time.Duration // the stay of the last few batches
	narrowAt               time.Time
	quickest               time.Duration
	arrivals, arriving     float64   // voters in or out of turn, since the last tick and in the last second
	surge                  float64   // the most that arrived in a second, about when it began or went back
	surgeFrom              time.Time // the turn at which it did that
	skippers               float64   // the share of the latest comers
}

// Inherit goes on from the last sheet of an earlier leader, which served some voters a second. It takes that one's
// quickest stay too, since all that it will see itself are those of a full office.
func (c *Caller) Inherit(s protocol.Sheet, served float64, quickest time.Duration, now time.Time) {
	if now.Sub(s.At) < s.Life {
		c.quickest = quickest
		c.now, c.out, c.served, c.best, c.fullAt, c.roomyAt = now, s, served, served, now, now
		c.begin(calledBy(s, now), s.Usual.Seconds()/caution)
		c.surgeFrom = time.Time{} // those who join it again are no surge
	}
}

func calledBy(s protocol.Sheet, now time.Time) time.Time {
	return now.Add(protocol.TurnSpread - s.LagAt(now.Sub(s.At)))
}

func (c *Caller) begin(called time.Time, pace float64) {
	c.offered, c.heldAt, c.setAt = nil, c.now, c.now
	c.highest, c.outside, c.surgeFrom, c.surge = called, called, called, c.arriving
	c.called, c.joined, c.comers = max(pace, 0.05), c.Rate(), 0
}

// Published takes the billboard's word that it has the sheet of some time.
func (c *Caller) Published(at time.Time) {
	if i := slices.IndexFunc(c.offered, func(s protocol.Sheet) bool { return s.At.Equal(at) }); i >= 0 && at.After(c.out.At) {
		c.out = c.offered[i]
	}
}

// IsNarrow reports whether the links have lately been the limit. Only those serve fewer for being overrun, so only then does the
// room open. Otherwise the seats grow with the stay, since too few could never show what the office can do.
func (c *Caller) IsNarrow() bool { return c.now.Sub(c.narrowAt) < linger }

func (c *Caller) stay() time.Duration {
	if c.IsNarrow() {
		return max(leastStay, 3*c.quickest/2)
	}
	return min(max(leastStay, 3*c.usual/2), timing.StepLimit)
}

// Quickest returns the stay from which the seats follow, or zero if no batch has been served.
func (c *Caller) Quickest() time.Duration { return c.quickest }

// Seats returns how many voters the leader should have in hand.
func (c *Caller) Seats() float64 {
	return max(leastSeats*float64(c.Batch), c.best*c.stay().Seconds())
}

// Rate returns the voters a second whom the office is known to serve.
func (c *Caller) Rate() float64 { return max(c.best, float64(c.Batch)) }

// IsCalling reports whether the office is on the billboard.
func (c *Caller) IsCalling() bool { return !c.out.At.IsZero() }

// Holds reports whether anybody who has begun may be waiting for her turn.
func (c *Caller) Holds() bool { return c.IsCalling() && c.out.Lag > 0 }

// Admit takes in a voter's first join, and reports false if she is to be sent back to the waiting room. It allows for a sheet that
// a cache kept, and for a door's dating. A refusal wastes a handshake, so nobody is refused once many come out of turn.
func (c *Caller) Admit(began, turn time.Time) bool {
	const slack, remembered = 3 * time.Second, 200
	c.arrivals++
	c.skippers -= c.skippers / remembered
	if c.Holds() && began.After(c.setAt.Add(slack)) && turn.After(c.highest.Add(slack)) {
		if c.skippers += 1.0 / remembered; c.skippers < mostSkippers {
			return false
		}
	}
	if !c.Holds() || c.wasJustCalled(turn) {
		c.comers++
	}
	return true
}

// wasJustCalled reports whether a voter shows how densely the turns stand. One who is early or late does not.
func (c *Caller) wasJustCalled(turn time.Time) bool {
	return len(c.offered) > 0 && turn.After(calledBy(c.offered[0], c.offered[0].At)) && turn.Before(c.highest.Add(time.Second))
}

// Served takes in a voter who has left her seat after some stay.
func (c *Caller) Served(stay time.Duration) {
	c.leavers++
	c.stayed += stay
}

// DueIn returns the time until the next tick.
func (c *Caller) DueIn(now time.Time) time.Duration { return Tick - now.Sub(c.now).Abs() }

func (c *Caller) measure(now time.Time) {
	span := min(now.Sub(c.now).Abs(), stayMemory).Seconds()
	follow := func(rate *float64, value float64) { *rate += (1 - math.Exp(-span/memory.Seconds())) * (value - *rate) }
	follow(&c.served, float64(c.leavers)/span)
	c.arriving += (1 - math.Exp(-2*span)) * (c.arrivals/span - c.arriving)
	if c.arrivals = 0; now.Sub(c.setAt) < protocol.SheetFresh {
		c.surge = max(c.surge, c.arriving)
	}
	c.best = max(c.served, c.best*math.Exp(-span/stayMemory.Seconds()))
	pace := c.out.Usual
	if i := slices.IndexFunc(c.offered, func(s protocol.Sheet) bool { return now.Sub(s.At) <= way+Tick/2 }); i >= 0 && c.isFresh(now) {
		pace = c.offered[i].Pace
	}
	if pace > 0 { // a pause says nothing of the density
		follow(&c.called, pace.Seconds())
		follow(&c.joined, float64(c.comers)/span)
		c.comers = 0
	}
	c.quickest = min(time.Duration(float64(c.quickest)*(1+span/stayMemory.Seconds())), timing.StepLimit)
	if 2*c.leavers >= c.Batch { // a few may have lodged, or been left out
		mean := c.stayed / time.Duration(c.leavers)
		c.usual = (3*cmp.Or(c.usual, mean) + mean) / 4
		c.quickest = min(cmp.Or(c.quickest, c.usual), c.usual)
	}
	c.now, c.leavers, c.stayed = now, 0, 0
}

func (c *Caller) isFresh(now time.Time) bool { return now.Sub(c.out.At) < protocol.SheetFresh }

// isFull reports whether voters are being held up by full links. A dial that is dropped costs the processors next to nothing,
// so where those are the limit the gate keeps them busy, and a waiting room could only leave seats empty.
func (c *Caller) isFull(seen Sight) bool {
	if float64(seen.InHand) <= 2*c.Seats() || c.roomyAt.IsZero() {
		c.roomyAt = c.now
	}
	return c.IsNarrow() && (seen.Strained && 2*seen.InHand >= c.Batch || c.now.Sub(c.roomyAt) >= crowdedFor)
}

// Call takes in a tick, and returns the sheet to publish, if there is one. The function gives a sheet's life, from the last turn that it calls.
func (c *Caller) Call(seen Sight, life func(called time.Time) time.Duration) (protocol.Sheet, bool) {
	if c.measure(seen.Now); seen.Narrow {
		c.narrowAt = seen.Now
	}
	now, everyone, full := c.now, c.now.Add(protocol.TurnSpread), c.isFull(seen)
	if now.Sub(c.out.At) >= c.out.Life || now.Sub(c.heldAt) > linger && !full {
		c.out = protocol.Sheet{}
	}
	if now.Sub(c.fullAt) > timing.MostBackOff && !c.IsCalling() { // all whom the gate had sent away are back
		c.outside = now
	}
	if full {
		c.fullAt = now
	}
	var called time.Time
	switch last := len(c.offered) - 1; {
	case !c.IsCalling() && !full:
		return protocol.Sheet{}, false
	case !c.IsCalling():
		called = c.outside
		unanswered := c.offered
		c.begin(called, 1)
		c.offered = unanswered
	case c.isFresh(now) && last >= 0:
		called = calledBy(c.offered[last], now)
	default:
		called = calledBy(c.out, now)
	}
	if full && called.Sub(now) > protocol.TurnSpread/2 {
		called = now // which holds back nearly all who are not in yet
		c.begin(called, 1)
	}
	if called.After(c.highest) {
		c.highest = called
	}
	sheet := protocol.Sheet{At: now.Truncate(time.Millisecond), Lag: everyone.Sub(called).Truncate(time.Millisecond), Pace: time.Second, Usual: time.Second, Life: life(called)}
	if c.outside = now; called.Before(now) {
		c.outside = called
	}
	if sheet.Lag > 0 {
		c.heldAt = now
		wanted := c.wanted(seen)
		sheet.Pace, sheet.Usual = c.paceFor(wanted), c.paceFor(caution*(wanted+c.Rate())/2)
	}
	c.offered = append(c.offered[max(len(c.offered)-int(2*protocol.SheetFresh/Tick), 0):], sheet)
	return sheet, true
}

// wanted returns how many voters a second to call.
func (c *Caller) wanted(seen Sight) float64 {
	// Doors that hold voters back have enough outside, and the turns of those would pass for empty ones.
	if seen.Strained && float64(seen.InHand) >= c.Seats()/2 && c.paused < longestPause {
		c.paused += Tick
		return 0
	}
	c.paused = max(c.paused-Tick/2, 0)
	// Half a batch more waits in the line, so that no seat stays empty while the next voters are on their way.
	free := c.Seats() + float64(c.Batch/2-seen.InHand)
	// Few may have been served only because few were called, so it goes half by what the office has shown that it can do.
	wanted := max((c.served+c.Rate())/2+free/(mendIn*c.stay().Seconds()), 0)
	if c.IsNarrow() {
		return min(wanted, daring*c.Rate())
	}
	if !seen.Strained && free > 0 {
		return quickening * wanted
	}
	return wanted
}

// paceFor returns the pace that would bring some voters a second.
func (c *Caller) paceFor(wanted float64) time.Duration {
	density := max(c.joined, 1) / max(c.called, 0.01)
	// The turns of a surge rise to their full density over the spread, which is too quick to be learnt from those who answer.
	if into := c.highest.Sub(c.surgeFrom) + way; into < protocol.TurnSpread+2*way {
		density = max(density, c.surge*min(into.Seconds()/protocol.TurnSpread.Seconds(), 1))
	}
	pace := min(wanted/density, quickening*c.called+leastStep, mostPace)
	return time.Duration(pace * float64(time.Second))
}

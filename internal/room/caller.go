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
	// way is how long it takes until those whom a new sheet calls begin to join.
	way = 1500 * time.Millisecond
	// memory is how far back the leader looks. A voter who joins longer than that after her call is late.
	memory = 2 * way
	// caution is the part of the pace at which voters go on without a newer sheet.
	caution = 0.8
	// linger is how long an office stays on the billboard once nobody has to wait.
	linger = 10 * time.Second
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
// Its rule is to call as many voters as keep the office's places taken, which are its [seats] and a short line. It finds the turns
// for that many from their [density]. If few come, either those turns were empty, or their voters are stuck at the doors. So while
// doors hold voters back, it trusts only those who get past them in good time, and it takes the call back if most are late.
//
// Only sheets that the billboard has taken count. Without one the office has no waiting room, and its gate does the work.
type Caller struct {
	Batch int
	seats
	bounded bool // the seats bound the runs

	offered []protocol.Sheet // the last few, the oldest first
	out     protocol.Sheet   // the latest that the billboard has taken, or zero once its life is over
	highest time.Time        // the last turn that has been called
	setAt   time.Time        // when it began, or last went back
	heldAt  time.Time        // when somebody last had to wait
	roomyAt time.Time        // when it last had no more than twice its seats in hand
	fullAt  time.Time        // when its links last showed that they are full

	comers   []comer       // those of the last [memory], the oldest first
	coming   float64       // voters a second who have been called in about the last [way]
	delay    time.Duration // from their call to their join, of the latest comers
	strained bool          // at the last tick
	density  density
	skippers float64 // the share of the latest comers who were out of turn
}

// Inherit goes on from the last sheet of an earlier leader, which served some voters a second. It takes that one's
// quickest stay too, since all that it will see itself are those of a full office.
func (c *Caller) Inherit(s protocol.Sheet, served float64, quickest time.Duration, now time.Time) {
	if now.Sub(s.At) < s.Life {
		c.seats = seats{served: served, best: served, quickest: quickest, trialAt: now, now: now}
		c.out = s
		// The turns may still be filling up, and too high a density is the quicker to mend. So it doubles what the sheet implies.
		c.density = density{perSecond: 2 * c.Rate() * caution / max(s.Usual.Seconds(), 0.05)}
		c.begin(calledBy(s, now))
		c.coming = served // that sheet has gone on calling
	}
}

func calledBy(s protocol.Sheet, now time.Time) time.Time {
	return now.Add(protocol.TurnSpread - s.LagAt(now.Sub(s.At)))
}

// begin starts to call from some turn on.
func (c *Caller) begin(called time.Time) {
	c.offered, c.highest, c.coming = nil, called, 0
	c.setAt, c.heldAt, c.roomyAt = c.now, c.now, c.now
}

// Published takes the billboard's word that it has the sheet of some time, and reports whether that is news.
func (c *Caller) Published(at time.Time) bool {
	i := slices.IndexFunc(c.offered, func(s protocol.Sheet) bool { return s.At.Equal(at) })
	if i < 0 || !at.After(c.out.At) {
		return false
	}
	c.out = c.offered[i]
	return true
}

// Seats returns how many voters the runs under way should have.
func (c *Caller) Seats() float64 { return cmp.Or(c.trialSeats, c.count(c.Batch)) }

// KeepsToSeats reports whether the seats bound the runs. They do while voters wait for their turn, and then until the line is short.
// A room that loses its billboard, or whose voters have waited their longest, lets in a crowd that would otherwise all be seated at once.
func (c *Caller) KeepsToSeats() bool { return c.Holds() || c.bounded }

// Places returns how many voters the leader should have in hand. Half a batch more than the seats
// waits in the line, so that no seat stays empty while the next voters are on their way.
func (c *Caller) Places() float64 { return c.count(c.Batch) + float64(c.Batch)/2 }

// Rate returns the voters a second whom the office is known to serve.
func (c *Caller) Rate() float64 { return max(c.best, float64(c.Batch)) }

// IsCalling reports whether the office is on the billboard.
func (c *Caller) IsCalling() bool { return !c.out.At.IsZero() }

// Holds reports whether anybody who has begun may be waiting for her turn.
func (c *Caller) Holds() bool { return c.IsCalling() && c.out.Lag > 0 }

// sheetOf returns the first sheet since some time, or else the one on the billboard.
func (c *Caller) sheetOf(then time.Time) protocol.Sheet {
	if i := slices.IndexFunc(c.offered, func(s protocol.Sheet) bool { return then.Sub(s.At) <= Tick/2 }); i >= 0 {
		return c.offered[i]
	}
	return c.out
}

// DueIn returns the time until the next tick.
func (c *Caller) DueIn(now time.Time) time.Duration { return Tick - now.Sub(c.now).Abs() }

func (c *Caller) isFresh() bool { return c.now.Sub(c.out.At) < protocol.SheetFresh }

// measure takes in a tick, and reports whether called voters are piling up at the doors. Strain
// alone does not show that, since the doors of an office that works at its capacity are often strained.
func (c *Caller) measure(seen Sight) (stuck bool) {
	span := min(seen.Now.Sub(c.now).Abs(), memory)
	c.bounded = c.Holds() || c.bounded && float64(seen.InHand) > c.Places()
	c.review(seen.Now, c.Batch, c.bounded, seen.InHand)
	c.comers = slices.DeleteFunc(c.comers, func(v comer) bool { return c.now.Sub(v.at).Abs() > memory })
	then := c.now.Add(-c.way())
	sheet, pace := c.out, c.out.Usual
	if c.isFresh() {
		sheet = c.sheetOf(then)
		pace = sheet.Pace
	}
	prompt, late := c.prompt()
	haste := max(2-2*float64(seen.InHand)/c.Places(), 1) // an idle office has little to lose by an error
	if c.strained = seen.Strained; c.strained {
		haste = min(max(float64(prompt-late)/c.Rate(), 0), 1) // turns may only seem empty, as their voters cannot get in
	}
	c.density.learn(span, calledBy(sheet, then), pace, haste/(c.Rate()*2*c.way().Seconds()))
	if seen.Narrow {
		c.fullAt = c.now
	}
	if float64(seen.InHand) <= 2*c.Seats() || c.roomyAt.IsZero() {
		c.roomyAt = c.now
	}
	return seen.Strained && late > prompt
}

// isFull reports whether voters are being held up by full links. A dial that is dropped costs the processors next to nothing,
// so where those are the limit the gate keeps them busy, and a waiting room could only leave seats empty.
func (c *Caller) isFull(seen Sight) bool {
	return c.now.Sub(c.fullAt) < linger && (seen.Strained && 2*seen.InHand >= c.Batch || c.now.Sub(c.roomyAt) >= protocol.SheetFresh)
}

// goBack takes most of the crowd at the doors into the room, and returns the last turn that is still called. Those who have
// just got in are a sample of that crowd, so the earliest eighth of their turns leaves about an eighth of it dialling.
func (c *Caller) goBack(from time.Time) time.Time {
	called := c.now
	if len(c.comers) > 0 {
		called = slices.SortedFunc(slices.Values(c.comers), func(a, b comer) int { return a.turn.Compare(b.turn) })[len(c.comers)/8].turn
	}
	called = from.Add(min(max(called.Sub(from), -timing.LongWait), 0))
	if prompt, late := c.prompt(); c.Holds() {
		c.density.wentBack(from, min(float64(prompt+late)/c.Rate(), 1))
	} else {
		c.density = density{perSecond: max(c.Rate(), float64(prompt+late))}
		if c.now.Sub(called) < memory { // otherwise a crowd has long been outside, and its turns are full
			c.density.opened = c.now
		}
	}
	c.comers = nil
	c.begin(called)
	return called
}

// Call takes in a tick, and returns the sheet to publish, if there is one. The function gives a sheet's life, from the last turn that it calls.
func (c *Caller) Call(seen Sight, life func(called time.Time) time.Duration) (protocol.Sheet, bool) {
	stuck := c.measure(seen)
	now, everyone, full := c.now, c.now.Add(protocol.TurnSpread), c.isFull(seen)
	if now.Sub(c.out.At) >= c.out.Life || now.Sub(c.heldAt) > linger && !full {
		c.out = protocol.Sheet{}
	}
	called := calledBy(c.out, now)
	if last := len(c.offered) - 1; last >= 0 && (c.isFresh() || !c.IsCalling() && now.Sub(c.setAt) < memory) {
		called = calledBy(c.offered[last], now)
	} else if !c.IsCalling() {
		called = everyone
	}
	switch {
	case !c.IsCalling() && !full:
		return protocol.Sheet{}, false
	case full && !called.Before(everyone), stuck && len(c.comers) >= c.Batch:
		called = c.goBack(called)
	}
	if called.After(c.highest) {
		c.highest = called
	}
	sheet := protocol.Sheet{At: now.Truncate(time.Millisecond), Lag: everyone.Sub(called).Truncate(time.Millisecond), Pace: time.Second, Usual: time.Second, Life: life(called)}
	if sheet.Lag > 0 {
		c.heldAt = now
		wanted := c.wanted(seen)
		c.coming += (wanted - c.coming) * Tick.Seconds() / c.way().Seconds()
		sheet.Pace, sheet.Usual = c.density.paceFor(wanted, called), c.density.paceFor(caution*(wanted+c.Rate())/2, called)
	}
	c.offered = append(c.offered[max(len(c.offered)-int(linger/Tick), 0):], sheet)
	return sheet, true
}

// wanted returns how many voters a second to call: the office's rate while its places are taken, twice that
// while they are empty, and nobody while twice as many are in hand. Those who are on their way count already.
//
// While doors hold voters back it goes by those who get past them in good time. It always
// calls a few, since the doors may be strained by something that no waiting cures, such as a flood.
func (c *Caller) wanted(seen Sight) float64 {
	inHand := max(float64(seen.InHand)+(c.coming-c.served)*c.way().Seconds(), 0)
	free := max(2-inHand/c.Places(), 0)
	// Few may have been served only because few were called, so it goes half by what the office has shown that it can do.
	rate := (c.served + c.Rate()) / 2
	if prompt, _ := c.prompt(); seen.Strained {
		return min(rate*free, max(2*float64(prompt), caution*c.served)+float64(c.Batch)/4)
	}
	// It tries for more while stays are short, but less boldly if it takes long to see the result.
	return (rate + max(c.promise(c.Batch)-c.Rate(), 0)*math.Pow(way.Seconds()/c.way().Seconds(), 2)) * free
}

package gate

import (
	"math"
	"time"
)

const (
	// verdictEvery is the time over which the network is judged. A run's burst of packets is shorter.
	verdictEvery = 400 * time.Millisecond

	// The network may be full when a symptom is this much worse than usual. A run's messages
	// are bursts, so a small link seems to have a shorter queue even while a third of it is idle.
	alarmingQueue     = 50 * time.Millisecond
	alarmingLoss      = 0.02
	alarmingSuffering = 0.2
	// A share counts only once there are leastBad such cases.
	leastBad = 4
)

// A count is of cases, and of the bad ones among them.
type count struct{ all, bad int }

func (c *count) add(d count) { c.all, c.bad = c.all+d.all, c.bad+d.bad }

// share is of the bad cases. It is zero while they are too few to tell.
func (c count) share() float64 {
	if c.bad < leastBad {
		return 0
	}
	return c.exactShare()
}

func (c count) exactShare() float64 { return float64(c.bad) / float64(max(c.all, c.bad, 1)) }

// above reports whether more are bad than the usual share, a margin and chance explain.
func (c count) above(usual, margin float64) bool {
	return c.share() > usual+margin+c.chance(usual)
}

// chance returns how far the share of so few cases may lie from the true one.
func (c count) chance(share float64) float64 {
	return 2 * math.Sqrt(share*(1-share)/float64(max(c.all, 1)))
}

// Symptoms show how full the network is. The office's busiest link meets any queue at
// either of its ends, and the leader is at one. Voters meet one on their own way in.
type symptoms struct {
	queue   time.Duration // on that link: its round trip, less its shortest
	packets count         // that it sent, and that were lost
	dials   count         // new connections, and those that lost a packet
}

// usual is the symptoms of a network that has room. Phones lose packets of their own.
type usual struct{ queue, loss, suffering float64 }

// learn moves toward some symptoms. It is slow to follow worse ones, or a queue that grows would come to pass for the usual.
func (u *usual) learn(s symptoms) {
	const better, worse = 0.1, 0.01
	move := func(usual *float64, now float64) {
		if now < *usual {
			*usual += better * (now - *usual)
		} else {
			*usual += worse * (now - *usual)
		}
	}
	move(&u.queue, s.queue.Seconds())
	move(&u.loss, s.packets.share())
	move(&u.suffering, s.dials.share())
}

// Alarms counts the verdicts that the network may be full, by their first symptom.
type Alarms struct{ Queue, Loss, Dials int64 }

// A verdict is what the ticks of one [verdictEvery] have shown.
type verdict struct {
	span time.Duration
	load float64 // the mean
	symptoms
}

func (v *verdict) add(seen observation) {
	if v.span == 0 || seen.queue < v.queue { // only a queue that never empties counts
		v.queue = seen.queue
	}
	v.packets.add(seen.packets)
	v.dials.add(seen.dials)
	v.span += seen.span
	v.load += (float64(seen.Load) - v.load) * float64(seen.span) / float64(v.span)
}

// An alarm tells when the network may be full. It cannot tell that from others' traffic,
// a bad link or voters on lossy lines, so by itself it keeps nobody out.
type alarm struct {
	usual  usual
	raised Alarms
}

// sounds takes in the symptoms of a verdict, and reports whether they are alarming.
func (a *alarm) sounds(s symptoms) bool {
	switch {
	case (s.queue - alarmingQueue).Seconds() > a.usual.queue:
		a.raised.Queue++
	case s.packets.above(a.usual.loss, alarmingLoss):
		a.raised.Loss++
	case s.dials.above(a.usual.suffering, alarmingSuffering):
		a.raised.Dials++
	default:
		a.usual.learn(s)
		return false
	}
	return true
}

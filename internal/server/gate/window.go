package gate

import (
	"math"
	"time"
)

const (
	// verdictEvery is the time over which the network is judged. A run's burst of packets is shorter.
	verdictEvery = 400 * time.Millisecond

	// The network is full when a symptom is this much worse than usual. A run's messages
	// are bursts, so a small link seems to have a shorter queue even while a third of it is idle.
	alarmingQueue     = 50 * time.Millisecond
	alarmingLoss      = 0.02
	alarmingSuffering = 0.2
	// A share counts only once there are leastBad such cases.
	leastBad = 4

	// leastWindow lets an office's doors fill a batch.
	leastWindow = 48
	// A cut leaves this much of the window, and has cutTakes to show its effect.
	cutTo    = 0.8
	cutTakes = 800 * time.Millisecond
	// Every voter's answer and ballots cross the leader's link, so that fills first. Its own voters
	// add as much again, and so it gives way to its followers: it cuts deeper, and keeps to a part of longestStay.
	leaderCutTo, leaderStay, leaderWindow = 0.5, 0.6, 8
	leaderYields                          = 30 * time.Second // after the last alarm
	// After futileCuts in a row the symptoms have another cause, and are taken for usual.
	futileCuts = 6
	// A window that holds someone back grows by firstGrowth a second, and that doubles with each two calm ones.
	firstGrowth, mostGrowth = 0.03, 0.2
	// It stops at those who are served in longestStay. More would only wait, and a link that is
	// full need not show that as a queue, since TCP may keep the backlog at the sender.
	longestStay = 2 * time.Second
	// Below fillsBatch it never does, since a stay may then be long for want of company.
	fillsBatch = 128
	// Beyond that it tries a step of probeStep, which it keeps only if probeGain times as many are then served.
	probeStep, probeGain = 1.25, 1.1
	probeAgain           = time.Minute // after a step that it has taken back
	// One that has held nobody back for so long is forgotten.
	forgetAfter = 10 * time.Second
)

var unlimited = math.Inf(1)

// A count is of cases, and of the bad ones among them.
type count struct{ all, bad int }

func (c *count) add(d count) { c.all, c.bad = c.all+d.all, c.bad+d.bad }

// share is of the bad cases. It is zero while they are too few to tell.
func (c count) share() float64 {
	if c.bad < leastBad {
		return 0
	}
	return float64(c.bad) / float64(max(c.all, c.bad))
}

// above reports whether more are bad than the usual share, a margin and chance explain.
func (c count) above(usual, margin float64) bool {
	return c.share() > usual+margin+2*math.Sqrt(usual*(1-usual)/float64(max(c.all, 1)))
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

// learn moves toward some symptoms, by one weight where they are better and by another where they are worse.
func (u *usual) learn(s symptoms, better, worse float64) {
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

func (u *usual) alarming(s symptoms) bool {
	return (s.queue-alarmingQueue).Seconds() > u.queue ||
		s.packets.above(u.loss, alarmingLoss) || s.dials.above(u.suffering, alarmingSuffering)
}

// A window is how many voters the network carries at once. It is found as TCP finds its
// own. A limit on the rate would not do: most of a voter's packets follow a second or a
// minute after its dial, whereas a window lets one in only when another has left.
type window struct {
	size  float64
	usual usual

	calmLoad     float64 // the mean of the last seconds without alarm
	calmVerdicts int
	done         float64       // the voters who have left in about the last longestStay
	calm         time.Duration // since the last alarm
	sinceCut     time.Duration
	unused       time.Duration // since it last held someone back
	cuts         int           // since it was last calm
	firstCut     float64       // the size after the first of them

	probeAt time.Duration // how long it must have been calm for the next look at a probe
	probed  float64       // done, before the step that is being tried; or zero

	// Toward the next verdict.
	span     time.Duration
	load     int // the highest
	symptoms symptoms
}

func (w *window) take(seen observation) {
	if w.span == 0 || seen.queue < w.symptoms.queue { // only a queue that never empties counts
		w.symptoms.queue = seen.queue
	}
	w.done = w.done*max(1-float64(seen.span)/float64(longestStay), 0) + float64(seen.Done)
	w.symptoms.packets.add(seen.packets)
	w.symptoms.dials.add(seen.dials)
	w.span, w.sinceCut, w.load = w.span+seen.span, w.sinceCut+seen.span, max(w.load, seen.Load)
	if w.unused += seen.span; float64(seen.Load+1) >= w.size {
		w.unused = 0
	}
	if w.span < verdictEvery {
		return
	}
	if w.usual.alarming(w.symptoms) {
		w.cut(seen.Leads)
	} else {
		w.relax()
	}
	if seen.Leads && w.size != unlimited && w.unused == 0 {
		w.yield()
	}
	w.span, w.load, w.symptoms = 0, 0, symptoms{}
}

func (w *window) cut(leads bool) {
	load, left, least := float64(w.load), cutTo, float64(leastWindow)
	if leads {
		left, least = leaderCutTo, leaderWindow
	}
	switch w.calm, w.probeAt, w.probed = 0, 0, 0; {
	case w.size == unlimited: // by now the load is far above what the network carries
		w.size = min(max(1.5*w.calmLoad, left*load/2), left*load)
	case w.sinceCut < cutTakes, left*load > w.size: // the last cut has yet to work
		return
	default:
		w.size = left * min(w.size, load)
	}
	w.size, w.sinceCut, w.unused = max(w.size, least), 0, 0
	if w.cuts++; w.cuts == 1 {
		w.firstCut = w.size
	} else if w.cuts == futileCuts {
		w.usual.learn(w.symptoms, 1, 1)
		w.size, w.cuts = w.firstCut/left, 0
	}
}

func (w *window) relax() {
	const calmMemory = 25 // verdicts
	w.calm, w.cuts, w.calmVerdicts = w.calm+w.span, 0, min(w.calmVerdicts+1, calmMemory)
	w.calmLoad += (float64(w.load) - w.calmLoad) / float64(w.calmVerdicts)
	switch {
	case w.size == unlimited:
		w.usual.learn(w.symptoms, 0.1, 0.01)
		return
	case w.unused >= forgetAfter:
		w.size = unlimited
	case w.unused < time.Second && w.size < max(w.done, w.company()):
		w.size *= 1 + min(firstGrowth*math.Exp2(w.calm.Seconds()/2), mostGrowth)*verdictEvery.Seconds()
	case w.unused < time.Second && w.calm >= forgetAfter:
		w.probe()
	}
	w.usual.learn(w.symptoms, 0.1, 0) // or a queue that grows slowly would come to pass for the usual
}

// company returns the size that lets a batch fill: a usual one, and once the network has long been calm, the largest.
func (w *window) company() float64 {
	if w.calm >= leaderYields {
		return 2 * fillsBatch
	}
	return fillsBatch
}

// probe finds out whether stays are long for another cause than a full link, such as far relays.
func (w *window) probe() {
	switch {
	case w.calm < w.probeAt || w.done == 0:
	case w.probed != 0 && w.done < probeGain*w.probed:
		w.size, w.probed, w.probeAt = w.size/probeStep, 0, w.calm+probeAgain
	default:
		w.size, w.probed, w.probeAt = w.size*probeStep, w.done, w.calm+forgetAfter
	}
}

// yield shrinks a leader's window toward its part.
func (w *window) yield() {
	part := leaderStay * w.done
	if w.calm >= leaderYields {
		part = max(part, w.company())
	}
	w.size = max(min(w.size, part), cutTo*w.size, leaderWindow)
}

package line

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/municipal/run"
	"referendum/internal/timing"
)

// This file gives the final batch a second chance. Nothing is spent before a run's entry, so
// a lane's last run is not proposed while somebody is expected, and is run again if a voter
// who has stayed since last call is left with too few others.

// maxRecalls is how often a leader runs the last batch of a lane again. It bounds what
// hostile voters can do with that.
const maxRecalls = 3

// desertions estimates how many of the voters whom a run drops have gone for good.
type desertions struct {
	seated, dropped, back int
	lenient               int // for so many more seats every run waits out a lost packet
}

// Each voter who was merely late earns leniency for so many seats, up to a limit. One run
// in some forty then goes without, and shows whether packets are still being lost.
const leniency, mostLeniency = 2000, 4000

func (d *desertions) wasLate() { d.lenient = min(d.lenient+leniency, mostLeniency) }

// patienceOf returns that of a batch which starts now. Before last call a voter who is cut only
// waits for the next, which at a busy office is no longer than a lost packet takes.
func (l *Line) patienceOf(lanes federation.Lanes, size int, now time.Time) patience {
	d := &l.desertions
	defer func() { d.seated, d.lenient = d.seated+size, max(d.lenient-size, 0) }()
	switch {
	case lanes&l.hours.final != 0:
		return d.patience()
	case d.lenient > 0 && l.policy.forecast.rate(now)*timing.Resent.Seconds() < float64(l.manifest.Mixing.Batch)/2:
		return lossy
	}
	return usual
}

// A patience is how a batch treats a member who is silent or hangs up, and has stayed since last call.
type patience uint8

const (
	// There will be another batch.
	usual patience = iota
	// Members are known to vanish, and none has been merely late. The run goes on to the
	// relay, and only its entry waits out a lost packet.
	hurried
	// Some have been late, so the run itself waits that out.
	lossy
	// Hardly any have vanished, so there is time to notice a change of network and come back.
	// That ends if more than a few are missing from this very batch.
	patient
)

func (d desertions) patience() patience {
	switch {
	case (d.dropped-d.back)*200 <= d.seated:
		return patient
	case d.back > 0:
		return lossy
	}
	return hurried
}

// pace returns a member's, with as much more time as its batch's patience gives it.
func (l *Line) pace(v *voter) run.Pace {
	pace := v.pace
	if v.batch.patience >= lossy && l.stayed(v) != 0 {
		pace.Extra += pace.Resent()
		if v.batch.patience == patient {
			pace.Alone = timing.Stall
		}
	}
	return pace
}

// awaitDropped gives a voter whom a run is dropping the rest of its time to show a sign of life.
// So many are missing from that run.
func (l *Line) awaitDropped(v *voter, cut bool, missing int) {
	switch p := v.batch.patience; {
	case l.stayed(v) == 0:
	case p == hurried && cut:
		l.awaited[v.index] = absence{voter: v, until: l.Host.Now() + v.pace.Resent(), faint: true}
	case p == patient && !cut && missing <= run.Few:
		l.await(v, timing.WayBack(0, l.breadth()))
	}
}

// A lastRun is what decides the fate of the last run that a lane has under way, after its last call.
type lastRun struct {
	enough   bool // others are waiting to make a batch of their own, or the whole roll has come
	settled  bool // nobody else is expected
	leftOut  bool // a voter is waiting who has stayed since last call
	answered bool // its members have, so that they can be seated again at once
	recalled int
	left     time.Duration // until the hard stop
}

type fate uint8

const (
	goOn fate = iota
	holdBack
	recall
)

func (r lastRun) fate() fate {
	switch {
	case r.enough || r.recalled >= maxRecalls || r.left < timing.LastRun:
		return goOn
	case r.leftOut && r.answered && (r.settled || r.recalled == 0):
		return recall
	case !r.settled:
		return holdBack
	}
	return goOn
}

// finishRuns proposes the entries of the runs that have ended, but for those that it holds back
// or recalls. At a lane's hard stop it gives up the runs that have not ended.
func (l *Line) finishRuns(now time.Time) {
	var held []*batch
	for lane := range (l.hours.called &^ (l.hours.stopped | l.hours.closing | l.Box.Closed())).All() {
		b := l.lastBatch(lane)
		if b == nil {
			continue
		}
		switch l.describe(b, lane, now).fate() {
		case holdBack:
			held = append(held, b)
		case recall:
			l.hours.recalls[lane]++
			l.abandon(b)
		}
	}
	for _, b := range l.batches {
		switch {
		case b.outcome != nil && !slices.Contains(held, b):
			l.end(b, *b.outcome)
		case b.outcome == nil && !b.ended && b.lanes&l.hours.stopped != 0:
			l.abandon(b)
		}
	}
}

// lastBatch returns the latest batch of a lane that can still be run again. There is none
// if one has been given up already, since its voters are coming back.
func (l *Line) lastBatch(lane int) (last *batch) {
	for _, b := range l.batches {
		switch {
		case !b.lanes.Has(lane):
		case b.abandoned:
			return nil
		case !b.ended:
			last = b
		}
	}
	return last
}

func (l *Line) describe(b *batch, lane int, now time.Time) lastRun {
	r := lastRun{answered: b.collected, settled: l.hours.sure.Has(lane), recalled: l.hours.recalls[lane], left: l.hardStop(lane).Sub(now)}
	if l.queue.wanting[lane] >= l.manifest.Mixing.Floor {
		r.enough = true
		return r
	}
	r.enough = l.absent(lane) == 0 && l.queue.len() == 0
	r.leftOut = slices.ContainsFunc(l.queue.first(lane, l.queue.wanting[lane]), func(v *voter) bool { return l.stayed(v).Has(lane) })
	return r
}

// stayed returns the lanes whose last call a voter's present visit made. One who has left run
// after run unfinished has had its second chance.
func (l *Line) stayed(v *voter) federation.Lanes {
	if l.unreliable(v) {
		return 0
	}
	return l.calledBy(v.began.Add(-v.doubt), v.lanes)
}

// abandon sees to it that a run ends void, even if it has been mixed.
func (l *Line) abandon(b *batch) {
	b.abandoned = true
	l.Runs.Abandon(b.id)
}

// voided turns the end of a run that was mixed into that of a void one.
func voided(e run.Ended) run.Ended {
	e.Entry, e.Void = ballotbox.VoidEntry(e.Run), true
	return e
}

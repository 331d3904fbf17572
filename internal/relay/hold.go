package relay

import (
	"errors"
	"math"
	"slices"
	"time"

	"referendum/protocol"
	"referendum/record"
)

// closeMargin is left for a bundle to reach the log, and for this clock to be wrong.
const closeMargin = time.Second

// maxSpreadAfterClose bounds a failover's hold once no new ballot can be saved.
// One very slow member could otherwise keep all from their answer for a minute.
const maxSpreadAfterClose = 20 * time.Second

// redial is how much later a member comes whose first packet was lost.
const redial = time.Second

// roomForParcel makes room, if need be, at the cost of a run that anyone could
// have kept waiting: one that has no tokens, or that is said to have moved here.
func (r *Relay) roomForParcel() bool {
	return r.parcels < maxParcels || r.shed(func(run *run) bool { return len(run.held) > 0 && (!run.holdStarted || run.move.spread > 0) })
}

// takeEnvelope keeps an envelope until its run's next bundle.
func (r *Relay) takeEnvelope(w *watcher, body []byte) bool {
	p, err := protocol.ParseParcel(body)
	run := w.run
	if err != nil || !validEnvelope(p.Body) || w.unanswered >= maxUnanswered || run.failed() || !r.roomForParcel() || w.conn == 0 {
		return false
	}
	if r.leftBehind(w) {
		r.tell(w, withheldFrame)
		return false
	}
	if len(run.held) == 0 {
		run.heldSince = r.host.Now()
	}
	w.unanswered++
	r.parcels++
	run.held = append(run.held, parcel{p.Body, func(reply []byte, err error) {
		w.unanswered--
		if err == nil || errors.Is(err, ErrUnopened) {
			r.tell(w, protocol.Parcel{ID: p.ID, Body: reply}.Frame(protocol.KindReply))
		} else {
			r.hangup(w)
		}
	}})
	if run.holdStarted && !run.releasing {
		r.releaseAt(run, min(r.host.Now()+r.untilNext(stragglerStep), r.lastBundleTime(run)))
	}
	return true
}

// startHold starts the hold once the run is issued and has a watcher. Only time
// ends it. A count of envelopes must not, because junk could make up the count
// and leave one real ballot to travel alone.
func (r *Relay) startHold(run *run) {
	if run.holdStarted || run.kind != record.Issued || !run.wanted() {
		return
	}
	run.holdStarted, run.holdEnds = true, max(r.host.Now(), run.watched)+run.hold
	r.releaseAt(run, r.holdEnd(run))
}

// fullHold returns when every member should have cast, on what the run's watchers
// have said so far.
func (r *Relay) fullHold(run *run) time.Duration {
	end := run.holdEnds
	if m := run.move; m.spread > 0 {
		end = max(end, m.began+min(m.spread, protocol.MaxSpread(run.hold)))
	} else if !r.first(run) {
		end = max(end, run.watched+record.FallbackHolds*run.hold)
	}
	return end + run.delay()
}

func (r *Relay) first(run *run) bool {
	return r.manifest.RelayOrder(run.office.index, run.id)[0] == r.self
}

// holdEnd returns when the run's envelopes are to go. A close cuts a lengthened
// hold short, since waiting for the slowest would lose everybody's ballots.
func (r *Relay) holdEnd(run *run) time.Duration {
	end := min(r.fullHold(run), r.lastBundleTime(run))
	switch m := run.move; {
	case m.spread == 0 && r.first(run):
		return max(end, run.holdEnds) // which the office has fitted to the close, on a better clock
	case r.over(run):
		return min(end, max(max(m.began, run.watched)+maxSpreadAfterClose, run.holdEnds)+run.delay())
	}
	return end
}

// few reports whether fewer than half of the members have cast. Those are the
// nearest, so a hold is not cut short for them, unless all are back from an earlier
// visit and so apart from their batch in any case.
func (run *run) few() bool {
	cast, live := 0, false
	for _, w := range run.watchers {
		if w.unanswered > 0 {
			cast, live = cast+1, live || w.echoes
		}
	}
	return live && 2*cast < run.crowd
}

// stillComing reports whether a hold that a close cuts short is worth half its margin.
func (r *Relay) stillComing(run *run) bool {
	now := r.host.Now()
	return run.ear.came < run.crowd && now < run.ear.lastCame+tick && now-closeMargin/2 < r.lastBundleTime(run)
}

// leftBehind reports whether a watcher is a member whose batch has gone without
// it. The office could guess that a ballot which followed was the slowest member's.
func (r *Relay) leftBehind(w *watcher) bool { return w.echoes && r.host.Now() < w.run.shut }

// over reports whether all of the run's referenda have closed, by this clock.
func (r *Relay) over(run *run) bool {
	return !slices.ContainsFunc(run.lanes, func(referendum int) bool {
		return referendum >= len(r.manifest.Referenda) || r.host.Wall().Before(r.manifest.Referenda[referendum].Closes)
	})
}

// lastBundleTime returns when to send for the run's next close, which may be past.
func (r *Relay) lastBundleTime(run *run) time.Duration {
	last := time.Duration(math.MaxInt64)
	for _, referendum := range run.lanes {
		if referendum < len(r.manifest.Referenda) {
			if left := r.manifest.Referenda[referendum].Closes.Sub(r.host.Wall()); left > 0 && left < 24*time.Hour {
				last = min(last, r.host.Now()+left-closeMargin)
			}
		}
	}
	return last
}

// releaseAt sends what is held at the given time, or if that is past, on the next tick.
func (r *Relay) releaseAt(run *run, at time.Duration) {
	wait := at - r.host.Now()
	if wait < 0 {
		wait = r.untilNext(tick)
	}
	run.releasing = true
	r.host.After(wait, func() {
		r.noticePause()
		r.release(run)
	})
}

// release sends what is held, unless there is cause to think that members are still on their way.
func (r *Relay) release(run *run) {
	now, end, e := r.host.Now(), r.holdEnd(run), &run.ear
	patient := e.heard > 0 && now < r.lastBundleTime(run)
	switch {
	case end > now:
		r.releaseAt(run, end)
	case patient && now-r.quiet(run) < end-pulse-leastPause:
		r.releaseAt(run, now+r.untilNext(leastPause))
	case patient && (run.thin() || e.waited && now < run.ear.lastCame+max(redial, run.hold)):
		e.waited = true
		r.releaseAt(run, min(now+r.untilNext(tick), r.lastBundleTime(run)))
	case run.released == 0 && now < r.fullHold(run) && !r.over(run) && (run.few() || r.stillComing(run)):
		r.releaseAt(run, now+r.untilNext(pulse))
	default:
		if len(run.held) > 0 {
			if run.released == 0 {
				run.shut = r.fullHold(run)
			}
			run.released = now
		}
		r.dispatch(run.office, run.id, run.source, run.held)
		run.held, run.releasing, run.move.spread, run.ear = nil, false, 0, ear{}
	}
}

func (r *Relay) failHeld(run *run, err error) {
	held := run.held
	run.held = nil
	r.fail(held, err)
}

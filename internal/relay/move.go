package relay

import (
	"slices"
	"time"

	"referendum/protocol"
	"referendum/record"
)

const (
	// maxSince bounds a watcher's word, so that a liar can have a run passed on only
	// by a relay that has just started.
	maxSince = time.Minute
	// hurry is how near to a close members are sent round the relays only once.
	hurry = 20 * time.Second
)

// A move is what the relay knows of how a run's members come to it. They fail
// over at times that depend on their round trips, so a batch that reached the
// office in parts would show it which ballots are the slower members'.
type move struct {
	taken  bool          // the members are to stay here
	direct bool          // and this is the first relay that they tried
	last   bool          // or they have tried so many that they are not to be sent on
	since  time.Duration // when the first of them came
	told   time.Duration // each of them has had a frame since

	passedOn bool // members have been sent to the next relay
	try      int  // the latest try of any member who has been here

	began  time.Duration // the tick after the first came from a relay that failed
	spread time.Duration // how long after that the last may come; zero once they have gone
}

// admit reports whether a watcher may stay. A relay takes a run whole or not at
// all: one that has passed a member on takes the run only at a later try, which
// shows that no other relay had taken it in between.
func (r *Relay) admit(run *run, watch protocol.Watch) bool {
	m, now := &run.move, r.host.Now()
	if watch.Since == 0 && watch.Spread == 0 {
		return true // it is late in any case, and knows nothing of the others
	}
	if !m.taken {
		setOut := now - min(watch.Since, maxSince)
		m.last = watch.Since == 0 || watch.Try > run.office.relays && r.closing(run.office)
		if !m.last && (setOut < r.started || m.passedOn && watch.Try <= m.try) {
			m.passedOn, m.try = true, max(m.try, watch.Try)
			return false
		}
		m.taken, m.direct, m.since, m.told = true, watch.Spread == 0, now, now
		if setOut < r.pause.ended {
			run.ear.lost += r.pause.length
		}
	}
	m.try = max(m.try, watch.Try)
	// No watcher's word can slow a run whose first relay is well.
	if !m.direct && watch.Spread > 0 {
		if m.spread == 0 {
			m.began = now + r.untilNext(tick)
		}
		m.spread = max(m.spread, watch.Spread)
	}
	return true
}

// closing reports whether one of an office's referenda is about to close, or has just closed.
func (r *Relay) closing(o *office) bool {
	return slices.ContainsFunc(r.manifest.Offices[o.index].Referenda, func(referendum int) bool {
		return r.manifest.Referenda[referendum].Closes.Sub(r.host.Wall()).Abs() < hurry
	})
}

// abandon sends all of a run's members to the next relay, and reports whether it
// did. Those nearby give up on a relay sooner than those far away, so once the
// first may have left, the rest must follow, and no envelope may go from here.
func (r *Relay) abandon(run *run) bool {
	if !run.move.taken || run.move.last {
		return false
	}
	run.move, run.ear = move{passedOn: true, try: run.move.try}, ear{}
	for _, w := range slices.Clone(run.watchers) {
		r.passOn(w)
	}
	r.failHeld(run, ErrNoAnswer)
	return true
}

// gaveUp reports whether a watcher who has left may have gone to the next relay for
// want of news. The outcome can come between the nearer members' leaving and the others'.
func (r *Relay) gaveUp(w *watcher) bool {
	run, waitedUntil := w.run, r.host.Now()
	if run.kind == record.Issued {
		waitedUntil = run.issued
	}
	return w.echoes && w.unanswered == 0 && run.released == 0 && !run.failed() &&
		waitedUntil-run.move.since >= run.newsLimit()
}

// newsLimit is the least that the run's members wait for word from the office, at their latest try.
func (run *run) newsLimit() time.Duration {
	return protocol.NewsLimit(run.move.try-1, run.office.relays)
}

// mayMove reports whether there is time to abandon a run on a mere suspicion.
func (r *Relay) mayMove(run *run) bool {
	return r.host.Now()+protocol.RelaySilence <= r.lastBundleTime(run)
}

func (r *Relay) passOn(w *watcher) {
	r.tell(w, passOnFrame)
	r.hangup(w)
}

package relay

import (
	"slices"
	"time"

	"referendum/protocol"
)

// maxSince bounds a watcher's word, so that a liar can have a run passed on only
// by a relay that has just started.
const maxSince = time.Minute

// A move is what the relay knows of how a run's members come to it. They fail
// over at times that depend on their round trips, so a batch that reached the
// office in parts would show it which ballots are the slower members'.
type move struct {
	taken    bool          // the members are to stay here
	direct   bool          // and this is the first relay that they tried
	told     time.Duration // each of them has had a frame since
	passedOn time.Duration // when they were first sent to the next relay instead

	began  time.Duration // the tick after the first came from a relay that failed
	spread time.Duration // how long after that the last may come; zero once they have gone
}

// admit reports whether a watcher may stay. The first member to come settles it
// for all, so that a relay which has come back takes a run whole or not at all.
func (r *Relay) admit(run *run, watch protocol.Watch) bool {
	m, now := &run.move, r.host.Now()
	if watch.Since == 0 && watch.Spread == 0 {
		return true // it is late in any case, and knows nothing of the others
	}
	if !m.taken {
		setOut := now - min(watch.Since, maxSince)
		if setOut < m.passedOn && m.passedOn > 0 {
			return false
		}
		if setOut < r.started {
			m.passedOn = now
			return false
		}
		m.taken, m.direct, m.told = true, watch.Spread == 0, now
	}
	// No watcher can slow a run whose first relay is well.
	if !m.direct && watch.Spread > 0 {
		if m.spread == 0 {
			m.began = now + r.untilNext(tick)
		}
		m.spread = max(m.spread, watch.Spread)
	}
	return true
}

// noticePause acts on a tick that is long overdue. Members nearby give up on a
// silent relay sooner than those far away, so once the first may have left, the
// rest must follow them, and their envelopes must not go from here.
func (r *Relay) noticePause() {
	now := r.host.Now()
	if !r.ticking || now-r.awake < protocol.RelaySilence-protocol.RelayedKeepAlive {
		return
	}
	if now-r.awake >= protocol.RelaySilence {
		r.started = now
	}
	r.awake = now
	for _, run := range r.runList {
		gone := run.holdStarted && !run.releasing
		noTime := r.lastBundleTime(run) < now+protocol.RelaySilence
		if !run.move.taken || gone || noTime || now-run.move.told < protocol.RelaySilence {
			continue
		}
		run.move = move{passedOn: now}
		for _, w := range slices.Clone(run.watchers) {
			r.passOn(w)
		}
		r.failHeld(run, ErrNoAnswer)
	}
}

func (r *Relay) passOn(w *watcher) {
	r.tell(w, passOnFrame)
	r.hangup(w)
}

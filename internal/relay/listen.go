package relay

import (
	"cmp"
	"slices"
	"time"

	"referendum/protocol"
)

// A hold is just long enough for the slowest member, so it must count only time
// in which the relay was running and voters could reach it. The relay takes its
// own pulse to know the first, and has a few watchers echo it to know the second.
const (
	pulse = 100 * time.Millisecond
	// leastPause is the lateness of a pulse that a hold's own slack need not cover.
	leastPause = 25 * time.Millisecond

	// witnesses is how many of a run's watchers echo, so that two may vanish. If
	// none does, up to standIns are asked, and the first to answer take over.
	witnesses = 3
	standIns  = 16
	// resend is the least that TCP waits before it sends a lost packet again.
	resend = 200 * time.Millisecond
	// cutOff is the time without an echo after which members may be leaving.
	cutOff = protocol.RelaySilence / 2
)

// A pause is a time in which the relay did not run.
type pause struct{ ended, length time.Duration }

// An ear is the relay's evidence that a run's members can reach it.
type ear struct {
	witnesses []*watcher
	nearest   time.Duration // the shortest round trip of a first echo
	heard     time.Duration // the last echo, or when the first is due; zero if none is
	lost      time.Duration // by how much members may have been delayed
	cut       bool          // packets have been lost

	came     int // watchers so far
	lastCame time.Duration
	waited   bool // for a batch of which many were missing
}

var echoFrame = protocol.Frame(protocol.KindEcho, nil)

// beat is the pulse. It never stops, since a pause can also delay members who
// have yet to reach an idle relay.
func (r *Relay) beat() {
	r.noticePause()
	r.awake = r.host.Now()
	r.listening = slices.DeleteFunc(r.listening, func(run *run) bool {
		run.listening = r.listen(run)
		return !run.listening
	})
	r.host.After(pulse, r.beat)
}

// noticePause acts on a pulse that is overdue. It comes before whatever would
// take a run or send its envelopes, since that may get its turn first.
func (r *Relay) noticePause() {
	now := r.host.Now()
	late := now - r.awake - pulse
	if late < leastPause {
		return
	}
	if r.awake, r.pause = now-pulse, (pause{now, late}); late+pulse >= protocol.RelaySilence {
		r.started = now
	}
	r.echoed += late
	for _, run := range r.runList {
		if run.ear.heard > 0 {
			run.ear.heard += late
		}
		if run.wanted() && (now-run.move.told < protocol.RelaySilence || !r.abandon(run)) {
			run.ear.lost += late
		}
	}
}

// unreadSince returns the earliest time at which a frame that is read now may have come.
func (r *Relay) unreadSince() time.Duration {
	if now := r.host.Now(); now > r.pause.ended+pulse {
		return now
	}
	return r.pause.ended - r.pause.length - pulse
}

// enlist counts a new watcher, and may make it a witness. Witnesses are a random
// sample of the watchers so far, so that a silence does not show who has vanished.
func (r *Relay) enlist(w *watcher, since time.Duration) {
	run, e, now := w.run, &w.run.ear, r.host.Now()
	if e.came++; e.came <= run.crowd || run.crowd == 0 {
		e.lastCame = now
	}
	if !w.echoes || len(e.witnesses) == witnesses && r.random.IntN(e.came) >= witnesses {
		return
	}
	w.tried = now
	r.askEcho(w)
	if len(e.witnesses) < witnesses {
		e.witnesses = append(e.witnesses, w)
	}
	if e.heard == 0 {
		e.heard = now + min(since, maxSince)/2 // which covers a round trip
	}
	if !run.listening {
		run.listening, r.listening = true, append(r.listening, run)
	}
}

// listen asks for the next echoes, and reports whether the run still needs them.
func (r *Relay) listen(run *run) bool {
	e, quiet := &run.ear, r.host.Now()-run.ear.heard
	if e.heard == 0 || run.failed() || (r.quiet(run) >= cutOff || r.elsewhere(run)) && r.mayMove(run) && r.abandon(run) {
		return false
	}
	e.witnesses = slices.DeleteFunc(e.witnesses, func(w *watcher) bool { return w.conn == 0 || quiet > resend })
	asked := e.witnesses
	if len(asked) == 0 {
		asked = slices.DeleteFunc(slices.Clone(run.watchers), func(w *watcher) bool { return !w.echoes })
	}
	if len(asked) == 0 || quiet >= cutOff {
		e.heard = 0
		return false
	}
	for _, w := range asked[:min(len(asked), standIns)] {
		r.askEcho(w)
	}
	return true
}

// quiet returns how long the relay has had no sign that a run's members can reach
// it. An echo in any run is one, so that a busy relay is seldom misled by a late one.
func (r *Relay) quiet(run *run) time.Duration { return r.host.Now() - max(run.ear.heard, r.echoed) }

func (r *Relay) noticeCut() {
	for _, run := range r.listening {
		if e, quiet := &run.ear, r.quiet(run); e.heard > 0 && quiet >= resend {
			// TCP doubles its waits, so another member's may have been twice as long.
			e.lost, e.cut = e.lost+2*(quiet-pulse), true
		}
	}
}

func (r *Relay) askEcho(w *watcher) {
	w.frames-- // the answer is not held against it
	r.tell(w, echoFrame)
}

func (r *Relay) takeEcho(w *watcher) {
	r.noticePause()
	e, now := &w.run.ear, r.host.Now()
	if now-r.echoed >= resend && now-w.echoed >= pulse+resend-leastPause {
		r.noticeCut() // nobody got through for a while, and this one was late by a lost packet
	}
	r.echoed, w.echoed = now, now
	if e.heard == 0 {
		return
	}
	e.heard = now
	near := false
	if w.tried > 0 {
		// The echoes of a far watcher are old news, and would hide a cut.
		trip := now - w.tried
		e.nearest = min(trip, cmp.Or(e.nearest, trip))
		near, w.tried = trip <= e.nearest+pulse, 0
	}
	switch {
	case slices.Contains(e.witnesses, w):
	case len(e.witnesses) < witnesses:
		e.witnesses = append(e.witnesses, w)
	case near:
		e.witnesses[r.random.IntN(witnesses)] = w
	}
}

// thin reports whether many members have yet to reach their first relay. Junk
// can hide that, but cannot end a hold before its time.
func (run *run) thin() bool { return run.move.direct && 4*run.ear.came < 3*run.crowd }

// elsewhere reports whether many members are long overdue, and no more are coming.
// They could not reach this relay when they dialled, and are at the next.
func (r *Relay) elsewhere(run *run) bool {
	return run.thin() && r.host.Now() >= max(run.issued+run.hold+run.delay(), run.ear.lastCame)+redial
}

// delay returns how much longer than planned the run's envelopes are held.
func (run *run) delay() time.Duration {
	delay := min(run.ear.lost, protocol.MaxDelay)
	if run.ear.cut {
		delay += run.hold // a far member waits longer before it sends again
	}
	return delay
}

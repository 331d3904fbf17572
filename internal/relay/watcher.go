package relay

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/host"
	"referendum/protocol"
)

// Limits on one connection. Whoever passes one is hung up on, which an honest
// voter takes as "try the next relay".
const (
	// MaxFrame is the size in bytes of the largest frame from a voter.
	MaxFrame = 8 << 10

	maxFrames     = 1024                       // in all
	maxUnanswered = 2 * federation.MaxLanes    // envelopes
	watchTimeout  = protocol.EarlyLife * 3 / 2 // for the first frame
	idleTimeout   = 2 * time.Minute            // without a frame, while no envelope waits
)

// A watcher is a voter's connection.
type watcher struct {
	conn       host.Conn // zero once closed
	run        *run      // nil until it has said which
	frames     int
	unanswered int
	opened     bool
	echoes     bool
	heard      time.Duration
	tried      time.Duration // when it was asked for its first echo, until that comes
	echoed     time.Duration
	told       time.Duration
}

var (
	waitingFrame  = protocol.Frame(protocol.KindWaiting, nil)
	withheldFrame = protocol.Frame(protocol.KindWithheld, nil)
	passOnFrame   = protocol.Frame(protocol.KindPassOn, nil)
)

// Connected takes a new connection of the relayed leg.
func (r *Relay) Connected(conn host.Conn) {
	now := r.host.Now()
	w := &watcher{conn: conn, heard: now, told: now}
	r.watchers[conn] = w
	r.watcherList = append(r.watcherList, w)
	r.wake()
}

// Disconnected forgets a connection. Its envelopes still go: were they taken
// back, the office could see that their sender had left.
func (r *Relay) Disconnected(conn host.Conn) {
	w := r.watchers[conn]
	if w == nil {
		return
	}
	delete(r.watchers, conn)
	w.conn = 0
	if run := w.run; run != nil {
		run.watchers = slices.DeleteFunc(run.watchers, func(other *watcher) bool { return other == w })
		if run.used = r.host.Now(); r.gaveUp(w) {
			r.abandon(run)
		}
	}
}

// Frame takes a frame from a voter.
func (r *Relay) Frame(conn host.Conn, frame []byte) {
	w := r.watchers[conn]
	if w == nil {
		return
	}
	w.heard = r.host.Now()
	if w.frames++; w.frames > maxFrames || len(frame) > MaxFrame || !r.take(w, frame) {
		r.hangup(w)
	}
}

// take reports whether the frame was in order.
func (r *Relay) take(w *watcher, frame []byte) bool {
	kind, body := protocol.Split(frame)
	if w.run == nil {
		return kind == protocol.KindWatch && r.watch(w, body)
	}
	switch kind {
	case protocol.KindShares:
		return r.takeShares(w.run, body)
	case protocol.KindOpening:
		return r.takeOpening(w, body)
	case protocol.KindEnvelope:
		return r.takeEnvelope(w, body)
	case protocol.KindEcho:
		r.takeEcho(w)
		return w.echoes && len(body) == 0
	default:
		return false
	}
}

func (r *Relay) watch(w *watcher, body []byte) bool {
	watch, err := protocol.ParseWatch(body)
	if err != nil {
		return false
	}
	o := r.office(watch.Office)
	if o == nil {
		return false
	}
	if w.run = r.run(o, watch.Run); w.run == nil {
		return false
	}
	r.noticePause()
	if !r.admit(w.run, watch) {
		r.passOn(w)
		return false
	}
	if w.run.watched == 0 {
		w.run.watched = r.host.Now() + r.untilNext(tick)
	}
	w.told = max(w.told, r.unreadSince()) // its voter counts silence from the Watch, however early it dialled
	w.run.watchers = append(w.run.watchers, w)
	for _, frame := range w.run.news {
		r.tell(w, frame)
	}
	// A hold that is over needs no more evidence, unless the run has moved here since.
	if w.echoes = watch.Try > 0; w.run.released == 0 || w.run.move.spread > 0 {
		r.enlist(w, watch.Since)
	}
	r.startHold(w.run)
	return true
}

func (r *Relay) tell(w *watcher, frame []byte) {
	if w.conn != 0 {
		w.told = r.host.Now()
		r.host.Reply(w.conn, frame)
	}
}

func (r *Relay) hangup(w *watcher) {
	if conn := w.conn; conn != 0 {
		r.Disconnected(conn)
		r.host.Hangup(conn)
	}
}

// tendWatcher reports whether w is still connected.
func (r *Relay) tendWatcher(w *watcher, now time.Duration) bool {
	switch silence := now - w.heard; {
	case w.run == nil && silence >= watchTimeout, w.unanswered == 0 && silence >= idleTimeout:
		r.hangup(w)
	case w.run == nil: // it must not take the relay for well, if its Watch was lost or will be refused
	case now+tick-w.told > protocol.RelayedKeepAlive: // the next tick would be too late
		r.tell(w, waitingFrame)
	}
	return w.conn != 0
}

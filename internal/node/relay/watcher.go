package relay

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/protocol"
)

// Limits on one connection. Whoever passes one is hung up on, which an honest
// voter takes as "try again".
const (
	// MaxFrame is the size in bytes of the largest frame from a voter. It fits a
	// deposit for every lane.
	MaxFrame = 10 << 10

	maxFrames     = 1024                       // in all
	maxWatches    = 16                         // a run and its reruns
	maxUnanswered = 2 * federation.MaxLanes    // envelopes, and as many claims
	watchTimeout  = protocol.EarlyLife * 3 / 2 // for the first frame
	idleTimeout   = 2 * time.Minute            // without a frame, while no envelope waits
)

// A watcher is a voter's connection.
type watcher struct {
	conn       host.Conn // zero once closed
	frames     int
	watches    int
	unanswered int
	heard      time.Duration
	told       time.Duration
	watching
}

// watching is a watcher's part in one run.
type watching struct {
	run     *run              // nil until it has said which
	deposit *protocol.Deposit // if it has sent one
	held    bool              // and was told that it is in its locker
	claims  []claim
	behind  bool // it has not been sent the run's latest outcome
	opened  bool
}

var waitingFrame = protocol.Frame(protocol.KindWaiting, nil)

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
	if w := r.watchers[conn]; w != nil {
		delete(r.watchers, conn)
		w.conn = 0
		r.leaveRun(w)
	}
}

func (r *Relay) leaveRun(w *watcher) {
	if run := w.run; run != nil {
		run.watchers = slices.DeleteFunc(run.watchers, func(other *watcher) bool { return other == w })
		run.used = r.host.Now()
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
	switch kind, body := protocol.Split(frame); {
	case kind == protocol.KindWatch:
		w.watches++
		return w.watches <= maxWatches && (w.run == nil || w.run.failed()) && r.watch(w, body)
	case w.run == nil:
		return false
	case kind == protocol.KindDeposit:
		return r.takeDeposit(w, body)
	case kind == protocol.KindShares:
		return r.takeShares(w.run, body)
	case kind == protocol.KindOpening:
		return r.takeOpening(w, body)
	case kind == protocol.KindClaim:
		return r.takeClaim(w, body)
	default:
		return kind == protocol.KindEnvelope && r.takeEnvelope(w, body)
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
	r.leaveRun(w)
	if w.watching = (watching{run: r.run(o, watch.Run)}); w.run == nil {
		return false
	}
	w.run.watchers = append(w.run.watchers, w)
	if w.run.status != nil {
		r.tell(w, w.run.status)
	}
	w.behind = w.run.outcome != nil
	r.catchUp(w)
	return true
}

// catchUp sends a watcher the run's outcome, if it has yet to hear it.
func (r *Relay) catchUp(w *watcher) {
	if w.behind {
		w.behind = false
		r.tell(w, w.run.outcome)
	}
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
	r.catchUp(w)
	switch silence := now - w.heard; {
	case w.run == nil && silence >= watchTimeout, w.unanswered == 0 && silence >= idleTimeout:
		r.hangup(w)
	case w.run != nil && now+tick-w.told > protocol.RelayedKeepAlive: // the next tick would be too late
		r.tell(w, waitingFrame)
	}
	return w.conn != 0
}

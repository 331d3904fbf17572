package remote

import (
	"crypto/tls"
	"io"
	"net"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"referendum/internal/timing"
	"referendum/internal/transport"
)

const (
	// silence is how long an exchange may stand still. It is longer than a busy replica keeps a request waiting.
	silence = 5 * time.Second
	// answerTime is the same while others are slowly getting through, and may be taking all of the line.
	// It is also how far an exchange may fall behind its share of leastRate, so that a byte now and then holds nobody.
	answerTime = time.Minute
	// leastRate is in bytes a second. It leaves half of the thinnest line to headers and losses.
	leastRate = timing.ThinnestLine / 2
	lookEvery = time.Second
)

// A line is what a client's exchanges share.
type line struct {
	exchanges atomic.Int64
	fullUntil atomic.Int64 // in Unix nanoseconds
}

// A watchdog ends an exchange that makes no progress, in either direction.
type watchdog struct {
	line *line
	bark func()

	mu       sync.Mutex
	timer    *time.Timer // nil once it is stopped
	conn     net.Conn
	carried  uint64 // by that, at the last look
	read     uint64 // of the answer, since then
	looks    int
	lookedAt time.Time
	movedAt  time.Time
	until    time.Time
}

// watch starts the watchdog of an exchange whose replica may take some time to have the answer.
func (l *line) watch(wait time.Duration, bark func()) *watchdog {
	now := time.Now()
	w := &watchdog{line: l, bark: bark, lookedAt: now, movedAt: now.Add(wait), until: now.Add(wait + answerTime)}
	l.exchanges.Add(1)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.timer = time.AfterFunc(lookEvery, w.look)
	return w
}

func (w *watchdog) stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.timer.Stop()
	w.timer = nil
	w.line.exchanges.Add(-1)
}

// gotConn lets it ask the kernel, since a write ends before its bytes have left, and a read only with a whole record.
func (w *watchdog) gotConn(got httptrace.GotConnInfo) {
	if conn, ok := got.Conn.(*tls.Conn); ok {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.conn, w.carried = conn.NetConn(), transport.Carried(conn.NetConn())
	}
}

func (w *watchdog) look() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.timer == nil {
		return
	}
	now, carried := time.Now(), max(transport.Carried(w.conn), w.carried)
	if moved := max(carried-w.carried, w.read); moved > 0 {
		w.note(now, moved)
	}
	w.carried, w.read, w.looks, w.lookedAt = carried, 0, w.looks+1, now
	isSilent := now.Sub(w.movedAt) >= silence && now.UnixNano() >= w.line.fullUntil.Load()
	if isSilent || now.After(w.until) {
		w.bark()
		return
	}
	w.timer.Reset(lookEvery)
}

func (w *watchdog) note(now time.Time, moved uint64) {
	if w.lookedAt.After(w.movedAt) {
		w.movedAt = w.lookedAt
	}
	shared := moved * uint64(w.line.exchanges.Load())
	if w.looks > 0 && shared >= leastRate {
		w.line.fullUntil.Store(w.lookedAt.Add(silence).UnixNano())
	}
	earned := time.Duration(shared) * (time.Second / leastRate)
	w.until = w.until.Add(max(min(earned, now.Add(answerTime).Sub(w.until)), 0))
}

// watched tells a watchdog of the bytes that come.
type watched struct {
	from io.Reader
	by   *watchdog
}

func (w watched) Read(p []byte) (int, error) {
	n, err := w.from.Read(p)
	w.by.mu.Lock()
	defer w.by.mu.Unlock()
	w.by.read += uint64(n)
	return n, err
}

package public

import (
	"net/http"
	"sync"
	"time"

	"referendum/internal/node/uplink"
	"referendum/internal/timing"
)

const (
	// An answer of more than longAnswer bytes is a download.
	longAnswer = 32 << 10
	// A download that has waited for trickleGap sends trickleBytes all the same, since its client gives up after 5 s of silence.
	trickleGap, trickleBytes = 2 * time.Second, 1 << 10
	// Downloads that have sent heavyBytes within a second explain a queue for drainTime, in which the kernel sends what it has taken.
	heavyBytes, drainTime = 128 << 10, 5 * time.Second
)

// A Spare gives all downloads together only what the machine's link has to spare, by the rule of [uplink.Budget].
//
// Readers are the first to give way. So the rest of the server, which would drop voters' dials or hand over the
// lead, hears only of a queue that downloads do not explain, or that is still there after they have stood back.
type Spare struct {
	report func(queue time.Duration)
	began  time.Time

	reporting sync.Mutex // keeps the reports in order. It is taken before mu
	reported  time.Duration
	recheck   *time.Timer

	mu     sync.Mutex
	queue  time.Duration
	budget uplink.Budget
	left   int // of the budget's last piece

	second         time.Duration // in which sent has been counted
	sent           int
	explainedUntil time.Duration
}

// NewSpare returns that of a free link. It calls report whenever the queue that downloads do not explain has changed.
func NewSpare(report func(queue time.Duration)) *Spare {
	s := &Spare{report: report, began: time.Now()}
	s.recheck = time.AfterFunc(drainTime, s.passOn)
	s.recheck.Stop()
	return s
}

// Queued says how long packets now wait on the machine's link.
func (s *Spare) Queued(queue time.Duration) {
	s.mu.Lock()
	s.queue = queue
	s.budget.SetQueued(time.Since(s.began), queue > 0)
	s.mu.Unlock()
	s.passOn()
}

func (s *Spare) passOn() {
	s.reporting.Lock()
	defer s.reporting.Unlock()
	s.mu.Lock()
	queue, explainedFor := s.queue, s.explainedUntil-time.Since(s.began)
	s.mu.Unlock()
	if queue > 0 && explainedFor > 0 {
		queue = 0
		s.recheck.Reset(explainedFor)
	}
	if queue != s.reported {
		s.reported = queue
		s.report(queue)
	}
}

// take returns how many of some bytes a download may send now.
func (s *Spare) take(bytes int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Since(s.began)
	if piece := s.budget.Piece(now); piece != uplink.Unlimited {
		if s.left = min(s.left, piece); s.left == 0 && s.budget.Wait(now) == 0 {
			s.left = piece
			s.budget.Sent(now)
		}
		bytes = min(bytes, s.left)
		s.left -= bytes
	}
	if second := now.Truncate(time.Second); second != s.second {
		s.second, s.sent = second, 0
	}
	if s.sent += bytes; bytes > 0 && s.sent >= heavyBytes {
		s.explainedUntil = now + drainTime
	}
	return bytes
}

// A spareWriter writes a download.
type spareWriter struct {
	steadyWriter
	spare *Spare
}

func (w spareWriter) Write(p []byte) (sent int, err error) {
	for wroteAt := time.Now(); sent < len(p) && err == nil; {
		n := w.spare.take(min(len(p)-sent, transferStep))
		isTrickle := n == 0 && time.Since(wroteAt) >= trickleGap
		if isTrickle {
			n = min(len(p)-sent, trickleBytes)
		} else if n == 0 {
			time.Sleep(timing.Tick)
			continue
		}
		n, err = w.steadyWriter.Write(p[sent : sent+n])
		if sent, wroteAt = sent+n, time.Now(); isTrickle && err == nil {
			err = http.NewResponseController(w.ResponseWriter).Flush()
		}
	}
	return sent, err
}

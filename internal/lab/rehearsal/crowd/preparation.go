package crowd

import (
	"sync"
	"time"

	"referendum/internal/lab/rehearsal/scenario"
	"referendum/protocol"
)

// A headway is how far a phone has got with the work that the page does before Cast. The
// phone is charged for whatever it had no time for then, when a join needs it.
type headway struct {
	mu      sync.Mutex
	sets    int // of drafts, one for each question, that are done or paid for
	answers int // each of which has used up a set
	readyAt time.Time
}

// prepare does the page's work between its enquiry and Cast, if a phone could in that time.
func (l *life) prepare(choosing time.Duration) {
	p, h := l.foyer.Preparation(), &l.headway
	if p == nil {
		return
	}
	first := l.Computes(scenario.SignIn) + l.setTime()
	h.sets, h.readyAt = 1, time.Now().Add(first)
	if first+l.setTime() <= choosing {
		h.sets = 2
		for p.Choose(l.config.Choices); p.Step(); {
		}
	}
}

func (l *life) setTime() time.Duration {
	return time.Duration(len(l.config.Choices)) * l.Computes(scenario.Draft)
}

// computesBefore returns how long the phone computes before a frame leaves it.
func (l *life) computesBefore(kind protocol.Kind) time.Duration {
	h := &l.headway
	h.mu.Lock()
	defer h.mu.Unlock()
	if kind == protocol.KindAnswer {
		h.answers++
		return l.Computes(scenario.Answer)
	}
	if h.sets == 0 {
		h.sets, h.readyAt = 1, time.Now().Add(l.Computes(scenario.SignIn)+l.setTime())
	} else if h.sets <= h.answers {
		h.sets, h.readyAt = h.answers+1, time.Now().Add(l.setTime())
	}
	return max(time.Until(h.readyAt), 0) + l.Computes(scenario.Join)
}

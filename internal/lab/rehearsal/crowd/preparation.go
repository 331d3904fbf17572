package crowd

import (
	"sync"
	"time"

	"referendum/internal/base/must"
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
	joined  time.Time // when its last join left, unless it has answered since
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

// computesJoin returns how long the phone computes before a join leaves it.
func (l *life) computesJoin() time.Duration {
	h := &l.headway
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.sets == 0 {
		h.sets, h.readyAt = 1, time.Now().Add(l.Computes(scenario.SignIn)+l.setTime())
	} else if h.sets <= h.answers {
		h.sets, h.readyAt = h.answers+1, time.Now().Add(l.setTime())
	}
	computes := max(time.Until(h.readyAt), 0) + l.Computes(scenario.Join)
	h.joined = time.Now().Add(computes)
	return computes
}

// inLine is how many times as long a set takes that is made in the line, with pauses between its steps.
const inLine = 3

// computesAnswer is the same for an answer. It takes from that a next offer which a phone would not
// have had time for. Such a phone is in the middle of a step when it is invited.
func (l *life) computesAnswer(frame []byte) ([]byte, time.Duration) {
	h, computes := &l.headway, l.Computes(scenario.Answer)
	h.mu.Lock()
	defer h.mu.Unlock()
	joined := h.joined
	h.answers, h.joined = h.answers+1, time.Time{}
	if h.sets > h.answers || !l.Browser {
		return frame, computes
	}
	_, body := protocol.Split(frame)
	answer := must.Get(protocol.ParseAnswer(body))
	switch {
	case joined.IsZero():
	case answer.Next != nil && time.Since(joined) >= inLine*l.setTime():
		h.sets++
		return frame, computes
	default:
		computes *= 2
	}
	answer.Next = nil
	return answer.Frame(), computes
}

// computesLodgements is the same for lodgements, which a phone makes only once it is asked for them.
func (l *life) computesLodgements(frame []byte) time.Duration {
	_, body := protocol.Split(frame)
	return time.Duration(len(must.Get(protocol.ParseLodgements(body)).Each)) * l.Computes(scenario.Lodgement)
}

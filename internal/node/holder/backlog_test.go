package holder

import (
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/node/replica"
)

type countingHost struct {
	host.Host
	now  time.Duration
	sent int
}

func (h *countingHost) Now() time.Duration                           { return h.now }
func (h *countingHost) Send(federation.ReplicaID, host.Kind, []byte) { h.sent++ }

// At a close, each question's errand has the whole backlog sent again.
func TestAFollowerDoesNotFloodItsLeader(t *testing.T) {
	h := new(countingHost)
	b := Backlog[int]{Host: h}
	b.Changed(replica.Status{Ready: true, Leader: 1, Term: 1})
	for subject := range federation.MaxLanes {
		b.Offer(subject, nil)
	}
	for ; h.now < 10*time.Second; h.now += 10 * time.Millisecond {
		b.Resend()
	}
	if copies := h.sent / federation.MaxLanes; copies < 5 || copies > 10 {
		t.Errorf("each entry was sent %d times", copies)
	}
	h.sent = 0
	if b.Changed(replica.Status{Ready: true, Leader: 2, Term: 2}); h.sent != federation.MaxLanes {
		t.Errorf("a new leader was sent %d entries", h.sent)
	}
}

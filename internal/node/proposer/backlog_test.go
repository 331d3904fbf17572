package proposer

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
	for h.sent = 0; h.now < 70*time.Second; h.now += 10 * time.Millisecond {
		b.Resend()
	}
	if copies := h.sent / federation.MaxLanes; copies < 5 || copies > 10 {
		t.Errorf("in the next minute each was sent %d times", copies)
	}
	h.sent = 0
	if b.Changed(replica.Status{Ready: true, Leader: 2, Term: 2}); h.sent != federation.MaxLanes {
		t.Errorf("a new leader was sent %d entries", h.sent)
	}
}

func TestABacklogProposesOnceInEachTermUntilItsSubjectIsSettled(t *testing.T) {
	log := new(fakeLog)
	b := Backlog[int]{Propose: log.propose}
	b.Offer(1, []byte("a"))
	log.expect(t)
	b.Changed(leading(1))
	b.Offer(1, []byte("a rival"))
	b.Resend()
	log.expect(t, "a")
	b.Changed(leading(2))
	log.expect(t, "a")
	b.Settle(1)
	b.Changed(leading(3))
	log.expect(t)
}

// A timerHost keeps the timers that are set.
type timerHost struct {
	host.Host
	timers []func()
}

func (h *timerHost) After(_ time.Duration, fn func()) func() {
	h.timers = append(h.timers, fn)
	return nil
}

func TestABacklogTriesAgainByItselfIfTheLogHadNoRoom(t *testing.T) {
	h, log := new(timerHost), &fakeLog{refusal: replica.ErrBusy}
	b := Backlog[int]{Host: h, Propose: log.propose}
	b.Changed(leading(1))
	b.Offer(1, []byte("a"))
	b.Offer(2, []byte("b"))
	for try, refusal := range []error{replica.ErrBusy, nil} {
		if log.refusal = refusal; len(h.timers) != try+1 {
			t.Fatalf("%d timers have been set before try %d", len(h.timers), try+1)
		}
		h.timers[try]()
	}
	log.expect(t, "a", "b")
}

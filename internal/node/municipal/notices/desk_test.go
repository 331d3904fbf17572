package notices

import (
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/node/host"
	"referendum/internal/node/replica"
	"referendum/internal/timing"
	"referendum/record"
)

// A deskHost has one timer, and counts the messages to other replicas.
type deskHost struct {
	host.Host
	now   time.Duration
	timer func()
	sent  int
}

func (h *deskHost) Now() time.Duration                           { return h.now }
func (h *deskHost) Send(federation.ReplicaID, host.Kind, []byte) { h.sent++ }
func (h *deskHost) Hangup(host.Conn)                             {}

func (h *deskHost) After(d time.Duration, fn func()) func() {
	h.timer = func() {
		h.now, h.timer = h.now+d, nil
		fn()
	}
	return nil
}

func (h *deskHost) runOut() {
	for h.timer != nil {
		h.timer()
	}
}

// closedDesk returns that of replica 0, just after the close.
func closedDesk(status replica.Status, propose func([]byte) error) (*Desk, *deskHost) {
	h := new(deskHost)
	d := New(Config{
		Host: h, Signer: vote.Signer(0, 0), Roll: vote.Rolls[0], Box: bookAfter(closing(false)).box,
		Clock: func() time.Time { return federationtest.Closes }, Propose: propose,
	})
	d.Changed(status)
	return d, h
}

func TestAFollowerOffersANoticeEverMoreSeldom(t *testing.T) {
	d, h := closedDesk(replica.Status{Ready: true, Leader: 1, Term: 1}, nil)
	d.callers = []caller{{notice: noticeOf(absent)}}
	d.tickSoon()
	if h.runOut(); h.now < timing.NoticeWait || h.sent < 3 || h.sent > 5 {
		t.Errorf("it was offered %d times in %v", h.sent, h.now)
	}
}

func TestALeaderKeepsWhatItIsOfferedWhileAnEntryIsUnderWay(t *testing.T) {
	var entries [][]byte
	d, h := closedDesk(replica.Status{Ready: true, Leading: true, Term: 1}, func(entry []byte) error {
		entries = append(entries, entry)
		return nil
	})
	for _, place := range []int{absent, onPaper + 1} {
		d.Offer(encode(1, []record.KeptOut{noticeOf(place)}))
		h.runOut()
	}
	first := replica.Entry{Data: entries[0]}
	d.Apply(first, d.Judge(first))
	if h.runOut(); len(entries) != 2 {
		t.Errorf("it proposed %d entries", len(entries))
	}
}

package voter

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"referendum/federation"
	"referendum/internal/timing"
	"referendum/protocol"
)

// An openConn is a connection on which an enquiry was answered, and no join has gone yet.
type openConn struct {
	Conn
	to    federation.ReplicaID
	reach time.Duration // from its dial to its briefing: three round trips

	unanswered atomic.Bool   // a renewal has had no briefing
	spoken     chan struct{} // closed once next is set
	next       event         // what came after the briefings
	passed     bool          // Receive has returned next
}

// keepOpen reads from conn, so that its end is known before a join is trusted to it.
func keepOpen(m *federation.Manifest, conn Conn, to federation.ReplicaID, reach time.Duration) *openConn {
	l := &openConn{Conn: conn, to: to, reach: reach, spoken: make(chan struct{})}
	go func() {
		defer close(l.spoken)
		for {
			l.next.frame, l.next.err = receive(m, conn)
			if kind, _ := protocol.Split(l.next.frame); kind != protocol.KindBriefing {
				return
			}
			l.unanswered.Store(false)
		}
	}()
	return l
}

// ended reports whether the line is known to be of no use. A nil line has ended.
func (l *openConn) ended() bool {
	if l == nil {
		return true
	}
	select {
	case <-l.spoken:
		return true
	default:
		return false
	}
}

func (l *openConn) close() {
	if l != nil {
		_ = l.Close() // nothing more is wanted from it
	}
}

// renew repeats the enquiry, and reports false if the line has ended or left the last one unanswered.
func (l *openConn) renew(enquiry []byte) bool {
	return !l.ended() && !l.unanswered.Swap(true) && l.Send(enquiry) == nil
}

func (l *openConn) Receive() ([]byte, error) {
	if l.passed {
		return l.Conn.Receive()
	}
	<-l.spoken
	l.passed = true
	return l.next.frame, l.next.err
}

// A headStart is a Transport whose first dial to one replica finds its connection open.
type headStart struct {
	Transport
	line atomic.Pointer[openConn]
}

func (h *headStart) Dial(ctx context.Context, to federation.ReplicaID, first []byte) (Conn, error) {
	line := h.line.Load()
	if line == nil || line.to != to || !h.line.CompareAndSwap(line, nil) {
		return h.Transport.Dial(ctx, to, first)
	}
	if line.Send(first) != nil {
		line.close()
		return h.Transport.Dial(ctx, to, first)
	}
	return line, nil
}

// followEnquiry begins the search with what an enquiry has shown, if there was one.
func (s *Session) followEnquiry() {
	switch c, d := &s.config, &s.dialer; {
	case d.held:
	case c.open != nil && s.out.links == 0 && (s.place.sheet.At.IsZero() || !c.open.ended()):
		s.joinOnOpenLine()
	case !s.place.sheet.At.IsZero():
		d.steer(&s.place.sheet)
	case c.droppedAgo > 0 && s.now < d.slackEnds:
		d.resume(s.now, c.droppedAgo, s.firstFrame)
	case c.lost != nil && d.office.Large && d.replicas[d.next] == c.lost.to:
		d.next = d.after(d.next) // that door is dead or full
	}
}

// joinOnOpenLine makes the line of the enquiry the session's first. It may
// have died unnoticed, so the next replica is dialled beside it as soon as its answer is late.
func (s *Session) joinOnOpenLine() {
	open, d := s.config.open, &s.dialer
	roundTrip := open.reach / 3
	d.next = slices.Index(d.replicas, open.to)
	d.dial(s.now, s.joinFrame)
	d.dialAt = s.now + roundTrip*3/2 + timing.Tick
	// Its handshakes count as done, so that the session reckons its round trip as it does any other's.
	d.calls[0].dialled, d.calls[0].deadline = s.now-2*roundTrip, s.now+open.reach+timing.Silence(0)
}

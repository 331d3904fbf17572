package server

import (
	"time"

	"referendum/internal/server/admission"
	"referendum/internal/timing"
	"referendum/internal/transport"
	"referendum/protocol"
	"referendum/sig"
)

// A checker is a node with a log of its own, which an added door lacks.
type checker interface {
	Check(credential sig.PublicKey, reply func(frames [][]byte))
}

// answerCheck sends a second device what the office has signed about its credential. The connection counts
// as an enquirer's throughout, so checks take no voter's seat. It sends nothing if it cannot answer.
func (s *server) answerCheck(socket *transport.WebSocket, c *admission.Client, body []byte) {
	t := s.turns
	check, err := protocol.ParseCheck(body)
	if err != nil || !check.Signed(t.manifest) {
		return
	}
	answer := make(chan [][]byte, 1)
	t.voterInbox.add(t, event{ask: func(n node) {
		if replica, ok := n.(checker); ok {
			replica.Check(check.Credential, func(frames [][]byte) { answer <- frames })
		} else {
			answer <- nil
		}
	}})
	select {
	case frames := <-answer:
		t.tellAmendments(socket)
		size := 0
		for _, frame := range frames {
			if size += len(frame); socket.Send(frame) != nil {
				return
			}
		}
		if size == 0 {
			return
		}
		// Hanging up would drop what the kernel has yet to take. So the device does that, and
		// has the time that a thin line needs for the answers of all replicas, and more to spare.
		need := time.Duration(len(t.manifest.Offices[t.self.Office].Replicas)*size) * time.Second / timing.ThinnestLine
		_ = c.SetReadDeadline(time.Now().Add(need + timing.DialLimit)) // the read meets the same error
		_, _ = socket.Receive()                                        // the connection ends whatever comes
	case <-time.After(timing.LeaderWait):
	case <-t.stopped:
	}
}

package server

import (
	"time"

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
func (s *server) answerCheck(socket *transport.WebSocket, body []byte) {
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
		for _, frame := range frames {
			if socket.Send(frame) != nil {
				return
			}
		}
	case <-time.After(timing.LeaderWait):
	case <-t.stopped:
	}
}

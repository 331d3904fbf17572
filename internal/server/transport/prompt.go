package transport

import "net"

// A Prompt connection has a way to write that never waits for the other end.
// A [DialFunc] that wraps its connections should return one, or else each write
// of a leg takes a goroutine.
type Prompt interface {
	net.Conn
	// Post sends p, which it does not keep. After a failure it sends nothing,
	// and Read reports the failure.
	Post(p []byte)
}

// Promptly returns conn as a Prompt, for a wrapper to build on. What the kernel
// does not take at once waits as a leg's frames do, within the same limits, and
// is still sent after Close. What is given to Write leaves with the next Post, Read
// or Close.
func Promptly(conn net.Conn) Prompt { return promptSocket{newSocket(conn, maxVoterBacklog)} }

type promptSocket struct{ *socket }

func (s promptSocket) Post(p []byte) {
	if _, err := s.Write(p); err != nil {
		s.abort()
	}
	s.push()
}

// tryWrite returns how much of p was sent without waiting.
func (s *socket) tryWrite(p []byte) int {
	if prompt, ok := s.Conn.(Prompt); ok {
		prompt.Post(p)
		return len(p)
	}
	return s.direct.tryWrite(p)
}

package server

import (
	"time"

	"referendum/internal/timing"
	"referendum/internal/transport"
	"referendum/protocol"
)

const (
	// firstBeat is how soon a join that is held back gets a beat. Its voter would soon dial another door.
	firstBeat = 100 * time.Millisecond
	// longestHold ends that wait before the voter would, who gets no confirmation meanwhile.
	longestHold = timing.Unconfirmed - timing.ConfirmEvery - waitBeat
	// waitBeat is the time between the later beats. At the usual pace, those of a crowd would fill the link that it waits for.
	waitBeat = timing.MostSilence - timing.LeastBeat
)

// awaitSeat counts a voter who joins as in hand, once the gate's window has room. Joins wait
// in order, and ahead of the lobby. It reports false if there is no room within longestHold.
func (s *server) awaitSeat(socket *transport.WebSocket, c *client, frame []byte) (waited time.Duration, seated bool) {
	if s.gate != nil {
		s.gate.Stir()
	}
	_, body := protocol.Split(frame)
	join, _ := protocol.ParseJoin(body) // the door refuses one that is not sound
	s.noteCredential(c, join.Credential)
	t, voters := s.turns, s.limits.voters
	full := func() bool { return voters.open.Load() >= int64(s.window()) }
	if len(s.firstForSeat) == 0 && !full() {
		return 0, c.hold(voters)
	}
	c.touch()
	came, failed, done := t.Now(), make(chan struct{}), make(chan struct{})
	defer close(done)
	go func() {
		if !s.keepWaiting(socket, came, done) {
			close(failed)
		}
	}()
	select {
	case s.firstForSeat <- struct{}{}:
		defer func() { <-s.firstForSeat }()
	case <-failed:
		return 0, false
	}
	for full() {
		if t.Now()-came > heldUp {
			t.trouble.note(t.Now())
		}
		select {
		case <-time.After(usherPause):
		case <-failed:
			return 0, false
		}
	}
	return t.Now() - came, c.hold(voters)
}

// keepWaiting sends beats until a wait is done.
// It reports false if the voter has gone, or waited too long.
func (s *server) keepWaiting(socket *transport.WebSocket, came time.Duration, done <-chan struct{}) bool {
	t := s.turns
	for pause := firstBeat; ; pause = waitBeat {
		select {
		case <-done:
			return true
		case <-time.After(pause):
		}
		if t.Now()-came > longestHold || socket.Send(protocol.Frame(protocol.KindWait, nil)) != nil {
			return false
		}
	}
}

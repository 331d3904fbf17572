package admission

import (
	"time"

	"referendum/internal/server/admission/gate"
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

// AwaitSeat counts a voter who joins as in hand, once the gate's window has room. Joins wait
// in order, and ahead of the lobby. It reports false if there is no room within longestHold.
func (a *Control) AwaitSeat(socket *transport.WebSocket, c *Client) (waited time.Duration, seated bool) {
	if a.Gate != nil {
		a.Gate.Stir()
	}
	voters := a.Limits.Voters
	full := func() bool { return voters.Open.Load() >= int64(a.Window()) }
	if len(a.firstForSeat) == 0 && !full() {
		return 0, a.seat(c)
	}
	c.Touch()
	came, failed, done := a.Now(), make(chan struct{}), make(chan struct{})
	defer close(done)
	go func() {
		if !a.keepWaiting(socket, came, done) {
			close(failed)
		}
	}()
	select {
	case a.firstForSeat <- struct{}{}:
		defer func() { <-a.firstForSeat }()
	case <-failed:
		return 0, false
	}
	for full() {
		if a.Now()-came > timing.LeastBeat {
			a.TurnedAway()
		}
		select {
		case <-time.After(usherPause):
		case <-failed:
			return 0, false
		}
	}
	return a.Now() - came, a.seat(c)
}

func (a *Control) seat(c *Client) bool {
	seated := c.Hold(a.Limits.Voters)
	c.seatedAt, c.loadMet = a.Now(), a.Limits.load()
	return seated
}

// Left tells the gate what became of a voter who had a seat.
func (a *Control) Left(socket *transport.WebSocket, c *Client) {
	if a.Gate != nil {
		a.Gate.Left(gate.Visit{Load: c.loadMet, Stay: a.Now() - c.seatedAt, Served: socket.Served(), Told: socket.Told()})
	}
}

// keepWaiting sends beats until a wait is done.
// It reports false if the voter has gone, or waited too long.
func (a *Control) keepWaiting(socket *transport.WebSocket, came time.Duration, done <-chan struct{}) bool {
	for pause := firstBeat; ; pause = waitBeat {
		select {
		case <-done:
			return true
		case <-time.After(pause):
		}
		if a.Now()-came > longestHold || socket.Send(protocol.Frame(protocol.KindWait, nil)) != nil {
			return false
		}
	}
}

package crowd

import (
	"math/rand/v2"
	"sync"
	"time"

	"referendum/voter"
)

// retransmission is how late a frame comes, besides one round trip.
const retransmission = 300 * time.Millisecond

// A mishaps draws which of a voter's frames come late.
type mishaps struct {
	chance float64
	delay  time.Duration

	mu     sync.Mutex
	random *rand.Rand
}

// next returns how late the next frame is.
func (m *mishaps) next() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.random.Float64() < m.chance {
		return m.delay
	}
	return 0
}

// A lossyConn has some frames come late, and so all that are behind them.
type lossyConn struct {
	voter.Conn
	line    *line
	mishaps *mishaps
}

func (c lossyConn) Send(frame []byte) error {
	c.line.stall(c.mishaps.next())
	return c.Conn.Send(frame)
}

func (c lossyConn) Receive() ([]byte, error) {
	frame, err := c.Conn.Receive()
	if err == nil {
		c.line.idle(c.mishaps.next())
	}
	return frame, err
}

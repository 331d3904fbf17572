package web

import (
	"net"
	"time"

	"referendum/internal/timing"
	"referendum/internal/transport"
)

// A full port closes a connection that has carried under leastRate bytes a second, over lagAfter of a request.
// That is half of the thinnest line.
const (
	leastRate = timing.ThinnestLine / 2
	lagAfter  = 10 * time.Second
)

// A request is a connection in use, as it was last looked at.
type request struct {
	net.Conn
	since   time.Time
	carried uint64
}

func beginRequest(conn net.Conn, now time.Time) *request {
	return &request{conn, now, transport.Carried(conn)}
}

// takeLaggard gives up the place of a connection that hardly reads its answer, and returns it, or nil.
func (p *port) takeLaggard(now time.Time) net.Conn {
	for e := p.active.Front(); e != nil; e = p.active.Front() {
		last := e.Value.(*request)
		span := now.Sub(last.since)
		if span < lagAfter {
			break
		}
		next := beginRequest(last.Conn, now)
		if float64(next.carried) < float64(last.carried)+leastRate*span.Seconds() {
			p.active.Remove(e)
			delete(p.open, last.Conn)
			return last.Conn
		}
		e.Value = next
		p.active.MoveToBack(e)
	}
	return nil
}

package crowd

import (
	"io"
	"testing"
	"testing/synctest"
	"time"
)

// An echo sends every frame straight back, and ends once it is closed.
type echo chan []byte

func (e echo) Send(frame []byte) error { e <- frame; return nil }

func (e echo) Close() error { close(e); return nil }

func (e echo) Receive() ([]byte, error) {
	if frame, open := <-e; open {
		return frame, nil
	}
	return nil, io.EOF
}

func TestEveryExchangeTakesOneRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 200 * time.Millisecond
		conn, began := newDistantConn(make(echo, 3), roundTrip/2), time.Now()
		defer time.Sleep(roundTrip)
		defer conn.Close()
		for _, frame := range []string{"a", "b", "c"} {
			if err := conn.Send([]byte(frame)); err != nil {
				t.Fatal(err)
			}
		}
		for _, want := range []string{"a", "b", "c"} {
			if frame, err := conn.Receive(); err != nil || string(frame) != want || time.Since(began) != roundTrip {
				t.Errorf("got %q, %v after %v", frame, err, time.Since(began))
			}
		}
	})
}

// A recorder only takes frames.
type recorder struct {
	echo
	sent []string
}

func (r *recorder) Send(frame []byte) error { r.sent = append(r.sent, string(frame)); return nil }

func TestWhatIsSentBeforeACloseStillArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &recorder{echo: make(echo)}
		conn := newDistantConn(server, time.Second)
		if conn.Send([]byte("vector")) != nil || conn.Close() != nil {
			t.Fatal("sending or closing failed")
		}
		if <-server.echo; len(server.sent) != 1 {
			t.Errorf("the server had %q when the connection closed", server.sent)
		}
	})
}

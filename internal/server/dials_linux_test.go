package server

import (
	"net"
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/protocol"
)

// A filter can end a dial at once, and the door then sees neither a wait nor a lost packet.
func TestADialThatEndsAtOnceHasFailed(t *testing.T) {
	t.Parallel()
	r := newCluster(t).start(0, 64)
	failed := func() (at time.Duration) {
		r.turn(func() { at = r.host.FailedDial() })
		return at
	}
	if r.dial(); failed() != 0 {
		t.Fatal("a dial that has joined counts as failed")
	}
	conn := must.Get(net.Dial("tcp", r.replica.Address))
	must.Get(conn.Write([]byte{22}))
	must.Do(conn.Close())
	eventually(t, "the dial counts as failed", func() bool { return failed() != 0 })
}

func TestAVoterMayBeBehindAProxyOnceTwoHaveFinishedFromHerAddress(t *testing.T) {
	t.Parallel()
	r := newCluster(t).start(0, 64)
	for _, want := range []bool{false, false, true} {
		socket, _ := r.dial()
		r.turn(func() {
			if got := r.openings[len(r.openings)-1].Proxied; got != want {
				t.Errorf("voter %d may be behind a proxy: %t", len(r.openings), got)
			}
		})
		must.Do(socket.Send(protocol.Frame(protocol.KindLodged, nil))) // the node repeats it, and so has served her
		must.Get(socket.Receive())
		socket.QueueClose()
		must.Do(socket.Flush())
		for await(t, r.events) != "disconnected" {
		}
	}
}

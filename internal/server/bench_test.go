package server

import (
	"context"
	"flag"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/transport"
)

var serverProfile = flag.String("serverprofile", "", "write the CPU profile of a benchmark's server to this file")

// BenchmarkConnection reports the server's CPU time for one voter's connection with
// three exchanges of the usual sizes, and no work on their content. The rate
// matters, because a process that has gone to sleep is costly to wake.
func BenchmarkConnection(b *testing.B) {
	for _, perSecond := range []int{50, 1000} {
		b.Run(fmt.Sprint(perSecond, "_a_second"), func(b *testing.B) {
			c, id := newCluster(b), federation.ReplicaID{}
			server := c.spawn(id, orders{Parrot: true, CPUProfile: *serverProfile})
			var voters sync.WaitGroup
			began := time.Now()
			for i := 0; b.Loop(); i++ {
				time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / time.Duration(perSecond))))
				voters.Go(func() { playVoter(b, c.Manifest.Replica(id)) })
			}
			voters.Wait()
			spent := server.terminate()
			b.ReportMetric(float64(spent.Microseconds())/float64(b.N), "server-µs/op")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// distant is a connection on which every write waits, as if for the network.
type distant struct{ net.Conn }

func (c distant) Write(p []byte) (int, error) {
	time.Sleep(47300 * time.Microsecond)
	return c.Conn.Write(p)
}

func playVoter(b *testing.B, replica federation.Replica) {
	socket, err := transport.Dial(b.Context(), func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return distant{conn}, err
	}, replica, nil)
	if err != nil {
		b.Error(err)
		return
	}
	defer socket.Close()
	for _, frame := range [][]byte{make([]byte, 2000), make([]byte, 3000), []byte("hang up"), nil} {
		if _, err := socket.Receive(); err != nil {
			b.Error(err)
			return
		}
		if frame != nil {
			_ = socket.Send(frame)
		}
	}
}

package server

import (
	"context"
	"crypto/tls"
	"io"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/server/admission"
	"referendum/internal/transport"
	"referendum/protocol"
)

// BenchmarkFlood offers a replica three times the voters' connections that it
// takes on one core, 1,000 a second. Each that gets in stays, and sends a largest
// frame but for its last byte, which is the most memory that it can take up.
func BenchmarkFlood(b *testing.B) {
	const connections = admission.ConnectionsPerCore
	for b.Loop() {
		c, id := newCluster(b), federation.ReplicaID{}
		server := c.spawn(id, orders{Parrot: true, Connections: connections, CPUProfile: *serverProfile})
		limit, size := must.Get(admission.NewLimits(connections, 1, transport.OpenFileLimit(), true)).Voters.Limit, maxFrame(&c.Manifest.Offices[0])
		ctx, leave := context.WithCancel(b.Context())
		var mu sync.Mutex
		var refusals []time.Duration
		var clients sync.WaitGroup
		began := time.Now()
		for i := range 3 * limit {
			due := began.Add(time.Duration(i) * time.Millisecond)
			time.Sleep(time.Until(due))
			clients.Go(func() {
				if !squat(ctx, b, c.Manifest.Replica(id), size) {
					mu.Lock()
					defer mu.Unlock()
					refusals = append(refusals, time.Since(due))
				}
			})
		}
		clients.Wait()
		leave()
		eventually(b, "a voter gets in again", func() bool { return squat(b.Context(), b, c.Manifest.Replica(id), 1) })
		server.terminate()

		slices.Sort(refusals)
		b.ReportMetric(float64(len(refusals)), "refused")
		b.ReportMetric(float64(refusals[len(refusals)*99/100].Microseconds())/1000, "refusal-p99-ms")
		b.ReportMetric(float64(server.command.ProcessState.SysUsage().(*syscall.Rusage).Maxrss)/1024, "peak-MB")
	}
}

// squat reports whether it got in. If so, it stays until ctx ends.
func squat(ctx context.Context, b *testing.B, replica federation.Replica, size int) bool {
	conn, err := (&tls.Dialer{Config: transport.ClientTLS(replica.Key)}).DialContext(ctx, "tcp", replica.Address)
	if err != nil {
		b.Error(err)
		return false
	}
	var source io.Reader = conn
	if early, _, _ := (ws.Dialer{}).Upgrade(conn, &url.URL{Host: replica.Address, Path: protocol.Path}); early != nil {
		source = early
	}
	if first, _ := ws.ReadHeader(source); first.Length != int64(len(greeting)) { // not the parrot's greeting
		_ = conn.Close()
		return false
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	frame := ws.MustCompileFrame(ws.MaskFrame(ws.NewBinaryFrame(make([]byte, size))))
	if _, err := conn.Write(frame[:len(frame)-1]); err != nil {
		b.Error(err)
	}
	return true
}

// BenchmarkEchoUnderHandshakes reports how long a voter who is already in waits
// for an answer, while 1,000 clients shake hands as fast as the replica lets them.
func BenchmarkEchoUnderHandshakes(b *testing.B) {
	c, id := newCluster(b), federation.ReplicaID{}
	server, replica := c.spawn(id, orders{Parrot: true, CPUProfile: *serverProfile}), c.Manifest.Replica(id)
	socket := must.Get(transport.Dial(b.Context(), nil, replica, nil))
	must.Get(socket.Receive())
	ctx, leave := context.WithCancel(b.Context())
	var clients sync.WaitGroup
	var handshakes atomic.Int64
	for range 1000 {
		clients.Go(func() {
			for ctx.Err() == nil {
				if socket, err := transport.Dial(ctx, nil, replica, nil); err == nil {
					handshakes.Add(1)
					_ = socket.Close()
				}
			}
		})
	}
	for b.Loop() {
		_ = socket.Send([]byte("echo"))
		must.Get(socket.Receive())
	}
	b.ReportMetric(float64(handshakes.Load())/b.Elapsed().Seconds(), "handshakes/s")
	leave()
	clients.Wait()
	server.terminate()
}

package server

import (
	"crypto/tls"
	"io"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"referendum/federation"
	"referendum/internal/transport"
	"referendum/protocol"
)

// BenchmarkSaturated has 1,000 browsers come again and again, each for four frames
// each way and no work on their content. With GOMAXPROCS=1 in the environment and
// -cpu 4, the server has one core, and they keep it busy.
func BenchmarkSaturated(b *testing.B) {
	c, id := newCluster(b), federation.ReplicaID{}
	server := c.spawn(id, orders{Parrot: true, CPUProfile: *serverProfile})
	var browsers sync.WaitGroup
	var served atomic.Int64
	turns := make(chan bool)
	for range 1000 {
		browsers.Go(func() {
			for range turns {
				if browse(c.Manifest.Replica(id)) == nil {
					served.Add(1)
				}
			}
		})
	}
	for b.Loop() {
		turns <- true
	}
	close(turns)
	browsers.Wait()
	b.ReportMetric(float64(server.terminate().Microseconds())/float64(served.Load()), "server-µs/op")
	b.ReportMetric(float64(int64(b.N)-served.Load()), "failed")
}

func browse(replica federation.Replica) error {
	config := transport.ClientTLS(replica.Key)
	config.CurvePreferences = []tls.CurveID{tls.X25519MLKEM768}
	conn, err := tls.Dial("tcp", replica.Address, config)
	if err != nil {
		return err
	}
	defer conn.NetConn().Close()
	early, _, err := ws.Dialer{}.Upgrade(conn, &url.URL{Host: replica.Address, Path: protocol.Path})
	socket := struct {
		io.Reader
		io.Writer
	}{conn, conn}
	if early != nil {
		socket.Reader = early
	}
	for _, size := range []int{300, 300, 5000} {
		if err == nil {
			_, err = wsutil.ReadServerBinary(socket)
		}
		time.Sleep(20 * time.Millisecond)
		_, _ = conn.Write(ws.MustCompileFrame(ws.MaskFrame(ws.NewBinaryFrame(make([]byte, size))))) // the next read fails too
	}
	if err == nil {
		_, err = wsutil.ReadServerBinary(socket)
	}
	_, _ = conn.Write(ws.MustCompileFrame(ws.MaskFrame(ws.NewCloseFrame(nil)))) // the server may have gone
	return err
}

package remote

import (
	"crypto/tls"
	"io"
	"net"
	"net/http/httptrace"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/timing"
	"referendum/internal/transport"
)

func TestAnUploadIsEndedOnlyOnceItStandsStill(t *testing.T) {
	t.Parallel()
	port := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer port.Close()
	conn := must.Get(net.Dial("tcp", port.Addr().String()))
	defer conn.Close()
	replica := must.Get(port.Accept())
	defer replica.Close()
	go func() { _, _ = io.Copy(io.Discard, replica) }()

	synctest.Test(t, func(t *testing.T) {
		var ended atomic.Bool
		dog := new(line).watch(0, func() { ended.Store(true) })
		defer dog.stop()
		dog.gotConn(httptrace.GotConnInfo{Conn: tls.Client(conn, nil)})
		for range 3 * silence / time.Second {
			goal := transport.Carried(conn) + uint64(must.Get(conn.Write(make([]byte, timing.ThinnestLine))))
			for transport.Carried(conn) < goal {
				synctest.Wait() // the kernel keeps real time
			}
			time.Sleep(time.Second)
		}
		if ended.Load() {
			t.Fatal("it was ended while its bytes were leaving")
		}
		if time.Sleep(silence + 2*lookEvery); !ended.Load() {
			t.Error("it was not ended after a silence")
		}
	})
}

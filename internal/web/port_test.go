package web

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"referendum/internal/base/must"
)

const fewConnections = 8

// A tally is a listener that counts its open connections.
type tally struct {
	net.Listener
	open atomic.Int64
}

type talliedConn struct {
	net.Conn
	of     *tally
	closed atomic.Bool
}

func (l *tally) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	l.open.Add(1)
	return &talliedConn{Conn: conn, of: l}, err
}

func (c *talliedConn) Close() error {
	if !c.closed.Swap(true) {
		c.of.open.Add(-1)
	}
	return c.Conn.Close()
}

// serveFew returns a function with which a new browser fetches a path, and keeps its connection.
func serveFew(t *testing.T, encrypted bool, handler http.HandlerFunc) (_ *tally, visit func(path string) error) {
	lender := httptest.NewUnstartedServer(nil) // of a certificate, and of a client that trusts it
	lender.EnableHTTP2 = true
	lender.StartTLS()
	t.Cleanup(lender.Close)
	scheme, config := "https://", lender.TLS
	if !encrypted {
		scheme, config = "http://", nil
	}
	listener, served := &tally{Listener: must.Get(net.Listen("tcp", "127.0.0.1:0"))}, make(chan error)
	go func() { served <- serve(t.Context(), listener, handler, config, fewConnections) }()
	t.Cleanup(func() { must.Do(<-served) })
	return listener, func(path string) error {
		browser := http.Client{Transport: lender.Client().Transport.(*http.Transport).Clone(), Timeout: idleTimeout - time.Second}
		response, err := browser.Get(scheme + listener.Addr().String() + path)
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
}

// holding returns a handler that reports each request for /slow, and answers it once ctx has ended.
func holding(ctx context.Context, began chan<- struct{}) http.HandlerFunc {
	return func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/slow" {
			began <- struct{}{}
			<-ctx.Done()
		}
	}
}

func TestIdleConnectionsKeepNobodyOutAndNoRequestIsCutForThem(t *testing.T) {
	for _, encrypted := range []bool{true, false} {
		held, release := context.WithCancel(t.Context())
		began, slow := make(chan struct{}), make(chan error)
		listener, visit := serveFew(t, encrypted, holding(held, began))
		go func() { slow <- visit("/slow") }()
		<-began
		for i := range 5 * fewConnections {
			if err := visit("/"); err != nil || listener.open.Load() > fewConnections {
				t.Fatalf("visit %d: %v, with %d connections open", i, err, listener.open.Load())
			}
		}
		release()
		if err := <-slow; err != nil {
			t.Errorf("the oldest connection, which was in use: %v", err)
		}
	}
}

func TestNewcomerToABusyServerIsServedOnceRequestsEnd(t *testing.T) {
	held, release := context.WithCancel(t.Context())
	began, ended := make(chan struct{}), make(chan error)
	listener, visit := serveFew(t, true, holding(held, began))
	for range fewConnections - 1 {
		go func() { ended <- visit("/slow") }()
		<-began
	}
	go func() { ended <- visit("/") }()
	for listener.open.Load() < fewConnections {
		time.Sleep(time.Millisecond)
	}
	release()
	for range fewConnections {
		if err := <-ended; err != nil {
			t.Error(err)
		}
	}
}

func TestThoseWhoDoNotReadTheirAnswersGiveWayToNewcomers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, began := newPort(nil, fewConnections), time.Now()
		var laggards []net.Conn
		for !p.isBusy() {
			conn := new(net.TCPConn)
			p.admit(conn)
			p.noteState(conn, http.StateActive)
			laggards = append(laggards, conn)
		}
		if gone := p.admit(new(net.TCPConn)); gone != laggards[0] || time.Since(began) != 10*time.Second {
			t.Errorf("a newcomer waited %v, and the first of them went: %t", time.Since(began), gone == laggards[0])
		}
	})
}

// A crampedListener is that of a process with files for only a few connections.
type crampedListener struct{ *tally }

func (l crampedListener) Accept() (net.Conn, error) {
	if l.open.Load() >= fewConnections {
		return nil, syscall.EMFILE
	}
	return l.tally.Accept()
}

func TestIdleConnectionsMakeRoomWhenTheFilesRunOut(t *testing.T) {
	listener := crampedListener{&tally{Listener: must.Get(net.Listen("tcp", "127.0.0.1:0"))}}
	go func() { must.Do(serve(t.Context(), listener, http.NotFoundHandler(), nil, 100*fewConnections)) }()
	for i := range 3 * fewConnections {
		browser := http.Client{Transport: new(http.Transport), Timeout: idleTimeout - time.Second}
		response, err := browser.Get("http://" + listener.Addr().String())
		if err != nil {
			t.Fatalf("visit %d: %v", i, err)
		}
		must.Get(io.ReadAll(response.Body)) // so that the connection stays open
		response.Body.Close()
	}
}

func TestAConnectionThatHasYetToAskOutlastsThoseThatWereServed(t *testing.T) {
	p, slow := newPort(nil, fewConnections), new(net.TCPConn)
	p.admit(slow)
	for range 5 * fewConnections {
		quick := new(net.TCPConn)
		if p.admit(quick) == slow {
			t.Fatal("it was closed before its first request")
		}
		p.noteState(quick, http.StateIdle)
	}
	for range 5 * fewConnections {
		p.admit(new(net.TCPConn))
	}
	if p.served.Len() == 0 || len(p.open) != fewConnections {
		t.Errorf("silent connections have left %d served ones, of %d", p.served.Len(), len(p.open))
	}
}

package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"referendum/api"
	"referendum/internal/server/ohttp"
	"referendum/internal/server/transport"
)

const (
	// requestTimeout bounds the reading of a request, and the writing of an
	// answer whose handler sets no deadline of its own.
	requestTimeout = 30 * time.Second
	// drainTimeout is how long requests get to finish when the replica stops.
	drainTimeout = time.Second
)

// A web serves HTTP on the connections that the accept loop hands it. To
// net/http it is the listener.
type web struct {
	server *http.Server
	quota  *quota
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func (s *server) routes(publicAPI http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle(api.Prefix, publicAPI)
	mux.HandleFunc("POST "+ohttp.RelayPath+"{office}", s.relayQuery)
	mux.HandleFunc("OPTIONS "+ohttp.RelayPath+"{office}", allowQueries)
	mux.HandleFunc("GET /healthz", s.health)
	mux.Handle("GET /metrics", &metrics{server: s})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// The API has a mux of its own, and matching a path twice would add up to 5% to a request.
		if path := r.URL.Path; strings.HasPrefix(path, api.Prefix) && !strings.HasPrefix(path, ohttp.RelayPath) {
			publicAPI.ServeHTTP(w, r)
		} else {
			mux.ServeHTTP(w, r)
		}
	})
}

func newWeb(handler http.Handler, quota *quota, log *slog.Logger) *web {
	w := &web{quota: quota, conns: make(chan net.Conn), closed: make(chan struct{})}
	w.server = &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: transport.GreetingTimeout,
		ReadTimeout:       requestTimeout,
		WriteTimeout:      requestTimeout,
		IdleTimeout:       transport.HTTPIdleTimeout,
		MaxHeaderBytes:    transport.MaxRequestHead,
		ErrorLog:          slog.NewLogLogger(log.Handler(), slog.LevelError),
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				quota.release()
			}
		},
	}
	return w
}

func (w *web) serve(conn net.Conn) {
	select {
	case w.conns <- conn:
	case <-w.closed:
		w.quota.release()
		_ = conn.Close()
	}
}

func (w *web) Accept() (net.Conn, error) {
	select {
	case conn := <-w.conns:
		return conn, nil
	case <-w.closed:
		return nil, net.ErrClosed
	}
}

func (w *web) Addr() net.Addr { return &net.TCPAddr{} }

func (w *web) Close() error {
	w.once.Do(func() { close(w.closed) })
	return nil
}

func (w *web) stop() {
	ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	if err := w.server.Shutdown(ctx); errors.Is(err, context.DeadlineExceeded) {
		_ = w.server.Close() // it reports only on the listener
	}
	_ = w.Close()
}

func setRetryAfter(header http.Header) {
	header.Set("Retry-After", strconv.Itoa(int(retryAfter.Seconds())))
}

// refuseHTTP answers a connection for which there is no room, and closes it.
func refuseHTTP(conn net.Conn) {
	answer := http.Response{StatusCode: http.StatusServiceUnavailable, ProtoMajor: 1, ProtoMinor: 1, Close: true, Header: http.Header{}}
	setRetryAfter(answer.Header)
	allowOrigin(answer.Header)
	// The answer is far smaller than a socket's buffer, so this does not wait.
	_ = answer.Write(conn)
	_ = conn.Close()
}

// health answers 200 if the replica can serve voters now, and else 503 and why not.
func (s *server) health(w http.ResponseWriter, _ *http.Request) {
	status, running := s.status()
	w.Header().Set("Cache-Control", "no-store")
	switch {
	case !running:
		http.Error(w, "stopping", http.StatusServiceUnavailable)
	case !status.Ready:
		http.Error(w, fmt.Sprintf("not ready: %s", status.Waiting), http.StatusServiceUnavailable)
	case status.Leader < 0:
		http.Error(w, "no leader", http.StatusServiceUnavailable)
	default:
		_, _ = io.WriteString(w, "ok\n") // the client may have gone
	}
}

func (s *server) status() (status api.Status, running bool) {
	running = s.turns.take(func(n node) { status = n.Status() })
	return status, running
}

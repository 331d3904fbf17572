// Package web serves the results pages and the monitor. Both are read-only HTML
// that loads nothing from elsewhere, and can be read without its one script.
// Their links are relative, so they can be mounted under any path with
// http.StripPrefix.
package web

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"regexp"
	"time"

	"referendum/internal/transport"
)

// The limits of Serve.
const (
	maxHeaderBytes = 16 << 10
	readTimeout    = 10 * time.Second
	writeTimeout   = 90 * time.Second
	idleTimeout    = 15 * time.Second

	// These bound what one HTTP/2 connection can make the server hold. The voting page has fewer files than maxStreams.
	maxStreams    = 32
	maxFrameBytes = 16 << 10
	maxBodyBuffer = 64 << 10
)

// Serve answers plain HTTP requests until ctx ends, and then returns nil.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	return serve(ctx, listener, handler, nil, connectionLimit())
}

// ServeTLS is Serve for HTTPS. It offers HTTP/2, over which a page's files all come in one round trip.
// It asks for the certificate at each handshake, so that one can be renewed.
func ServeTLS(ctx context.Context, listener net.Listener, handler http.Handler, certificate func() *tls.Certificate) error {
	config := &tls.Config{
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return certificate(), nil },
		NextProtos:     []string{"h2", "http/1.1"},
	}
	return serve(ctx, listener, handler, config, connectionLimit())
}

// withoutAddresses keeps clients out of net/http's log. A line that names one tells of that
// client's own fault and is dropped, or of a panic and is passed on without the address.
type withoutAddresses struct{ io.Writer }

var address = regexp.MustCompile(`(\d+(\.\d+){3}|\[[[:xdigit:]:.]+(%[^\]]+)?\]):\d+`)

func (w withoutAddresses) Write(line []byte) (int, error) {
	if address.Match(line) && !bytes.Contains(line, []byte("panic")) {
		return len(line), nil
	}
	_, err := w.Writer.Write(address.ReplaceAll(line, []byte("a client")))
	return len(line), err
}

func newServer(handler http.Handler, errorLog io.Writer) *http.Server {
	return &http.Server{
		Handler: handler, MaxHeaderBytes: maxHeaderBytes, ErrorLog: log.New(withoutAddresses{errorLog}, "", log.LstdFlags),
		ReadTimeout: readTimeout, WriteTimeout: writeTimeout, IdleTimeout: idleTimeout,
		HTTP2: &http.HTTP2Config{MaxConcurrentStreams: maxStreams, MaxReadFrameSize: maxFrameBytes, MaxReceiveBufferPerConnection: maxBodyBuffer},
		// Otherwise net/http would answer "OPTIONS *" by itself, and await that request's body unseen.
		DisableGeneralOptionsHandler: true,
	}
}

// serve holds up to so many connections. They are plain if config is nil.
func serve(ctx context.Context, listener net.Listener, handler http.Handler, config *tls.Config, connections int) error {
	if socket, ok := listener.(*net.TCPListener); ok {
		transport.LimitSegments(socket)
	}
	listener, err := pace(listener)
	if err != nil {
		return err
	}
	port := newPort(listener, connections)
	streams := &streams{limit: fairStreams * connections}
	server := newServer(streams.counting(port.awaitingBodies(handler)), os.Stderr)
	server.ConnState, server.ConnContext = port.noteState, withVisitor
	listener = port
	if config != nil { // the server speaks HTTP/2 only on a connection that it can see to be TLS, so that goes outside
		listener = tls.NewListener(port, config)
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

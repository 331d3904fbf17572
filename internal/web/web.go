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

	"golang.org/x/net/netutil"
)

// The limits of Serve.
const (
	maxConnections = 4096
	maxHeaderBytes = 16 << 10
	readTimeout    = 10 * time.Second
	writeTimeout   = 90 * time.Second
	idleTimeout    = 15 * time.Second
)

// Serve answers plain HTTP requests until ctx ends, and then returns nil.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	return serve(ctx, netutil.LimitListener(listener, maxConnections), handler)
}

// ServeTLS is Serve for HTTPS. It offers HTTP/2, over which a page's files all come in one round trip.
func ServeTLS(ctx context.Context, listener net.Listener, handler http.Handler, certificate tls.Certificate) error {
	config := &tls.Config{Certificates: []tls.Certificate{certificate}, NextProtos: []string{"h2", "http/1.1"}}
	// The server speaks HTTP/2 only on a connection that it can see to be TLS, so the limit goes inside.
	return serve(ctx, tls.NewListener(netutil.LimitListener(listener, maxConnections), config), handler)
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
	}
}

func serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := newServer(handler, os.Stderr)
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

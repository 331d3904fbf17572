// Package web serves the results pages and the monitor. Both are read-only HTML
// that loads nothing from elsewhere, and can be read without its one script.
// Their links are relative, so they can be mounted under any path with
// http.StripPrefix.
package web

import (
	"context"
	"errors"
	"net"
	"net/http"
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
	server := &http.Server{
		Handler: handler, MaxHeaderBytes: maxHeaderBytes,
		ReadTimeout: readTimeout, WriteTimeout: writeTimeout, IdleTimeout: idleTimeout,
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(netutil.LimitListener(listener, maxConnections)); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

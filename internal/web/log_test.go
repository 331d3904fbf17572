package web

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"referendum/internal/base/must"
)

func TestTheLogNamesNoClient(t *testing.T) {
	var logged strings.Builder
	server := newServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic("out of order") }), &logged)
	for _, encrypted := range []bool{true, false} {
		listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
		if encrypted {
			listener = tls.NewListener(listener, &tls.Config{})
		}
		go func() { _ = server.Serve(listener) }() // until the server is shut down
		conn := must.Get(net.Dial("tcp", listener.Addr().String()))
		must.Get(io.WriteString(conn, "GET / HTTP/1.1\r\nHost: page\r\n\r\n"))
		_, _ = io.ReadAll(conn) // only its end matters
		must.Do(conn.Close())
	}
	must.Do(server.Shutdown(t.Context()))
	if text := logged.String(); strings.Contains(text, "127.0.0.1") || !strings.Contains(text, "out of order") {
		t.Errorf("the log has:\n%s", text)
	}
}

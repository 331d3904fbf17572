package page

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"referendum/internal/base/must"
	"referendum/internal/web"
)

func TestServedOverHTTP2AndCompressed(t *testing.T) {
	lender := httptest.NewUnstartedServer(nil) // of a certificate, and of a client that trusts it
	lender.EnableHTTP2 = true
	lender.StartTLS()
	defer lender.Close()
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	ctx, stop := context.WithCancel(t.Context())
	site, served := must.Get(New(Config{Manifest: manifest})), make(chan error)
	go func() {
		served <- web.ServeTLS(ctx, listener, site, func() *tls.Certificate { return &lender.TLS.Certificates[0] })
	}()
	response, err := lender.Client().Get("https://" + listener.Addr().String() + site.pathOf("settings.js"))
	must.Do(err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK || response.ProtoMajor != 2 || !response.Uncompressed {
		t.Errorf("got %+v", response)
	}
	if stop(); <-served != nil {
		t.Error("the server did not end cleanly")
	}
}

//go:build linux

package page

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"flag"
	"net"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/web"
	"referendum/internal/web/visitors"
)

var arrivals = flag.Int("arrivals", 5000, "the new voters a second of BenchmarkArrivals")

// BenchmarkArrivals has new voters come for 10 s. Each makes a connection with TLS and HTTP/2, fetches
// every file that a browser needs before Cast, and stays connected.
func BenchmarkArrivals(b *testing.B) {
	const seconds = 10
	f, certificate := federationtest.New(lanvale()), ellipticCertificate()
	handler, listener := must.Get(New(Config{Manifest: f.Manifest})), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	go func() {
		must.Do(web.ServeTLS(b.Context(), listener, handler, func() *tls.Certificate { return &certificate }))
	}()
	url, paths := "https://"+listener.Addr().String(), handler.beforeCast("L3N0")
	visitors.Measure(b, visitors.Plan{
		URL: url, Certificate: certificate.Certificate[0], Pages: [][]string{paths}, Visitors: seconds * *arrivals, Over: seconds * time.Second, Rounds: 1,
	})
	b.ReportMetric(float64(len(paths)), "files")
}

// ellipticCertificate returns one for 127.0.0.1, with the kind of key that ACME clients make by default.
func ellipticCertificate() tls.Certificate {
	key := must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(time.Hour)}
	return tls.Certificate{Certificate: [][]byte{must.Get(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))}, PrivateKey: key}
}

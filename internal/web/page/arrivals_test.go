//go:build linux

package page

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"flag"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/web"
	"referendum/internal/web/nginxtest"
	"referendum/internal/web/visitors"
)

var arrivals = flag.Int("arrivals", 5000, "the new voters a second of BenchmarkArrivals")

// BenchmarkArrivals has new voters come for 10 s. Each makes a connection with TLS and HTTP/2, fetches
// every file that a browser needs before Cast, and stays connected.
func BenchmarkArrivals(b *testing.B) {
	const seconds = 10
	site, certificate := must.Get(New(Config{Manifest: federationtest.New(lanvale()).Manifest, InParts: *benchParts})), ellipticCertificate()
	paths := site.beforeCast("L3N0")
	for _, path := range paths {
		get(site, path, "br", "gzip") // its first visitor has a file compressed
	}
	plan := visitors.Plan{Certificate: certificate.Certificate[0], Pages: [][]string{paths}, Visitors: seconds * *arrivals, Over: seconds * time.Second, Rounds: 1}
	b.Run("own", func(b *testing.B) {
		visitors.Measure(b, plan, func() string {
			listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
			go func() {
				must.Do(web.ServeTLS(b.Context(), listener, site, func() *tls.Certificate { return &certificate }))
			}()
			return "https://" + listener.Addr().String()
		})
	})
	b.Run("nginx", func(b *testing.B) {
		dir, file := b.TempDir(), filepath.Join(b.TempDir(), "pem")
		must.Do(site.Write(dir))
		must.Do(os.WriteFile(file, slices.Concat(
			pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: plan.Certificate}),
			pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must.Get(x509.MarshalPKCS8PrivateKey(certificate.PrivateKey))})), 0o600))
		visitors.Measure(b, plan, func() string { return nginxtest.FilesWithTLS(b, dir, "page.conf", file) })
	})
}

// ellipticCertificate returns one for 127.0.0.1, with the kind of key that ACME clients make by default.
func ellipticCertificate() tls.Certificate {
	key := must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(time.Hour)}
	return tls.Certificate{Certificate: [][]byte{must.Get(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))}, PrivateKey: key}
}

package main

import (
	"bufio"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/officials/setup"
	"referendum/internal/web/page"
)

// renew writes a new certificate and its key into one file, and returns the settings of a browser that trusts no other.
func renew(file string) *tls.Config {
	browser := &tls.Config{ServerName: "vote.example", RootCAs: x509.NewCertPool()}
	key := must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{DNSNames: []string{browser.ServerName}, NotAfter: time.Now().Add(time.Hour)}
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: must.Get(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))})
	browser.RootCAs.AppendCertsFromPEM(text)
	must.Do(os.WriteFile(file, append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must.Get(x509.MarshalPKCS8PrivateKey(key))})...), 0o600))
	return browser
}

func TestSIGHUPRenewsThePagesCertificate(t *testing.T) {
	s, f := newShell(t), federationtest.New(federationtest.Flat(40))
	dir := must.Get(setup.Write(filepath.Join(s.dir, "replica"), setup.Contents{Manifest: f.Manifest, Secrets: f.Secrets[0][0], Roll: f.Rolls[0]}))
	file, address := filepath.Join(s.dir, "page.pem"), s.address("page")
	renew(file)
	server := s.command(t.Context(), "exec referendum page --cert page.pem --key page.pem --manifest "+dir.Path+"/manifest --listen "+address+" 2>&1")
	lines := bufio.NewScanner(must.Get(server.StdoutPipe()))
	awaitLine := func(text string) {
		for !strings.Contains(lines.Text(), text) {
			if !lines.Scan() {
				t.Fatalf("the server ended before it said %q: %v", text, server.Wait())
			}
		}
	}
	must.Do(server.Start())
	awaitLine("Serving at")
	browser := renew(file)
	must.Do(server.Process.Signal(syscall.SIGHUP))
	awaitLine("loaded the certificate")
	must.Do(must.Get(tls.Dial("tcp", address, browser)).Close())
	must.Do(server.Process.Signal(syscall.SIGTERM))
	if err := server.Wait(); err != nil {
		t.Errorf("the server ended with %v, want a clean stop", err)
	}
}

func TestPageCheckAndTheMonitorCompareAServedPage(t *testing.T) {
	t.Parallel()
	s, f := newShell(t), federationtest.New(federationtest.Flat(40))
	s.write("manifest", string(f.Manifest.Encode()))
	serve := func(inParts bool) *httptest.Server {
		server := httptest.NewServer(must.Get(page.New(page.Config{Manifest: f.Manifest, InParts: inParts})))
		t.Cleanup(server.Close)
		return server
	}
	honest, other, gone := serve(false), serve(true), serve(false)
	gone.Close()
	for _, c := range []struct {
		line, says string
		status     int
	}{
		{"page --check " + honest.URL, "is the true one", 0},
		{"page --check " + other.URL, "index.html", exitNo},
		{"page --no-whole-manifest --check " + other.URL, "is the true one", 0},
		{"page --check " + gone.URL, "did not come", exitNotKnown},
		{"monitor --page " + other.URL, "is not the true one", 0},
		{"page --check vote.example.org", "must look like https://", 1},
	} {
		if printed, status := s.try("referendum " + c.line); status != c.status || !strings.Contains(printed, c.says) {
			t.Errorf("%s ends with %d, and says:\n%s", c.line, status, printed)
		}
	}
}

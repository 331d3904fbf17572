package main

import (
	"bufio"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/officials/setup"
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
	page := s.command(t.Context(), "exec referendum page --cert page.pem --key page.pem --manifest "+dir.Path+"/manifest --listen "+address+" 2>&1")
	lines := bufio.NewScanner(must.Get(page.StdoutPipe()))
	awaitLine := func(text string) {
		for !strings.Contains(lines.Text(), text) {
			if !lines.Scan() {
				t.Fatalf("the server ended before it said %q: %v", text, page.Wait())
			}
		}
	}
	must.Do(page.Start())
	awaitLine("Serving at")
	browser := renew(file)
	must.Do(page.Process.Signal(syscall.SIGHUP))
	awaitLine("loaded the certificate")
	must.Do(must.Get(tls.Dial("tcp", address, browser)).Close())
	must.Do(page.Process.Signal(syscall.SIGTERM))
	if err := page.Wait(); err != nil {
		t.Errorf("the server ended with %v, want a clean stop", err)
	}
}

package server

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"
	"time"

	"referendum/internal/base/must"
)

type renewal struct {
	leaf  x509.Certificate
	key   crypto.Signer
	alone bool
}

func (r renewal) write(file string) {
	issuerKey := must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	issuer := &x509.Certificate{Subject: pkix.Name{CommonName: "issuer"}}
	text := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must.Get(x509.MarshalPKCS8PrivateKey(r.key))})
	add := func(c *x509.Certificate, key crypto.Signer) {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: must.Get(x509.CreateCertificate(rand.Reader, c, issuer, key.Public(), issuerKey))})...)
	}
	if add(&r.leaf, r.key); !r.alone {
		add(issuer, issuerKey)
	}
	must.Do(os.WriteFile(file, text, 0o600))
}

func TestARenewalThatBrowsersWouldRefuseLeavesTheOldCertificate(t *testing.T) {
	file := filepath.Join(t.TempDir(), "browsers.pem")
	c := &certificate{certFile: file, keyFile: file, host: "north.example"}
	sound := renewal{
		leaf: x509.Certificate{DNSNames: []string{c.host}, NotAfter: time.Now().Add(time.Hour)},
		key:  must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)),
	}
	for name, spoil := range map[string]func(*renewal){
		"expired":          func(r *renewal) { r.leaf.NotAfter = time.Now().Add(-time.Hour) },
		"not valid yet":    func(r *renewal) { r.leaf.NotBefore = time.Now().Add(time.Minute) },
		"for another host": func(r *renewal) { r.leaf.DNSNames = []string{"south.example"} },
		"Ed25519":          func(r *renewal) { r.key = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)) },
		"P-521":            func(r *renewal) { r.key = must.Get(ecdsa.GenerateKey(elliptic.P521(), rand.Reader)) },
		"cut short":        func(r *renewal) { r.alone = true },
	} {
		if sound.write(file); !must.Get(c.load()) {
			t.Fatal("a sound renewal was not taken")
		}
		good, bad := c.current.Load(), sound
		spoil(&bad)
		bad.write(file)
		if _, err := c.load(); err == nil || c.current.Load() != good {
			t.Errorf("one that is %s has replaced the good one", name)
		}
	}
}

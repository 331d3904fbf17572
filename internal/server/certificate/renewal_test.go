package certificate

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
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
	c := &Files{certFile: file, keyFile: file, hosts: []string{"north.example"}}
	sound := soundRenewal(c.hosts...)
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

func soundRenewal(names ...string) renewal {
	return renewal{
		leaf: x509.Certificate{DNSNames: names, NotAfter: time.Now().Add(time.Hour)},
		key:  must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)),
	}
}

func TestAChangedCertificateIsFoundWithoutASignal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := filepath.Join(t.TempDir(), "browsers.pem")
		soundRenewal("old.example", "*.vote.example").write(file)
		c := must.Get(Open(file, file))
		go c.Follow(t.Context(), nil, slog.New(slog.DiscardHandler))
		// The second shares no name with the first, so it is another server's.
		for _, names := range [][]string{{"new.example", "*.vote.example"}, {"mail.example"}} {
			soundRenewal(names...).write(file)
			time.Sleep(poll + time.Second)
			if shown := c.Current().Leaf.DNSNames[0]; shown != "new.example" {
				t.Errorf("with one for %v in the file, browsers are shown %s", names, shown)
			}
		}
	})
}

package plan

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"slices"
	"sync"
	"time"

	"referendum/internal/base/must"
)

// BrowserName is the name under which simulated browsers know every replica.
const BrowserName = "replica.example"

// A public authority's ECDSA chain has about these sizes, in bytes.
const leafSize, issuerSize = 930, 1120

// BrowserKey returns the key of the certificate that replicas show to browsers.
var BrowserKey = sync.OnceValue(func() *ecdsa.PrivateKey { return ecdsaKey("certificate") })

// BrowserPEM returns that key with its chain: a leaf and its issuer, each of the usual size.
func BrowserPEM() []byte {
	issuerKey, forever := ecdsaKey("authority"), time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)
	issuer := &x509.Certificate{Subject: pkix.Name{CommonName: "Rehearsal"}, NotAfter: forever, IsCA: true, BasicConstraintsValid: true}
	leaf := &x509.Certificate{DNSNames: []string{BrowserName}, NotAfter: forever}
	issue := func(template *x509.Certificate, key *ecdsa.PrivateKey, size int) []byte {
		sign := func() []byte {
			return must.Get(x509.CreateCertificate(rand.Reader, template, issuer, key.Public(), issuerKey))
		}
		// Zeros stand in for the policies, the addresses and the logs' stamps.
		template.ExtraExtensions = []pkix.Extension{{Id: asn1.ObjectIdentifier{2, 999}, Value: make([]byte, size-len(sign()))}}
		return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: sign()})
	}
	key := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must.Get(x509.MarshalPKCS8PrivateKey(BrowserKey()))})
	return slices.Concat(issue(leaf, BrowserKey(), leafSize), issue(issuer, issuerKey, issuerSize), key)
}

func ecdsaKey(name string) *ecdsa.PrivateKey {
	secret := derive("browsers", name, 0)
	return must.Get(ecdsa.ParseRawPrivateKey(elliptic.P256(), secret[:]))
}

package preflight

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"net"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
)

// A site is what one replica shows to browsers. Without a key, it shows the pinned one.
type site struct {
	key       crypto.Signer
	host      string
	expiresIn time.Duration
	untrusted bool
}

// serveSites starts TLS servers for two towns and their parent, whose vote closes in an hour.
func serveSites(t *testing.T, siteOf func(name string) site) (*federation.Manifest, *x509.CertPool) {
	listeners, roots := map[federation.ReplicaID]net.Listener{}, x509.NewCertPool()
	spec := federationtest.Flat(1, 1)
	spec.Referenda = []federation.DraftReferendum{{ID: "q", Opens: time.Now(), Closes: time.Now().Add(time.Hour)}}
	spec.Address = func(id federation.ReplicaID) string {
		listeners[id] = must.Get(net.Listen("tcp", "127.0.0.1:0"))
		return listeners[id].Addr().String()
	}
	f := federationtest.New(spec)
	for id, listener := range listeners {
		s := siteOf(f.Manifest.ReplicaName(id))
		if s.key == nil {
			s.key = ed25519.PrivateKey(f.Secrets[id.Office][id.Replica].Key[:])
		}
		template := &x509.Certificate{NotBefore: time.Unix(0, 0), NotAfter: time.Now().Add(s.expiresIn), IPAddresses: []net.IP{net.ParseIP(s.host)}}
		der := must.Get(x509.CreateCertificate(rand.Reader, template, template, s.key.Public(), s.key))
		if !s.untrusted {
			roots.AddCert(must.Get(x509.ParseCertificate(der)))
		}
		config := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: s.key}}}
		t.Cleanup(func() { listener.Close() })
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				_ = tls.Server(conn, config).HandshakeContext(t.Context()) // the client tells
				conn.Close()
			}
		}()
	}
	return f.Manifest, roots
}

func goodSite() site {
	return site{key: must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), host: "127.0.0.1", expiresIn: 2 * time.Hour}
}

func TestACertificateThatBrowsersRefuseIsAProblem(t *testing.T) {
	for _, c := range []struct {
		replica string
		spoil   func(*site)
		want    string
	}{
		{"M0/1", func(*site) {}, ""},
		{"M0/1", func(s *site) { s.expiresIn = -time.Minute }, "has expired"},
		{"M0/1", func(s *site) { s.expiresIn = 65 * time.Minute }, "runs out before voting ends"},
		{"M0/1", func(s *site) { s.host = "127.0.0.2" }, "not 127.0.0.1"},
		{"M0/1", func(s *site) { s.untrusted = true }, "unknown authority"},
		{"M0/1", func(s *site) { s.key = ed25519.NewKeyFromSeed(make([]byte, 32)) }, "Ed25519"},
		{"M0/1", func(s *site) { s.key = must.Get(ecdsa.GenerateKey(elliptic.P521(), rand.Reader)) }, "of a kind that browsers refuse"},
		{"M0/1", func(s *site) { s.key = nil }, "has no certificate"},
		{"TOP/2", func(s *site) { s.key = nil }, "has no certificate"},
		{"M1/0", func(s *site) { s.key = nil }, ""}, // a relay of M0, which no browser reaches
	} {
		m, roots := serveSites(t, func(name string) site {
			s := goodSite()
			if name == c.replica {
				c.spoil(&s)
			}
			return s
		})
		problems, meant := BrowserCheck{Roots: roots}.Run(t.Context(), m, []int{0})
		named := len(problems) == 1 && strings.HasPrefix(problems[0].Text, c.replica) && strings.Contains(problems[0].Text, c.want)
		if !meant || c.want == "" && len(problems) > 0 || c.want != "" && !named {
			t.Errorf("%s: got %v, want %q", c.replica, problems, c.want)
		}
	}
}

func TestAVoteWithoutAnyCertificateIsNotMeantForBrowsers(t *testing.T) {
	m, roots := serveSites(t, func(string) site { return site{host: "127.0.0.1"} })
	if problems, meant := (BrowserCheck{Roots: roots}).Run(t.Context(), m, []int{0}); meant || len(problems) > 0 {
		t.Errorf("got %v, %v", problems, meant)
	}
	if problems, _ := (BrowserCheck{Roots: roots, Required: true}).Run(t.Context(), m, []int{0}); len(problems) != 6 {
		t.Errorf("got %v", problems)
	}
}

func TestAPortThatBrowsersBlockIsAProblem(t *testing.T) {
	m, roots := serveSites(t, func(string) site { return goodSite() })
	m.Offices[0].Replicas[2].Address = "127.0.0.1:6000"
	problems, _ := BrowserCheck{Roots: roots}.Run(t.Context(), m, []int{0})
	if len(problems) != 1 || !strings.Contains(problems[0].Text, "M0/2 at 127.0.0.1:6000 cannot be reached: browsers never connect") {
		t.Errorf("got %v", problems)
	}
}

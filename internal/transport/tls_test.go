package transport

import (
	"bufio"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
)

var first, second = federation.ReplicaID{}, federation.ReplicaID{Replica: 1}

// answerOnce answers one request.
func answerOnce(conn *tls.Conn) {
	if _, err := http.ReadRequest(bufio.NewReader(conn)); err == nil {
		_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\nhello")
	}
	_ = conn.Close()
}

func TestClientsRefuseAnyKeyButThePinnedOne(t *testing.T) {
	n := newNetwork(t, federationtest.Flat(40))
	n.serve(first, n.identity(second, nil), answerOnce)
	replica := n.Manifest.Replica(first)

	if _, err := Dial(t.Context(), nil, replica, nil); !errors.Is(err, ErrWrongKey) {
		t.Errorf("a voter got %v", err)
	}
	request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+replica.Address, nil))
	if _, err := HTTP(n.Manifest, nil).RoundTrip(request); !errors.Is(err, ErrWrongKey) { //nolint:bodyclose // there is none
		t.Errorf("an HTTP client got %v", err)
	}
	if _, err := NewIdentity(n.Manifest, first, n.Secrets[0][1].Key, nil); err == nil {
		t.Error("a replica took another's key for its own")
	}
}

func TestHTTPReachesOnlyReplicas(t *testing.T) {
	n := newNetwork(t, federationtest.Flat(40))
	n.serve(first, n.identity(first, nil), answerOnce)
	client := http.Client{Transport: HTTP(n.Manifest, nil)}
	get := func(url string) (string, error) {
		response, err := client.Do(must.Get(http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)))
		if err != nil {
			return "", err
		}
		defer response.Body.Close()
		return string(must.Get(io.ReadAll(response.Body))), nil
	}
	address := n.Manifest.Replica(first).Address
	if seen, err := get("https://" + address); err != nil || seen != "hello" {
		t.Errorf("a replica answered %q, %v", seen, err)
	}
	if _, err := get("http://" + address); err == nil || !strings.Contains(err.Error(), "without TLS") {
		t.Errorf("plain HTTP: %v", err)
	}
	client.Transport = HTTP(federationtest.New(federationtest.Flat(40)).Manifest, nil)
	if _, err := get("https://" + address); err == nil || !strings.Contains(err.Error(), "no replica") {
		t.Errorf("an address outside the manifest: %v", err)
	}
}

type ticketTrap chan *tls.ClientSessionState

func (ticketTrap) Get(string) (*tls.ClientSessionState, bool) { return nil, false }
func (t ticketTrap) Put(_ string, s *tls.ClientSessionState)  { t <- s }

func browserCertificate() (*tls.Certificate, *x509.CertPool) {
	key := must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{DNSNames: []string{"vote.example"}, NotAfter: time.Now().Add(time.Hour)}
	der := must.Get(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	roots := x509.NewCertPool()
	roots.AddCert(must.Get(x509.ParseCertificate(der)))
	return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, roots
}

func TestBothCertificatesShareAPortAndNeitherGivesATicket(t *testing.T) {
	n := newNetwork(t, federationtest.Flat(40))
	certificate, roots := browserCertificate()
	n.serve(first, n.identity(first, func() *tls.Certificate { return certificate }), answerOnce)
	replica := n.Manifest.Replica(first)

	for name, config := range map[string]*tls.Config{
		"pinned":  ClientTLS(replica.Key),
		"by name": {ServerName: pinnedName, InsecureSkipVerify: true, VerifyConnection: ClientTLS(replica.Key).VerifyConnection},
		"browser": {RootCAs: roots, ServerName: "vote.example"},
	} {
		tickets := make(ticketTrap, 8)
		config.SessionTicketsDisabled, config.ClientSessionCache = false, tickets
		conn := must.Get(tls.Dial("tcp", replica.Address, config))
		must.Get(io.WriteString(conn, "GET / HTTP/1.0\r\n\r\n"))
		if answer := must.Get(io.ReadAll(conn)); len(answer) == 0 || len(tickets) > 0 {
			t.Errorf("%s: answer %q and %d tickets", name, answer, len(tickets))
		}
		_ = conn.Close()
	}
	if conn, err := tls.Dial("tcp", replica.Address, &tls.Config{RootCAs: roots, ServerName: "vote.example", MaxVersion: tls.VersionTLS12}); err == nil {
		_ = conn.Close()
		t.Error("TLS 1.2 was accepted")
	}
}

// Package transport carries bytes between voters, auditors and replicas. Every
// connection is TLS 1.3 to a key that the manifest pins, so no certificate
// authority is trusted. docs/reference/network.md describes the links and their limits.
package transport

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"time"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/sig"
)

// A client asks in one of two ways for the pinned key, and not for the certificate that an operator keeps for browsers.
const (
	// pinnedProtocol is an ALPN name that it offers beside HTTP, and no server chooses.
	pinnedProtocol = "referendum-pinned"
	// pinnedName is a server name, for a client that cannot choose its ALPN names, such as curl. No proxy can route by it.
	pinnedName = "pinned.invalid"
)

// bulkSuffix ends the ALPN name of a link that is for bulk.
const bulkSuffix = "/bulk"

// ErrWrongKey means that the other end is not the replica that the manifest names.
var ErrWrongKey = errors.New("the other end does not hold the key in the manifest")

// ClientTLS returns a configuration that accepts only the holder of key. It
// keeps no sessions and shows no certificate, so nothing in one handshake
// points to another.
func ClientTLS(key sig.PublicKey) *tls.Config { return clientTLS(key) }

// clientTLS accepts the holder of any of some keys.
func clientTLS(keys ...sig.PublicKey) *tls.Config {
	config := baseTLS()
	config.NextProtos = []string{"http/1.1", pinnedProtocol}
	// The default adds ML-KEM, at a quarter more for a connection. It would keep
	// no ballot secret for longer, since the shuffle and envelopes rest on X25519.
	// Of the two plain curves, Go makes a P-256 key in a fraction of the time.
	config.CurvePreferences = []tls.CurveID{tls.CurveP256}
	// This turns off only the search for a certificate authority. The handshake
	// still proves that the server holds the key which is compared below.
	config.InsecureSkipVerify = true
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if shown, ok := keyOf(state); !ok || !slices.Contains(keys, shown) {
			return ErrWrongKey
		}
		return nil
	}
	return config
}

// Client is [tls.Client], with the host of the server's address as its name. A proxy in front of the server may route by that.
func Client(conn net.Conn, address string, config *tls.Config) *tls.Conn {
	config.ServerName, _, _ = net.SplitHostPort(address) // the manifest has checked it
	return tls.Client(conn, config)
}

func baseTLS() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		// A ticket would let a server recognise a voter who comes back.
		SessionTicketsDisabled: true,
		// Messages are useless until whole, so small first records gain nothing.
		DynamicRecordSizingDisabled: true,
	}
}

// Shows reports whether the other end of a connection has proved that it holds a key.
func Shows(state *tls.ConnectionState, key sig.PublicKey) bool {
	shown, ok := keyOf(*state)
	return ok && shown == key
}

func keyOf(state tls.ConnectionState) (sig.PublicKey, bool) {
	if len(state.PeerCertificates) == 0 {
		return sig.PublicKey{}, false
	}
	key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !ok {
		return sig.PublicKey{}, false
	}
	return sig.PublicKey(key), true
}

// An Identity is how one replica shows itself, to clients and to its peers.
type Identity struct {
	manifest    *federation.Manifest
	self        federation.ReplicaID
	certificate tls.Certificate
	// peerProtocol is the ALPN name of a peer link. It holds the link's version
	// and the manifest's hash, so replicas that differ in either never talk.
	peerProtocol string
	key          sig.PrivateKey
	server       *tls.Config
}

// NewIdentity returns the identity of the replica that holds key. If browsers is not
// nil, it gives the certificate for every client that does not ask for the pinned key.
func NewIdentity(m *federation.Manifest, self federation.ReplicaID, key sig.PrivateKey, browsers func() *tls.Certificate) (*Identity, error) {
	if key.Public() != m.Replica(self).Key {
		return nil, fmt.Errorf("the manifest pins another key for %s", m.ReplicaName(self))
	}
	id := &Identity{manifest: m, self: self, key: key, peerProtocol: fmt.Sprintf(peerPrefix+"%d/%x", LinkVersion, m.Hash)}
	id.certificate = id.selfSigned()
	pinned, peers := serverTLS(id.certificate, "http/1.1"), serverTLS(id.certificate, id.peerProtocol, id.peerProtocol+bulkSuffix)
	peers.ClientAuth = tls.RequireAnyClientCert
	peers.VerifyConnection = func(state tls.ConnectionState) error {
		if _, ok := id.peerOf(state); !ok {
			return ErrWrongKey
		}
		return nil
	}
	id.server = pinned.Clone()
	if browsers != nil {
		id.server.Certificates = nil
		id.server.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return browsers(), nil }
	}
	id.server.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		switch {
		case slices.ContainsFunc(hello.SupportedProtos, id.IsLink):
			return peers, nil
		case hello.ServerName == pinnedName || slices.Contains(hello.SupportedProtos, pinnedProtocol):
			return pinned, nil
		}
		return id.server, nil
	}
	return id, nil
}

// LinkVersion is that of all that replicas send each other and put in their logs. Releases work together only if it is the same.
const LinkVersion = 4

// IsLink reports whether an ALPN name is that of a link to another replica.
func (id *Identity) IsLink(protocol string) bool {
	return strings.TrimSuffix(protocol, bulkSuffix) == id.peerProtocol
}

// ServerTLS returns the configuration of the replica's port. Nobody may change it.
func (id *Identity) ServerTLS() *tls.Config { return id.server }

func serverTLS(certificate tls.Certificate, protocols ...string) *tls.Config {
	config := baseTLS()
	config.Certificates = []tls.Certificate{certificate}
	config.NextProtos = protocols
	return config
}

// selfSigned wraps the key in a certificate. Its serial number is random, so peers
// can tell this process from another with the same key. Nothing else in it is read.
// The key also signs statements, but those are digests of 32 bytes, and all
// that TLS and X.509 sign is longer, so neither can pass for the other.
func (id *Identity) selfSigned() tls.Certificate {
	private := ed25519.PrivateKey(id.key[:])
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: id.manifest.ReplicaName(id.self)},
		NotBefore: time.Unix(0, 0),
		NotAfter:  time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC), // RFC 5280's "no expiry"
	}
	der := must.Get(x509.CreateCertificate(rand.Reader, template, template, private.Public(), private))
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: signer{private}}
}

// A signer makes the same signatures as crypto/ed25519, in half the time.
type signer struct{ ed25519.PrivateKey }

func (s signer) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	return voi.Sign(voi.PrivateKey(s.PrivateKey), message), nil
}

func (id *Identity) peerTLS(to federation.ReplicaID, bulk bool) *tls.Config {
	config := ClientTLS(id.manifest.Replica(to).Key)
	config.Certificates = []tls.Certificate{id.certificate}
	config.NextProtos = []string{id.peerProtocol} // a replica with another fails the handshake
	if bulk {
		config.NextProtos[0] += bulkSuffix
	}
	return config
}

// peerOf names the replica at the other end, if it has business with this one.
func (id *Identity) peerOf(state tls.ConnectionState) (federation.ReplicaID, bool) {
	key, ok := keyOf(state)
	if !ok {
		return federation.ReplicaID{}, false
	}
	peer, ok := id.manifest.ServerWithKey(key)
	return peer, ok && id.related(peer)
}

// IsOfSameOffice reports whether the other end of a link is a server of this one's office.
func (id *Identity) IsOfSameOffice(state tls.ConnectionState) bool {
	peer, known := id.peerOf(state)
	return known && peer.Office == id.self.Office
}

// related reports whether peer is of the same office, the parent or a child, or
// whether either of the two is a relay or a keeper of the other's office, or both
// are relays of one office, or they have a town in common, or one keeps a child of the other.
func (id *Identity) related(peer federation.ReplicaID) bool {
	if m := id.manifest; m.IsDoor(peer) || m.IsDoor(id.self) { // which deals only with its own office's replicas
		return peer.Office == id.self.Office && (m.HasReplica(peer) || m.HasReplica(id.self))
	}
	if peer == id.self || !id.manifest.HasReplica(peer) {
		return false
	}
	ours, theirs := &id.manifest.Offices[id.self.Office], &id.manifest.Offices[peer.Office]
	return ours == theirs || ours.Parent == peer.Office || theirs.Parent == id.self.Office ||
		id.mixesWith(peer) || id.sharesTownWith(peer.Office) || id.keepsChildOf(peer, id.self.Office) || id.keepsChildOf(id.self, peer.Office) ||
		id.manifest.HoldsFor(peer.Office, id.self.Office) || id.manifest.HoldsFor(id.self.Office, peer.Office) ||
		slices.Contains(id.manifest.KeptBy(peer), id.self.Office) || slices.Contains(id.manifest.KeptBy(id.self), peer.Office) ||
		slices.ContainsFunc(id.manifest.Offices, func(o federation.Office) bool {
			return slices.Contains(o.Relays, id.self) && slices.Contains(o.Relays, peer)
		})
}

// sharesTownWith reports whether two offices both have a part in one town's batches or extensions:
// as that town, as its recorder, or as an office above it.
func (id *Identity) sharesTownWith(other int) bool {
	m := id.manifest
	hasPart := func(office, town int) bool { return m.RecordsFor(office, town) || m.Covers(office, town) }
	for town := range m.Offices {
		if hasPart(id.self.Office, town) && hasPart(other, town) {
			return true
		}
	}
	return false
}

// keepsChildOf reports whether an office asks a replica before it records a child as failed.
func (id *Identity) keepsChildOf(keeper federation.ReplicaID, parent int) bool {
	return slices.ContainsFunc(id.manifest.KeptBy(keeper), func(kept int) bool { return id.manifest.Offices[kept].Parent == parent })
}

// mixesWith reports whether one of this replica and a related one is a relay of the other's office.
func (id *Identity) mixesWith(peer federation.ReplicaID) bool {
	offices := id.manifest.Offices
	return slices.Contains(offices[id.self.Office].Relays, peer) || slices.Contains(offices[peer.Office].Relays, id.self)
}

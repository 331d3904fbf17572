package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"referendum/federation"
	"referendum/sig"
)

// Both ends of a connection go by these.
const (
	// GreetingTimeout is how long a new connection has for its handshake, and then
	// for the header of a request.
	GreetingTimeout = 10 * time.Second
	// HTTPIdleTimeout is the longest that a server keeps a connection between requests.
	HTTPIdleTimeout = 30 * time.Second
	// RetryAfter is how long a client stays away from a replica that is too busy for it.
	RetryAfter = 2 * time.Second
)

// A DialFunc opens a TCP connection, as net.Dialer's DialContext does. A nil
// DialFunc is the ordinary one.
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// DialContext calls dial, or the ordinary one.
func (dial DialFunc) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if dial == nil {
		// Voters and auditors notice silence by themselves.
		dial = usual(&net.Dialer{KeepAlive: -1})
	}
	return dial(ctx, network, address)
}

// open connects to address and shakes hands, over a [Wire]. The context covers both.
func (dial DialFunc) open(ctx context.Context, address string, config *tls.Config) (*tls.Conn, error) {
	plain, err := dial.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	conn := Client(NewWire(plain), address, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = plain.Close() // the first error says more
		return nil, fmt.Errorf("connecting to %s: %w", address, explain(err))
	}
	return conn, nil
}

// HTTP returns a transport for URLs that begin with "https://" and the address
// of a replica in m. It reaches no other server.
func HTTP(m *federation.Manifest, dial DialFunc) *http.Transport { return newHTTP(m, dial, nil) }

func newHTTP(m *federation.Manifest, dial DialFunc, protocols []string) *http.Transport {
	frozen := sync.OnceValue(func() map[string]federation.ReplicaID {
		byAddress := map[string]federation.ReplicaID{}
		for i := range m.Offices {
			for j, replica := range m.Offices[i].Servers() {
				byAddress[replica.Address] = federation.ReplicaID{Office: i, Replica: j}
			}
		}
		return byAddress
	})
	return &http.Transport{
		DialContext: func(_ context.Context, _, address string) (net.Conn, error) {
			return nil, fmt.Errorf("refusing to reach %s without TLS", address)
		},
		DialTLSContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			keys := keysAt(m, frozen(), address)
			if len(keys) == 0 {
				return nil, fmt.Errorf("the manifest has no replica at %s", address)
			}
			conn, err := dial.DialContext(ctx, "tcp", address)
			if err != nil {
				return nil, err
			}
			// The transport does the handshake, within TLSHandshakeTimeout.
			config := clientTLS(keys...)
			config.NextProtos = append(config.NextProtos, protocols...)
			return Client(conn, address, config), nil
		},
		TLSHandshakeTimeout: GreetingTimeout,
		MaxIdleConnsPerHost: 64,
		IdleConnTimeout:     HTTPIdleTimeout - 5*time.Second, // so that the server never closes first
		DisableCompression:  true,
	}
}

// keysAt returns the keys in force at an address. There may be several, or else
// an office could shut another's server out by moving one of its own to that address.
func keysAt(m *federation.Manifest, frozen map[string]federation.ReplicaID, address string) (keys []sig.PublicKey) {
	if id, found := frozen[address]; found && m.Replica(id).Address == address {
		keys = append(keys, m.Replica(id).Key)
	}
	for _, a := range m.Amendments() {
		if a.Address == address && m.Replica(a.Server) == a.Replica {
			keys = append(keys, a.Key)
		}
	}
	return keys
}

package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/gobwas/ws"

	"referendum/federation"
	"referendum/protocol"
)

// A DialFunc opens a TCP connection, as net.Dialer's DialContext does. A nil
// DialFunc is the ordinary one.
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

func (dial DialFunc) tcp(ctx context.Context, address string) (net.Conn, error) {
	if dial == nil {
		// Voters and auditors notice silence by themselves.
		dial = (&net.Dialer{KeepAlive: -1}).DialContext
	}
	return dial(ctx, "tcp", address)
}

// open connects to address and runs greet, which does the handshakes. The
// context covers both.
func (dial DialFunc) open(ctx context.Context, address string, config *tls.Config, greet func(*stream) error) (*stream, error) {
	conn, err := dial.tcp(ctx, address)
	if err != nil {
		return nil, err
	}
	s := newStream(conn, tls.Client, config)
	stop := context.AfterFunc(ctx, s.socket.abort)
	err = greet(s)
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		s.socket.abort()
		return nil, fmt.Errorf("connecting to %s: %w", address, explain(err))
	}
	return s, nil
}

// DialLeg opens one leg of a voter. The connection is new, and the request has
// the same header fields for every voter. The context covers only the dialling.
// A replica that is too busy to shake hands gives a [protocol.Refusal].
func DialLeg(ctx context.Context, dial DialFunc, to federation.Replica, leg protocol.Leg) (*WebSocket, error) {
	growStack()
	var source io.Reader
	config := ClientTLS(to.Key)
	if leg == protocol.Relayed {
		config.NextProtos = []string{relayedProtocol, "http/1.1"}
	}
	s, err := dial.open(ctx, to.Address, config, func(s *stream) error {
		// The request waits in the socket until the answer is read, and so
		// leaves together with the last message of the TLS handshake.
		source = s.tls
		early, _, err := ws.Dialer{}.Upgrade(s.tls, &url.URL{Scheme: "wss", Host: to.Address, Path: leg.Path()})
		if early != nil {
			frames, _ := early.Peek(early.Buffered())
			source = io.MultiReader(bytes.NewReader(bytes.Clone(frames)), s.tls)
			ws.PutReader(early)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return newWebSocket(s, source, ws.StateClientSide, protocol.MaxServerFrame), nil
}

// HTTP returns a transport for URLs that begin with "https://" and the address
// of a replica in m. It reaches no other server and uses no proxy.
func HTTP(m *federation.Manifest, dial DialFunc) *http.Transport {
	replicas := sync.OnceValue(func() map[string]federation.Replica {
		byAddress := map[string]federation.Replica{}
		for i := range m.Offices {
			for _, replica := range m.Offices[i].Replicas {
				byAddress[replica.Address] = replica
			}
		}
		return byAddress
	})
	return &http.Transport{
		DialContext: func(_ context.Context, _, address string) (net.Conn, error) {
			return nil, fmt.Errorf("refusing to reach %s without TLS", address)
		},
		DialTLSContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			replica, ok := replicas()[address]
			if !ok {
				return nil, fmt.Errorf("the manifest has no replica at %s", address)
			}
			conn, err := dial.tcp(ctx, address)
			if err != nil {
				return nil, err
			}
			// The transport does the handshake, within TLSHandshakeTimeout.
			return tls.Client(conn, ClientTLS(replica.Key)), nil
		},
		TLSHandshakeTimeout: GreetingTimeout,
		MaxIdleConnsPerHost: 64,
		IdleConnTimeout:     HTTPIdleTimeout - 5*time.Second, // so that the server never closes first
		DisableCompression:  true,
	}
}

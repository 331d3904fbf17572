package remote

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/pause"
)

// A slowReplica sends an answer of some size at a steady rate.
type slowReplica struct {
	key             ed25519.PublicKey
	size, perSecond int
}

func (s slowReplica) RoundTrip(request *http.Request) (*http.Response, error) {
	body, sender := io.Pipe()
	go func() {
		var err error
		for left := s.size; left > 0 && err == nil; left -= s.perSecond {
			if err = pause.For(request.Context(), time.Second); err == nil {
				_, err = sender.Write(make([]byte, min(left, s.perSecond)))
			}
		}
		sender.CloseWithError(err)
	}()
	shown := &tls.ConnectionState{PeerCertificates: []*x509.Certificate{{PublicKey: s.key}}}
	return &http.Response{StatusCode: http.StatusOK, Body: body, TLS: shown}, nil
}

func TestAReplicaCannotHoldAReaderByAByteNowAndThen(t *testing.T) {
	t.Parallel()
	m := federationtest.New(federationtest.Flat(40)).Manifest
	key := m.Replica(federation.ReplicaID{}).Key
	for name, c := range map[string]struct {
		size, perSecond int
		want            error
		within          time.Duration
	}{
		"a byte each second":            {100_000, 1, api.ErrUnreachable, 61 * time.Second},
		"a transcript on a thin line":   {200_000, 4000, nil, 51 * time.Second},
		"a long roll at the least rate": {12 << 20, 110_000, nil, 2 * time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			client, began := NewClient(m, ClientConfig{}), time.Now()
			client.http.RegisterProtocol("https", slowReplica{key[:], c.size, c.perSecond})
			_, err := client.exchange(t.Context(), request{name: api.RollName, limit: c.size})
			if took := time.Since(began); !errors.Is(err, c.want) || took > c.within {
				t.Errorf("%s: got %v after %v", name, err, took)
			}
		})
	}
}

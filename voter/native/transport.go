// Package native gives package voter what it needs from an operating system:
// connections to the keys that the manifest pins, and a wallet in a file.
package native

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/transport"
	"referendum/voter"
)

// A Transport is a [voter.Transport] and a [voter.Web] over TLS. It keeps no
// connection or TLS session from one call to the next, so many voters may
// share one.
type Transport struct {
	Manifest *federation.Manifest
	// DialTCP opens each connection, through a proxy for instance. It may be nil.
	DialTCP func(ctx context.Context, network, address string) (net.Conn, error)
}

// Dial implements [voter.Transport].
func (t Transport) Dial(ctx context.Context, to federation.ReplicaID, first []byte) (voter.Conn, error) {
	replica := t.Manifest.Replica(to)
	conn, err := transport.Dial(ctx, t.DialTCP, replica, first)
	if errors.Is(err, transport.ErrWrongKey) {
		if err := t.explainKey(ctx, to, replica, err); err != nil {
			return nil, err
		}
		conn, err = transport.Dial(ctx, t.DialTCP, t.Manifest.Replica(to), first)
	}
	if err != nil {
		return nil, err
	}
	return conn, nil
}

// explainKey asks a server that has shown another key than was tried for its amendments. It returns nil if they give it a new one.
func (t Transport) explainKey(ctx context.Context, id federation.ReplicaID, tried federation.Replica, wrongKey error) error {
	var err error
	if t.Manifest.Replica(id) == tried { // an earlier dial's question may have been answered meanwhile
		err = t.learnAmendments(ctx, id)
	}
	switch {
	case t.Manifest.Replica(id) != tried:
		return nil
	case errors.Is(err, api.ErrOtherVote): // whose servers have keys of their own
		return err
	}
	return wrongKey
}

// learnAmendments goes on for some seconds after ctx has ended. On a slow line it takes longer
// than any dial may, so each dial would otherwise begin with the old key again.
func (t Transport) learnAmendments(ctx context.Context, from federation.ReplicaID) error {
	ended := make(chan error, 1)
	go func() {
		ended <- transport.DialFunc(t.DialTCP).LearnAmendments(context.WithoutCancel(ctx), t.Manifest, from)
	}()
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Fetch implements [voter.Web].
func (t Transport) Fetch(ctx context.Context, from federation.ReplicaID, path string) (int, []byte, error) {
	replica := t.Manifest.Replica(from)
	status, body, err := t.fetch(ctx, replica, path)
	if errors.Is(err, transport.ErrWrongKey) {
		if err := t.explainKey(ctx, from, replica, err); err != nil {
			return 0, nil, err
		}
		return t.fetch(ctx, t.Manifest.Replica(from), path)
	}
	return status, body, err
}

func (t Transport) fetch(ctx context.Context, replica federation.Replica, path string) (int, []byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+replica.Address+path, nil)
	if err != nil {
		return 0, nil, err
	}
	once := http.Transport{DialContext: transport.DialFunc(t.DialTCP).DialContext, TLSClientConfig: transport.ClientTLS(replica.Key), DisableKeepAlives: true}
	response, err := once.RoundTrip(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(heard{ctx, response.Body}, voter.MaxAnswer))
	return response.StatusCode, body, err
}

// heard tells of each read that the answer is still coming.
type heard struct {
	ctx context.Context
	io.Reader
}

func (h heard) Read(p []byte) (int, error) {
	voter.Heard(h.ctx)
	return h.Reader.Read(p)
}

package remote

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/transport"
)

// readStep is the most that is allocated on a server's word alone.
const readStep = 1 << 20

var errSilent = errors.New("the replica fell silent, or sends too slowly")

// A request is one HTTP request to one replica.
type request struct {
	to    federation.ReplicaID
	name  string
	body  []byte        // makes it a POST
	wait  time.Duration // for a long poll
	limit int           // on the answer's size
}

// exchange returns the body of a successful answer.
func (c *Client) exchange(ctx context.Context, q request) ([]byte, error) {
	server, began := c.manifest.Replica(q.to), time.Now()
	body, err := c.exchangeWith(ctx, server, q)
	c.noteTime(q.to, time.Since(began)-q.wait, len(body))
	if errors.Is(err, transport.ErrWrongKey) {
		c.learnNewKey(ctx, q.to)
	}
	if amended := c.manifest.Replica(q.to); errors.Is(err, api.ErrUnreachable) && amended != server {
		return c.exchangeWith(ctx, amended, q)
	}
	return body, err
}

func (c *Client) exchangeWith(ctx context.Context, server federation.Replica, q request) ([]byte, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	dog := c.line.watch(q.wait, func() { cancel(errSilent) })
	defer dog.stop()

	response, err := c.send(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: dog.gotConn}), server, q)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", api.ErrUnreachable, err)
	}
	defer func() { _ = response.Body.Close() }()
	if !transport.Shows(response.TLS, server.Key) { // the connection is older than an amendment
		defer c.http.CloseIdleConnections()
		return nil, fmt.Errorf("%w: %w", api.ErrUnreachable, transport.ErrWrongKey)
	}
	if err := c.keepUp(ctx, q, response.Header); err != nil {
		return nil, err
	}
	if response.StatusCode/100 != 2 {
		words, _ := io.ReadAll(io.LimitReader(response.Body, api.MaxErrorText)) // the status is enough
		return nil, api.ErrorOf(response.StatusCode, string(words))
	}
	body := bytes.NewBuffer(make([]byte, 0, min(max(response.ContentLength, 0), readStep)+bytes.MinRead))
	_, err = body.ReadFrom(watched{io.LimitReader(response.Body, int64(q.limit)+1), dog})
	switch {
	case err != nil:
		return nil, fmt.Errorf("%w: %w", api.ErrUnreachable, err)
	case body.Len() > q.limit:
		return nil, fmt.Errorf("longer than the limit of %d bytes", q.limit)
	}
	return body.Bytes(), nil
}

func (c *Client) send(ctx context.Context, server federation.Replica, q request) (*http.Response, error) {
	method, url := http.MethodGet, "https://"+server.Address+api.Path(c.manifest, q.name)
	if q.body != nil {
		method = http.MethodPost
	}
	if q.wait > 0 {
		url += fmt.Sprintf("&wait=%d", q.wait/time.Second)
	}
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(q.body))
	if err != nil {
		return nil, err
	}
	return c.http.RoundTrip(request) // which, unlike an http.Client, follows no redirect
}

package remote

import (
	"context"

	"referendum/api"
	"referendum/record"
)

// Notify is like [Client.Order], for a holder of the notice's office or an office above that.
func (c *Client) Notify(ctx context.Context, office int, n record.Notice) error {
	return c.insist(ctx, office, api.NoticeDir+c.manifest.Offices[n.Office].ID, n.Order.Encode())
}

// Extension is like [api.Reader.Extension]. It asks all of the office's own replicas at once.
func (c *Client) Extension(ctx context.Context, office, referendum int) (*record.Order, error) {
	return first(ctx, c, office, func(r api.Reader) (*record.Order, error) { return r.Extension(office, referendum) })
}

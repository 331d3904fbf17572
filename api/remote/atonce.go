package remote

import (
	"context"

	"referendum/api"
	"referendum/record"
)

// AtOnce is a Client for a reader who is waiting. It asks all of an office's
// replicas side by side, once each, so that a silent one costs no time.
type AtOnce struct{ *Client }

// Seal is like [Client.Seal].
func (c AtOnce) Seal(ctx context.Context, office, referendum int) (*record.SignedSeal, error) {
	return poll(ctx, c.Client, office, func(r api.Reader) (*record.SignedSeal, error) { return r.Seal(referendum) }).Any()
}

// Fillings is like [Client.Fillings].
func (c AtOnce) Fillings(ctx context.Context, office, referendum int) ([]record.Filling, error) {
	return c.slots(ctx, office, referendum)
}

// Extensions is like [api.Reader.Extensions].
func (c AtOnce) Extensions(ctx context.Context, seal *record.Seal) ([]record.Extension, error) {
	return poll(ctx, c.Client, seal.Office, func(r api.Reader) ([]record.Extension, error) { return r.Extensions(seal) }).Any()
}

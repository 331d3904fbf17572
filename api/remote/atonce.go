package remote

import (
	"context"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/base/fan"
	"referendum/record"
)

// AtOnce is a Client for a reader who is waiting. It asks all of an office's
// replicas side by side, once each, so that a silent one costs no time.
type AtOnce struct{ *Client }

// Seal is like [Client.Seal].
func (c AtOnce) Seal(ctx context.Context, office, referendum int) (*record.SignedSeal, error) {
	return first(ctx, c.Client, office, func(r api.Reader) (*record.SignedSeal, error) { return r.Seal(referendum) })
}

// Fillings is like [Client.Fillings].
func (c AtOnce) Fillings(ctx context.Context, office, referendum int) ([]record.Filling, error) {
	return c.slots(ctx, office, referendum)
}

// Extensions is like [api.Reader.Extensions].
func (c AtOnce) Extensions(ctx context.Context, seal *record.Seal) ([]record.Extension, error) {
	return first(ctx, c.Client, seal.Office, func(r api.Reader) ([]record.Extension, error) { return r.Extensions(seal) })
}

// first returns the first valid answer, or a plain no once a majority has given
// one. Failing both, it returns the most telling error, which is never a plain no.
func first[T any](ctx context.Context, c *Client, office int, read func(api.Reader) (T, error)) (none T, _ error) {
	ask := question[T](func(ctx context.Context, id federation.ReplicaID) (T, error) { return read(c.reader(ctx, id, 0)) })
	failures := api.NewFailures(c.manifest, office)
	for a := range fan.Once(ctx, len(c.manifest.Offices[office].Replicas), ask.at(office)) {
		if a.Err == nil {
			return a.Value, nil
		}
		failures.Add(a.From, a.Err)
		if no := failures.No(); no != nil {
			return none, no
		}
	}
	return none, failures.Err()
}

// A question is put to one replica.
type question[T any] func(context.Context, federation.ReplicaID) (T, error)

func (ask question[T]) at(office int) fan.Ask[T] {
	return func(ctx context.Context, replica int) (T, error) {
		return ask(ctx, federation.ReplicaID{Office: office, Replica: replica})
	}
}

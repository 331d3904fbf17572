package remote

import (
	"context"
	"errors"
	"fmt"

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
func first[T any](ctx context.Context, c *Client, office int, read func(api.Reader) (T, error)) (none T, worst error) {
	ask := question[T](func(ctx context.Context, id federation.ReplicaID) (T, error) { return read(c.reader(ctx, id, 0)) })
	o, noes := &c.manifest.Offices[office], 0
	for a := range fan.Once(ctx, len(o.Replicas), ask.at(office)) {
		if a.Err == nil {
			return a.Value, nil
		}
		err := fmt.Errorf("replica %s: %w", c.manifest.ReplicaName(federation.ReplicaID{Office: office, Replica: a.From}), a.Err)
		if plainNo(err) {
			noes++
		}
		if noes == o.Majority() {
			return none, err
		}
		if worst == nil || gravity(err) > gravity(worst) {
			worst = err
		}
	}
	return none, ofMinority(worst)
}

// ofMinority is the error for answers that fall short of a majority. A replica that is cut off
// goes on serving what it had, so its plain no says nothing of the office.
func ofMinority(worst error) error {
	if errors.Is(worst, api.ErrNotFound) || errors.Is(worst, api.ErrNotSealed) {
		return fmt.Errorf("%w: no majority of the office answered; %s", api.ErrUnreachable, worst.Error())
	}
	return worst
}

// A question is put to one replica.
type question[T any] func(context.Context, federation.ReplicaID) (T, error)

func (ask question[T]) at(office int) fan.Ask[T] {
	return func(ctx context.Context, replica int) (T, error) {
		return ask(ctx, federation.ReplicaID{Office: office, Replica: replica})
	}
}

// plainNo reports whether a replica has answered that it lacks or refuses what was
// asked, so that asking it again soon would not help.
func plainNo(err error) bool { return err != nil && api.Absent(err) && !api.Passing(err) }

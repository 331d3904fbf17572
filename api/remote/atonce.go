package remote

import (
	"context"
	"fmt"

	"referendum/api"
	"referendum/federation"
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
	return first(ctx, c.Client, office, func(r api.Reader) ([]record.Filling, error) { return r.Fillings(referendum) })
}

// OfficeStatus returns the status of the first of an office's replicas to say that it is ready.
func (c AtOnce) OfficeStatus(ctx context.Context, office int) (api.Status, error) {
	return firstReplica(ctx, c.Client, office, func(ctx context.Context, id federation.ReplicaID) (api.Status, error) {
		s, err := c.Status(ctx, id)
		if err == nil && !s.Ready {
			err = api.ErrNotReady
		}
		return s, err
	})
}

// first is firstReplica for what a Reader reads.
func first[T any](ctx context.Context, c *Client, office int, read func(api.Reader) (T, error)) (T, error) {
	return firstReplica(ctx, c, office, func(ctx context.Context, id federation.ReplicaID) (T, error) { return read(c.reader(ctx, id, 0)) })
}

// firstReplica returns the first valid answer, or a plain no once a majority has given
// one. Failing both, it returns the most telling error.
func firstReplica[T any](
	ctx context.Context, c *Client, office int, ask func(context.Context, federation.ReplicaID) (T, error),
) (none T, worst error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		value T
		err   error
	}
	o := &c.manifest.Offices[office]
	answers := make(chan answer, len(o.Replicas))
	for replica := range o.Replicas {
		go func() {
			id := federation.ReplicaID{Office: office, Replica: replica}
			value, err := ask(ctx, id)
			if err != nil {
				err = fmt.Errorf("replica %s: %w", c.manifest.ReplicaName(id), err)
			}
			answers <- answer{value, err}
		}()
	}
	noes := 0
	for range o.Replicas {
		a := <-answers
		if plainNo(a.err) {
			noes++
		}
		if a.err == nil || noes == o.Majority() {
			return a.value, a.err
		}
		if worst == nil || gravity(a.err) > gravity(worst) {
			worst = a.err
		}
	}
	return none, worst
}

// plainNo reports whether a replica has answered that it lacks or refuses what was
// asked, so that asking it again soon would not help.
func plainNo(err error) bool { return err != nil && api.Absent(err) && !api.Passing(err) }

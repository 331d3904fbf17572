package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"referendum/api"
	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/base/pause"
	"referendum/internal/node/holder"
	"referendum/lodging"
	"referendum/record"
	"referendum/sig"
)

// lookEvery is how long a mix gets to become a transcript, and the last of those a closing, before the next look.
const lookEvery = 250 * time.Millisecond

// A standIn does the holders' mixes of one list.
type standIn struct {
	*Case
	client *remote.Client
	lane   *lodging.Lane
	pass   federation.Statement
	secret *lodging.Secret
}

// Mix does the holders' mix of every batch on the case's list that still lacks it, and returns the
// closing that the office then signs. It gives up once the office has taken no step for as long as
// patience. The secrets never leave this machine, and it is safe to run again.
//
// A batch is mixed only if it overlaps no other that is mixed, or that a holder in reach has recorded.
func (c *Case) Mix(ctx context.Context, client *remote.Client, backup federation.Secrets, patience time.Duration) (*record.Closing, error) {
	s, err := c.newStandIn(client, backup)
	if err != nil {
		return nil, err
	}
	for next := range c.List.IDs {
		if err := retry(ctx, patience, func(ctx context.Context) error { return s.finish(ctx, next) }); err != nil {
			return nil, fmt.Errorf("batch %d of %d is not mixed: %w", next+1, len(c.List.IDs), err)
		}
	}
	var closing *record.Closing
	err = retry(ctx, patience, func(ctx context.Context) error {
		return client.Read(ctx, c.List.Office, func(r api.Reader) (err error) {
			closing, err = r.Closing(c.List.Referendum)
			return err
		})
	})
	if err != nil {
		return nil, fmt.Errorf("every batch is mixed, and the office has shown no closing; `referendum monitor` says how it stands: %w", err)
	}
	return closing, nil
}

func (c *Case) newStandIn(client *remote.Client, backup federation.Secrets) (_ *standIn, err error) {
	s := &standIn{Case: c, client: client, lane: c.Keys.Lane(c.List.Referendum)}
	if s.lane == nil || c.List.Keys != c.Keys.Hash() {
		return nil, errors.New("the list of batches names another key set")
	}
	if err := c.checkClosed(client.Manifest(), c.List.Referendum); err != nil {
		return nil, err
	}
	if s.pass, err = c.List.Pass(client.Manifest(), backup); err != nil {
		return nil, err
	}
	if s.secret, err = c.Keys.HoldersLodgingSecret(s.pass.Office, backup); err != nil {
		return nil, err
	}
	return s, c.pledge(client.Manifest(), c.List.Referendum, "batches", c.List.Hash(client.Manifest()))
}

// retry repeats a step until it succeeds, finds an overlap, or has had its time.
func retry(ctx context.Context, patience time.Duration, step func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		err := step(ctx)
		if err == nil || errors.Is(err, ErrOverlap) {
			return err
		}
		if over := pause.For(ctx, lookEvery); over != nil {
			return err
		}
	}
}

// finish returns nil if a batch has its transcript. If not, it hands over the mixes of
// that batch and of those which the office works on beside it.
func (s *standIn) finish(ctx context.Context, number int) error {
	ids := s.List.IDs[number:]
	missing := s.client.Read(ctx, s.List.Office, func(r api.Reader) error {
		batch, err := r.MixedBatch(s.lane, number*r.Manifest.Mixing.Batch, ids[0])
		if err == nil {
			s.batches.add(ids[0], batch.Credentials())
		}
		return err
	})
	if missing == nil {
		return nil
	}
	var mixers errgroup.Group
	err := s.startMixes(ctx, &mixers, ids[:min(len(ids), holder.Window)])
	return cmp.Or(err, mixers.Wait(), missing)
}

// startMixes takes the batches in order, and stops at the first that it cannot have. So each is
// compared with all that precede it on the list, whichever of them the office withholds.
func (s *standIn) startMixes(ctx context.Context, mixers *errgroup.Group, ids []sig.Digest) error {
	for _, id := range ids {
		cut, deposits, err := s.client.Deposits(ctx, s.lane, s.pass, id)
		if err != nil {
			return err
		}
		if disjoint := s.batches.add(id, cut.Spends()); !disjoint {
			return ErrOverlap
		}
		mixers.Go(func() error {
			reply, err := s.lane.MixDeposits(s.secret, cut.Batch, deposits)
			if err == nil {
				s.client.RecoverMix(ctx, s.lane, s.pass, id, reply)
			}
			return err
		})
	}
	return nil
}

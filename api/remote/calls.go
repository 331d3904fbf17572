package remote

import (
	"context"
	"encoding/json"
	"fmt"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/base/fan"
	"referendum/record"
	"referendum/shuffle"
)

// Status asks one replica, once, how it is.
func (c *Client) Status(ctx context.Context, id federation.ReplicaID) (api.Status, error) {
	body, err := c.exchange(ctx, request{to: id, name: api.StatusName, limit: api.MaxStatusSize(&c.manifest.Offices[id.Office])})
	if err != nil {
		return api.Status{}, err
	}
	var s api.Status
	if err := json.Unmarshal(body, &s); err != nil {
		return api.Status{}, fmt.Errorf("status: %w", err)
	}
	if s.Version != api.StatusVersion {
		return api.Status{}, fmt.Errorf("a status of version %d, but this program reads version %d", s.Version, api.StatusVersion)
	}
	return s, nil
}

// Seal returns an office's seal, or an error that is ErrNotSealed if the office
// says that it has none yet.
func (c *Client) Seal(ctx context.Context, office, referendum int) (seal *record.SignedSeal, err error) {
	err = c.Read(ctx, office, func(r api.Reader) (err error) {
		seal, err = r.Seal(referendum)
		return err
	})
	return seal, err
}

// WaitSeal returns an office's seal the moment that any replica has it. It
// gives up only when ctx ends.
func (c *Client) WaitSeal(ctx context.Context, office, referendum int) (*record.SignedSeal, error) {
	for a := range fan.Again(ctx, len(c.manifest.Offices[office].Replicas), retryPause, func(ctx context.Context, replica int) (*record.SignedSeal, error) {
		return c.reader(ctx, federation.ReplicaID{Office: office, Replica: replica}, api.MaxSealWait).Seal(referendum)
	}) {
		if a.Err == nil {
			return a.Value, nil
		}
	}
	return nil, ctx.Err()
}

// Fillings returns what a parent office has recorded so far for each child.
// It goes by the office's seal, or else by a majority of its replicas.
func (c *Client) Fillings(ctx context.Context, office, referendum int) (fillings []record.Filling, err error) {
	err = c.persist(ctx, func() (again bool, err error) {
		fillings, err = c.slots(ctx, office, referendum)
		return api.Passing(err), err
	})
	return fillings, err
}

// Declare hands an encoded declaration of failure to a parent office. Nil means
// that it is on its way; Fillings shows whether it took the slot.
func (c *Client) Declare(ctx context.Context, parent int, declaration []byte) error {
	return c.try(ctx, parent, func(id federation.ReplicaID) error {
		_, err := c.exchange(ctx, request{to: id, name: api.DeclareName, body: declaration, limit: api.MaxErrorText})
		return err
	})
}

// Recover hands what record.Recover made to the office that waits for it. Nil means
// that it is on its way; the office's seal shows that it has arrived.
func (c *Client) Recover(ctx context.Context, office, referendum int, share []byte) error {
	name := api.ReferendumName(c.manifest, referendum, api.OpeningName)
	return c.try(ctx, office, func(id federation.ReplicaID) error {
		_, err := c.exchange(ctx, request{to: id, name: name, body: share, limit: api.MaxErrorText})
		return err
	})
}

// Batch returns a run's range of an office's sealed log, with the seals from
// that office upward.
func (c *Client) Batch(ctx context.Context, office, referendum int, run shuffle.RunID) (batch api.Batch, err error) {
	err = c.Read(ctx, office, func(r api.Reader) (err error) {
		batch, err = r.Batch(referendum, run)
		return err
	})
	return batch, err
}

package remote

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/majority"
	"referendum/record"
	"referendum/sig"
	"referendum/wire"
)

// Register is [Client.Order] for a registration. It returns what a majority of the replicas say of each card.
func (c *Client) Register(ctx context.Context, order *record.Order) ([]api.Card, error) {
	body := order.Dispatched()
	return agreed(ctx, c, order.Office, func(ctx context.Context, id federation.ReplicaID) ([]api.Card, error) {
		answer, err := c.post(ctx, id, api.OrdersName, body)
		if err == nil && len(answer.Cards) != len(order.Register.Cards) {
			err = errors.New("the answer is about other cards")
		}
		return answer.Cards, err
	}, func(a, b []api.Card) bool { return slices.EqualFunc(a, b, maps.Equal) })
}

// Departure gathers the word of a majority of an office's replicas that a credential was cancelled for a
// move. If a majority know of no such cancellation, the error is api.ErrNotFound.
func (c *Client) Departure(ctx context.Context, office int, credential sig.PublicKey) (*record.Departure, error) {
	same, err := majority.Await(ctx, c.manifest, office, retryPause, func(ctx context.Context, id federation.ReplicaID) (federation.Statement, error) {
		return c.ownDeparture(ctx, id, credential)
	}, func(a, b federation.Statement) bool { return bytes.Equal(a.Body, b.Body) })
	if err != nil {
		return nil, err
	}
	joint := federation.Statement{Office: office, Body: same[0].Body}
	for _, own := range same {
		joint.Signatures = append(joint.Signatures, own.Signatures...)
	}
	return record.OpenDeparture(c.manifest, joint.Append(nil))
}

// ownDeparture returns a statement that just the replica which was asked has signed.
func (c *Client) ownDeparture(ctx context.Context, id federation.ReplicaID, credential sig.PublicKey) (federation.Statement, error) {
	encoded, err := c.exchange(ctx, request{to: id, name: api.DepartureName(credential), limit: record.MaxDocumentSize})
	r := wire.NewReader(encoded)
	s := federation.ReadStatement(r)
	if err := cmp.Or(err, r.Done()); err != nil {
		return s, err
	}
	if s.Office != id.Office || len(s.Signatures) != 1 || s.Signatures[0].Replica != id.Replica {
		return s, fmt.Errorf("%s shows another's statement", c.manifest.ReplicaName(id))
	}
	return s, c.manifest.CheckSigned(record.PurposeDeparture, s, nil)
}

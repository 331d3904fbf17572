package remote

import (
	"bytes"
	"context"
	"errors"

	"referendum/api"
	"referendum/federation"
	"referendum/record"
)

// FinalCancellations is [Client.FinalOrders] without the admissions.
func (c *Client) FinalCancellations(ctx context.Context, office int) ([]record.Cancellation, error) {
	all, err := c.FinalOrders(ctx, office)
	if err != nil {
		return nil, err
	}
	return all.Cancellations, nil
}

// FinalOrders returns all those of an office whose vote is withdrawn, in the order of its
// log, or api.ErrNotFound if it is not. Officials have signed each. That none is missing is the word of a
// majority of the office's replicas, each of which has applied the withdrawal, and so all before it.
func (c *Client) FinalOrders(ctx context.Context, office int) (*api.FinalOrders, error) {
	all := new(api.FinalOrders)
	for page := 0; uint64(page)*api.OrdersPerPage <= c.manifest.Offices[office].RollSize()*record.MaxOrdersOfCredential; page++ {
		text, err := agreed(ctx, c, office, func(ctx context.Context, id federation.ReplicaID) ([]byte, error) {
			return c.exchange(ctx, request{to: id, name: api.WithdrawalName(page), limit: api.MaxOrdersPageSize})
		}, bytes.Equal)
		if err != nil {
			return nil, err
		}
		last, err := all.AddPage(c.manifest, office, text)
		if err != nil {
			return nil, err
		}
		if last {
			return all, nil
		}
	}
	return nil, errors.New("the office shows more orders than its roll allows")
}

package remote

import (
	"context"
	"fmt"
	"slices"

	"referendum/api"
	"referendum/federation"
	"referendum/lodging"
	"referendum/record"
	"referendum/sig"
	"referendum/wire"
)

// Deposits returns a batch that its office has signed, and what the office says are its deposits.
// The pass is from [record.BatchList.Pass]. It is ErrNotFound unless the batch is among the next to be mixed.
func (c *Client) Deposits(ctx context.Context, lane *lodging.Lane, pass federation.Statement, id sig.Digest) (cut *record.Cut, deposits []lodging.Parcel, err error) {
	name, body := api.ReferendumName(c.manifest, lane.Referendum(), api.DepositsName), append(pass.Append(nil), id[:]...)
	err = c.try(ctx, lane.Office(), func(to federation.ReplicaID) error {
		answer, err := c.exchange(ctx, request{to: to, name: name, body: body, limit: api.MaxPoolMessage})
		if err != nil {
			return err
		}
		cut, deposits, err = c.openDeposits(lane, id, answer)
		return err
	})
	return cut, deposits, err
}

func (c *Client) openDeposits(lane *lodging.Lane, id sig.Digest, answer []byte) (*record.Cut, []lodging.Parcel, error) {
	r := wire.NewReader(answer)
	shown, deposits := r.Bytes(len(answer)), lodging.ReadParcels(r)
	if err := r.Done(); err != nil {
		return nil, nil, err
	}
	_, cut, err := record.OpenShownCut(c.manifest, shown, c.config.Memo)
	if err != nil {
		return nil, nil, err
	}
	if !slices.EqualFunc(deposits, cut.Batch.Members, func(p lodging.Parcel, m lodging.Member) bool { return p.Stub() == m.Stub }) {
		return nil, nil, fmt.Errorf("%w: the deposits are not those of the batch's members", record.ErrInconsistent)
	}
	return cut, deposits, record.CheckBatchID(lane, cut.Batch, id)
}

// RecoverMix hands the holders' mix of a batch to every replica of its office, so that no one of them
// can withhold it. Only the batch's transcript shows that it has arrived.
func (c *Client) RecoverMix(ctx context.Context, lane *lodging.Lane, pass federation.Statement, id sig.Digest, reply *lodging.Reply) {
	name, body := api.ReferendumName(c.manifest, lane.Referendum(), api.MixName), reply.Append(append(pass.Append(nil), id[:]...))
	c.ReadEach(ctx, lane.Office(), func(r api.Reader) error {
		_, err := c.exchange(ctx, request{to: federation.ReplicaID{Office: r.Office, Replica: r.Replica}, name: name, body: body, limit: api.MaxErrorText})
		return err
	})
}

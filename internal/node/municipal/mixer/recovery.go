package mixer

import (
	"fmt"
	"math"
	"slices"

	"referendum/api"
	"referendum/federation"
	"referendum/lodging"
	"referendum/record"
	"referendum/wire"
)

// When too few holders are left, the officials of any one of them can do the first mixes from a
// backup. They go by one signed list of all the lane's batches, and show a pass with each request.

// signList has a majority sign the list of a closed lane. Each replica that finds the lane stuck signs the same one.
func (x *Mixer) signList(q *queue) {
	switch list := q.list; {
	case q.listed == nil:
		x.makeList(q)
	case list != nil && list.Signatures == nil:
		x.Cosign.Ask(record.PurposeBatchList, list.Body(), func(s federation.Statement) {
			if q.list == list { // a mix or an accepted loss may have ended it since
				signed := *list // somebody may be reading the other
				signed.Signatures = s.Signatures
				q.list = &signed
			}
		})
	}
}

// makeList works in the background, since a city may have thousands of batches to hash.
func (x *Mixer) makeList(q *queue) {
	keys, cuts := x.Box.Keys(), x.Box.Cuts(q.lane, math.MaxInt)
	list := &record.BatchList{Office: x.self.Office, Referendum: q.referendum, Keys: keys.Hash(), IDs: x.Box.MixedBatches(q.lane)}
	last := cuts[len(cuts)-1]
	q.listed = last
	x.Host.Work(func() {
		for _, cut := range cuts {
			list.IDs = append(list.IDs, keys.Lane(q.referendum).BatchID(cut.Batch()))
		}
	}, func() {
		if q.listed == last {
			q.list = list
		}
	})
}

// BatchList returns the signed list of a closed lane that waits for a mix. It is api.ErrNotFound
// if the lane is open or has nothing left to mix, and api.ErrNotReady until the list is signed.
func (x *Mixer) BatchList(referendum int) (*record.BatchList, error) {
	switch q := x.queueOf(referendum); {
	case q == nil || !x.Box.Closed().Has(q.lane) || len(x.Box.Cuts(q.lane, 1)) == 0:
		return nil, api.ErrNotFound
	case q.list == nil || q.list.Signatures == nil:
		return nil, api.ErrNotReady
	default:
		return q.list, nil
	}
}

// admit checks the pass with which a request begins. It returns who signed that, the job
// whose id follows, and the rest.
func (x *Mixer) admit(referendum int, request []byte) (from federation.ReplicaID, _ *job, rest []byte, _ error) {
	list, err := x.BatchList(referendum)
	if err != nil {
		return from, nil, nil, err
	}
	r := wire.NewReader(request)
	if from, err = list.CheckPass(x.m, federation.ReadStatement(r), x.Memo); err != nil {
		return from, nil, nil, fmt.Errorf("%w: %w", api.ErrRefused, err)
	}
	j, rest := x.queueOf(referendum).find(r.Rest())
	if j == nil {
		return from, nil, nil, fmt.Errorf("%w: that batch is not among the next to be mixed", api.ErrNotFound)
	}
	return from, j, rest, nil
}

// Deposits takes a pass and a batch's id. It returns the batch as holders are shown it, and its deposits.
func (x *Mixer) Deposits(referendum int, request []byte) ([]byte, error) {
	_, j, _, err := x.admit(referendum, request)
	if err != nil {
		return nil, err
	}
	if j.shown == nil {
		x.sign(j)
		return nil, api.ErrNotReady
	}
	return lodging.AppendParcels(wire.AppendBytes(nil, j.shown), j.deposits), nil
}

// RecoverMix takes a pass, a batch's id and the holders' mix of it. Nil means only that it is being checked.
func (x *Mixer) RecoverMix(referendum int, request []byte) error {
	from, j, reply, err := x.admit(referendum, request)
	if err == nil && j.checking == 0 {
		x.mix(j, slices.Clone(reply), x.warnOfMix(from))
	}
	return err
}

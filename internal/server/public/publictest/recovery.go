package publictest

import (
	"referendum/api"
	"referendum/federation"
	"referendum/internal/server/public"
	"referendum/lodging"
	"referendum/record"
	"referendum/sig"
	"referendum/wire"
)

// A Pool is what an office shows of one lane's batches, as their own office or as a holder. It checks no pass.
type Pool struct {
	List      *record.BatchList
	ShownCuts map[sig.Digest][]byte
	Deposits  map[sig.Digest][]lodging.Parcel
	Mixed     []sig.Digest // the batches whose mixes it has been given
}

// BatchList implements public.Source.
func (o *Office) BatchList(int) (*record.BatchList, error) {
	if o.Pool.List == nil {
		return nil, api.ErrNotFound
	}
	return o.Pool.List, nil
}

func batchOf(request []byte) (id sig.Digest) {
	r := wire.NewReader(request)
	federation.ReadStatement(r)
	r.Fill(id[:])
	return id
}

// Deposits implements public.Source.
func (o *Office) Deposits(_ int, request []byte) ([]byte, error) {
	id := batchOf(request)
	if o.Pool.Deposits[id] == nil {
		return nil, api.ErrNotFound
	}
	return lodging.AppendParcels(wire.AppendBytes(nil, o.Pool.ShownCuts[id]), o.Pool.Deposits[id]), nil
}

// RecoverMix implements public.Source.
func (o *Office) RecoverMix(_ int, request []byte) error {
	o.Pool.Mixed = append(o.Pool.Mixed, batchOf(request))
	return nil
}

// HeldBatches implements public.Source.
func (o *Office) HeldBatches(office, referendum int) (ids []sig.Digest, _ error) {
	for id, shown := range o.Pool.ShownCuts {
		r := wire.NewReader(shown)
		r.Bytes(r.Len()) // the key set
		if cut := record.ReadCut(r); cut.Office == office && cut.Referendum == referendum {
			ids = append(ids, id)
		}
	}
	return ids, nil
}

// HeldBatch implements public.Source.
func (o *Office) HeldBatch(_, _ int, id sig.Digest) (public.Read, error) {
	shown, found := o.Pool.ShownCuts[id]
	if !found {
		return nil, api.ErrNotFound
	}
	return func() ([]byte, error) { return shown, nil }, nil
}

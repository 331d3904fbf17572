package publictest

import (
	"maps"
	"slices"

	"referendum/api"
	"referendum/internal/server/public"
	"referendum/record"
	"referendum/sig"
)

// BatchList implements public.Source. No pool ever waits for a mix here.
func (o *Office) BatchList(int) (*record.BatchList, error) { return nil, api.ErrNotFound }

// Deposits implements public.Source.
func (o *Office) Deposits(int, []byte) ([]byte, error) { return nil, api.ErrNotFound }

// RecoverMix implements public.Source.
func (o *Office) RecoverMix(int, []byte) error { return api.ErrNotFound }

// HeldBatches implements public.Source.
func (o *Office) HeldBatches(int, int) ([]sig.Digest, error) {
	return slices.Collect(maps.Keys(o.ShownCuts)), nil
}

// HeldBatch implements public.Source.
func (o *Office) HeldBatch(_, _ int, id sig.Digest) (public.Read, error) {
	shown, found := o.ShownCuts[id]
	if !found {
		return nil, api.ErrNotFound
	}
	return func() ([]byte, error) { return shown, nil }, nil
}

package publictest

import (
	"referendum/api"
	"referendum/federation"
	"referendum/record"
	"referendum/sig"
)

// Cards implements public.Source. No card is ever registered here.
func (o *Office) Cards(*record.Order) ([]api.Card, error) { return nil, api.ErrNotFound }

// Rights implements public.Source.
func (o *Office) Rights(sig.PublicKey) (api.Rights, error) { return api.Rights{}, nil }

// Departure implements public.Source. Nobody ever moves away from here.
func (o *Office) Departure(sig.PublicKey) (*record.Departure, error) { return nil, api.ErrNotFound }

// LateOrders implements public.Source.
func (o *Office) LateOrders(referendum int) ([]*record.Order, error) {
	return o.Referenda[referendum].LateOrders, nil
}

// RollWithTowns implements public.Source.
func (o *Office) RollWithTowns() (*federation.Roll, error) { return o.Roll, nil }

// Split implements public.Source.
func (o *Office) Split(referendum int) ([]byte, error) {
	if split := o.Referenda[referendum].Split; split != nil {
		return split.Encode(), nil
	}
	return nil, api.ErrNotFound
}

package publictest

import (
	"referendum/api"
	"referendum/record"
)

// FinalOrders implements public.Source. No vote is ever withdrawn here.
func (o *Office) FinalOrders() ([]*record.Order, error) { return nil, api.ErrNotFound }

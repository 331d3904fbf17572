package api

import (
	"encoding/hex"
	"errors"

	"referendum/record"
	"referendum/sig"
)

// The names under which a municipal office takes and shows officials' orders.
const (
	OrdersName      = "orders"
	CancellationDir = "cancellations/"
)

// An OrderAnswer is a replica's JSON answer to an order that it does not refuse.
type OrderAnswer struct {
	// Done says that the order is in the office's log, and has been carried out.
	// Until then its sender must send it again, to every replica.
	Done bool `json:"done"`
}

// Cancellation returns the order that cancelled a credential, or ErrNotFound.
func (r Reader) Cancellation(credential sig.PublicKey) (*record.Order, error) {
	return read(r, CancellationDir+hex.EncodeToString(credential[:]), record.MaxDocumentSize, func(text []byte) (*record.Order, error) {
		order, err := record.OpenOrder(r.Manifest, text)
		if err == nil && (order.Cancel == nil || order.Cancel.Credential != credential || order.Office != r.Office) {
			return nil, errors.New("this is another order")
		}
		return order, err
	})
}

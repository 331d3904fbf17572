package api

import (
	"encoding/hex"
	"errors"
	"slices"

	"referendum/record"
	"referendum/sig"
)

// The names under which a municipal office takes and shows officials' orders.
const (
	OrdersName      = "orders"
	CancellationDir = "cancellations/"
)

// AnnouncementDir is where any office takes an announcement of an extension, under the town's id, and
// shows the latest, under an office's id and a referendum's.
const AnnouncementDir = "extensions/"

// An OrderAnswer is a replica's JSON answer to an order that it does not refuse.
type OrderAnswer struct {
	// Done says that the order is in the office's log, and has been carried out.
	// Until then its sender must send it again, to every replica.
	Done bool `json:"done"`
	// Cards says what became of each card of a registration that is done.
	Cards []Card `json:"cards,omitempty"`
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

// Extension returns the order that keeps an office, or one beneath it, open longest, or ErrNotFound.
// That office, its parent and its holders know of it.
func (r Reader) Extension(office, referendum int) (*record.Order, error) {
	m := r.Manifest
	return read(r, AnnouncementDir+m.Offices[office].ID+"/"+m.Referenda[referendum].ID, record.MaxDocumentSize, func(text []byte) (*record.Order, error) {
		order, err := record.OpenOrder(m, text)
		if err == nil && (order.Extend == nil || order.Extend.Referendum != referendum || !m.Covers(order.Office, office) && !m.Covers(office, order.Office)) {
			return nil, errors.New("this is another order")
		}
		return order, err
	})
}

// Extensions returns the extensions in a municipal office's sealed log, in the order in
// which it carried them out. Orders lie between the ballots and the requests of the
// voters who were not served, so it reads backward from there.
func (r Reader) Extensions(seal *record.Seal) (extensions []record.Extension, _ error) {
	for entry, err := range r.tail(seal, int(seal.Size-min(seal.NotServed, seal.Size))) {
		if err != nil {
			return nil, err
		}
		if entry.order != nil && entry.order.Extend != nil {
			extensions = append(extensions, *entry.order.Extend)
		}
	}
	slices.Reverse(extensions)
	return extensions, nil
}

package ballotbox

import (
	"referendum/internal/node/replica"
	"referendum/record"
)

// ExtensionIn returns the extension that an entry orders, or nil.
func (b *Box) ExtensionIn(e replica.Entry) *record.Extension {
	if order := b.OrderIn(e); order != nil {
		return order.Extend
	}
	return nil
}

// OrderIn returns the well-signed order of an entry, or nil.
func (b *Box) OrderIn(e replica.Entry) *record.Order {
	if kind, _, _ := split(e.Data); kind != kindOrder && kind != kindWithdrawal {
		return nil
	}
	return b.finding(e).order
}

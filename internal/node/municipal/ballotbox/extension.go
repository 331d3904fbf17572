package ballotbox

import (
	"referendum/internal/node/replica"
	"referendum/record"
)

// ExtensionIn returns the extension that an entry orders, or nil.
func (b *Box) ExtensionIn(e replica.Entry) *record.Extension {
	if kind, _, _ := split(e.Data); kind != kindOrder {
		return nil
	}
	if order := b.finding(e).order; order != nil {
		return order.Extend
	}
	return nil
}

package ballotbox

import (
	"referendum/federation"
	"referendum/record"
)

// OrderIn returns the order in an entry or an effect of a town's log, or nil.
func OrderIn(m *federation.Manifest, data []byte) (order *record.Order) {
	if kind, _, r := split(data); kind == kindOrder || kind == kindWithdrawal {
		order, _ = record.OpenDispatched(m, r.Rest()) // one that does not open has no effect
	}
	return order
}

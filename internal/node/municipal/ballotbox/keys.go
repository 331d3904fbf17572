package ballotbox

import "referendum/record"

// UseKeys is called once, at the place in the log where the office's key set stands.
func (b *Box) UseKeys(keys *record.KeySet) { b.keys = keys }

// Keys returns the office's key set, or nil until the log has it.
func (b *Box) Keys() *record.KeySet { return b.keys }

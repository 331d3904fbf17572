package federation

import "referendum/wire"

// A reservedList has its place in a manifest, but must be empty. It would change
// whose signature counts, so a reader that passed over one would be wrong.
type reservedList string

const rootKeys reservedList = "root keys of replicas"

func (reservedList) appendEmpty(b []byte) []byte { return wire.AppendU32(b, 0) }

func (list reservedList) readEmpty(r *wire.Reader) {
	if r.U32() != 0 {
		r.Fail("it has %s, which this release does not support", list)
	}
}

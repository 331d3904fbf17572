package federation

import "referendum/wire"

// A reservedList has its place in a manifest, but must be empty. Each would change
// whose signature counts or how a vote is decided, so a reader that passed over one would be wrong.
type reservedList string

const (
	questionGroups reservedList = "groups of questions"
	rootKeys       reservedList = "root keys of replicas"
)

func (reservedList) appendEmpty(b []byte) []byte { return wire.AppendU32(b, 0) }

func (list reservedList) readEmpty(r *wire.Reader) {
	if r.U32() != 0 {
		r.Fail("it has %s, which this release does not support", list)
	}
}

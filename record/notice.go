package record

import (
	"slices"

	"referendum/federation"
	"referendum/wire"
)

// A Notice says that a municipal office has been ordered an extension. It is for the other
// offices that go by that one's closing time: its holders, and those above it.
type Notice struct {
	Office int
	Order  *Order
}

// NewNotice checks that an opened order is an extension, and binds the office.
func NewNotice(m *federation.Manifest, office int, order *Order) (Notice, error) {
	if order.Extend == nil || !m.HasOffice(office) || !m.Offices[office].Municipal() || !m.Covers(order.Office, office) {
		return Notice{}, malformed("the order does not extend voting at that office")
	}
	return Notice{office, order}, nil
}

// Append appends the notice's encoding, which must come last.
func (n Notice) Append(b []byte) []byte {
	return append(wire.AppendU32(b, n.Office), n.Order.Encode()...)
}

// OpenNotice verifies what [Notice.Append] wrote. The notice has its own copy of the bytes.
func OpenNotice(m *federation.Manifest, encoded []byte) (Notice, error) {
	r := wire.NewReader(encoded)
	office, text := r.U32(), slices.Clone(r.Rest())
	if err := r.Err(); err != nil {
		return Notice{}, err
	}
	order, err := OpenOrder(m, text)
	if err != nil {
		return Notice{}, err
	}
	return NewNotice(m, office, order)
}

// Path returns the notice's office and those above it whose seals go to a parent, from the
// bottom up. The parent of each could record it as failed.
func (n Notice) Path(m *federation.Manifest) (offices []int) {
	for o := n.Office; o != m.Referenda[n.Order.Extend.Referendum].District; o = m.Offices[o].Parent {
		offices = append(offices, o)
	}
	return offices
}

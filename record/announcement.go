package record

import (
	"slices"

	"referendum/federation"
	"referendum/wire"
)

// An Announcement says that a municipal office has been ordered an extension. It is for the other
// offices that go by that one's closing time: its holders, and those above it.
type Announcement struct {
	Office int
	Order  *Order
}

// NewAnnouncement checks that an opened order is an extension, and binds the office.
func NewAnnouncement(m *federation.Manifest, office int, order *Order) (Announcement, error) {
	if order.Extend == nil || !m.HasOffice(office) || !m.Offices[office].Municipal() || !m.Covers(order.Office, office) {
		return Announcement{}, malformed("the order does not extend voting at that office")
	}
	return Announcement{office, order}, nil
}

// Append appends the announcement's encoding, which must come last.
func (n Announcement) Append(b []byte) []byte {
	return append(wire.AppendU32(b, n.Office), n.Order.Encode()...)
}

// OpenAnnouncement verifies what [Announcement.Append] wrote. The announcement has its own copy of the bytes.
func OpenAnnouncement(m *federation.Manifest, encoded []byte) (Announcement, error) {
	r := wire.NewReader(encoded)
	office, text := r.U32(), slices.Clone(r.Rest())
	if err := r.Err(); err != nil {
		return Announcement{}, err
	}
	order, err := OpenOrder(m, text)
	if err != nil {
		return Announcement{}, err
	}
	return NewAnnouncement(m, office, order)
}

// Path returns the announcement's office and those above it whose seals go to a parent, from the
// bottom up. The parent of each could record it as failed.
func (n Announcement) Path(m *federation.Manifest) (offices []int) {
	for o := n.Office; o != m.Referenda[n.Order.Extend.Referendum].District; o = m.Offices[o].Parent {
		offices = append(offices, o)
	}
	return offices
}

package protocol

import (
	"referendum/federation"
	"referendum/lodging"
	"referendum/record"
	"referendum/wire"
)

// Lodge asks a voter to lodge its ballots in some lanes. Like an invitation, it says that
// nothing of the voter's counts in them so far, and proves nothing.
type Lodge struct {
	Lanes federation.Lanes
	// Withdrawn names the voter's earlier lodgements that the office will not take again, each by [record.NameOf].
	Withdrawn []string
}

// Frame encodes l.
func (l Lodge) Frame() []byte {
	b := wire.AppendU32([]byte{byte(KindLodge)}, int(l.Lanes))
	for _, name := range l.Withdrawn {
		b = append(b, name...)
	}
	return b
}

// ParseLodge decodes the body of a frame.
func ParseLodge(body []byte) (Lodge, error) {
	r := wire.NewReader(body)
	l := Lodge{Lanes: federation.Lanes(r.U32())}
	for r.Len() > 0 && r.Err() == nil && len(l.Withdrawn) < record.MaxWithdrew {
		l.Withdrawn = append(l.Withdrawn, string(r.Take(record.NameSize)))
	}
	return l, r.Done()
}

// Lodgements are a voter's answer to [Lodge]. It gives up the lanes that it leaves out.
type Lodgements struct {
	Lanes federation.Lanes
	Each  []lodging.Lodgement // one for each of the lanes, in ascending order
}

// Frame encodes l.
func (l Lodgements) Frame() []byte {
	b := wire.AppendU32([]byte{byte(KindLodgements)}, int(l.Lanes))
	for _, g := range l.Each {
		b = g.Append(b)
	}
	return b
}

// ParseLodgements decodes the body of a frame, and goes on using its bytes. It checks no
// signature, and not whose credentials they are.
func ParseLodgements(body []byte) (l Lodgements, err error) {
	r := wire.NewReader(body)
	if l.Lanes = federation.Lanes(r.U32()); l.Lanes == 0 {
		r.Fail("lodgements in no lane")
	}
	for range l.Lanes.All() {
		l.Each = append(l.Each, lodging.ReadLodgement(r))
	}
	return l, r.Done()
}

// LodgedFrame tells a voter which lodgement of its credential stands in one lane, and
// whether that is held or saved.
func LodgedFrame(receipt *record.LodgedReceipt) []byte { return Frame(KindLodged, receipt.Encode()) }

// ParseLodged decodes the body of a frame. It checks no signature.
func ParseLodged(body []byte) (*record.LodgedReceipt, error) { return record.ParseLodgedReceipt(body) }

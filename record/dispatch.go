package record

import (
	"bytes"
	"fmt"

	"referendum/federation"
	"referendum/merkle"
)

const dispatchKey = "dispatch"

// A Dispatch is what the sender of an order adds to it, unsigned. It goes into the
// office's replicated log, and into no sealed one.
type Dispatch struct {
	// Sender is drawn at random. Of several who send one order, the office confirms it
	// only to the one whose copy it carried out, so only one hands out a paper ballot.
	Sender merkle.Hash
	// Open, unless empty, has the order refused if these are not exactly the lanes
	// whose closing time has not come.
	Open federation.Lanes
}

// Dispatched returns the order as it is sent: its text, after a line for its waivers or its Dispatch if it has any.
func (o *Order) Dispatched() []byte {
	if o.Waivers != nil {
		return append(waiversLine(o.Waivers), o.Encode()...)
	}
	if o.Dispatch == (Dispatch{}) {
		return o.Encode()
	}
	return append(fmt.Appendf(nil, "%s %x %d\n", dispatchKey, o.Dispatch.Sender[:], o.Dispatch.Open), o.Encode()...)
}

// OpenDispatched is [OpenOrder] for what [Order.Dispatched] wrote.
func OpenDispatched(m *federation.Manifest, text []byte) (*Order, error) {
	if bytes.HasPrefix(text, []byte(waiversKey)) {
		return openWaived(m, text)
	}
	if !bytes.HasPrefix(text, []byte(dispatchKey)) {
		return OpenOrder(m, text)
	}
	p := newDocumentParser(m, "order", text)
	dispatch := Dispatch{p.key(dispatchKey).hash(), federation.Lanes(p.number())}
	if p.err != nil {
		return nil, p.err
	}
	o, err := OpenOrder(m, []byte(p.rest))
	if err != nil {
		return nil, err
	}
	if o.Dispatch = dispatch; !bytes.Equal(o.Dispatched(), text) {
		return nil, malformed("the order's dispatch is not in canonical form")
	}
	return o, nil
}

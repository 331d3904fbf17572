package protocol

import (
	"referendum/record"
	"referendum/shuffle"
	"referendum/wire"
)

// An Answer is a member's answer to its invitation.
type Answer struct {
	// Next, if set, lets the office seat the voter again at once should this run give it nothing.
	Next *shuffle.Offer
	Body []byte // as package shuffle defines it
}

// Frame encodes a.
func (a Answer) Frame() []byte {
	b := wire.AppendBool(append(make([]byte, 0, 66+len(a.Body)), byte(KindAnswer)), a.Next != nil)
	if a.Next != nil {
		b = a.Next.Append(b)
	}
	return append(b, a.Body...)
}

// ParseAnswer decodes the body of a frame.
func ParseAnswer(body []byte) (a Answer, err error) {
	r := wire.NewReader(body)
	if r.Bool() {
		a.Next = new(shuffle.ReadOffer(r))
	}
	a.Body = r.Rest()
	return a, r.Done()
}

// ReceiptsFrame tells the members of a run that it is issued. All get the same bytes.
func ReceiptsFrame(receipts *record.Receipts) []byte {
	return receipts.Append([]byte{byte(KindReceipts)})
}

// ParseReceipts decodes the body of a frame. It checks no signature.
func ParseReceipts(body []byte) (*record.Receipts, error) {
	r := wire.NewReader(body)
	receipts := record.ReadReceipts(r)
	return receipts, r.Done()
}

// A Void is the office's word that a run has come to nothing. It names the run, since a
// leader's frames may reach a door out of order.
type Void struct {
	Run    shuffle.RunID
	Jammed bool // a cheat is the cause
}

// Frame returns the frame that carries it.
func (v Void) Frame() []byte { return wire.AppendBool(Frame(KindVoid, v.Run[:]), v.Jammed) }

// ParseVoid decodes the body of a frame.
func ParseVoid(body []byte) (Void, error) {
	r := wire.NewReader(body)
	var v Void
	r.Fill(v.Run[:])
	v.Jammed = r.Bool()
	return v, r.Done()
}

package protocol

import (
	"referendum/internal/wire"
	"referendum/shuffle"
)

// A Topic says what a Dispatch is about.
type Topic uint8

// The topics. The values are part of the format.
const (
	// From a relay to an office.
	TopicAsk      Topic = 1  // no items: "what news of this run?"
	TopicKeys     Topic = 2  // an item for each rebuilt key
	TopicOpenings Topic = 3  // an item for each opening
	TopicBundle   Topic = 4  // an item for each envelope
	TopicDoubt    Topic = 10 // no items: "a key is not whole, and a share of it was false"

	// From an office to a relay.
	TopicStatus  Topic = 5 // one item, the body of a KindStatus frame
	TopicOutcome Topic = 6 // one item, the body of a KindOutcome frame
	TopicReplies Topic = 7 // an item for each envelope of the bundle, in order; empty if it did not open
	TopicRetry   Topic = 8 // no items: "send that bundle to another replica"
	TopicLeads   Topic = 9 // no items or run: "this replica has begun to lead"
)

// MaxBundle is the most items in a Dispatch, and so the most envelopes in a bundle.
const MaxBundle = 512

// A Dispatch is a message between a relay and an office, on a link that proves
// who sent it.
type Dispatch struct {
	Topic  Topic
	Run    shuffle.RunID // zero for a bundle of proof queries
	Bundle uint64        // the relay's number for a bundle, repeated in the answer
	Items  [][]byte
}

// Encode encodes d.
func (d Dispatch) Encode() []byte {
	size := 64
	for _, item := range d.Items {
		size += 4 + len(item)
	}
	b := append(append(make([]byte, 0, size), byte(d.Topic)), d.Run[:]...)
	return wire.AppendList(wire.AppendU64(b, d.Bundle), d.Items, wire.AppendBytes)
}

// ParseDispatch decodes what Encode made.
func ParseDispatch(b []byte) (d Dispatch, err error) {
	r := wire.NewReader(b)
	d.Topic = Topic(r.U8())
	r.Fill(d.Run[:])
	d.Bundle = r.U64()
	d.Items = wire.ReadList(r, MaxBundle, func(r *wire.Reader) []byte { return r.Bytes(MaxServerFrame) })
	return d, r.Done()
}

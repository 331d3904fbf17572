package protocol

import (
	"referendum/shuffle"
	"referendum/wire"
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
	TopicPacked   Topic = 13 // the spare and the relay's time since its start; or no items, if it has lost the deposits
	TopicAskSpare Topic = 14 // no items: "send this run's spare"

	// From an office to a relay.
	TopicStatus  Topic = 5  // one item, the body of a KindStatus frame
	TopicOutcome Topic = 6  // one item, the body of a KindOutcome frame
	TopicReplies Topic = 7  // an item for each envelope of the bundle, in order; empty if it did not open
	TopicRetry   Topic = 8  // no items: "send that bundle to another replica"
	TopicLeads   Topic = 9  // no items or run: "this replica has begun to lead"
	TopicBegin   Topic = 11 // a Pass for each place: "take this run's deposits"
	TopicPack    Topic = 12 // one item, the members: "send a spare of their envelopes"
	TopicSpare   Topic = 15 // one item, the spare in the log; empty if there is none
)

// MaxBundle is the most items in a Dispatch, and so the most envelopes in a bundle.
const MaxBundle = 512

// MaxSpare is more than the size in bytes of any spare: a run's bundle, encrypted
// so that each of the office's relays can send it in place of the first.
const MaxSpare = 5 << 19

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
	d.Items = wire.ReadList(r, MaxBundle, func(r *wire.Reader) []byte { return r.Bytes(MaxSpare) })
	return d, r.Done()
}

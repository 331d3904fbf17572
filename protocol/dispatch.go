package protocol

import (
	"referendum/federation"
	"referendum/shuffle"
	"referendum/wire"
)

// A Topic says what a Dispatch is about.
type Topic uint8

// The topics, each question with its answers. The values are part of the format.
// Any question may be asked again, and gets the same answer.
const (
	// TopicAskKeys has no run and no body. It also shows whether the relay is there.
	TopicAskKeys Topic = 1
	TopicKeys    Topic = 2 // shuffle.RunKeys, fresh each time

	// TopicMix holds the request of package shuffle.
	TopicMix    Topic = 3
	TopicSpoilt Topic = 4 // shuffle.Places
	TopicMixed  Topic = 5
	TopicJammed Topic = 6
	TopicLost   Topic = 7 // no body: the relay does not have the run's keys, or refuses the request

	// TopicReveal holds a Reveal.
	TopicReveal   Topic = 8
	TopicKey      Topic = 9  // the spare's key
	TopicUnopened Topic = 10 // a shuffle.RelaySignature with PurposeUnopened

	// TopicVoid holds a Void, and TopicCountersigned the same with the relay's signature.
	TopicVoid          Topic = 11
	TopicCountersigned Topic = 12

	// The rest go from one of an office's relays to another. TopicAskPledge holds a
	// majority's statement of a run's hold or void. TopicPledged holds the statement
	// by which the other relay is bound, and so refuses if that is the contrary one.
	TopicAskPledge Topic = 13
	TopicPledged   Topic = 14
	TopicGreeting  Topic = 15 // no run, no body and no answer: it opens the link
)

const dispatchVersion = 2

// A Dispatch is a message between a relay and an office or another of its relays,
// on a link that proves who sent it.
type Dispatch struct {
	Topic Topic
	Run   shuffle.RunID
	Body  []byte
}

// Encode encodes d.
func (d Dispatch) Encode() []byte {
	b := append(make([]byte, 0, 2+len(d.Run)+len(d.Body)), dispatchVersion, byte(d.Topic))
	return append(append(b, d.Run[:]...), d.Body...)
}

// ParseDispatch decodes what Encode made.
func ParseDispatch(b []byte) (d Dispatch, err error) {
	r := wire.NewReader(b)
	r.Version(dispatchVersion)
	d.Topic = Topic(r.U8())
	r.Fill(d.Run[:])
	d.Body = r.Rest()
	return d, r.Done()
}

// A Reveal asks a relay for the key of a spare that a majority holds.
type Reveal struct {
	Cover      shuffle.Cover
	Signatures []federation.ReplicaSignature // on the spare's name, with PurposeHold
}

// Encode encodes v.
func (v *Reveal) Encode() []byte {
	return federation.AppendSignatures(v.Cover.Append(nil), v.Signatures)
}

// ParseReveal decodes what Encode made. It checks no signature.
func ParseReveal(b []byte) (*Reveal, error) {
	r := wire.NewReader(b)
	v := &Reveal{shuffle.ReadCover(r), federation.ReadSignatures(r)}
	return v, r.Done()
}

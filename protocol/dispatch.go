package protocol

import (
	"referendum/shuffle"
	"referendum/wire"
)

// A Topic says what a Dispatch is about.
type Topic uint8

// The topics, each question with its answers. The values are part of the format.
// Any question may be asked again, and gets the same answer.
const (
	// TopicAskKey has no run and no body. It also shows whether the relay is there.
	TopicAskKey Topic = 1
	TopicKey    Topic = 2 // a shuffle.RunKey, fresh each time

	// TopicMix holds the request of package shuffle.
	TopicMix    Topic = 3
	TopicSpoilt Topic = 4 // shuffle.Positions
	TopicPads   Topic = 8

	// After the pads an office asks one of two questions. TopicAskEnvelopes holds
	// the run's mix key and the hash of its sums, and TopicAskOpenings the key alone.
	TopicAskEnvelopes Topic = 9
	TopicMixed        Topic = 5
	TopicAskOpenings  Topic = 10
	TopicJammed       Topic = 6

	TopicLost Topic = 7 // no body: the relay does not have the run's key, or refuses the question
)

const dispatchVersion = 4

// A Dispatch is a message between a relay and an office, on a link that proves who sent it.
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

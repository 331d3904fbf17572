package embargo

import (
	"referendum/federation"
	"referendum/wire"
)

const version = 3

// A topic is what a message says besides its signatures.
type topic int

const (
	topicClosed topic = iota // to an office above or a colleague: it asks for the all-clear, and a colleague for more signatures too
	topicAnswer              // to anybody: nothing more
	topics
)

// A message has the signatures of one office's report that its sender passes on, which may be none.
type message struct {
	topic      topic
	referendum int
	signers    int // their office
	signatures []federation.ReplicaSignature
}

func (m message) encode() []byte {
	b := wire.AppendU32(wire.AppendU32([]byte{version, byte(m.topic)}, m.referendum), m.signers)
	return federation.AppendSignatures(b, m.signatures)
}

func parse(body []byte) (message, error) {
	r := wire.NewReader(body)
	r.Version(version)
	m := message{topic(r.U8()), r.U32(), r.U32(), federation.ReadSignatures(r)}
	if m.topic >= topics {
		r.Fail("the topic %d is unknown", m.topic)
	}
	return m, r.Done()
}

package embargo

import (
	"time"

	"referendum/wire"
)

const version = 1

// A topic is what a message says of a close. The first two go to the parent, and the others are its answers.
type topic int

const (
	topicOpen    topic = 1 // a town at or beneath the sender is past last call, and has not closed
	topicClosed  topic = 2 // all of those have closed
	topicHold    topic = 3 // a town may still be open
	topicRelease topic = 4 // none is
)

// A closing is one closing time of a referendum. Towns that have been extended have another than the rest.
type closing struct {
	referendum int
	at         int64 // in Unix milliseconds
}

func (c closing) time() time.Time { return time.UnixMilli(c.at) }

type message struct {
	topic topic
	closing
}

func (m message) encode() []byte {
	return wire.AppendU64(wire.AppendU32([]byte{version, byte(m.topic)}, m.referendum), uint64(m.at))
}

func parse(body []byte) (message, error) {
	r := wire.NewReader(body)
	r.Version(version)
	m := message{topic(r.U8()), closing{r.U32(), int64(r.U64())}}
	if m.topic < topicOpen || m.topic > topicRelease {
		r.Fail("unknown topic %d", m.topic)
	}
	return m, r.Done()
}

package holder

import (
	"referendum/federation"
	"referendum/wire"
)

const version = 1

// A Topic is what an office asks a holder for. The answer has the same.
type Topic uint8

// The topics, each with the bodies of its question and its answer.
const (
	Deal    Topic = 1 // nothing; the deal, signed by the replica that answers
	Confirm Topic = 2 // another holder's deal; whether it gives this one the secrets, signed by the replica that answers
	Record  Topic = 3 // the signed closing; the hash of the one recorded, signed by the replica that answers
	Share   Topic = 4 // the warrant; the holders' share
	// AnotherShare spares the line the key set, which can be large. It is answered as Share is, or
	// with its own topic and no body by a replica that has not had a whole warrant from the asker.
	AnotherShare Topic = 5 // the warrant's tail

	// BatchRecord asks with a batch's id. The answer has that id, and then nothing if the replica lacks the
	// batch, or else its signed record of that batch or of one that overlaps it.
	BatchRecord Topic = 6
	Batch       Topic = 7 // what [record.ShowCut] makes, perhaps [WithoutKeys]; it is answered as BatchRecord is
	Mix         Topic = 8 // what [MixQuestion] makes, likewise; the batch's id, and the holders' mix

	// Among holders, these two and Batch have the office's index before their bodies.
	Mention Topic = 9  // the id of a batch that the sender has recorded; Fetch, from one that lacks it
	Fetch   Topic = 10 // that id; Batch

	LastBatches Topic = 11 // nothing; the ids of the last batches that the replica's log has

	// A holder answers a warrant with these two, until it has audited the log. They ask for pieces, as a [Want] does, and the office sends each under the same topic.
	RollPiece Topic = 12
	LogPiece  Topic = 13
)

// Offices returns those that a town may ask about the topic: its recorders for a record, and otherwise its holders.
func (t Topic) Offices(m *federation.Manifest, town int) []int {
	if t == Record || t == BatchRecord || t == Batch || t == LastBatches {
		return m.Recorders(town)
	}
	return m.Holders(town)
}

// A Message is of host.KindToHolder, host.KindFromHolder or host.KindAmongHolders.
type Message struct {
	Topic      Topic
	Referendum int // zero for a deal and its confirmation
	Body       []byte
}

// Encode encodes the message.
func (m Message) Encode() []byte {
	return append(wire.AppendU32([]byte{version, byte(m.Topic)}, m.Referendum), m.Body...)
}

// ParseMessage reads what Encode made.
func ParseMessage(b []byte) (Message, error) {
	r := wire.NewReader(b)
	r.Version(version)
	return Message{Topic: Topic(r.U8()), Referendum: r.U32(), Body: r.Rest()}, r.Done()
}

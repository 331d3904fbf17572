package door

import (
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/wire"
)

// A Nonce names one stay of a voter at a door, from a hello to the next.
type Nonce = [8]byte

// A Kind says what a Note is. The values travel between replicas.
type Kind uint8

// The kinds of note.
const (
	// To the leader.
	Joined   Kind = 1 // an encoded Arrival
	Answered Kind = 2 // the voter's frame: a commit, waiting, or a vector and goodbye
	Left     Kind = 3 // the voter's connection closed
	Asked    Kind = 4 // a relay wants news of a run; no nonce
	Drained  Kind = 5 // all who had connected before a Drain have joined or gone; its body

	// To a door.
	Invite  Kind = 16 // a roster, whose joins hold the nonces
	Tell    Kind = 17 // a frame for the voter
	Dismiss Kind = 18 // the same, and then hang up
	Restart Kind = 19 // start the voter over with a new hello
	Drain   Kind = 20 // last call has passed; no nonce
)

// ForDoor reports whether notes of this kind come from the leader.
func (k Kind) ForDoor() bool { return k >= Invite }

// A Note passes between a door and its office's leader. Like any message it
// may be lost or repeated; a voter who then hears nothing connects again.
type Note struct {
	Kind  Kind
	Nonce Nonce
	Body  []byte
}

// An Outbox gathers the notes of one turn, so that each replica gets one message.
type Outbox struct {
	notes [federation.MaxReplicas][]Note
}

// Add queues a note for a replica of the office, which may be this one.
func (o *Outbox) Add(to int, note Note) { o.notes[to] = append(o.notes[to], note) }

// Take returns the notes queued for a replica, and forgets them.
func (o *Outbox) Take(to int) []Note {
	notes := o.notes[to]
	o.notes[to] = nil
	return notes
}

const notesVersion = 1

// EncodeNotes encodes notes that hold only in the given term.
func EncodeNotes(term uint64, notes []Note) []byte {
	size := 16
	for _, note := range notes {
		size += 16 + len(note.Body)
	}
	b := wire.AppendU64(append(make([]byte, 0, size), notesVersion), term)
	return wire.AppendList(b, notes, func(b []byte, n Note) []byte {
		return wire.AppendBytes(append(append(b, byte(n.Kind)), n.Nonce[:]...), n.Body)
	})
}

// ParseNotes decodes what EncodeNotes made.
func ParseNotes(b []byte) (term uint64, notes []Note, err error) {
	r := wire.NewReader(b)
	r.Version(notesVersion)
	term = r.U64()
	notes = wire.ReadList(r, host.MaxMessage/13, func(r *wire.Reader) Note {
		n := Note{Kind: Kind(r.U8())}
		r.Fill(n.Nonce[:])
		n.Body = r.Bytes(protocol.MaxServerFrame)
		return n
	})
	return term, notes, r.Done()
}

// An Arrival is a join that a door has checked, with what the door measured.
type Arrival struct {
	Voter     int           // place on the roll
	RoundTrip time.Duration // from the hello to the join
	Work      time.Duration // as the voter states it
	Connected time.Duration // how long ago the door accepted the connection
	Waited    time.Duration // as the voter states it
	Read      time.Time     // when the door read the join, by its own clock
	Pass      protocol.Pass
	Join      shuffle.Join
}

// Encode encodes a.
func (a *Arrival) Encode() []byte {
	b := wire.AppendU32(make([]byte, 0, 256), a.Voter)
	for _, d := range []time.Duration{a.RoundTrip, a.Work, a.Connected, a.Waited} {
		b = wire.AppendU64(b, uint64(d))
	}
	b = wire.AppendU64(b, uint64(a.Read.UnixMicro()))
	return append(append(b, a.Pass[:]...), a.Join.Encode()...)
}

// ParseArrival decodes what Encode made.
func ParseArrival(b []byte) (a Arrival, err error) {
	r := wire.NewReader(b)
	a.Voter = r.U32()
	for _, d := range []*time.Duration{&a.RoundTrip, &a.Work, &a.Connected, &a.Waited} {
		*d = time.Duration(r.U64())
	}
	a.Read = time.UnixMicro(int64(r.U64()))
	r.Fill(a.Pass[:])
	join := r.Rest()
	if err := r.Done(); err != nil {
		return a, err
	}
	a.Join, err = shuffle.ParseJoin(join)
	return a, err
}

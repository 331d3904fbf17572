package replica

import (
	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

const witnessVersion = 1

// The kinds of message between a replica and a witness of its office.
const (
	kindAsk    = 1 // what do you remember?
	kindTell   = 2 // remember this note
	kindMemory = 3 // the answer to both
)

const purposeNote sig.Purpose = "witness note"

// A note is what a process tells its office's witnesses. With the index 0 it
// claims a term, in which a majority has voted for it. Otherwise it says that a
// majority has synced that entry, which is of the process's own term.
//
// It is signed, so that a witness can forget it but cannot make one up, and
// with that stop an office whose logs are sound.
type note struct {
	position
	life      uint64
	replica   int
	signature sig.Signature
}

func (n note) body() []byte { return wire.AppendU64(appendPosition(nil, n.position), n.life) }

func (n note) append(b []byte) []byte {
	return append(wire.AppendU8(append(b, n.body()...), n.replica), n.signature[:]...)
}

func readNote(in *wire.Reader) note {
	n := note{position: readPosition(in), life: in.U64(), replica: in.U8()}
	in.Fill(n.signature[:])
	return n
}

func (n note) check(m *federation.Manifest, office int) error {
	signed := []federation.ReplicaSignature{{Replica: n.replica, Signature: n.signature}}
	return m.CheckSigned(purposeNote, federation.Statement{Office: office, Body: n.body(), Signatures: signed}, nil)
}

// A memory is all that a witness keeps of one office.
type memory struct {
	known   bool // false from a known loss of the witness's disk until a leader tells it of an entry
	claim   note // the first of the highest term
	reached note // the furthest entry
}

// with returns the memory after a note. A term belongs to the first process that
// claims it, and from then on the notes of earlier terms are ignored.
func (m memory) with(n note) memory {
	if n.term > m.claim.term {
		m.claim = n
	}
	if n.term == m.claim.term && n.life == m.claim.life && n.index > 0 && n.compare(m.reached.position) > 0 {
		m.reached, m.known = n, true
	}
	return m
}

func (m memory) append(b []byte) []byte {
	return m.reached.append(m.claim.append(wire.AppendBool(b, m.known)))
}

func readMemory(in *wire.Reader) memory {
	return memory{known: in.Bool(), claim: readNote(in), reached: readNote(in)}
}

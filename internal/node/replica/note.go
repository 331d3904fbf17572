package replica

import (
	"fmt"

	"referendum/federation"
	"referendum/internal/node/disklog"
	"referendum/sig"
	"referendum/wire"
)

const (
	witnessVersion = 3 // of a message
	memoryVersion  = 3
)

// The kinds of message between a replica and a witness of its office.
const (
	kindAsk    = 1 // what do you remember?
	kindTell   = 2 // remember this note
	kindMemory = 3 // the answer to each of the others
	kindFence  = 4 // remember this claim, and that it is a fence
)

const (
	purposeWord sig.Purpose = "witness word"
	// purposeLoneNote is that of a note stored by release 0.6.0, which one replica signed.
	purposeLoneNote sig.Purpose = "witness note"
)

// maxWords is the majority of the largest office.
const maxWords = federation.MaxReplicas/2 + 1

// A word is a replica's signature for the process that stands or leads in a term.
// With the index 0 it is a vote. Otherwise it says that the replica has synced
// that entry, which is of that term.
type word struct {
	replica   int
	index     uint64
	signature sig.Signature
}

func wordBody(at disklog.Position, life uint64) []byte {
	return wire.AppendU64(disklog.AppendPosition(nil, at), life)
}

// checkedWords saves checking a word again, as when nine witnesses answer with the same note.
var checkedWords = sig.NewMemo(512)

func (w word) check(m *federation.Manifest, purpose sig.Purpose, office int, term, life uint64) error {
	signed := []federation.ReplicaSignature{{Replica: w.replica, Signature: w.signature}}
	body := wordBody(disklog.Position{Term: term, Index: w.index}, life)
	return m.CheckSigned(purpose, federation.Statement{Office: office, Body: body, Signatures: signed}, checkedWords)
}

// A note is what a process tells its office's witnesses. With the index 0 it
// claims a term, in which a majority has voted for it. Otherwise it says that a
// majority has synced that entry, which is of the process's own term.
//
// It has that majority's words, so that neither a witness nor a replica can make
// one up, and with that stop an office whose logs are sound.
type note struct {
	disklog.Position
	life    uint64
	counted uint64 // an entry of the term, up to the note's, that is known to count; or 0
	signers int
	words   [maxWords]word // by ascending replica, each for the note's entry or a later one
}

func (n note) append(b []byte) []byte {
	b = wire.AppendU8(wire.AppendU64(append(b, wordBody(n.Position, n.life)...), n.counted), n.signers)
	for _, w := range n.words[:n.signers] {
		b = append(wire.AppendU64(wire.AppendU8(b, w.replica), w.index), w.signature[:]...)
	}
	return b
}

func readNote(in *wire.Reader) note {
	n := note{Position: disklog.ReadPosition(in), life: in.U64(), counted: in.U64(), signers: in.U8()}
	if n.signers > maxWords || n.counted > n.Index {
		in.Fail("a note has too many words, or counts an entry beyond its own")
		return note{}
	}
	for i := range n.signers {
		w := &n.words[i]
		w.replica, w.index = in.U8(), in.U64()
		in.Fill(w.signature[:])
		if w.index < n.Index || i > 0 && w.replica <= n.words[i-1].replica {
			in.Fail("a note's words do not cover it, or are out of order")
		}
	}
	return n
}

// readLoneNote reads a note as release 0.6.0 stored it.
func readLoneNote(in *wire.Reader) note {
	n := note{Position: disklog.ReadPosition(in), life: in.U64(), signers: 1}
	n.words[0] = word{replica: in.U8(), index: n.Index}
	in.Fill(n.words[0].signature[:])
	return n
}

// check returns an error unless a majority of the office has given its word.
func (n note) check(m *federation.Manifest, office int) error {
	if n.signers != m.Offices[office].Majority() {
		return fmt.Errorf("a note %w: it has the words of %d replicas", federation.ErrNotSigned, n.signers)
	}
	for _, w := range n.words[:n.signers] {
		if err := w.check(m, purposeWord, office, n.Term, n.life); err != nil {
			return err
		}
	}
	return nil
}

// checkRemembered is check for a note out of a witness's file, which may be of release 0.6.0.
func (n note) checkRemembered(m *federation.Manifest, office int) error {
	if n.signers == 1 {
		return n.words[0].check(m, purposeLoneNote, office, n.Term, n.life)
	}
	return n.check(m, office)
}

// A memory is all that a witness keeps of one office.
type memory struct {
	known   bool   // false from a known loss of the witness's disk until a leader tells it of an entry
	claim   note   // the first of the highest term
	reached note   // the furthest entry
	fence   uint64 // the last term whose claim was a fence; see consent.go
}

// with returns the memory after a note. A term belongs to the first process that
// claims it, and from then on the notes of earlier terms are ignored.
func (m memory) with(n note) memory {
	if n.Term > m.claim.Term {
		m.claim = n
	}
	order := n.Compare(m.reached.Position)
	further := order > 0 || order == 0 && n.counted > m.reached.counted
	if n.Term == m.claim.Term && n.life == m.claim.life && n.Index > 0 && further {
		m.reached, m.known = n, true
	}
	return m
}

// withFence is with, for a claim that is a fence.
func (m memory) withFence(n note) memory {
	if m = m.with(n); m.claim.Term == n.Term && m.claim.life == n.life {
		m.fence = n.Term
	}
	return m
}

// merged returns the memory that knows all that two know.
func (m memory) merged(other memory) memory {
	if other.claim.Term > m.claim.Term {
		m.claim = other.claim
	}
	if other.reached.Index > 0 && other.reached.Compare(m.reached.Position) > 0 {
		m.reached = other.reached
	}
	m.known, m.fence = m.known || other.known, max(m.fence, other.fence)
	return m
}

func (m memory) append(b []byte) []byte {
	return wire.AppendU64(m.reached.append(m.claim.append(wire.AppendBool(append(b, memoryVersion), m.known))), m.fence)
}

// readMemory also reads version 1, which began with its flag, and version 2, which had no fence.
func readMemory(in *wire.Reader) memory {
	version := in.U8()
	if version <= 1 {
		return memory{known: version == 1, claim: readLoneNote(in), reached: readLoneNote(in)}
	}
	m := memory{known: in.Bool(), claim: readNote(in), reached: readNote(in)}
	if version == memoryVersion {
		m.fence = in.U64()
	}
	if version > memoryVersion || m.fence > m.claim.Term {
		in.Fail("a memory of version %d, or with a fence beyond its claim", version)
	}
	return m
}

package witness

import (
	"fmt"

	"referendum/federation"
	"referendum/internal/node/disklog"
	"referendum/sig"
	"referendum/wire"
)

const (
	purposeAck sig.Purpose = "witness word"
	// purposeLoneNote is that of a note stored by release 0.6.0, which one replica signed.
	purposeLoneNote sig.Purpose = "witness note"
)

// MaxAcks is the majority of the largest office.
const MaxAcks = federation.MaxReplicas/2 + 1

// A SignedAck is a replica's signature for the process that stands or leads in a term.
// With the index 0 it is a vote. Otherwise it says that the replica has synced
// that entry, which is of that term.
type SignedAck struct {
	Replica   int
	Index     uint64
	Signature sig.Signature
}

func ackBody(at disklog.Position, incarnation uint64) []byte {
	return wire.AppendU64(disklog.AppendPosition(nil, at), incarnation)
}

// SignAck signs a position for the candidate or leader with the given incarnation.
func SignAck(signer *federation.Signer, at disklog.Position, incarnation uint64) SignedAck {
	return SignedAck{Replica: signer.ID().Replica, Index: at.Index, Signature: signer.Sign(purposeAck, ackBody(at, incarnation))}
}

// A Note is what a process tells its office's witnesses. With the index 0 it
// claims a term, in which a majority has voted for it. Otherwise it says that a
// majority has synced that entry, which is of the process's own term.
//
// It has that majority's signatures, so that neither a witness nor a replica can make
// one up, and with that stop an office whose logs are sound.
type Note struct {
	disklog.Position
	// Incarnation is the random number that tells the process from all others of its office.
	Incarnation uint64
	// Counted is an entry of the term, up to the note's, that is known to count; or 0. Nobody signs it.
	Counted uint64
	Signers int
	Acks    [MaxAcks]SignedAck // by ascending replica, each for the note's entry or a later one
}

// IsClaim reports whether the note names no entry.
func (n Note) IsClaim() bool { return n.Index == 0 }

// Append appends the encoding.
func (n Note) Append(b []byte) []byte {
	b = append(b, ackBody(n.Position, n.Incarnation)...)
	b = wire.AppendU8(wire.AppendU64(b, n.Counted), n.Signers)
	for _, ack := range n.Acks[:n.Signers] {
		b = append(wire.AppendU64(wire.AppendU8(b, ack.Replica), ack.Index), ack.Signature[:]...)
	}
	return b
}

// ReadNote is the inverse of [Note.Append]. It checks all but the signatures and their number.
func ReadNote(in *wire.Reader) Note {
	n := Note{Position: disklog.ReadPosition(in), Incarnation: in.U64(), Counted: in.U64(), Signers: in.U8()}
	if n.Signers > MaxAcks || n.Counted > n.Index {
		in.Fail("a note has too many words, or counts an entry beyond its own")
		return Note{}
	}
	for i := range n.Signers {
		ack := &n.Acks[i]
		ack.Replica, ack.Index = in.U8(), in.U64()
		in.Fill(ack.Signature[:])
		ascends := i == 0 || ack.Replica > n.Acks[i-1].Replica // so no replica signs twice
		if ack.Index < n.Index || !ascends {
			in.Fail("a note's words do not cover it, or are out of order")
		}
	}
	return n
}

// readLoneNote reads a note as release 0.6.0 stored it.
func readLoneNote(in *wire.Reader) Note {
	n := Note{Position: disklog.ReadPosition(in), Incarnation: in.U64(), Signers: 1}
	n.Acks[0] = SignedAck{Replica: in.U8(), Index: n.Index}
	in.Fill(n.Acks[0].Signature[:])
	return n
}

// A Checker checks the signatures of one office's replicas.
type Checker struct {
	Manifest *federation.Manifest
	Office   int
	Memo     *sig.Memo
}

// CheckAck returns an error unless the acknowledgement was signed for that term and process.
func (c Checker) CheckAck(ack SignedAck, term, incarnation uint64) error {
	return c.checkSigned(purposeAck, ack, term, incarnation)
}

func (c Checker) checkSigned(purpose sig.Purpose, ack SignedAck, term, incarnation uint64) error {
	return c.Manifest.CheckSigned(purpose, federation.Statement{
		Office:     c.Office,
		Body:       ackBody(disklog.Position{Term: term, Index: ack.Index}, incarnation),
		Signatures: []federation.ReplicaSignature{{Replica: ack.Replica, Signature: ack.Signature}},
	}, c.Memo)
}

// checkNote returns an error unless a majority of the office has signed the note.
func (c Checker) checkNote(n Note) error {
	if n.Signers != c.Manifest.Offices[c.Office].Majority() {
		return fmt.Errorf("a note %w: it has the words of %d replicas", federation.ErrNotSigned, n.Signers)
	}
	for _, ack := range n.Acks[:n.Signers] {
		if err := c.CheckAck(ack, n.Term, n.Incarnation); err != nil {
			return err
		}
	}
	return nil
}

// CheckRemembered checks a note out of a witness's file. A majority has signed it, unless it is of release 0.6.0.
func (c Checker) CheckRemembered(n Note) error {
	if n.Signers == 1 {
		return c.checkSigned(purposeLoneNote, n.Acks[0], n.Term, n.Incarnation)
	}
	return c.checkNote(n)
}

package keeping

import (
	"fmt"

	"referendum/federation"
	"referendum/internal/node/chain"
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
// With the index 0 it is a vote. Otherwise it says that the replica has synced that
// entry, which is of that term, and covers the hash of the chain up to it.
type SignedAck struct {
	Replica   int
	Index     uint64
	Signature sig.Signature
}

// ClaimOf returns what a vote and a claim name in place of an entry.
func ClaimOf(term uint64) chain.Head { return chain.Head{Position: disklog.Position{Term: term}} }

// ackBody ends with the hash, unless it is for a claim or an unchained note, which have none.
func ackBody(at chain.Head, incarnation uint64) []byte {
	body := wire.AppendU64(disklog.AppendPosition(nil, at.Position), incarnation)
	if at.Hash == (sig.Digest{}) {
		return body
	}
	return append(body, at.Hash[:]...)
}

// SignAck signs a head for the candidate or leader with the given incarnation.
func SignAck(signer *federation.Signer, at chain.Head, incarnation uint64) SignedAck {
	return SignedAck{Replica: signer.ID().Replica, Index: at.Index, Signature: signer.Sign(purposeAck, ackBody(at, incarnation))}
}

func appendAck(b []byte, ack SignedAck) []byte {
	return append(wire.AppendU64(wire.AppendU8(b, ack.Replica), ack.Index), ack.Signature[:]...)
}

func readAck(in *wire.Reader) SignedAck {
	ack := SignedAck{Replica: in.U8(), Index: in.U64()}
	in.Fill(ack.Signature[:])
	return ack
}

// A Note is what a process tells its office's keepers. With the index 0 it
// claims a term, in which a majority has voted for it. Otherwise it says that a
// majority has synced that entry, which is of the process's own term.
//
// It has that majority's signatures, so that neither a keeper nor a replica can make
// one up, and with that stop an office whose logs are sound.
type Note struct {
	chain.Head
	// Incarnation is the random number that tells the process from all others of its office.
	Incarnation uint64
	Signers     int
	Acks        [MaxAcks]SignedAck // by ascending replica, each for the note's head
}

// IsClaim reports whether the note names no entry.
func (n Note) IsClaim() bool { return n.Index == 0 }

// IsUnchained reports whether the note names an entry without its hash, as releases up to 0.8.0 stored it.
func (n Note) IsUnchained() bool { return !n.IsClaim() && n.Hash == sig.Digest{} }

// Append appends the encoding.
func (n Note) Append(b []byte) []byte {
	b = wire.AppendU8(wire.AppendU64(n.Head.Append(b), n.Incarnation), n.Signers)
	for _, ack := range n.Acks[:n.Signers] {
		b = appendAck(b, ack)
	}
	return b
}

// ReadNote is the inverse of [Note.Append]. It checks all but the signatures and their number.
func ReadNote(in *wire.Reader) Note {
	n := Note{Head: chain.ReadHead(in), Incarnation: in.U64()}
	return n.withAcksFrom(in)
}

// readUnchainedNote reads a note as releases 0.7.0 and 0.8.0 stored it.
func readUnchainedNote(in *wire.Reader) Note {
	n := Note{Head: chain.Head{Position: disklog.ReadPosition(in)}, Incarnation: in.U64()}
	in.U64() // an index that nobody had signed
	return n.withAcksFrom(in)
}

func (n Note) withAcksFrom(in *wire.Reader) Note {
	if n.Signers = in.U8(); n.Signers > MaxAcks {
		in.Fail("a note has too many words")
		return Note{}
	}
	for i := range n.Signers {
		n.Acks[i] = readAck(in)
		ascends := i == 0 || n.Acks[i].Replica > n.Acks[i-1].Replica // so no replica signs twice
		if n.Acks[i].Index < n.Index || !ascends {
			in.Fail("a note's words do not cover it, or are out of order")
		}
	}
	return n
}

// readLoneNote reads a note as release 0.6.0 stored it.
func readLoneNote(in *wire.Reader) Note {
	n := Note{Head: chain.Head{Position: disklog.ReadPosition(in)}, Incarnation: in.U64(), Signers: 1}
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

// CheckAck returns an error unless the acknowledgement was signed for that head and process.
func (c Checker) CheckAck(ack SignedAck, at chain.Head, incarnation uint64) error {
	return c.checkReplica(purposeAck, ack.Replica, ackBody(at, incarnation), ack.Signature)
}

func (c Checker) checkReplica(purpose sig.Purpose, replica int, body []byte, signature sig.Signature) error {
	return c.checkSignature(purpose, federation.ReplicaID{Office: c.Office, Replica: replica}, body, signature)
}

func (c Checker) checkSignature(purpose sig.Purpose, signer federation.ReplicaID, body []byte, signature sig.Signature) error {
	signatures := []federation.ReplicaSignature{{Replica: signer.Replica, Signature: signature}}
	return c.Manifest.CheckSigned(purpose, federation.Statement{Office: signer.Office, Body: body, Signatures: signatures}, c.Memo)
}

// CheckNote returns an error unless a majority of the office has signed the note.
func (c Checker) CheckNote(n Note) error {
	if n.Signers != c.Manifest.Offices[c.Office].Majority() {
		return fmt.Errorf("a note %w: it has the words of %d replicas", federation.ErrNotSigned, n.Signers)
	}
	for _, ack := range n.Acks[:n.Signers] {
		signed := n.Head
		if n.IsUnchained() { // its replicas may have signed later entries of the term
			signed.Index = ack.Index
		}
		if err := c.CheckAck(ack, signed, n.Incarnation); err != nil {
			return err
		}
	}
	return nil
}

// CheckRemembered checks a note out of a keeper's file. A majority has signed it, unless it is of release 0.6.0.
// Any replica can sign in that release's form, so it counts only under a manifest which that release could run.
func (c Checker) CheckRemembered(n Note) error {
	if n.Signers == 1 && c.Manifest.Version <= federation.MixVersion {
		return c.checkReplica(purposeLoneNote, n.Acks[0].Replica, ackBody(n.Head, n.Incarnation), n.Acks[0].Signature)
	}
	return c.CheckNote(n)
}

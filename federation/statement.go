package federation

import (
	"errors"
	"fmt"

	"referendum/sig"
	"referendum/wire"
)

// MaxStatementBytes bounds the body of a statement.
const MaxStatementBytes = 32 << 20

// ErrNotSigned means that a statement lacks the signatures that it needs, or
// carries one that is false.
var ErrNotSigned = errors.New("not properly signed")

// A ReplicaSignature is one replica's signature of a statement.
type ReplicaSignature struct {
	Replica   int // its place in the office
	Signature sig.Signature
}

// A Statement is something that replicas of one office have put their names
// to. Its purpose is not carried with it: the reader knows what it expects.
type Statement struct {
	Office     int
	Body       []byte
	Signatures []ReplicaSignature // in any order, each replica once
}

// Append appends the statement's encoding.
func (s Statement) Append(b []byte) []byte {
	b = wire.AppendBytes(wire.AppendU32(b, s.Office), s.Body)
	return AppendSignatures(b, s.Signatures)
}

// ReadStatement reads what [Statement.Append] wrote, and checks nothing else.
func ReadStatement(r *wire.Reader) Statement {
	return Statement{Office: r.U32(), Body: r.Bytes(MaxStatementBytes), Signatures: ReadSignatures(r)}
}

// AppendSignatures appends signatures alone, for a reader that can work out
// the office and the body by itself.
func AppendSignatures(b []byte, signatures []ReplicaSignature) []byte {
	b = wire.AppendU8(b, len(signatures))
	for i := range signatures {
		b = append(wire.AppendU8(b, signatures[i].Replica), signatures[i].Signature[:]...)
	}
	return b
}

// ReadSignatures reads what [AppendSignatures] wrote.
func ReadSignatures(r *wire.Reader) []ReplicaSignature {
	count := r.U8()
	if count > MaxReplicas {
		r.Fail("%d signatures, but an office has at most %d replicas", count, MaxReplicas)
	}
	if count == 0 || r.Err() != nil {
		return nil
	}
	signatures := make([]ReplicaSignature, count)
	for i := range signatures {
		signatures[i].Replica = r.U8()
		r.Fill(signatures[i].Signature[:])
	}
	return signatures
}

// StatementDigest returns what each replica of an office signs for a body.
func (m *Manifest) StatementDigest(purpose sig.Purpose, office int, body []byte) sig.Digest {
	return sig.Hash(m.Hash, purpose, wire.AppendU32(nil, office), body)
}

// CheckSigned returns an error unless at least one replica of the statement's
// office signed it. The caller checks that it is the office it expects. The
// memo may be nil.
func (m *Manifest) CheckSigned(purpose sig.Purpose, s Statement, memo *sig.Memo) error {
	if !m.HasOffice(s.Office) {
		return fmt.Errorf("%s %w: the manifest has no office %d", purpose, ErrNotSigned, s.Office)
	}
	office := &m.Offices[s.Office]
	if len(s.Signatures) == 0 {
		return fmt.Errorf("%s %w: no replica of %s signed it", purpose, ErrNotSigned, office.ID)
	}
	digest := m.StatementDigest(purpose, s.Office, s.Body)
	var seen [MaxReplicas]bool
	// Signatures beyond those needed must be true too, so that no byte of a
	// published statement can change unnoticed.
	for _, signed := range s.Signatures {
		id := ReplicaID{s.Office, signed.Replica}
		if !m.HasReplica(id) || seen[id.Replica] {
			return fmt.Errorf("%s %w: %s is unknown or named twice", purpose, ErrNotSigned, m.ReplicaName(id))
		}
		seen[id.Replica] = true
		if !m.SignedBy(id, digest, signed.Signature, memo) {
			return fmt.Errorf("%s %w: the signature of %s is false", purpose, ErrNotSigned, m.ReplicaName(id))
		}
	}
	return nil
}

// CheckMajority is [Manifest.CheckSigned], but asks for a majority of the
// office's replicas.
func (m *Manifest) CheckMajority(purpose sig.Purpose, s Statement, memo *sig.Memo) error {
	if err := m.CheckSigned(purpose, s, memo); err != nil {
		return err
	}
	if office := &m.Offices[s.Office]; len(s.Signatures) < office.Majority() {
		return fmt.Errorf("%s %w: %d of the %d replicas of %s signed it, which is no majority",
			purpose, ErrNotSigned, len(s.Signatures), len(office.Replicas), office.ID)
	}
	return nil
}

// A Signer signs as one replica. It is safe for concurrent use.
type Signer struct {
	manifest *Manifest
	id       ReplicaID
	key      sig.PrivateKey
}

// NewSigner returns the signer of a replica. [Manifest.CheckSecrets] finds the
// id that belongs to a key.
func NewSigner(m *Manifest, id ReplicaID, key sig.PrivateKey) *Signer {
	return &Signer{manifest: m, id: id, key: key}
}

// ID returns the replica that signs.
func (s *Signer) ID() ReplicaID { return s.id }

// Manifest returns the manifest that every signature covers.
func (s *Signer) Manifest() *Manifest { return s.manifest }

// Key returns the private key, for standard formats that sign in their own way.
func (s *Signer) Key() sig.PrivateKey { return s.key }

// Sign signs a body in the name of the replica's office.
func (s *Signer) Sign(purpose sig.Purpose, body []byte) sig.Signature {
	return s.key.Sign(s.manifest.StatementDigest(purpose, s.id.Office, body))
}

// Statement returns a statement that this replica alone has signed.
func (s *Signer) Statement(purpose sig.Purpose, body []byte) Statement {
	return Statement{s.id.Office, body, []ReplicaSignature{{s.id.Replica, s.Sign(purpose, body)}}}
}

package record

import (
	"bytes"
	"fmt"

	"referendum/federation"
	"referendum/merkle"
	"referendum/sig"
	"referendum/wire"
)

const (
	// PurposeBatchList labels the replicas' signatures on the body of a [BatchList].
	PurposeBatchList sig.Purpose = "batch list"
	// purposePass says that a holder's officials mix a list's batches from a backup. The body is the list's hash.
	purposePass sig.Purpose = "recovered mix"
)

// A BatchList names every batch of a closed lane's pool. Officials who stand in for the
// holders announce its hash, and mix no batch but these.
type BatchList struct {
	Office, Referendum int
	Keys               merkle.Hash  // of the key set
	IDs                []sig.Digest // in the order of the pool, mixed or not

	Signatures []federation.ReplicaSignature // none until a majority has signed
}

// MaxBatches returns the most batches that one of an office's pools can have.
func MaxBatches(m *federation.Manifest, office int) int {
	return int(m.Offices[office].RollSize()) / m.Mixing.Floor
}

// AppendBatchIDs appends a list of ids.
func AppendBatchIDs(b []byte, ids []sig.Digest) []byte {
	return wire.AppendList(b, ids, func(b []byte, id sig.Digest) []byte { return append(b, id[:]...) })
}

// ReadBatchIDs reads what AppendBatchIDs wrote of one of an office's pools.
func ReadBatchIDs(r *wire.Reader, m *federation.Manifest, office int) []sig.Digest {
	return wire.ReadList(r, MaxBatches(m, office), func(r *wire.Reader) (id sig.Digest) {
		r.Fill(id[:])
		return id
	})
}

// Body returns what the office's replicas sign.
func (l *BatchList) Body() []byte {
	return AppendBatchIDs(append(wire.AppendU32([]byte{version}, l.Referendum), l.Keys[:]...), l.IDs)
}

// Hash names the list, whichever majority has signed it. It covers the manifest and the office.
func (l *BatchList) Hash(m *federation.Manifest) merkle.Hash {
	return m.StatementDigest(PurposeBatchList, l.Office, l.Body())
}

// Encode returns the list with its signatures.
func (l *BatchList) Encode() []byte {
	return federation.Statement{Office: l.Office, Body: l.Body(), Signatures: l.Signatures}.Append(nil)
}

// OpenBatchList checks the form and the signatures of what Encode made. The memo may be nil.
func OpenBatchList(m *federation.Manifest, encoded []byte, memo *sig.Memo) (*BatchList, error) {
	s, err := parse("list of batches", encoded, federation.ReadStatement)
	if err != nil {
		return nil, err
	}
	if err := m.CheckMajority(PurposeBatchList, s, memo); err != nil {
		return nil, err
	}
	return parse("list of batches", s.Body, func(r *wire.Reader) *BatchList {
		r.Version(version)
		l := &BatchList{Office: s.Office, Referendum: r.U32(), Signatures: s.Signatures}
		r.Fill(l.Keys[:])
		l.IDs = ReadBatchIDs(r, m, s.Office)
		return l
	})
}

// Pass returns the word of a holder's officials that they mix the list's batches. It is signed with
// the key in a backup of one replica's secrets, and the office gives deposits to nobody without it.
func (l *BatchList) Pass(m *federation.Manifest, backup federation.Secrets) (federation.Statement, error) {
	signer, err := holderOfBackup(m, l.Office, backup)
	if err != nil {
		return federation.Statement{}, err
	}
	hash := l.Hash(m)
	return signer.Statement(purposePass, hash[:]), nil
}

// CheckPass verifies what Pass made with a key in force, and returns whose backup it was. The memo may be nil.
func (l *BatchList) CheckPass(m *federation.Manifest, pass federation.Statement, memo *sig.Memo) (federation.ReplicaID, error) {
	if hash := l.Hash(m); !m.HoldsFor(pass.Office, l.Office) || !bytes.Equal(pass.Body, hash[:]) {
		return federation.ReplicaID{}, inconsistent("the pass is for another list, or no holder's")
	}
	if err := m.CheckSigned(purposePass, pass, memo); err != nil {
		return federation.ReplicaID{}, err
	}
	if err := m.CheckFresh(purposePass, pass, memo); err != nil {
		return federation.ReplicaID{}, err
	}
	return federation.ReplicaID{Office: pass.Office, Replica: pass.Signatures[0].Replica}, nil
}

// holderOfBackup returns the signer of a backup's replica, which must be of one of an office's holders.
func holderOfBackup(m *federation.Manifest, office int, backup federation.Secrets) (*federation.Signer, error) {
	id, err := m.CheckSecrets(backup)
	if err != nil {
		return nil, err
	}
	if !m.HoldsFor(id.Office, office) {
		return nil, fmt.Errorf("these are secrets of %s, which is no holder of %s", m.Offices[id.Office].ID, m.Offices[office].ID)
	}
	return federation.NewSigner(m, id, backup.Key), nil
}

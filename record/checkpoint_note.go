//go:build !casting

package record

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"fmt"

	"golang.org/x/mod/sumdb/note"

	"referendum/federation"
	"referendum/sig"
)

// The page's client for casting is built without this file. It reads no checkpoint, and
// merely importing package note would give it a second Ed25519.

// VerifierKey returns a replica's key in force as other C2SP programs take it.
func VerifierKey(m *federation.Manifest, id federation.ReplicaID, referendum int) (string, error) {
	key := m.Replica(id).Key
	return note.NewEd25519VerifierKey(Origin(m, id.Office, referendum), key[:])
}

// VerifierKeys is [VerifierKey] for each key that a replica has had.
func VerifierKeys(m *federation.Manifest, id federation.ReplicaID, referendum int) (keys []string, _ error) {
	for _, key := range m.Keys(id) {
		encoded, err := note.NewEd25519VerifierKey(Origin(m, id.Office, referendum), key[:])
		if err != nil {
			return nil, err
		}
		keys = append(keys, encoded)
	}
	return keys, nil
}

// A verifier judges a note's signature by the rule of every other signature. The note
// package's own would refuse some that a replica's peers have taken.
type verifier struct {
	note.Verifier
	key sig.PublicKey
}

func (v verifier) Verify(text, signature []byte) bool {
	return len(signature) == len(sig.Signature{}) && VerifyCheckpoint(v.key, text, sig.Signature(signature))
}

// verifiers returns one for each key that a replica has had.
func (s *Seal) verifiers(m *federation.Manifest, replica int) (verifiers []note.Verifier, _ error) {
	for _, key := range m.Keys(federation.ReplicaID{Office: s.Office, Replica: replica}) {
		encoded, err := note.NewEd25519VerifierKey(Origin(m, s.Office, s.Referendum), key[:])
		if err != nil {
			return nil, err
		}
		named, err := note.NewVerifier(encoded)
		if err != nil {
			return nil, err
		}
		verifiers = append(verifiers, verifier{named, key})
	}
	return verifiers, nil
}

// signerAmong returns the verifier that goes with a signature which one of them is known to accept.
func signerAmong(verifiers []note.Verifier, text []byte, signature sig.Signature) note.Verifier {
	for len(verifiers) > 1 && !verifiers[0].Verify(text, signature[:]) {
		verifiers = verifiers[1:]
	}
	return verifiers[0]
}

// Checkpoint returns the checkpoint as a C2SP signed note, given the replicas'
// signatures on its text.
func (s *Seal) Checkpoint(m *federation.Manifest, signatures []federation.ReplicaSignature) ([]byte, error) {
	text := s.CheckpointText(m)
	n := &note.Note{Text: string(text)}
	for _, signature := range signatures {
		verifiers, err := s.verifiers(m, signature.Replica)
		if err != nil {
			return nil, err
		}
		v := signerAmong(verifiers, text, signature.Signature)
		raw := append(binary.BigEndian.AppendUint32(nil, v.KeyHash()), signature.Signature[:]...)
		n.Sigs = append(n.Sigs, note.Signature{Name: v.Name(), Hash: v.KeyHash(), Base64: base64.StdEncoding.EncodeToString(raw)})
	}
	return note.Sign(n)
}

// CheckCheckpoint verifies that a signed note is what Checkpoint makes of this
// seal and the signatures of a majority.
func (s *Seal) CheckCheckpoint(m *federation.Manifest, checkpoint []byte) error {
	var verifiers []note.Verifier
	for replica := range m.Offices[s.Office].Replicas {
		own, err := s.verifiers(m, replica)
		if err != nil {
			return err
		}
		verifiers = append(verifiers, own...)
	}
	n, err := note.Open(checkpoint, note.VerifierList(verifiers...))
	if err != nil {
		return fmt.Errorf("%w on the checkpoint: %w", ErrSignature, err)
	}
	if len(n.Sigs) < m.Offices[s.Office].Majority() {
		return fmt.Errorf("%w: no majority signed the checkpoint", ErrSignature)
	}
	// A note's reader skips what it does not know. Writing the note back from
	// the verified signatures alone leaves no byte that could change unnoticed.
	for i := range n.Sigs {
		raw, _ := base64.StdEncoding.DecodeString(n.Sigs[i].Base64) // Open has decoded it
		n.Sigs[i].Base64 = base64.StdEncoding.EncodeToString(raw)
	}
	want, err := note.Sign(&note.Note{Text: string(s.CheckpointText(m)), Sigs: n.Sigs})
	if err != nil || !bytes.Equal(want, checkpoint) {
		return inconsistent("the checkpoint is not that of the seal")
	}
	return nil
}

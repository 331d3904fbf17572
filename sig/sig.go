// Package sig holds the public-key operations: Ed25519 signatures over
// labelled digests, and X25519 key agreement.
//
// Verification is cofactored, so a batch and a single check always agree, and
// so do all replicas. It refuses a public key of small order and any encoding
// that is not canonical.
package sig

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// A Purpose labels what a hash or a signature is for, so that it serves for
// nothing else. It is a short lower-case phrase, such as "ballot".
type Purpose string

// A Digest is what gets signed.
type Digest = [sha256.Size]byte

// Hash returns SHA-256 of "referendum/1 ", the purpose, a zero byte, the scope
// and the parts. The scope is the manifest's hash, or a value that covers it.
// The parts are joined as they are, so only one of them may vary in length.
func Hash(scope [32]byte, purpose Purpose, parts ...[]byte) (d Digest) {
	h := sha256.New()
	var head [96]byte
	h.Write(append(append(append(append(head[:0], "referendum/1 "...), purpose...), 0), scope[:]...))
	for _, part := range parts {
		h.Write(part)
	}
	h.Sum(d[:0])
	return d
}

// A PublicKey is an Ed25519 public key. As text it is standard base64.
type PublicKey [ed25519.PublicKeySize]byte

// A Signature is an Ed25519 signature. As text it is standard base64.
type Signature [ed25519.SignatureSize]byte

// A PrivateKey is an Ed25519 seed followed by its public key, as in crypto/ed25519.
type PrivateKey [ed25519.PrivateKeySize]byte

// NewKey returns the key with the given seed.
func NewKey(seed [32]byte) PrivateKey { return PrivateKey(ed25519.NewKeyFromSeed(seed[:])) }

// Random returns 32 bytes from rand. It panics if rand fails, which
// crypto/rand.Reader never does.
func Random(rand io.Reader) (b [32]byte) {
	if _, err := io.ReadFull(rand, b[:]); err != nil {
		panic("sig: no randomness: " + err.Error())
	}
	return b
}

// Seed returns the secret from which NewKey makes k.
func (k *PrivateKey) Seed() [32]byte { return [32]byte(k[:32]) }

// Public returns k's public key.
func (k *PrivateKey) Public() PublicKey { return PublicKey(k[32:]) }

// Sign signs the 32 bytes of d with plain Ed25519.
func (k *PrivateKey) Sign(d Digest) Signature { return Signature(ed25519.Sign(k[:], d[:])) }

// Verify reports whether s is k's signature of d.
func (k PublicKey) Verify(d Digest, s Signature) bool { return ed25519.Verify(k[:], d[:], s[:]) }

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, k[:]), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PublicKey) UnmarshalText(text []byte) error { return DecodeText(k[:], text) }

// MarshalText implements encoding.TextMarshaler.
func (s Signature) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, s[:]), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Signature) UnmarshalText(text []byte) error { return DecodeText(s[:], text) }

// DecodeText fills dst from standard base64 of exactly that many bytes.
func DecodeText(dst, text []byte) error {
	b, err := base64.StdEncoding.Strict().AppendDecode(nil, text)
	if err != nil || len(b) != len(dst) {
		return fmt.Errorf("want %d bytes in standard base64", len(dst))
	}
	copy(dst, b)
	return nil
}

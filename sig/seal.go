package sig

import (
	"crypto/aes"
	"crypto/cipher"
	"io"

	"referendum/internal/base/bulk"
)

// To seal is to encrypt for the holder of an X25519 key: a fresh key pair agrees
// with that key, and the hash of the agreement is an AES-GCM key that serves once.
// The construction is spelt out here because a [Cipher] must be able to travel
// by itself, so that one replica's key agreement can serve all of them.

const (
	// LockOverhead is what [Cipher.Lock] adds to a text, in bytes.
	LockOverhead = 16
	// SealOverhead is what [Sealer.Seal] adds to a text, in bytes.
	SealOverhead = len(ExchangeKey{}) + LockOverhead
)

// A Cipher is an AES-256-GCM key that must lock only one text.
type Cipher [32]byte

// onlyNonce is safe because no key is used twice.
var onlyNonce [12]byte

func (c Cipher) aead() cipher.AEAD {
	block, _ := aes.NewCipher(c[:]) // any 32 bytes are a key
	aead, _ := cipher.NewGCM(block) // AES has the block size that GCM needs
	return aead
}

// Lock appends the encryption of plain, which opens only with the same context.
func (c Cipher) Lock(to []byte, context Digest, plain []byte) []byte {
	return c.aead().Seal(to, onlyNonce[:], plain, context[:])
}

// Unlock undoes Lock. It reports false if anything differs.
func (c Cipher) Unlock(context Digest, locked []byte) ([]byte, bool) {
	plain, err := c.aead().Open(nil, onlyNonce[:], locked, context[:])
	return plain, err == nil
}

// Open opens a sealed text whose cipher c is. It reports false if it is not.
func (c Cipher) Open(context Digest, sealed []byte) ([]byte, bool) {
	if len(sealed) < SealOverhead {
		return nil, false
	}
	return c.Unlock(context, sealed[len(ExchangeKey{}):])
}

// A Sealer seals one text. Making it is the costly part, and can be done early.
type Sealer struct {
	ephemeral ExchangeKey
	cipher    Cipher
}

// NewSealer returns a Sealer for the holder of a key.
func NewSealer(rand io.Reader, to ExchangeKey) Sealer {
	ephemeral := NewExchange(Random(rand))
	agreed, _ := ephemeral.Agree(to)
	return Sealer{ephemeral.Public, cipherOf(ephemeral.Public, to, agreed)}
}

// NewLastingSealer is NewSealer for a key that serves a whole vote, to which a process of
// simulated voters seals thousands of texts.
func NewLastingSealer(rand io.Reader, to ExchangeKey) Sealer {
	if !bulk.Exposed() {
		return NewSealer(rand, to)
	}
	both := bulk.X25519Exposed(Random(rand), bulk.BasePoint, to)
	return Sealer{both[0], cipherOf(both[0], to, both[1])}
}

// Seal returns the fresh public key and the locked text. It must be called once.
func (s Sealer) Seal(context Digest, plain []byte) []byte {
	return s.cipher.Lock(append(make([]byte, 0, SealOverhead+len(plain)), s.ephemeral[:]...), context, plain)
}

// CipherOf returns the cipher of a text that was sealed for e. A sender whose
// fresh key has small order agrees on zeros, and so gives up its own secrecy.
func (e *Exchange) CipherOf(sealed []byte) Cipher {
	var ephemeral ExchangeKey
	copy(ephemeral[:], sealed)
	agreed, _ := e.Agree(ephemeral)
	return cipherOf(ephemeral, e.Public, agreed)
}

// CiphersOf is CipherOf for many texts, and several times as quick where the processor allows.
func (e *Exchange) CiphersOf(sealed [][]byte) []Cipher {
	ephemerals, ciphers := make([]ExchangeKey, len(sealed)), make([]Cipher, len(sealed))
	for i := range sealed {
		copy(ephemerals[i][:], sealed[i])
	}
	for i, agreed := range e.AgreeAll(ephemerals) {
		ciphers[i] = cipherOf(ephemerals[i], e.Public, agreed)
	}
	return ciphers
}

// Open opens a text that was sealed for e.
func (e *Exchange) Open(context Digest, sealed []byte) ([]byte, bool) {
	return e.CipherOf(sealed).Open(context, sealed)
}

func cipherOf(ephemeral, to ExchangeKey, agreed [32]byte) Cipher {
	return Hash(to, "seal key", ephemeral[:], agreed[:])
}

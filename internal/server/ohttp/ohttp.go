// Package ohttp is Oblivious HTTP (RFC 9458) with one suite, X25519,
// HKDF-SHA256 and AES-128-GCM, around known-length Binary HTTP (RFC 9292).
//
// A voter seals a request into an envelope that only the office's gateway key
// opens, so the relay that carries it learns who is speaking but not what is
// said, and the office learns the reverse. The package does no I/O.
package ohttp

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
)

// RelayPath and then an office's id is where that office's relays take envelopes.
const RelayPath = "/v1/oblivious/"

// The media types of an envelope and of its reply.
const (
	RequestMediaType  = "message/ohttp-req"
	ResponseMediaType = "message/ohttp-res"
)

const (
	// EnvelopeOverhead is how much longer an envelope is than its padded request.
	EnvelopeOverhead = len(header) + encSize + tagSize
	// ReplyOverhead is how much longer a reply is than its padded response.
	ReplyOverhead = secretSize + tagSize
	// MaxMessage bounds a body, and the padding that a caller may ask for.
	MaxMessage = 1 << 24

	encSize    = 32
	tagSize    = 16
	secretSize = 16 // the larger of AES-128-GCM's key and nonce
	nonceSize  = 12
)

const (
	// header names key 1, DHKEM(X25519, HKDF-SHA256), HKDF-SHA256 and AES-128-GCM.
	// An office has one gateway key for the life of a manifest.
	header = "\x01" + "\x00\x20" + "\x00\x01" + "\x00\x01"

	requestInfo   = "message/bhttp request\x00" + header
	responseLabel = "message/bhttp response"
)

var (
	// ErrMalformed means that bytes are not a message of this suite and framing.
	ErrMalformed = errors.New("malformed oblivious message")
	// ErrUndecryptable means that a message was altered, or sealed for another key.
	ErrUndecryptable = errors.New("oblivious message does not decrypt")
	// ErrTooLarge means that a body or its padding is over MaxMessage.
	ErrTooLarge = errors.New("oblivious message is too large")
)

func checkSize(content, pad int) error {
	if size := max(content, pad); size > MaxMessage {
		return fmt.Errorf("%w: %d bytes, limit %d", ErrTooLarge, size, MaxMessage)
	}
	return nil
}

// replyKey is what both ends keep of an envelope to protect its reply.
type replyKey struct {
	enc    [encSize]byte
	secret [secretSize]byte
}

// exporter is either side's HPKE context.
type exporter interface {
	Export(label string, length int) ([]byte, error)
}

func newReplyKey(context exporter, enc []byte) (replyKey, error) {
	secret, err := context.Export(responseLabel, secretSize)
	if err != nil {
		return replyKey{}, fmt.Errorf("export the reply's secret: %w", err)
	}
	return replyKey{enc: [encSize]byte(enc), secret: [secretSize]byte(secret)}, nil
}

// cipher derives the AEAD and its nonce for one reply, RFC 9458 section 4.4.
func (k *replyKey) cipher(replyNonce []byte) (cipher.AEAD, []byte, error) {
	prk, err := hkdf.Extract(sha256.New, k.secret[:], slices.Concat(k.enc[:], replyNonce))
	if err != nil {
		return nil, nil, err
	}
	key, err := hkdf.Expand(sha256.New, prk, "key", secretSize)
	if err != nil {
		return nil, nil, err
	}
	nonce, err := hkdf.Expand(sha256.New, prk, "nonce", nonceSize)
	if err != nil {
		return nil, nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, nil, err
	}
	aead, err := cipher.NewGCM(block)
	return aead, nonce, err
}

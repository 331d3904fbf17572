package ohttp

import (
	"crypto/ecdh"
	"crypto/hpke"
	"errors"
	"fmt"
	"slices"
)

// Pending opens the reply to one envelope.
type Pending struct{ key replyKey }

// PendingSize is the size in bytes of an encoded Pending.
const PendingSize = encSize + secretSize

// Encode encodes p, secret included, so that a reply can be opened after a restart.
func (p *Pending) Encode() []byte { return slices.Concat(p.key.enc[:], p.key.secret[:]) }

// RestorePending returns what Encode saved.
func RestorePending(saved [PendingSize]byte) *Pending {
	return &Pending{replyKey{[encSize]byte(saved[:encSize]), [secretSize]byte(saved[encSize:])}}
}

// A Label is the fresh public key at the head of an envelope. It tells envelopes
// apart, and says nothing of what they hold.
type Label [encSize]byte

// Label returns the label of p's envelope.
func (p *Pending) Label() Label { return p.key.enc }

// LabelOf returns an envelope's label, which is zero if it is too short for one.
func LabelOf(envelope []byte) Label {
	if len(envelope) < EnvelopeOverhead {
		return Label{}
	}
	return Label(envelope[len(header):])
}

// An Unsealed envelope has its fresh key and no request yet. Making one
// is nearly all the work of sealing.
type Unsealed struct {
	sender *hpke.Sender // nil once it is used
	key    replyKey
}

// NewUnsealed returns an envelope for the holder of gatewayKey.
func NewUnsealed(gatewayKey [32]byte) (*Unsealed, error) {
	public, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(gatewayKey[:])
	if err != nil {
		return nil, fmt.Errorf("gateway key: %w", err)
	}
	enc, sender, err := hpke.NewSender(public, hpke.HKDFSHA256(), hpke.AES128GCM(), []byte(requestInfo))
	if err != nil {
		return nil, fmt.Errorf("gateway key: %w", err)
	}
	key, err := newReplyKey(sender, enc)
	if err != nil {
		return nil, err
	}
	return &Unsealed{sender, key}, nil
}

// Seal encrypts request for the holder of gatewayKey, in a new [Unsealed].
func Seal(gatewayKey [32]byte, request Request, pad int) ([]byte, *Pending, error) {
	next, err := NewUnsealed(gatewayKey)
	if err != nil {
		return nil, nil, err
	}
	return next.Seal(request, pad)
}

// Seal encrypts request, and works once: two envelopes with one key would be
// known for one voter's. The request is first padded to a multiple of pad bytes,
// so all requests that fit in pad give envelopes of one length.
func (b *Unsealed) Seal(request Request, pad int) ([]byte, *Pending, error) {
	if err := checkSize(len(request.Method)+len(request.Path)+len(request.Body), pad); err != nil {
		return nil, nil, err
	}
	return b.seal(request.encode(pad))
}

func (b *Unsealed) seal(message []byte) ([]byte, *Pending, error) {
	if b.sender == nil {
		return nil, nil, errors.New("this envelope has been sealed before")
	}
	sealed, err := b.sender.Seal(nil, message)
	if b.sender = nil; err != nil {
		return nil, nil, fmt.Errorf("seal an envelope: %w", err)
	}
	return slices.Concat([]byte(header), b.key.enc[:], sealed), &Pending{b.key}, nil
}

// Open decrypts the gateway's reply. It may be called more than once, since an
// envelope that was resent can be answered by more than one replica.
func (p *Pending) Open(reply []byte) (Response, error) {
	if len(reply) < ReplyOverhead {
		return Response{}, fmt.Errorf("%w: a reply of %d bytes", ErrMalformed, len(reply))
	}
	aead, nonce, err := p.key.cipher(reply[:secretSize])
	if err != nil {
		return Response{}, fmt.Errorf("derive the reply's key: %w", err)
	}
	message, err := aead.Open(nil, nonce, reply[secretSize:], nil)
	if err != nil {
		return Response{}, ErrUndecryptable
	}
	return decodeResponse(message)
}

package ohttp

import (
	"crypto/ecdh"
	"crypto/hpke"
	"fmt"
	"slices"
)

// Pending opens the reply to one envelope.
type Pending struct{ key replyKey }

// Seal encrypts request for the holder of gatewayKey, under a fresh key each
// time. The request is first padded to a multiple of pad bytes, so all requests
// that fit in pad give envelopes of one length.
func Seal(gatewayKey [32]byte, request Request, pad int) ([]byte, *Pending, error) {
	if err := checkSize(len(request.Method)+len(request.Path)+len(request.Body), pad); err != nil {
		return nil, nil, err
	}
	return seal(gatewayKey, request.encode(pad))
}

func seal(gatewayKey [32]byte, message []byte) ([]byte, *Pending, error) {
	public, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(gatewayKey[:])
	if err != nil {
		return nil, nil, fmt.Errorf("gateway key: %w", err)
	}
	enc, sender, err := hpke.NewSender(public, hpke.HKDFSHA256(), hpke.AES128GCM(), []byte(requestInfo))
	if err != nil {
		return nil, nil, fmt.Errorf("gateway key: %w", err)
	}
	sealed, err := sender.Seal(nil, message)
	if err != nil {
		return nil, nil, fmt.Errorf("seal an envelope: %w", err)
	}
	key, err := newReplyKey(sender, enc)
	if err != nil {
		return nil, nil, err
	}
	return slices.Concat([]byte(header), enc, sealed), &Pending{key}, nil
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

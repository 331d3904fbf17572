package ohttp

import (
	"crypto/ecdh"
	"crypto/hpke"
	"crypto/rand"
	"fmt"

	"referendum/sig"
)

// Gateway opens the envelopes sealed for one office. It is safe for concurrent use.
type Gateway struct{ key hpke.PrivateKey }

// NewGateway takes the office's X25519 secret key.
func NewGateway(secret [32]byte) (*Gateway, error) {
	private, err := ecdh.X25519().NewPrivateKey(secret[:])
	if err != nil {
		return nil, fmt.Errorf("gateway key: %w", err)
	}
	key, err := hpke.NewDHKEMPrivateKey(fasterKey{private, sig.NewExchange(secret)})
	if err != nil {
		return nil, fmt.Errorf("gateway key: %w", err)
	}
	return &Gateway{key}, nil
}

// fasterKey agrees on secrets through package sig, which takes a third less time
// than crypto/ecdh.
type fasterKey struct {
	*ecdh.PrivateKey
	exchange sig.Exchange
}

// ECDH implements ecdh.KeyExchanger.
func (k fasterKey) ECDH(peer *ecdh.PublicKey) ([]byte, error) {
	shared, ok := k.exchange.Agree(sig.ExchangeKey(peer.Bytes()))
	if !ok {
		return nil, ErrUndecryptable
	}
	return shared[:], nil
}

// Responder seals the reply to one envelope.
type Responder struct{ key replyKey }

// Open decrypts an envelope, which it leaves unchanged. Anyone can replay an
// envelope, so what the request asks for must be harmless to do twice.
//
// An envelope that decrypts must get a sealed reply, whatever it holds (RFC 9458
// section 5.2). So one with no valid request yields the zero Request, and no error.
func (g *Gateway) Open(envelope []byte) (Request, *Responder, error) {
	if len(envelope) < EnvelopeOverhead || string(envelope[:len(header)]) != header {
		return Request{}, nil, fmt.Errorf("%w: not an envelope for this key and suite", ErrMalformed)
	}
	enc, sealed := envelope[len(header):][:encSize], envelope[len(header)+encSize:]
	recipient, err := hpke.NewRecipient(enc, g.key, hpke.HKDFSHA256(), hpke.AES128GCM(), []byte(requestInfo))
	if err != nil {
		return Request{}, nil, ErrUndecryptable
	}
	message, err := recipient.Open(nil, sealed)
	if err != nil {
		return Request{}, nil, ErrUndecryptable
	}
	key, err := newReplyKey(recipient, enc)
	if err != nil {
		return Request{}, nil, err
	}
	request, _ := decodeRequest(message)
	return request, &Responder{key}, nil
}

// Seal encrypts response, first padded to a multiple of pad bytes.
func (r *Responder) Seal(response Response, pad int) ([]byte, error) {
	if err := checkSize(len(response.Body), pad); err != nil {
		return nil, err
	}
	if response.Status < firstFinalStatus || response.Status > lastStatus {
		return nil, fmt.Errorf("%w: status %d", ErrMalformed, response.Status)
	}
	var replyNonce [secretSize]byte
	if _, err := rand.Read(replyNonce[:]); err != nil {
		return nil, fmt.Errorf("draw the reply's nonce: %w", err)
	}
	return r.seal(replyNonce, response.encode(pad))
}

func (r *Responder) seal(replyNonce [secretSize]byte, message []byte) ([]byte, error) {
	aead, nonce, err := r.key.cipher(replyNonce[:])
	if err != nil {
		return nil, fmt.Errorf("derive the reply's key: %w", err)
	}
	reply := append(make([]byte, 0, len(message)+ReplyOverhead), replyNonce[:]...)
	return aead.Seal(reply, nonce, message, nil), nil
}

package sig

import (
	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"referendum/internal/base/bulk"
)

// An ExchangeKey is an X25519 public key.
type ExchangeKey = [32]byte

// An Exchange is an X25519 key pair.
type Exchange struct {
	Secret [32]byte
	Public ExchangeKey
}

// NewExchange returns the pair with the given secret, which X25519 clamps.
func NewExchange(secret [32]byte) Exchange {
	if bulk.Exposed() {
		return Exchange{secret, bulk.X25519Exposed(secret, bulk.BasePoint)[0]}
	}
	e := Exchange{Secret: secret}
	x25519.ScalarBaseMult(&e.Public, &e.Secret)
	return e
}

// Exchange returns the X25519 pair that goes with a signing key.
func (k *PrivateKey) Exchange() Exchange {
	return NewExchange([32]byte(x25519.EdPrivateKeyToX25519(k[:])))
}

// Exchange returns the public key of [PrivateKey.Exchange]. It reports false if k
// is no point of the curve.
func (k PublicKey) Exchange() (key ExchangeKey, ok bool) {
	converted, ok := x25519.EdPublicKeyToX25519(k[:])
	copy(key[:], converted)
	return key, ok
}

// Agree returns the secret shared with peer's owner. It reports false if peer
// has small order, which would make the secret public.
func (e *Exchange) Agree(peer ExchangeKey) (shared [32]byte, ok bool) {
	return bulk.Agree(&e.Secret, &peer)
}

// AgreeAll is Agree for many peers. It gives zeros for one of small order.
func (e *Exchange) AgreeAll(peers []ExchangeKey) [][32]byte { return bulk.X25519(e.Secret, peers) }

// Clamp returns an X25519 secret with the bits fixed that X25519 ignores
// (RFC 7748, section 5).
func Clamp(secret [32]byte) [32]byte { return bulk.Clamp(secret) }

package sig

import (
	"bytes"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// Agree is e.Agree(peer), remembered for both ends.
func (m *Memo) Agree(e *Exchange, peer ExchangeKey) (shared [32]byte, ok bool) {
	if m == nil {
		return e.Agree(peer)
	}
	low, high := e.Public, peer
	if bytes.Compare(low[:], high[:]) > 0 {
		low, high = high, low
	}
	shared = Remember(m, Hash(low, "memo agree", high[:]), func() [32]byte { return m.agree(e, peer) })
	return shared, shared != [32]byte{}
}

// Confide tells the memo a secret, which makes agreements with its public key
// quicker for the others who share the memo. Their results do not change.
func (m *Memo) Confide(e *Exchange) {
	if m != nil {
		Remember(m, secretOf(e.Public), func() *scalar.Scalar { return clamped(e.Secret) })
	}
}

func secretOf(public ExchangeKey) Digest { return Hash(public, "memo secret") }

// agree finds a(bG) as (ab)G if it knows both secrets. G has a table of its
// multiples, so that takes a third of the time.
func (m *Memo) agree(e *Exchange, peer ExchangeKey) (shared [32]byte) {
	theirs := Remember(m, secretOf(peer), func() *scalar.Scalar { return nil })
	if theirs == nil {
		shared, _ = e.Agree(peer)
		return shared
	}
	product := clamped(e.Secret)
	point := new(curve.EdwardsPoint).MulBasepoint(curve.ED25519_BASEPOINT_TABLE, product.Mul(product, theirs))
	return *new(curve.MontgomeryPoint).SetEdwards(point)
}

// clamped returns the scalar that X25519 makes of a secret.
func clamped(secret [32]byte) *scalar.Scalar {
	secret = Clamp(secret)
	s, _ := scalar.NewFromBytesModOrder(secret[:]) // it fails only for another length
	return s
}

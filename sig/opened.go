package sig

import (
	"filippo.io/edwards25519"

	"referendum/internal/base/bulk"
)

// This file has shortcuts for whoever holds many secrets, as a relay or the judge of a
// jammed run does. Each gives exactly what [NewExchange] or [Exchange.Agree] gives.

// NewExchanges returns the pair of each secret.
func NewExchanges(secrets [][32]byte) []Exchange {
	pairs, scalars := make([]Exchange, len(secrets)), make([]bulk.Scalar, len(secrets))
	for i := range secrets {
		pairs[i].Secret = secrets[i]
		scalars[i] = bulk.Scalar(pairs[i].scalar().Bytes())
	}
	for i, public := range bulk.BaseMultiples(scalars) {
		pairs[i].Public = public
	}
	return pairs
}

// AgreeOpened returns what each two pairs agree on. It finds a(bG) as (ab)G, since G
// has a table of its multiples. Its time depends on the secrets.
func AgreeOpened(pairs [][2]*Exchange) [][32]byte {
	products := make([]bulk.Scalar, len(pairs))
	for i, pair := range pairs {
		a := pair[0].scalar()
		products[i] = bulk.Scalar(a.Multiply(a, pair[1].scalar()).Bytes())
	}
	return bulk.PublicBaseMultiples(products)
}

// AgreeEach returns what each of the pairs agrees on with one peer: zeros, if
// the peer has small order.
func AgreeEach(pairs []*Exchange, peer ExchangeKey) [][32]byte {
	secrets := make([][32]byte, len(pairs))
	for i, e := range pairs {
		secrets[i] = e.Secret
	}
	return bulk.X25519With(secrets, peer)
}

// scalar returns the clamped secret modulo the base point's order.
func (e *Exchange) scalar() *edwards25519.Scalar {
	s, _ := new(edwards25519.Scalar).SetBytesWithClamping(e.Secret[:]) // it fails only for another length
	return s
}

package sig

import (
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// This file has shortcuts for whoever holds many secrets, as the judge of a
// jammed run does. Each gives exactly what [Exchange.Agree] gives.

// AgreeOpened returns what two pairs agree on, in a third of the time.
func AgreeOpened(a, b *Exchange) [32]byte { return agreeOpened(a.scalar(), b.scalar()) }

// agreeOpened finds a(bG) as (ab)G, since G has a table of its multiples.
func agreeOpened(a, b *scalar.Scalar) [32]byte {
	return multiple(curve.ED25519_BASEPOINT_TABLE, new(scalar.Scalar).Mul(a, b))
}

// worthATable is the number of agreements with one key that repay its table.
const worthATable = 4

// AgreeEach returns what each of the pairs agrees on with one peer: zeros, if
// the peer has small order.
func AgreeEach(pairs []*Exchange, peer ExchangeKey) [][32]byte {
	var table *curve.EdwardsBasepointTable
	if len(pairs) >= worthATable {
		table = tableOf(peer)
	}
	shared := make([][32]byte, len(pairs))
	for i, e := range pairs {
		if table != nil {
			shared[i] = multiple(table, e.scalar())
		} else {
			shared[i], _ = e.Agree(peer)
		}
	}
	return shared
}

// tableOf returns nil for a key on the curve's twist, where only the ladder
// works. The key leaves the point's sign open, and the agreement drops it again.
func tableOf(key ExchangeKey) *curve.EdwardsBasepointTable {
	point, err := new(curve.EdwardsPoint).SetMontgomery((*curve.MontgomeryPoint)(&key), 0)
	if err != nil {
		return nil
	}
	return curve.NewEdwardsBasepointTable(point)
}

func multiple(table *curve.EdwardsBasepointTable, s *scalar.Scalar) [32]byte {
	return *new(curve.MontgomeryPoint).SetEdwards(new(curve.EdwardsPoint).MulBasepoint(table, s))
}

// scalar returns the clamped secret. It is not reduced by the group's order, so
// that it stays a multiple of 8 and clears any part of small order from a key.
func (e *Exchange) scalar() *scalar.Scalar {
	var s scalar.Scalar
	secret := Clamp(e.Secret)
	_, _ = s.SetBits(secret[:]) // it fails only for another length
	return &s
}

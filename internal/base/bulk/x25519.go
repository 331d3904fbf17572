package bulk

import (
	"github.com/oasisprotocol/curve25519-voi/curve"

	"referendum/internal/base/bulk/ifma"
)

// Each function here takes a time that does not depend on its secrets. An agreement
// with a peer of small order is zeros.

// worthLanes is the number of agreements that repay eight lanes, and worthATable that of
// agreements with one peer that repay its table.
const worthLanes, worthEmulatedLanes, worthATable = 2, 4, 4

func inLanes(n int) bool { return n >= worthLanes && tunedFor(n, worthEmulatedLanes) }

// X25519 returns what one secret agrees on with each of many peers.
func X25519(secret [32]byte, peers []Encoded) []Encoded {
	return ladders(len(peers), func(i int) (_, _ *Encoded) { return &secret, &peers[i] })
}

func ladders(n int, pair func(int) (secret, peer *Encoded)) []Encoded {
	if inLanes(n) {
		return ifma.X25519(n, pair)
	}
	shared := make([]Encoded, n)
	for i := range shared {
		shared[i], _ = Agree(pair(i))
	}
	return shared
}

// X25519With returns what each of many secrets agrees on with one peer.
func X25519With(secrets [][32]byte, peer Encoded) []Encoded {
	if !tuned() && len(secrets) >= worthATable {
		// A peer on the curve's twist has no such point. The sign is left open, and dropped again.
		if point, err := new(curve.EdwardsPoint).SetMontgomery((*curve.MontgomeryPoint)(&peer), 0); err == nil {
			clamped := make([]Scalar, len(secrets)) // and not reduced, so that they clear any part of small order
			for i := range secrets {
				clamped[i] = Clamp(secrets[i])
			}
			return multiples(curve.NewEdwardsBasepointTable(point), clamped)
		}
	}
	return ladders(len(secrets), func(i int) (_, _ *Encoded) { return &secrets[i], &peer })
}

// BaseMultiples returns the base point times each scalar, as X25519 encodes it.
func BaseMultiples(scalars []Scalar) []Encoded {
	if inLanes(len(scalars)) {
		return ifma.BaseMultiples(scalars)
	}
	return multiples(curve.ED25519_BASEPOINT_TABLE, scalars)
}

func multiples(table *curve.EdwardsBasepointTable, scalars []Scalar) []Encoded {
	encoded := make([]Encoded, len(scalars))
	for i := range scalars {
		encoded[i] = *new(curve.MontgomeryPoint).SetEdwards(new(curve.EdwardsPoint).MulBasepoint(table, plainScalar(&scalars[i])))
	}
	return encoded
}

// Clamp returns an X25519 secret with the bits fixed that X25519 ignores (RFC 7748, section 5).
func Clamp(secret [32]byte) [32]byte {
	secret[0] &= 248
	secret[31] = secret[31]&127 | 64
	return secret
}

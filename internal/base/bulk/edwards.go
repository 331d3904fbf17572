package bulk

import (
	circl "github.com/cloudflare/circl/dh/x25519"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"referendum/internal/base/bulk/ifma"
)

// Cancel reports whether points of Ed25519, all in their canonical encodings and each
// times a public scalar, add up to a point of small order.
func Cancel(encoded []Encoded, scalars []Scalar) bool {
	if tuned {
		points, ok := ifma.DecodeEdwards(encoded)
		return ok && new(ifma.Combine(len(points),
			func(i int) *ifma.Point { return &points[i] },
			func(i int) *Scalar { return &scalars[i] })).HasSmallOrder()
	}
	room, points, factors := make([]curve.EdwardsPoint, len(encoded)), []*curve.EdwardsPoint{}, []*scalar.Scalar{}
	for i := range encoded {
		compressed := (*curve.CompressedEdwardsY)(&encoded[i])
		if _, err := room[i].SetCompressedY(compressed); err != nil || !compressed.IsCanonicalVartime() {
			return false
		}
		points, factors = append(points, &room[i]), append(factors, plainScalar(&scalars[i]))
	}
	return new(curve.EdwardsPoint).MultiscalarMulVartime(factors, points).IsSmallOrder()
}

// worthALadder is the number of agreements that repay eight lanes.
const worthALadder = 2

// X25519 returns what one secret agrees on with each of many peers: zeros, for a peer
// of small order.
func X25519(secret [32]byte, peers []Encoded) []Encoded {
	if tuned && len(peers) >= worthALadder {
		return ifma.X25519(secret, peers)
	}
	shared := make([]Encoded, len(peers))
	for i := range peers {
		circl.Shared((*circl.Key)(&shared[i]), (*circl.Key)(&secret), (*circl.Key)(&peers[i]))
	}
	return shared
}

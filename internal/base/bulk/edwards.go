package bulk

import (
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"referendum/internal/base/bulk/ifma"
)

// Cancel reports whether points of Ed25519, all in their canonical encodings and each
// times a public scalar, add up to a point of small order.
func Cancel(encoded []Encoded, scalars []Scalar) bool {
	if tunedFor(len(encoded), worthAList) {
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

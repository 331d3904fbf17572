//go:build !js

package lookup

import fp "github.com/cloudflare/circl/math/fp25519"

// FromRistretto follows RFC 9496. The encoding must be known to be a point's.
func FromRistretto(s [32]byte) Point {
	u1, u2 := sub(one, square(s)), sum(one, square(s))
	v := neg(sum(mul(curveD, square(u1)), square(u2)))
	r, _ := root(one, mul(v, square(u2)))
	x, y := even(mul(sum(s, s), mul(r, u2))), mul(mul(u1, u2), mul(square(r), v))
	return Point{x, y, one, mul(x, y)}
}

// Ristretto follows RFC 9496.
func (p *Point) Ristretto() [32]byte {
	x, y := p.x, p.y
	u1, u2 := mul(sum(p.z, y), sub(p.z, y)), mul(x, y)
	r, _ := root(one, mul(u1, square(u2))) // it is zero for the identity, which has none
	den1, den := mul(r, u1), mul(r, u2)
	zInverse := mul(mul(den1, den), p.t)
	if odd(mul(p.t, zInverse)) {
		x, y, den = mul(y, rootOfMinusOne), mul(x, rootOfMinusOne), mul(den1, enchantment)
	}
	if odd(mul(x, zInverse)) {
		y = neg(y)
	}
	return reduce(even(mul(den, sub(p.z, y))))
}

// FromMontgomery returns one of the two points that an X25519 key stands for. It reports
// false if the key is on the curve's twist.
func FromMontgomery(u [32]byte) (Point, bool) {
	u[31] &= 127
	above := sum(u, one)
	y := mul(sub(u, one), invert(above))
	x, ok := root(sub(square(y), one), sum(mul(curveD, square(y)), one))
	return Point{x, y, one, mul(x, y)}, ok && !fp.IsZero(&above)
}

// Montgomery returns points as X25519 encodes them.
func Montgomery(points []Point) [][32]byte {
	below, encoded := make([]fp.Elt, len(points)), make([][32]byte, len(points))
	for i := range points {
		below[i] = sub(points[i].z, points[i].y)
	}
	invertAll(below)
	for i := range points {
		encoded[i] = reduce(mul(sum(points[i].z, points[i].y), below[i]))
	}
	return encoded
}

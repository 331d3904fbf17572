package ifma

// A Point is one point of the Edwards curve, in extended coordinates.
type Point struct{ x, y, z, t limbs }

var identity = Point{y: one, z: one}

// DecodeRistretto follows RFC 9496. It returns the positions of the encodings that
// are no point, and puts the identity there.
func DecodeRistretto(encoded [][32]byte) (out []Point, bad []int) {
	out = make([]Point, len(encoded))
	inRows(len(encoded), func(b *bench, from, count int) {
		s, u1, u2, u2s, v, t := b.row(), b.row(), b.row(), b.row(), b.row(), b.row()
		for i := range count {
			s.set(i, limbsOf(&encoded[from+i]))
		}
		u1.sub(ones, t.square(s, 1))
		u2s.square(u2.add(ones, t), 1)
		v.add(v.mul(v.square(u1, 1), curveDs), u2s)
		v.sub(zeros, v)
		root, square := b.rootOfRatio(ones, t.mul(v, u2s)) // its sign cancels out
		x := u2.mul(root, u2)
		y := v.mul(v.mul(v.mul(v, x), root), u1)
		x.mul(x, s.add(s, s))
		t.mul(b.negate(x, x.odd()), y)
		invalid := ^square | t.odd() | y.zero()
		for i := range count {
			e := &encoded[from+i]
			out[from+i] = Point{x.at(i), y.at(i), one, t.at(i)}
			if _, ok := canonical(e); !ok || e[31]>>7|e[0]&1 != 0 || invalid.has(i) {
				out[from+i], bad = identity, append(bad, from+i)
			}
		}
	})
	return out, bad
}

// DecodeEdwards follows RFC 8032. It reports false unless every encoding is canonical.
func DecodeEdwards(encoded [][32]byte) (out []Point, ok bool) {
	out, ok = make([]Point, len(encoded)), true
	inRows(len(encoded), func(b *bench, from, count int) {
		var signs set
		y, u, v := b.row(), b.row(), b.row()
		for i := range count {
			l, reduced := canonical(&encoded[from+i])
			y.set(i, l)
			ok, signs = ok && reduced, signs|set(encoded[from+i][31]>>7)<<i
		}
		v.add(v.mul(u.square(y, 1), curveDs), ones)
		x, square := b.rootOfRatio(u.sub(u, ones), v)
		t, valid := v.mul(b.negate(x, x.odd()^signs), y), square|u.zero()&^signs
		for i := range count {
			out[from+i], ok = Point{x.at(i), y.at(i), one, t.at(i)}, ok && valid.has(i)
		}
	})
	return out, ok
}

// EncodeRistretto follows RFC 9496.
func EncodeRistretto(in []Point) (encoded [][32]byte) {
	encoded = make([][32]byte, len(in))
	inRows(len(in), func(b *bench, from, count int) {
		x, y, z, t, u1, u2, v := b.row(), b.row(), b.row(), b.row(), b.row(), b.row(), b.row()
		for i, p := range in[from:][:count] {
			x.set(i, p.x)
			y.set(i, p.y)
			z.set(i, p.z)
			t.set(i, p.t)
		}
		u1.mul(u1.add(z, y), v.sub(z, y))
		root, _ := b.rootOfRatio(ones, v.mul(v.square(u2.mul(x, y), 1), u1))
		den1, den2 := u1.mul(root, u1), u2.mul(root, u2)
		zInv := v.mul(v.mul(den1, den2), t)
		ix, iy, enchanted := b.row().mul(x, rootsOfM1), b.row().mul(y, rootsOfM1), den1.mul(den1, invRootsAD)
		rotate := t.mul(t, zInv).odd()
		b.negate(y.take(ix, rotate), x.mul(x.take(iy, rotate), zInv).odd())
		s := z.mul(z.sub(z, y), den2.take(enchanted, rotate))
		b.negate(s, s.odd()).reduce()
		for i := range count {
			s.at(i).encode(&encoded[from+i])
		}
	})
	return encoded
}

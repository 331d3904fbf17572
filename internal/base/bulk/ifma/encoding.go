package ifma

// A Point is one point of the Edwards curve, in extended coordinates.
type Point struct{ x, y, z, t limbs }

var identity = Point{y: one, z: one}

// canonical returns the number in an encoding, and whether it is below p.
func canonical(b *[32]byte) (limbs, bool) {
	l := limbsOf(b)
	return l, l == l.reduced()
}

// DecodeRistretto follows RFC 9496. It returns the positions of the encodings that
// are no point, and puts the identity there.
func DecodeRistretto(encoded [][32]byte) (out []Point, bad []int) {
	out = make([]Point, len(encoded))
	inRows(len(encoded), func(b *bench, from, count int) {
		var square [rowWidth * lanes]uint64
		s, u1, u2, u2s, v, t := b.row(), b.row(), b.row(), b.row(), b.row(), b.row()
		for i := range count {
			s.set(i, limbsOf(&encoded[from+i]))
		}
		u1.sub(ones, t.square(s, 1))
		u2s.square(u2.add(ones, t), 1)
		v.add(v.mul(v.square(u1, 1), curveDs), u2s)
		v.sub(t.sub(t, t), v)
		root := b.rootOfRatio(ones, t.mul(v, u2s), square[:count]) // its sign cancels out
		x := u2.mul(root, u2)
		y := v.mul(v.mul(v.mul(v, x), root), u1)
		x.mul(x, s.add(s, s))
		for i := range count {
			x.set(i, x.at(i).negatedIf(x.at(i).odd()))
		}
		t.mul(x, y)
		for i := range count {
			e := &encoded[from+i]
			out[from+i] = Point{x.at(i), y.at(i), one, t.at(i)}
			if _, ok := canonical(e); !ok || e[31]>>7|e[0]&1 != 0 || square[i]^1|t.at(i).odd()|y.at(i).equals(zero) != 0 {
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
		var square [rowWidth * lanes]uint64
		y, u, v := b.row(), b.row(), b.row()
		for i := range count {
			l, reduced := canonical(&encoded[from+i])
			y.set(i, l)
			ok = ok && reduced
		}
		v.add(v.mul(u.square(y, 1), curveDs), ones)
		x := b.rootOfRatio(u.sub(u, ones), v, square[:count])
		for i := range count {
			sign := uint64(encoded[from+i][31] >> 7)
			x.set(i, x.at(i).negatedIf(x.at(i).odd()^sign))
			ok = ok && (square[i] == 1 || sign == 0 && u.at(i).equals(zero) == 1)
		}
		t := v.mul(x, y)
		for i := range count {
			out[from+i] = Point{x.at(i), y.at(i), one, t.at(i)}
		}
	})
	return out, ok
}

// EncodeRistretto follows RFC 9496.
func EncodeRistretto(in []Point) (encoded [][32]byte) {
	encoded = make([][32]byte, len(in))
	inRows(len(in), func(b *bench, from, count int) {
		var square [rowWidth * lanes]uint64
		x, y, z, t, u1, u2, v := b.row(), b.row(), b.row(), b.row(), b.row(), b.row(), b.row()
		for i, p := range in[from:][:count] {
			x.set(i, p.x)
			y.set(i, p.y)
			z.set(i, p.z)
			t.set(i, p.t)
		}
		u1.mul(u1.add(z, y), v.sub(z, y))
		root := b.rootOfRatio(ones, v.mul(v.square(u2.mul(x, y), 1), u1), square[:count])
		den1, den2 := u1.mul(root, u1), u2.mul(root, u2)
		zInv := v.mul(v.mul(den1, den2), t)
		ix, iy, enchanted := b.row().mul(x, rootsOfM1), b.row().mul(y, rootsOfM1), den1.mul(den1, invRootsAD)
		t.mul(t, zInv)
		for i := range count {
			rotate := t.at(i).odd()
			x.set(i, x.at(i).or(iy.at(i), rotate))
			y.set(i, y.at(i).or(ix.at(i), rotate))
			den2.set(i, den2.at(i).or(enchanted.at(i), rotate))
		}
		x.mul(x, zInv)
		for i := range count {
			y.set(i, y.at(i).negatedIf(x.at(i).odd()))
		}
		s := z.mul(z.sub(z, y), den2)
		for i := range count {
			s.at(i).negatedIf(s.at(i).odd()).encode(&encoded[from+i])
		}
	})
	return encoded
}

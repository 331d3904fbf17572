package ifma

import (
	"bytes"
	"sync"
)

// rungs are the state of eight Montgomery ladders.
type rungs struct {
	x1, x2, z2, x3, z3 element
	_                  [9]element // temporaries
}

// X25519 returns the function of RFC 7748 for n secrets and their points. A point of
// small order gives zeros.
func X25519(n int, pair func(int) (secret, point *[32]byte)) (shared [][32]byte) {
	shared, s := make([][32]byte, n), new(rungs)
	inRows(n, func(b *bench, from, count int) {
		x, z := b.row(), b.row()
		for i := range x {
			var swaps [256]byte // for each bit, the lanes whose secret differs there from the bit above
			for lane := range min(lanes, count-i*lanes) {
				secret, point := pair(from + i*lanes + lane)
				x[i].set(lane, limbsOf(point))
				k, above := *secret, byte(0)
				k[0], k[31] = k[0]&248, k[31]&127|64
				for at := 254; at >= 0; at-- {
					bit := k[at/8] >> (at % 8) & 1
					swaps[at], above = swaps[at]|(bit^above)<<lane, bit
				}
			}
			s.x1, s.x2, s.z2, s.x3, s.z3 = x[i], ones[0], zeros[0], x[i], ones[0]
			ladder(s, &swaps) // no swap is left over, since the lowest bit is zero
			addEach(&x[i], &s.x2, &zeros[0], 1)
			addEach(&z[i], &s.z2, &zeros[0], 1)
		}
		b.encodeRatio(shared[from:][:count], x, z)
	})
	return shared
}

func (b *bench) encodeRatio(out [][32]byte, x, z row) {
	inverse := b.power(z) // p − 2 is eight times that exponent, and three
	x.mul(x.mul(x, inverse.square(inverse, 3)), z)
	x.mul(x, z.square(z, 1)).reduce()
	for i := range out {
		x.at(i).encode(&out[i])
	}
}

var baseWindows = sync.OnceValue(func() *Windows {
	encoded := [32]byte(append([]byte{0x58}, bytes.Repeat([]byte{0x66}, 31)...)) // y is 4/5
	base, _ := DecodeEdwards([][32]byte{encoded})
	return NewWindows(&base[0])
})

// BaseMultiples returns the base point times each of some secret scalars, as X25519 encodes it.
func BaseMultiples(scalars []Scalar) (encoded [][32]byte) {
	d := desks.Get().(*desk)
	defer desks.Put(d)
	encoded = make([][32]byte, len(scalars))
	inRows(len(scalars), func(b *bench, from, count int) {
		x, z := b.row(), b.row()
		for i := range x {
			first := from + i*lanes
			d.sum = identities
			d.addMultiples(baseWindows(), min(lanes, from+count-first), func(lane int) *Scalar { return &scalars[first+lane] })
			addEach(&x[i], &d.sum.z, &d.sum.y, 1)
			subEach(&z[i], &d.sum.z, &d.sum.y, 1)
		}
		b.encodeRatio(encoded[from:][:count], x, z)
	})
	return encoded
}

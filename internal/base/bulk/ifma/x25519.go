package ifma

// rungs are the state of eight Montgomery ladders.
type rungs struct {
	x1, x2, z2, x3, z3 element
	_                  [9]element // temporaries
}

// X25519 returns the function of RFC 7748 for one secret and many points. A point of
// small order gives zeros.
func X25519(secret [32]byte, peers [][32]byte) (shared [][32]byte) {
	secret[0], secret[31] = secret[0]&248, secret[31]&127|64
	var swaps [256]byte // for each bit, all lanes if it differs from the bit above
	bit := func(i int) byte { return secret[i/8] >> (i % 8) & 1 }
	for i := range 255 {
		swaps[i] = -(bit(i) ^ bit(i+1))
	}
	shared, s := make([][32]byte, len(peers)), new(rungs)
	inRows(len(peers), func(b *bench, from, count int) {
		x, z := b.row(), b.row()
		for i := range count {
			x.set(i, limbsOf(&peers[from+i]))
		}
		for i := range x {
			s.x1, s.x2, s.z2, s.x3, s.z3 = x[i], ones[0], element{}, x[i], ones[0]
			ladder(s, &swaps) // no swap is left over, since the lowest bit is zero
			addEach(&x[i], &s.x2, &element{}, 1)
			addEach(&z[i], &s.z2, &element{}, 1)
		}
		inverse := b.power(z) // p − 2 is eight times that exponent, and three
		x.mul(x.mul(x, inverse.square(inverse, 3)), z)
		x.mul(x, z.square(z, 1)).reduce()
		for i := range count {
			x.at(i).encode(&shared[from+i])
		}
	})
	return shared
}

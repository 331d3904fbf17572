package ifma

import (
	"encoding/binary"
	"sync"
)

// lanes is how many numbers one instruction works on.
const lanes = 8

const low51 = 1<<51 - 1

// Limbs are one number modulo p = 2²⁵⁵ − 19, in radix 2⁵¹. Each is below 2⁵².
type limbs [5]uint64

// An element is one number in each lane.
type element [5][lanes]uint64

var (
	zero, one = limbs{}, limbs{1}
	curveD    = limbs{929955233495203, 466365720129213, 1662059464998953, 2033849074728123, 1442794654840575}
	rootOfM1  = limbs{1718705420411056, 234908883556509, 2233514472574048, 2117202627021982, 765476049583133} // √−1
	// invRootAD is 1/√(−1 − d).
	invRootAD = limbs{278908739862762, 821645201101625, 8113234426968, 1777959178193151, 2118520810568447}
)

// limbsOf ignores the top bit.
func limbsOf(b *[32]byte) limbs {
	word := func(at, shift int) uint64 { return binary.LittleEndian.Uint64(b[at:]) >> shift & low51 }
	return limbs{word(0, 0), word(6, 3), word(12, 6), word(19, 1), word(24, 12)}
}

// reduced returns the one form below p. A number is below 2p, and at least p exactly if
// adding 19 sets bit 255.
func (l limbs) reduced() limbs {
	c := uint64(19)
	for _, limb := range l {
		c = (limb + c) >> 51
	}
	c *= 19
	for i := range l {
		c += l[i]
		l[i], c = c&low51, c>>51
	}
	return l
}

func (l limbs) odd() uint64 { return l.reduced()[0] & 1 }

func (l limbs) encode(b *[32]byte) {
	l = l.reduced()
	for i := range 4 {
		binary.LittleEndian.PutUint64(b[8*i:], l[i]>>(13*i)|l[i+1]<<(51-13*i))
	}
}

// equals returns 1 if l is the reduced number m, and else 0.
func (l limbs) equals(m limbs) uint64 {
	var differ uint64
	for i, limb := range l.reduced() {
		differ |= limb ^ m[i]
	}
	return (differ - 1) >> 63
}

// or returns l if the bit is 0, and m if it is 1.
func (l limbs) or(m limbs, bit uint64) limbs {
	for i := range l {
		l[i] ^= (l[i] ^ m[i]) & -bit
	}
	return l
}

// negatedIf subtracts from 2p, which keeps each limb below 2⁵².
func (l limbs) negatedIf(bit uint64) limbs {
	l = l.reduced()
	return l.or(limbs{2*(low51-18) - l[0], 2*low51 - l[1], 2*low51 - l[2], 2*low51 - l[3], 2*low51 - l[4]}.reduced(), bit)
}

func (e *element) at(lane int) limbs {
	return limbs{e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane]}
}

func (e *element) set(lane int, l limbs) {
	e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane] = l[0], l[1], l[2], l[3], l[4]
}

func spread(l limbs) (e element) {
	for lane := range lanes {
		e.set(lane, l)
	}
	return e
}

// A row is some elements that go through the same steps. One alone would leave the
// multipliers idle while it waits for its own results.
type row []element

// rowWidth is the most elements in a row.
const rowWidth = 4

func (r row) at(i int) limbs     { return r[i/lanes].at(i % lanes) }
func (r row) set(i int, l limbs) { r[i/lanes].set(i%lanes, l) }

func (r row) mul(a, b row) row { mulEach(&r[0], &a[0], &b[0], len(r)); return r }
func (r row) add(a, b row) row { addEach(&r[0], &a[0], &b[0], len(r)); return r }
func (r row) sub(a, b row) row { subEach(&r[0], &a[0], &b[0], len(r)); return r }

func (r row) square(a row, times int) row {
	copy(r, a)
	squareEach(&r[0], &r[len(r)-1], times)
	return r
}

func constant(l limbs) row { return row{spread(l), spread(l), spread(l), spread(l)} }

var ones, curveDs, rootsOfM1, invRootsAD = constant(one), constant(curveD), constant(rootOfM1), constant(invRootAD)

// A bench hands out rows. Go puts an object of this size at the start of a cache line.
type bench struct {
	elements    [24 * rowWidth]element
	width, used int
}

var benches = sync.Pool{New: func() any { return new(bench) }}

// inRows calls work for each stretch of n items that fits a row.
func inRows(n int, work func(b *bench, from, count int)) {
	b := benches.Get().(*bench)
	defer benches.Put(b)
	for from := 0; from < n; from += rowWidth * lanes {
		count := min(n-from, rowWidth*lanes)
		b.width, b.used = (count+lanes-1)/lanes, 0
		work(b, from, count)
	}
}

// row returns a row that holds whatever its last user left.
func (b *bench) row() row {
	b.used += b.width
	return b.elements[b.used-b.width : b.used]
}

// power returns z to the power (p − 5)/8 = 2²⁵² − 3.
func (b *bench) power(z row) row {
	t, u, ones10, ones50 := b.row(), b.row(), b.row(), b.row() // the exponents have so many ones
	t.square(z, 1)
	u.mul(u.square(t, 2), z)            // 9
	t.mul(t.square(t.mul(t, u), 1), u)  // 5 ones
	ones10.mul(u.square(t, 5), t)       // 10
	t.mul(u.square(ones10, 10), ones10) // 20
	t.mul(u.square(t, 20), t)           // 40
	ones50.mul(u.square(t, 10), ones10) // 50
	t.mul(u.square(ones50, 50), ones50) // 100
	t.mul(u.square(t, 100), t)          // 200
	t.mul(u.square(t, 50), ones50)      // 250
	return t.mul(u.square(t, 2), z)
}

// rootOfRatio returns either square root of u/v, as in RFC 9496. Each item of square
// becomes 1 if there is one and u is not zero.
func (b *bench) rootOfRatio(u, v row, square []uint64) row {
	v3, t := b.row(), b.row()
	v3.mul(v3.square(v, 1), v)
	r := b.power(t.mul(t.mul(t.square(v3, 1), v), u))
	r.mul(r.mul(r, v3), u)
	check, other := v3.mul(v3.square(r, 1), v), b.row().mul(r, rootsOfM1)
	sum, difference := t.add(check, u), check.sub(check, u)
	for i := range square {
		flipped, right := sum.at(i).equals(zero), difference.at(i).equals(zero)
		r.set(i, r.at(i).or(other.at(i), flipped))
		square[i] = flipped ^ right
	}
	return r
}

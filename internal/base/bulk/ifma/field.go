package ifma

import (
	"encoding/binary"
	"sync"
)

// lanes is how many numbers one instruction works on.
const lanes = 8

const low51 = 1<<51 - 1

// Limbs are one number modulo p = 2²⁵⁵ − 19, in radix 2⁵¹. Each is below 2⁵¹ + 2¹⁷.
type limbs [5]uint64

// An element is one number in each lane.
type element [5][lanes]uint64

var (
	one      = limbs{1}
	curveD   = limbs{929955233495203, 466365720129213, 1662059464998953, 2033849074728123, 1442794654840575}
	rootOfM1 = limbs{1718705420411056, 234908883556509, 2233514472574048, 2117202627021982, 765476049583133} // √−1
	// invRootAD is 1/√(−1 − d).
	invRootAD = limbs{278908739862762, 821645201101625, 8113234426968, 1777959178193151, 2118520810568447}
)

// limbsOf ignores the top bit.
func limbsOf(b *[32]byte) limbs {
	word := func(at, shift int) uint64 { return binary.LittleEndian.Uint64(b[at:]) >> shift & low51 }
	return limbs{word(0, 0), word(6, 3), word(12, 6), word(19, 1), word(24, 12)}
}

// canonical returns the number in an encoding, and whether it is below p.
func canonical(b *[32]byte) (limbs, bool) {
	l := limbsOf(b)
	return l, l[0] < low51-18 || l[1]&l[2]&l[3]&l[4] != low51
}

// encode takes a reduced number.
func (l limbs) encode(b *[32]byte) {
	for i := range 4 {
		binary.LittleEndian.PutUint64(b[8*i:], l[i]>>(13*i)|l[i+1]<<(51-13*i))
	}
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

// A set has a bit for each number of a row.
type set uint32

func (s set) has(i int) bool { return s>>i&1 == 1 }

// reduce gives each number its one form below p, and says which are odd and which zero.
func (r row) reduce() (odd, zero set) {
	for i := range r {
		var masks [2]uint8
		reduce(&r[i], &masks)
		odd, zero = odd|set(masks[0])<<(lanes*i), zero|set(masks[1])<<(lanes*i)
	}
	return odd, zero
}

func (r row) odd() set  { odd, _ := r.reduce(); return odd }
func (r row) zero() set { _, zero := r.reduce(); return zero }

// take replaces the chosen numbers with those of another row.
func (r row) take(other row, chosen set) row {
	for i := range r {
		blend(&r[i], &other[i], uint64(chosen>>(lanes*i)))
	}
	return r
}

func constant(l limbs) row { return row{spread(l), spread(l), spread(l), spread(l)} }

var (
	zeros, ones, curveDs  = constant(limbs{}), constant(one), constant(curveD)
	rootsOfM1, invRootsAD = constant(rootOfM1), constant(invRootAD)
)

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

// negate negates the chosen numbers of a row.
func (b *bench) negate(r row, chosen set) row { return r.take(b.row().sub(zeros, r), chosen) }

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

// rootOfRatio returns either square root of u/v, as in RFC 9496. It also says where
// there is one and u is not zero.
func (b *bench) rootOfRatio(u, v row) (root row, square set) {
	v3, t := b.row(), b.row()
	v3.mul(v3.square(v, 1), v)
	r := b.power(t.mul(t.mul(t.square(v3, 1), v), u))
	r.mul(r.mul(r, v3), u)
	check, other := v3.mul(v3.square(r, 1), v), b.row().mul(r, rootsOfM1)
	flipped, right := t.add(check, u).zero(), check.sub(check, u).zero()
	return r.take(other, flipped), flipped ^ right
}

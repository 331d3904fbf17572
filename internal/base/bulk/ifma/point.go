package ifma

import (
	"encoding/binary"
	"math/bits"
	"sync"
)

// points are one point in each lane.
type points struct{ x, y, z, t element }

// prepared points are ready to be added: y + x, y − x, 2z and 2dt.
type prepared struct{ plus, minus, z2, t2d element }

// A table has the multiples from 1 to 8.
type table [8]prepared

// digits are one for each lane.
type digits [lanes]int8

// room is for the temporaries of an addition.
type room [8]element

const windows = 64

// A Scalar is little-endian and below 2²⁵⁴.
type Scalar = [32]byte

// recode returns a scalar's digits in radix 16, lowest first and from −8 to 7. Adding 8 to
// every digit makes all the carries at once.
func recode(s *Scalar) (out [windows]int8) {
	var word, carry uint64
	for i := range 4 {
		word, carry = bits.Add64(binary.LittleEndian.Uint64(s[8*i:]), 0x8888888888888888, carry)
		for j := range 16 {
			out[16*i+j] = int8(word>>(4*j)&15) - 8
		}
	}
	return out
}

// recodeAll recodes a scalar for each of the first lanes.
func recodeAll(count int, scalar func(lane int) *Scalar) (byWindow [windows]digits) {
	for lane := range count {
		for w, digit := range recode(scalar(lane)) {
			byWindow[w][lane] = digit
		}
	}
	return byWindow
}

var (
	identities = points{y: spread(one), z: spread(one)}
	twoDs      = spread(limbs{1859910466990425, 932731440258426, 1072319116312658, 1815898335770999, 633789495995903})
)

func (p *points) at(lane int) Point {
	return Point{p.x.at(lane), p.y.at(lane), p.z.at(lane), p.t.at(lane)}
}

func (p *points) set(lane int, q *Point) {
	p.x.set(lane, q.x)
	p.y.set(lane, q.y)
	p.z.set(lane, q.z)
	p.t.set(lane, q.t)
}

func (q *prepared) from(p *points) *prepared {
	addEach(&q.plus, &p.y, &p.x, 1)
	subEach(&q.minus, &p.y, &p.x, 1)
	addEach(&q.z2, &p.z, &p.z, 1)
	mulEach(&q.t2d, &p.t, &twoDs, 1)
	return q
}

// A desk is the memory of one computation.
type desk struct {
	room
	prepared
	table
	sum, next points
	windows   [windows]points
}

var desks = sync.Pool{New: func() any { return new(desk) }}

func (d *desk) add(p, q *points) { addPrepared(p, &d.room, d.from(q)) }

// tabulate uses up d.next.
func (d *desk) tabulate(t *table) {
	t[0].from(&d.next)
	for i := 1; i < len(t); i++ {
		addPrepared(&d.next, &d.room, &t[0])
		t[i].from(&d.next)
	}
}

// total adds up the lanes of d.sum.
func (d *desk) total() Point {
	d.next = identities
	for half := lanes / 2; half > 0; half /= 2 {
		for lane := range half {
			d.next.set(lane, new(d.sum.at(half+lane)))
		}
		d.add(&d.sum, &d.next)
	}
	return d.sum.at(0)
}

// gather puts up to eight of n points in d.next, from the first on, and returns how many.
func (d *desk) gather(first, n int, point func(int) *Point) int {
	count := min(lanes, n-first)
	if count < lanes {
		d.next = identities
	}
	for lane := range count {
		d.next.set(lane, point(first+lane))
	}
	return count
}

// Sum adds up n points.
func Sum(n int, point func(int) *Point) Point {
	d := desks.Get().(*desk)
	defer desks.Put(d)
	d.sum = identities
	for first := 0; first < n; first += lanes {
		d.gather(first, n, point)
		d.add(&d.sum, &d.next)
	}
	return d.total()
}

// straus is Straus's method with a point in each lane, and a sum for each window. So each
// table is used up while it is in the first cache, and no addition waits for the one before.
// Eight neighbours take as long as the longest of their scalars.
func straus(n int, point func(int) *Point, scalar func(int) *Scalar) Point {
	d := desks.Get().(*desk)
	defer desks.Put(d)
	used := 0
	for first := 0; first < n; first += lanes {
		byWindow := recodeAll(d.gather(first, n, point), func(lane int) *Scalar { return scalar(first + lane) })
		d.tabulate(&d.table)
		for w := range byWindow {
			if byWindow[w] == (digits{}) {
				continue
			}
			for ; used <= w; used++ {
				d.windows[used] = identities
			}
			addMultiple(&d.windows[w], &d.room, &d.table, &byWindow[w])
		}
	}
	d.sum = identities
	for w := used - 1; w >= 0; w-- {
		double(&d.sum, &d.room, 4)
		d.add(&d.sum, &d.windows[w])
	}
	return d.total()
}

// HasSmallOrder reports whether eight times the point is the identity.
func (p *Point) HasSmallOrder() bool {
	d := desks.Get().(*desk)
	defer desks.Put(d)
	d.sum.set(0, p)
	double(&d.sum, &d.room, 3)
	x, y, z := row{d.sum.x}, row{d.sum.y}, row{d.sum.z}
	return (x.zero() & y.sub(y, z).zero()).has(0)
}

// stride is how many windows of a scalar each lane of a Fixed takes.
const stride = windows / lanes

// A Fixed is a point P that is multiplied often. Lane i has the table of 2³²ⁱ·P, so that
// the lanes share out one scalar.
type Fixed struct{ table table }

// NewFixed returns a point's table.
func NewFixed(p *Point) *Fixed {
	d, f := desks.Get().(*desk), new(Fixed)
	defer desks.Put(d)
	d.sum.set(0, p)
	for lane := range lanes {
		d.next.set(lane, new(d.sum.at(0)))
		double(&d.sum, &d.room, 4*stride)
	}
	d.tabulate(&f.table)
	return f
}

// A Multiple is a fixed point times a secret scalar.
type Multiple struct {
	Of     *Fixed
	Scalar Scalar
	Bit    bool // it is no secret that the scalar is 0 or 1
}

// CombineFixed adds up multiples, in a time that does not depend on their scalars.
func CombineFixed(multiples []Multiple) Point {
	d := desks.Get().(*desk)
	defer desks.Put(d)
	d.sum = identities
	recoded := make([][windows]int8, len(multiples))
	for i := range multiples {
		recoded[i] = recode(&multiples[i].Scalar)
	}
	for w := stride - 1; w >= 0; w-- {
		for i := range multiples {
			if m := &multiples[i]; w == 0 || !m.Bit {
				var row digits
				for lane := range row {
					row[lane] = recoded[i][stride*lane+w]
				}
				addMultiple(&d.sum, &d.room, &m.Of.table, &row)
			}
		}
		if w > 0 {
			double(&d.sum, &d.room, 4)
		}
	}
	return d.total()
}

package ifma

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"
)

// worthBuckets is the number of points from which Pippenger's method is the quicker.
const worthBuckets = 250

// Combine adds up n decoded points, each times a public scalar.
func Combine(n int, point func(int) *Point, scalar func(int) *Scalar) Point {
	if n < worthBuckets {
		return straus(n, point, scalar)
	}
	return pippenger(n, point, scalar)
}

// A bucket is a point, padded to whole vectors.
type bucket struct {
	Point
	_ [4]uint64
}

// buckets are, for each lane, the sum of the points whose digit has each size. The first
// takes those whose digit is zero, and is never read.
type buckets [lanes][1 + 128]bucket

// passes is how many times the lanes must go over the points, taking a byte of the scalar each.
const passes = len(Scalar{}) / lanes

// A yard is the memory of Pippenger's method.
type yard struct {
	buckets
	running, weighted points
	prepared          []prepared
	digits            [][passes]digits
}

var yards = sync.Pool{New: func() any { return new(yard) }}

// pippenger is the bucket method with a window of eight bits in each lane.
func pippenger(n int, point func(int) *Point, scalar func(int) *Scalar) Point {
	d, y := desks.Get().(*desk), yards.Get().(*yard)
	defer desks.Put(d)
	defer yards.Put(y)
	groups := (n + lanes - 1) / lanes
	y.prepared, y.digits = slices.Grow(y.prepared[:0], groups)[:groups], y.digits[:0]
	for group := range groups {
		d.gather(group*lanes, n, point)
		y.prepared[group].from(&d.next)
	}
	for i := range n {
		y.digits = append(y.digits, recodeBytes(scalar(i)))
	}
	d.sum = identities
	for pass := passes - 1; pass >= 0; pass-- {
		double(&d.sum, &d.room, 8*lanes)
		if slices.ContainsFunc(y.digits, func(all [passes]digits) bool { return all[pass] != digits{} }) {
			y.sort(d, pass)
			d.add(&d.sum, &y.weighted)
		}
	}
	byLane := d.sum
	for lane := lanes - 2; lane >= 0; lane-- { // the total grows in the last lane
		double(&d.sum, &d.room, 8)
		d.next.set(lanes-1, new(byLane.at(lane)))
		d.add(&d.sum, &d.next)
	}
	return d.sum.at(lanes - 1)
}

// sort leaves in y.weighted each lane's sum of the points times their digits.
func (y *yard) sort(d *desk, pass int) {
	for size := range y.buckets[0] {
		y.buckets[0][size].Point = identity
	}
	for lane := range lanes {
		y.buckets[lane] = y.buckets[0]
	}
	for i := range y.digits {
		if row := &y.digits[i][pass]; *row != (digits{}) {
			addToBuckets(&d.next, &d.room, &y.buckets, row, &y.prepared[i/lanes].plus[0][i%lanes])
		}
	}
	y.running, y.weighted = identities, identities
	for size := 128; size > 0; size-- {
		s := int8(-size)
		takeBuckets(&d.next, &d.room, &y.buckets, &digits{s, s, s, s, s, s, s, s})
		d.add(&y.running, &d.next)
		d.add(&y.weighted, &y.running)
	}
}

// recodeBytes is recode in radix 256.
func recodeBytes(s *Scalar) (out [passes]digits) {
	var word, carry uint64
	for pass := range out {
		word, carry = bits.Add64(binary.LittleEndian.Uint64(s[8*pass:]), 0x8080808080808080, carry)
		for lane := range lanes {
			out[pass][lane] = int8(word>>(8*lane)) ^ -128
		}
	}
	return out
}

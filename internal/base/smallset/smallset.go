// Package smallset has sets of the numbers 0 to 31, as values that compare with ==.
package smallset

import "math/bits"

// Capacity is how many numbers a set has room for.
const Capacity = 32

// A Set has bit i set if it holds i. So | is the union, & the intersection, and &^ the difference.
type Set uint32

// Has reports whether the set holds i.
func (s Set) Has(i int) bool { return s>>i&1 == 1 }

// Len returns how many numbers the set holds.
func (s Set) Len() int { return bits.OnesCount32(uint32(s)) }

// With returns the set with i if in is true, and without i otherwise.
func (s Set) With(i int, in bool) Set {
	if in {
		return s | 1<<i
	}
	return s &^ (1 << i)
}

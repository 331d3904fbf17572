package shuffle

import (
	"fmt"
	"iter"
	"math/bits"

	"referendum/federation"
	"referendum/wire"
)

const (
	// reach is how many neighbours a position has on each side.
	reach = 12
	// survivors is how many of every reach consecutive positions must remain.
	// Cutting the ring takes two gaps of reach positions, so 2·survivors colluders.
	survivors = 4
)

// degree returns how many neighbours each position has in a ring of that size.
func degree(size int) int { return min(2*reach, size-1) }

// neighbours yields a position's neighbours in ascending order, each after its
// slot: its number in that order. In a ring of 25 or fewer they are all the rest.
func neighbours(position, size int) iter.Seq2[int, int] {
	return func(yield func(slot, other int) bool) {
		slot := 0
		for other := range size {
			if adjacent(position, other, size) {
				if !yield(slot, other) {
					return
				}
				slot++
			}
		}
	}
}

func adjacent(a, b, size int) bool {
	d := max(a-b, b-a)
	return d != 0 && min(d, size-d) <= reach
}

// Positions is a set of positions in a ring. Equal sets compare equal.
type Positions struct {
	size int
	bits [federation.MaxBatch / 8]byte // position p is bit p%8 of byte p/8
}

// AllPositions returns every position of a ring of at most federation.MaxBatch.
func AllPositions(size int) Positions {
	s := Positions{size: size}
	for position := range size {
		s.add(position)
	}
	return s
}

// Size returns the number of positions in the ring, in the set or not.
func (s Positions) Size() int { return s.size }

// Len returns the number of positions in the set.
func (s Positions) Len() (n int) {
	for _, b := range s.bits {
		n += bits.OnesCount8(b)
	}
	return n
}

// Has reports whether a position is in the set.
func (s Positions) Has(position int) bool {
	return 0 <= position && position < s.size && s.bits[position/8]>>(position%8)&1 != 0
}

// All yields the positions in the set, in ascending order.
func (s Positions) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for position := range s.size {
			if s.Has(position) && !yield(position) {
				return
			}
		}
	}
}

// Append appends the ring's size in 16 bits, and a bit for each of its positions.
func (s Positions) Append(b []byte) []byte {
	return append(wire.AppendU16(b, s.size), s.bits[:(s.size+7)/8]...)
}

// ReadPositions reads what Append wrote.
func ReadPositions(r *wire.Reader) Positions {
	s := Positions{size: r.U16()}
	if s.size > federation.MaxBatch {
		r.Fail("a ring of %d positions is over the limit of %d", s.size, federation.MaxBatch)
		return Positions{}
	}
	r.Fill(s.bits[:(s.size+7)/8])
	if s.size%8 != 0 && s.bits[s.size/8]>>(s.size%8) != 0 {
		r.Fail("a position lies outside the ring")
		return Positions{}
	}
	return s
}

func (s *Positions) add(position int) { s.bits[position/8] |= 1 << (position % 8) }

// without returns the positions of s that are not in t.
func (s Positions) without(t Positions) Positions {
	for i := range s.bits {
		s.bits[i] &^= t.bits[i]
	}
	return s
}

// within reports whether s is a subset of t, in the same ring.
func (s Positions) within(t Positions) bool { return s.size == t.size && s.without(t).Len() == 0 }

// near returns the neighbours of a position that are in the set, in ascending order.
func (s Positions) near(position int) (others []int) {
	for other := range s.size {
		if s.Has(other) && adjacent(position, other, s.size) {
			others = append(others, other)
		}
	}
	return others
}

// others returns the positions of the ring that are not in the set.
func (s Positions) others() Positions { return AllPositions(s.size).without(s) }

// CheckCrowd returns ErrVoid unless the positions in s hide each other: there are
// floor of them, and their pads still tie them together if any seven collude.
func (s Positions) CheckCrowd(floor int) error {
	if s.Len() < floor {
		return fmt.Errorf("%w: %d voters remain, and the floor is %d", ErrVoid, s.Len(), floor)
	}
	inWindow := 0
	for end := range s.size + reach - 1 {
		if s.Has(end % s.size) {
			inWindow++
		}
		if s.Has(end - reach) {
			inWindow--
		}
		if end >= reach-1 && inWindow < survivors {
			return fmt.Errorf("%w: only %d of the %d positions from %d remain", ErrVoid, inWindow, reach, end-reach+1)
		}
	}
	return nil
}

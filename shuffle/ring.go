package shuffle

import (
	"fmt"
	"iter"
	"math/bits"

	"referendum/federation"
	"referendum/wire"
)

const (
	// reach is how many neighbours a place has on each side.
	reach = 12
	// survivors is how many of every reach consecutive places must remain.
	// Cutting the ring takes two gaps of reach places, so 2·survivors colluders.
	survivors = 4
)

// degree returns how many neighbours each place has in a ring of that size.
func degree(size int) int { return min(2*reach, size-1) }

// neighbours yields a place's neighbours in ascending order, each after its
// slot: its number in that order. In a ring of 25 or fewer they are all the rest.
func neighbours(place, size int) iter.Seq2[int, int] {
	return func(yield func(slot, other int) bool) {
		slot := 0
		for other := range size {
			if adjacent(place, other, size) {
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

// Places is a set of places in a ring. Equal sets compare equal.
type Places struct {
	size int
	bits [federation.MaxBatch / 8]byte // place p is bit p%8 of byte p/8
}

// AllPlaces returns every place of a ring of at most federation.MaxBatch.
func AllPlaces(size int) Places {
	s := Places{size: size}
	for place := range size {
		s.add(place)
	}
	return s
}

// Size returns the number of places in the ring, in the set or not.
func (s Places) Size() int { return s.size }

// Len returns the number of places in the set.
func (s Places) Len() (n int) {
	for _, b := range s.bits {
		n += bits.OnesCount8(b)
	}
	return n
}

// Has reports whether a place is in the set.
func (s Places) Has(place int) bool {
	return 0 <= place && place < s.size && s.bits[place/8]>>(place%8)&1 != 0
}

// All yields the places in the set, in ascending order.
func (s Places) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for place := range s.size {
			if s.Has(place) && !yield(place) {
				return
			}
		}
	}
}

// Append appends the ring's size in 16 bits, and a bit for each of its places.
func (s Places) Append(b []byte) []byte {
	return append(wire.AppendU16(b, s.size), s.bits[:(s.size+7)/8]...)
}

// ReadPlaces reads what Append wrote.
func ReadPlaces(r *wire.Reader) Places {
	s := Places{size: r.U16()}
	if s.size > federation.MaxBatch {
		r.Fail("a ring of %d places is over the limit of %d", s.size, federation.MaxBatch)
		return Places{}
	}
	r.Fill(s.bits[:(s.size+7)/8])
	if s.size%8 != 0 && s.bits[s.size/8]>>(s.size%8) != 0 {
		r.Fail("a place lies outside the ring")
		return Places{}
	}
	return s
}

func (s *Places) add(place int) { s.bits[place/8] |= 1 << (place % 8) }

// without returns the places of s that are not in t.
func (s Places) without(t Places) Places {
	for i := range s.bits {
		s.bits[i] &^= t.bits[i]
	}
	return s
}

// within reports whether s is a subset of t, in the same ring.
func (s Places) within(t Places) bool { return s.size == t.size && s.without(t).Len() == 0 }

// near returns the neighbours of a place that are in the set, in ascending order.
func (s Places) near(place int) (others []int) {
	for other := range s.size {
		if s.Has(other) && adjacent(place, other, s.size) {
			others = append(others, other)
		}
	}
	return others
}

// others returns the places of the ring that are not in the set.
func (s Places) others() Places { return AllPlaces(s.size).without(s) }

// CheckCrowd returns ErrVoid unless the places in s hide each other: there are
// floor of them, and their pads still tie them together if any seven collude.
func (s Places) CheckCrowd(floor int) error {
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
			return fmt.Errorf("%w: only %d of the %d places from %d remain", ErrVoid, inWindow, reach, end-reach+1)
		}
	}
	return nil
}

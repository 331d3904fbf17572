package shuffle

import (
	"encoding/binary"
	"math/bits"

	"referendum/internal/base/bulk"
)

// A whole is a whole number modulo 2¹³⁶. An honest member's are below p, and a batch
// has fewer than 2⁹ members, so their sum is exact. That makes one sum serve twice:
// modulo p it gives the tags, and modulo the group's order it opens the commitments.
type whole struct {
	top    uint8
	hi, lo uint64
}

const wholeSize = 17

func wholeOf(b []byte) whole {
	_ = b[wholeSize-1]
	return whole{b[0], binary.BigEndian.Uint64(b[1:]), binary.BigEndian.Uint64(b[9:])}
}

func (a element) whole() whole { return whole{0, a.hi, a.lo} }

func (a whole) add(b whole) whole {
	lo, carry := bits.Add64(a.lo, b.lo, 0)
	hi, carry := bits.Add64(a.hi, b.hi, carry)
	return whole{a.top + b.top + uint8(carry), hi, lo}
}

func (a whole) sub(b whole) whole {
	lo, borrow := bits.Sub64(a.lo, b.lo, 0)
	hi, borrow := bits.Sub64(a.hi, b.hi, borrow)
	return whole{a.top - b.top - uint8(borrow), hi, lo}
}

// element returns a modulo p, for which 2¹²⁸ is 2.
func (a whole) element() element { return reduce(a.hi, a.lo).add(small(2 * int(a.top))) }

func (a whole) scalar() (b bulk.Scalar) {
	binary.LittleEndian.PutUint64(b[:], a.lo)
	binary.LittleEndian.PutUint64(b[8:], a.hi)
	b[16] = a.top
	return b
}

// wholes is a vector, a part of one, or several added up.
type wholes []whole

func readWholes(b []byte) wholes {
	v := make(wholes, len(b)/wholeSize)
	v.addBytes(b)
	return v
}

// addBytes adds to each number the next 17 bytes of b.
func (v wholes) addBytes(b []byte) {
	for i := range v {
		v[i] = v[i].add(wholeOf(b[i*wholeSize:]))
	}
}

// subBytes takes from each number the next 17 bytes of b.
func (v wholes) subBytes(b []byte) {
	for i := range v {
		v[i] = v[i].sub(wholeOf(b[i*wholeSize:]))
	}
}

func (v wholes) append(b []byte) []byte {
	for _, a := range v {
		b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(b, a.top), a.hi), a.lo)
	}
	return b
}

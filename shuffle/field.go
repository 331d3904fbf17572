package shuffle

import (
	"encoding/binary"
	"math/bits"
)

// An element is a number modulo the prime p = 2¹²⁷ − 1, always below p.
// Since 2¹²⁷ is 1 modulo p, reducing is adding the high bits to the low ones.
// Nothing here branches on a value, because pads and tags are secret.
type element struct{ hi, lo uint64 }

const (
	elementSize = 16
	low63       = 1<<63 - 1
)

var one = element{lo: 1}

// reduce returns hi·2⁶⁴ + lo modulo p, for any 128-bit number.
func reduce(hi, lo uint64) element {
	lo, carry := bits.Add64(lo, hi>>63, 0)
	return belowP(hi&low63+carry, lo)
}

// belowP reduces a number below 2p. It is at least p exactly if adding one sets bit 127.
func belowP(hi, lo uint64) element {
	_, carry := bits.Add64(lo, 1, 0)
	lo, carry = bits.Add64(lo, (hi+carry)>>63, 0)
	return element{(hi + carry) & low63, lo}
}

func (a element) add(b element) element {
	lo, carry := bits.Add64(a.lo, b.lo, 0)
	return belowP(a.hi+b.hi+carry, lo)
}

// sub adds p − b, which is b with its 127 bits flipped.
func (a element) sub(b element) element { return a.add(element{b.hi ^ low63, ^b.lo}) }

func (a element) mul(b element) element {
	r1, r0 := bits.Mul64(a.lo, b.lo)
	r3, r2 := bits.Mul64(a.hi, b.hi)
	x1, x0 := bits.Mul64(a.hi, b.lo)
	y1, y0 := bits.Mul64(a.lo, b.hi)
	// Each cross term is below 2¹²⁷, so their sum fits in two words.
	x0, carry := bits.Add64(x0, y0, 0)
	x1 += y1 + carry
	r1, carry = bits.Add64(r1, x0, 0)
	r2, carry = bits.Add64(r2, x1, carry)
	r3 += carry
	// The product is below p², so its two halves of 127 bits add to less than 2p.
	lo, carry := bits.Add64(r0, r2<<1|r1>>63, 0)
	return belowP(r1&low63+(r3<<1|r2>>63)+carry, lo)
}

// inverse returns a to the power p − 2, whose 127 bits are all ones except bit 1.
func (a element) inverse() element {
	result := one
	for bit := 126; bit >= 0; bit-- {
		result = result.mul(result)
		if bit != 1 {
			result = result.mul(a)
		}
	}
	return result
}

// small returns a natural number as an element.
func small(n int) element { return element{lo: uint64(n)} }

// elementOf reads 16 big-endian bytes modulo p.
func elementOf(b []byte) element {
	return reduce(binary.BigEndian.Uint64(b), binary.BigEndian.Uint64(b[8:]))
}

// canonical reports whether b is a whole number of elements, each below p.
func canonical(b []byte) bool {
	for ; len(b) >= elementSize; b = b[elementSize:] {
		if elementOf(b) != (element{binary.BigEndian.Uint64(b), binary.BigEndian.Uint64(b[8:])}) {
			return false
		}
	}
	return len(b) == 0
}

func (a element) append(b []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, a.hi), a.lo)
}

func appendElements(b []byte, v []element) []byte {
	for _, a := range v {
		b = a.append(b)
	}
	return b
}

// addBytes adds to each element of sum the next 16 bytes of b.
func addBytes(sum []element, b []byte) {
	for i := range sum {
		sum[i] = sum[i].add(elementOf(b[i*elementSize:]))
	}
}

// subBytes takes from each element of sum the next 16 bytes of b.
func subBytes(sum []element, b []byte) {
	for i := range sum {
		sum[i] = sum[i].sub(elementOf(b[i*elementSize:]))
	}
}

package main

import (
	"encoding/binary"
	"math/bits"
)

// element is a number below the prime 2¹²⁷ − 1.
type element struct{ hi, lo uint64 }

const low63 = 1<<63 - 1

// reduce takes any 128 bits modulo the prime, using 2¹²⁷ ≡ 1.
func reduce(hi, lo uint64) element {
	for hi > low63 {
		var carry uint64
		lo, carry = bits.Add64(lo, 1, 0)
		hi = hi&low63 + carry
	}
	if hi == low63 && lo == 1<<64-1 {
		return element{}
	}
	return element{hi, lo}
}

func number(b []byte) element {
	return reduce(binary.BigEndian.Uint64(b), binary.BigEndian.Uint64(b[8:]))
}

func (a element) less(b element) bool { return a.hi < b.hi || a.hi == b.hi && a.lo < b.lo }

func (a element) plus(b element) element {
	lo, carry := bits.Add64(a.lo, b.lo, 0)
	return reduce(a.hi+b.hi+carry, lo)
}

func (a element) times(b element) element {
	w1, w0 := bits.Mul64(a.lo, b.lo)
	w3, w2 := bits.Mul64(a.hi, b.hi)
	for _, cross := range [2][2]uint64{{a.lo, b.hi}, {a.hi, b.lo}} {
		hi, lo := bits.Mul64(cross[0], cross[1])
		var carry uint64
		w1, carry = bits.Add64(w1, lo, 0)
		w2, carry = bits.Add64(w2, hi, carry)
		w3 += carry
	}
	// The product is below 2²⁵⁴, and 2¹²⁸ ≡ 2.
	return reduce(w1, w0).plus(reduce(w3<<1|w2>>63, w2<<1))
}

// polynomial is the coefficients of a monic polynomial, 16 bytes each.
type polynomial []byte

func (p polynomial) degree() int { return len(p) / 16 }

func (p polynomial) hasRoot(x element) bool {
	sum := element{lo: 1}
	for i := 0; i < len(p); i += 16 {
		sum = sum.times(x).plus(number(p[i:]))
	}
	return sum == element{}
}

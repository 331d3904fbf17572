package shuffle

import (
	"encoding/binary"
	"encoding/hex"
	"slices"
	"sync"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

// A RunID names one run: its Raft term in 8 big-endian bytes, then the first
// 24 bytes of its roster's hash.
type RunID [32]byte

// Term returns the only Raft term in which the run can be issued.
func (r RunID) Term() uint64 { return binary.BigEndian.Uint64(r[:]) }

// String returns the id in hexadecimal.
func (r RunID) String() string { return hex.EncodeToString(r[:]) }

// A Tag is what a token puts into the shuffle: a number below 2¹²⁷ − 1, big-endian.
type Tag [elementSize]byte

// TagIn returns a token's tag in one referendum at one office. It names no run, so
// that it can be committed to before there is one.
func TagIn(m *federation.Manifest, office, referendum int, token sig.PublicKey) Tag {
	var numbers [8]byte
	return tagOf(sig.Hash(m.Hash, "tag", wire.AppendU32(wire.AppendU32(numbers[:0], office), referendum), token[:]))
}

// TagOf returns a token's tag under a manifest of version 3 or earlier, where it named the run.
func TagOf(run RunID, referendum int, token sig.PublicKey) Tag {
	var index [4]byte
	return tagOf(sig.Hash(run, "tag", wire.AppendU32(index[:0], referendum), token[:]))
}

func tagOf(d sig.Digest) (t Tag) {
	elementOf(d[:]).append(t[:0])
	return t
}

// A Polynomial is the result of one lane of a run. Its roots are the members'
// tags. It has no more roots than its degree, which is the number of members,
// so tokens cannot outnumber voters. The zero value is the constant 1.
type Polynomial struct {
	coefficients []element // highest power first, without the leading 1
}

// NewPolynomial returns the polynomial whose roots are the given tags.
func NewPolynomial(tags []Tag) Polynomial {
	c := append(make([]element, 0, len(tags)+1), one)
	for _, tag := range tags {
		x := elementOf(tag[:])
		c = append(c, element{})
		for i := len(c) - 1; i > 0; i-- {
			c[i] = c[i].sub(c[i-1].mul(x))
		}
	}
	return Polynomial{c[1:]}
}

// Degree returns the number of tokens issued.
func (p Polynomial) Degree() int { return len(p.coefficients) }

// IsRoot reports whether a token with this tag was issued.
func (p Polynomial) IsRoot(tag Tag) bool {
	x, y := elementOf(tag[:]), one
	for _, c := range p.coefficients {
		y = y.mul(x).add(c)
	}
	return y == element{} && canonical(tag[:])
}

// Without returns the polynomial of the other members' tags, given some that are roots.
func (p Polynomial) Without(roots []Tag) Polynomial {
	c := slices.Clone(p.coefficients)
	for _, tag := range roots[:min(len(roots), len(c))] {
		x, above := elementOf(tag[:]), one
		c = c[:len(c)-1]
		for i := range c {
			c[i] = c[i].add(above.mul(x))
			above = c[i]
		}
	}
	return Polynomial{c}
}

// Meets reports whether two polynomials have a common factor, as they do if they share a root.
// It is Euclid's algorithm, and quickest if q is short.
func (p Polynomial) Meets(q Polynomial) bool {
	var room [2][federation.MaxBatch + 1]element
	a, b := append(append(room[0][:0], one), p.coefficients...), append(append(room[1][:0], one), q.coefficients...)
	for len(b) > 1 {
		a, b = b, remainder(a, b)
	}
	return len(b) == 0
}

// remainder overwrites a, and returns a multiple of a modulo b. All three start with their highest term that is not zero.
func remainder(a, b []element) []element {
	for len(a) >= len(b) {
		lead := a[0]
		if a = a[1:]; b[0] != one { // which spares a division
			for i := range a {
				a[i] = a[i].mul(b[0])
			}
		}
		for i, c := range b[1:] {
			a[i] = a[i].sub(lead.mul(c))
		}
	}
	for len(a) > 0 && a[0] == (element{}) {
		a = a[1:]
	}
	return a
}

// Append appends the degree in 16 bits and the coefficients after the leading 1.
func (p Polynomial) Append(b []byte) []byte {
	return appendElements(wire.AppendU16(b, p.Degree()), p.coefficients)
}

// ReadPolynomial reads what Append wrote.
func ReadPolynomial(r *wire.Reader) Polynomial {
	degree := r.U16()
	b := r.Take(degree * elementSize)
	if degree > federation.MaxBatch || !canonical(b) {
		r.Fail("a polynomial's degree or a coefficient is out of range")
	}
	if r.Err() != nil {
		return Polynomial{}
	}
	p := Polynomial{make([]element, degree)}
	addBytes(p.coefficients, b)
	return p
}

// inverses returns 1/k for every k that Newton's identities divide by.
var inverses = sync.OnceValue(func() *[federation.MaxBatch + 2]element {
	var table [federation.MaxBatch + 2]element
	for k := 1; k < len(table); k++ {
		table[k] = small(k).inverse()
	}
	return &table
})

// solve turns power sums s₁, s₂, … into the polynomial of that many members'
// tags, by Newton's identities: k·cₖ = −(sₖ + c₁sₖ₋₁ + … + cₖ₋₁s₁).
//
// It reports false unless every coefficient past the last is zero. There is at
// least one such, and whoever disturbs the sums without knowing the honest tags
// can only keep it zero by leaving each of those tags a root.
func solve(sums []element, members int) (Polynomial, bool) {
	c, inverse := make([]element, 0, members), inverses()
	for k, sum := range sums {
		for i := range c {
			sum = sum.add(c[i].mul(sums[k-1-i]))
		}
		if k < members {
			c = append(c, element{}.sub(sum).mul(inverse[k+1]))
		} else if sum != (element{}) {
			return Polynomial{}, false
		}
	}
	return Polynomial{c}, true
}

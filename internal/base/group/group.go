// Package group is ristretto255 as the proofs use it: points and numbers, each with
// one encoding, and hashes to both.
package group

import (
	"crypto/sha512"
	"encoding/binary"

	"filippo.io/edwards25519"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"referendum/internal/base/bulk"
	"referendum/sig"
)

type (
	// A Point is an element of the group.
	Point = curve.RistrettoPoint
	// A Number is taken modulo the group's order. This type is several times as quick as voi's.
	Number = edwards25519.Scalar
)

// Size is the length of an encoded point or number.
const Size = 32

// Base is the generator, G.
var Base = curve.RISTRETTO_BASEPOINT_POINT

// HashNumber hashes to a number of 252 bits. The group's order is so little more
// than 2²⁵² that nobody can tell it from a uniform one.
func HashNumber(scope [32]byte, purpose sig.Purpose, parts ...[]byte) Number {
	return NumberOf(sig.Hash(scope, purpose, parts...))
}

// NumberOf returns the low 252 bits of a digest.
func NumberOf(digest sig.Digest) (x Number) {
	digest[Size-1] &= 0x0f
	_, _ = x.SetCanonicalBytes(digest[:]) // it is below the order
	return x
}

// Small returns n as a number.
func Small(n uint64) *Number {
	var b [Size]byte
	binary.LittleEndian.PutUint64(b[:], n)
	return new(NumberOf(b))
}

// ScalarOf returns x as package bulk takes it.
func ScalarOf(x *Number) bulk.Scalar { return bulk.Scalar(x.Bytes()) }

// Times returns x·p, as a part of a sum for [bulk.CombineSecret].
func Times(x *Number, p *bulk.Fixed) bulk.Multiple { return bulk.Multiple{Of: p, Scalar: ScalarOf(x)} }

// Factor returns x as the library of points takes it.
func Factor(x *Number) *scalar.Scalar {
	s, _ := scalar.NewFromBits(x.Bytes()) // it fails only for another length
	return s
}

// HashPoint hashes to a point whose logarithm nobody knows.
func HashPoint(label string) *Point {
	digest := sha512.Sum512([]byte("referendum/1 generator " + label))
	p, _ := new(Point).SetUniformBytes(digest[:]) // it fails only for another length
	return p
}

// Identity returns a new neutral point.
func Identity() *Point { return new(Point).Identity() }

// TimesBase returns x·G, in constant time.
func TimesBase(x *Number) *Point {
	return new(Point).MulBasepoint(curve.RISTRETTO_BASEPOINT_TABLE, Factor(x))
}

// Encode returns a point's one encoding.
func Encode(p *Point) (encoded curve.CompressedRistretto) {
	encoded.SetRistrettoPoint(p)
	return encoded
}

// AppendPoints appends the encodings of points.
func AppendPoints(b []byte, points ...*Point) []byte {
	for _, p := range points {
		encoded := Encode(p)
		b = append(b, encoded[:]...)
	}
	return b
}

// AppendEach cuts bytes into encodings.
func AppendEach(encoded []bulk.Encoded, b []byte) []bulk.Encoded {
	for ; len(b) >= Size; b = b[Size:] {
		encoded = append(encoded, bulk.Encoded(b))
	}
	return encoded
}

// AppendAll undoes AppendEach.
func AppendAll(b []byte, encoded []bulk.Encoded) []byte {
	for i := range encoded {
		b = append(b, encoded[i][:]...)
	}
	return b
}

// AppendNumber appends a number's one encoding.
func AppendNumber(b []byte, x *Number) []byte { return append(b, x.Bytes()...) }

// DecodePoints reports false unless b is canonical encodings, end to end.
func DecodePoints(b []byte) ([]*Point, bool) {
	room, points := make([]Point, len(b)/Size), make([]*Point, len(b)/Size)
	for i := range points {
		var err error
		if points[i], err = room[i].SetCompressed((*curve.CompressedRistretto)(b[i*Size:])); err != nil {
			return nil, false
		}
	}
	return points, len(b)%Size == 0
}

// DecodeNumbers fills numbers from the front of b. It reports false if one of them
// is not reduced.
func DecodeNumbers(numbers []Number, b []byte) bool {
	for i := range numbers {
		if _, err := numbers[i].SetCanonicalBytes(b[i*Size:][:Size]); err != nil {
			return false
		}
	}
	return true
}

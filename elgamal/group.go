package elgamal

import (
	"crypto/sha512"
	"encoding/binary"
	"errors"

	"filippo.io/edwards25519"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"referendum/internal/base/bulk"
	"referendum/sig"
)

// ErrFalse means that a part, a sum, a share or a count is not what it claims to be.
var ErrFalse = errors.New("false")

type (
	point  = curve.RistrettoPoint
	number = edwards25519.Scalar // modulo the group's order; it is several times as quick as voi's
)

// size is the length of an encoded point or number.
const size = 32

var base = curve.RISTRETTO_BASEPOINT_POINT

// hashNumber hashes to a number of 252 bits. The group's order is so little more
// than 2²⁵² that nobody can tell it from a uniform one.
func hashNumber(scope [32]byte, purpose sig.Purpose, parts ...[]byte) number {
	return numberOf(sig.Hash(scope, purpose, parts...))
}

func numberOf(digest sig.Digest) (x number) {
	digest[size-1] &= 0x0f
	_, _ = x.SetCanonicalBytes(digest[:]) // it is below the order
	return x
}

func small(n uint64) *number {
	var b [size]byte
	binary.LittleEndian.PutUint64(b[:], n)
	return new(numberOf(b))
}

func scalarOf(x *number) bulk.Scalar { return bulk.Scalar(x.Bytes()) }

// factor returns x as the library of points takes it.
func factor(x *number) *scalar.Scalar {
	s, _ := scalar.NewFromBits(x.Bytes()) // it fails only for another length
	return s
}

// hashPoint hashes to a point whose logarithm nobody knows.
func hashPoint(label string) *point {
	digest := sha512.Sum512([]byte("referendum/1 generator " + label))
	p, _ := new(point).SetUniformBytes(digest[:]) // it fails only for another length
	return p
}

func identity() *point { return new(point).Identity() }

// timesBase returns x·G, in constant time.
func timesBase(x *number) *point {
	return new(point).MulBasepoint(curve.RISTRETTO_BASEPOINT_TABLE, factor(x))
}

func encode(p *point) (encoded curve.CompressedRistretto) {
	encoded.SetRistrettoPoint(p)
	return encoded
}

func appendPoints(b []byte, points ...*point) []byte {
	for _, p := range points {
		encoded := encode(p)
		b = append(b, encoded[:]...)
	}
	return b
}

// appendEach cuts bytes into encodings.
func appendEach(encoded []bulk.Encoded, b []byte) []bulk.Encoded {
	for ; len(b) >= size; b = b[size:] {
		encoded = append(encoded, bulk.Encoded(b))
	}
	return encoded
}

func appendAll(b []byte, encoded []bulk.Encoded) []byte {
	for i := range encoded {
		b = append(b, encoded[i][:]...)
	}
	return b
}

func appendNumber(b []byte, x *number) []byte { return append(b, x.Bytes()...) }

// decodePoints reports false unless b is canonical encodings, end to end.
func decodePoints(b []byte) ([]*point, bool) {
	room, points := make([]point, len(b)/size), make([]*point, len(b)/size)
	for i := range points {
		var err error
		if points[i], err = room[i].SetCompressed((*curve.CompressedRistretto)(b[i*size:])); err != nil {
			return nil, false
		}
	}
	return points, len(b)%size == 0
}

// decodeNumbers fills numbers from the front of b. It reports false if one of them
// is not reduced.
func decodeNumbers(numbers []number, b []byte) bool {
	for i := range numbers {
		if _, err := numbers[i].SetCanonicalBytes(b[i*size:][:size]); err != nil {
			return false
		}
	}
	return true
}

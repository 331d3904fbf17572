// Package ifma does arithmetic on Curve25519 eight points at a time, with AVX-512 IFMA,
// or with AVX2 standing in for it.
//
// It is the tuned half of package bulk, whose tests hold it equal to the library. No
// branch or address depends on a point's value, and only [Combine] looks at its digits.
//
// Nothing in it may be called unless [Supported] or [Emulated] is true.
package ifma

//go:generate go run ./gen

//go:build !js

package lookup

import fp "github.com/cloudflare/circl/math/fp25519"

// This file writes the library's field as expressions, for all but the additions of points.

var (
	one = fp.Elt{1}
	// The curve's d is −121665/121666.
	curveD = neg(mul(fp.Elt{0x41, 0xdb, 1}, invert(fp.Elt{0x42, 0xdb, 1})))
	twoD   = sum(curveD, curveD)
	// These are the roots that RFC 9496 names SQRT_M1 and INVSQRT_A_MINUS_D.
	rootOfMinusOne, _ = root(neg(one), one)
	enchantment, _    = root(one, neg(sum(one, curveD)))
)

func sum(a, b fp.Elt) fp.Elt { fp.Add(&a, &a, &b); return a }
func sub(a, b fp.Elt) fp.Elt { fp.Sub(&a, &a, &b); return a }
func mul(a, b fp.Elt) fp.Elt { fp.Mul(&a, &a, &b); return a }
func square(a fp.Elt) fp.Elt { fp.Sqr(&a, &a); return a }
func neg(a fp.Elt) fp.Elt    { return sub(fp.Elt{}, a) }
func reduce(a fp.Elt) fp.Elt { fp.Modp(&a); return a }
func odd(a fp.Elt) bool      { return reduce(a)[0]&1 == 1 }

func invert(a fp.Elt) (inverse fp.Elt) {
	fp.Inv(&inverse, &a)
	return inverse
}

func even(a fp.Elt) fp.Elt {
	if odd(a) {
		return neg(a)
	}
	return a
}

// root returns the even root of u/v, if there is one.
func root(u, v fp.Elt) (r fp.Elt, ok bool) {
	ok = fp.InvSqrt(&r, &u, &v)
	return even(r), ok
}

// invertAll takes one inversion and three products for each element. Zeros stay zeros.
func invertAll(all []fp.Elt) {
	before, product := make([]fp.Elt, len(all)), one
	for i := range all {
		if before[i] = product; !fp.IsZero(&all[i]) {
			fp.Mul(&product, &product, &all[i])
		}
	}
	product = invert(product)
	for i := len(all) - 1; i >= 0; i-- {
		if a := all[i]; a != (fp.Elt{}) {
			fp.Mul(&all[i], &product, &before[i])
			fp.Mul(&product, &product, &a)
		}
	}
}

package sig

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/sha512"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

func signed(i int) (PublicKey, Digest, Signature) {
	key := NewKey([32]byte{byte(i), byte(i >> 8)})
	d := Hash([32]byte{}, "test", []byte{byte(i)})
	return key.Public(), d, key.Sign(d)
}

func TestStandardLibraryAcceptsSignatures(t *testing.T) {
	k, d, s := signed(1)
	if !ed25519.Verify(k[:], d[:], s[:]) {
		t.Fatal("refused")
	}
}

func TestBatchNamesExactlyTheForgeries(t *testing.T) {
	forged := []int{0, 549, 550, 1099} // at the ends of two equations
	var b Batch
	for i := range 1100 {
		k, d, s := signed(i)
		if slices.Contains(forged, i) {
			d[0] ^= 1
		}
		b.Add(k, d, s)
	}
	if bad := b.Verify(); !slices.Equal(bad, forged) {
		t.Fatalf("bad = %v, want %v", bad, forged)
	}
	if bad := b.Verify(); bad != nil {
		t.Fatalf("an empty batch has bad claims %v", bad)
	}
}

func TestSmallOrderKeySignsNothing(t *testing.T) {
	// With the identity as key and as R, and s = 0, the equation holds for any digest.
	k, s := PublicKey{1}, Signature{1}
	var b Batch
	b.Add(k, Digest{}, s)
	b.Add(signed(1))
	if bad := b.Verify(); k.Verify(Digest{}, s) || !slices.Equal(bad, []int{0}) {
		t.Fatalf("accepted; the batch's bad claims are %v", bad)
	}
}

// Signatures with a part of small order are where verifiers differ. Replicas
// must not, whichever way each checks and whatever its batch's random weights.
func TestBatchAndSingleAgreeOnTorsion(t *testing.T) {
	secret, nonce := scalar.NewFromUint64(7), scalar.NewFromUint64(11)
	point := func(s *scalar.Scalar, torsion *curve.EdwardsPoint) [32]byte {
		p := new(curve.EdwardsPoint).MulBasepoint(curve.ED25519_BASEPOINT_TABLE, s)
		return *new(curve.CompressedEdwardsY).SetEdwardsPoint(p.Add(p, torsion))
	}
	for i, inKey := range curve.EIGHT_TORSION {
		for j, inNonce := range curve.EIGHT_TORSION {
			for _, r := range []*scalar.Scalar{nonce, scalar.New()} {
				k, d, first := PublicKey(point(secret, inKey)), Digest{1}, point(r, inNonce)
				wide := sha512.Sum512(slices.Concat(first[:], k[:], d[:]))
				sum, _ := scalar.NewFromBytesModOrderWide(wide[:])
				second, _ := sum.Add(sum.Mul(sum, secret), r).MarshalBinary()
				s := Signature(slices.Concat(first[:], second))
				var b Batch
				b.Add(k, d, s)
				b.Add(signed(1))
				if single, bad := k.Verify(d, s), b.Verify(); !single || bad != nil {
					t.Errorf("torsion %d in the key and %d in the nonce: alone %v, and the batch refuses %v", i, j, single, bad)
				}
			}
		}
	}
}

func TestAgreeMatchesStandardLibrary(t *testing.T) {
	a, b := NewExchange([32]byte{1, 2}), NewExchange([32]byte{3, 4})
	secret, _ := ecdh.X25519().NewPrivateKey(a.Secret[:])
	other, _ := ecdh.X25519().NewPrivateKey(b.Secret[:])
	want, _ := secret.ECDH(other.PublicKey())
	ab, _ := a.Agree(b.Public)
	if ba, ok := b.Agree(a.Public); !ok || ab != ba || ab != [32]byte(want) {
		t.Fatalf("agreed on %x and %x, want %x", ab, ba, want)
	}
	if _, ok := a.Agree(ExchangeKey{1}); ok {
		t.Fatal("agreed with a key of small order")
	}
}

func BenchmarkOperations(b *testing.B) {
	k, d, s := signed(1)
	key, e := NewKey(d), NewExchange(d)
	var batch Batch
	for name, op := range map[string]func(){
		"sign":         func() { key.Sign(d) },
		"verify":       func() { k.Verify(d, s) },
		"new exchange": func() { NewExchange(d) },
		"agree":        func() { e.Agree(e.Public) },
		"verify 100": func() {
			for range 100 {
				batch.Add(k, d, s)
			}
			batch.Verify()
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				op()
			}
		})
	}
}

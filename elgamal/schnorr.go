package elgamal

import (
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"referendum/sig"
)

// Parts and shares have the same proof: that one secret xⱼ gives each point Xⱼ = xⱼ·G
// and, for a share, also Dⱼ = xⱼ·R. It is Schnorr's, or Chaum and Pedersen's, for all
// the choices under one challenge: that challenge, and then a response for each.

func proofSize(choices int) int { return (1 + choices) * size }

// appendProof proves a statement, which must cover every point. For a part, r is nil.
func (p *SecretPart) appendProof(b []byte, statement sig.Digest, r *point) []byte {
	nonces := make([]number, len(p.secrets))
	var committed []byte
	for j := range nonces {
		nonces[j] = hashNumber(p.seed, "key nonce", statement[:], []byte{byte(j)})
		committed = appendPoints(committed, timesBase(&nonces[j]))
		if r != nil {
			committed = appendPoints(committed, new(point).Mul(r, factor(&nonces[j])))
		}
	}
	e := hashNumber(statement, "key challenge", committed)
	b = appendNumber(b, &e)
	for j := range nonces {
		var z number
		b = appendNumber(b, z.Add(&nonces[j], z.Multiply(&e, &p.secrets[j])))
	}
	return b
}

// proofHolds checks what appendProof wrote, which has the right length.
func proofHolds(proof []byte, statement sig.Digest, xs []*point, r *point, ds []*point) bool {
	numbers := make([]number, 1+len(xs))
	if !decodeNumbers(numbers, proof) {
		return false
	}
	minusE := factor(new(number).Negate(&numbers[0]))
	var committed []byte
	for j, x := range xs {
		z := factor(&numbers[1+j])
		committed = appendPoints(committed, new(point).DoubleScalarMulBasepointVartime(minusE, x, z))
		if r != nil {
			committed = appendPoints(committed, new(point).MultiscalarMulVartime([]*scalar.Scalar{z, minusE}, []*point{r, ds[j]}))
		}
	}
	e := hashNumber(statement, "key challenge", committed)
	return e.Equal(&numbers[0]) == 1
}

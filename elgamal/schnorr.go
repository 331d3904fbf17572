package elgamal

import (
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"referendum/internal/base/group"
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
		nonces[j] = group.HashNumber(p.seed, "key nonce", statement[:], []byte{byte(j)})
		committed = group.AppendPoints(committed, group.TimesBase(&nonces[j]))
		if r != nil {
			committed = group.AppendPoints(committed, new(point).Mul(r, group.Factor(&nonces[j])))
		}
	}
	e := group.HashNumber(statement, "key challenge", committed)
	b = group.AppendNumber(b, &e)
	for j := range nonces {
		var z number
		b = group.AppendNumber(b, z.Add(&nonces[j], z.Multiply(&e, &p.secrets[j])))
	}
	return b
}

// proofHolds checks what appendProof wrote, which has the right length.
func proofHolds(proof []byte, statement sig.Digest, xs []*point, r *point, ds []*point) bool {
	numbers := make([]number, 1+len(xs))
	if !group.DecodeNumbers(numbers, proof) {
		return false
	}
	minusE := group.Factor(new(number).Negate(&numbers[0]))
	var committed []byte
	for j, x := range xs {
		z := group.Factor(&numbers[1+j])
		committed = group.AppendPoints(committed, new(point).DoubleScalarMulBasepointVartime(minusE, x, z))
		if r != nil {
			committed = group.AppendPoints(committed, new(point).MultiscalarMulVartime([]*scalar.Scalar{z, minusE}, []*point{r, ds[j]}))
		}
	}
	e := group.HashNumber(statement, "key challenge", committed)
	return e.Equal(&numbers[0]) == 1
}

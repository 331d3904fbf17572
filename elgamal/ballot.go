package elgamal

import (
	"crypto/subtle"
	"fmt"
	"sync"

	"referendum/internal/base/bulk"
	"referendum/internal/base/group"
	"referendum/sig"
)

// A Ballot is a ciphertext with the proof that it holds exactly one choice:
//
//	R, C₀ … Cₙ₋₁, T, A, B, U, z, f₁ … fₙ₋₁
//
// The proof is the one-out-of-many proof of Bootle and others (2015), joined to a
// proof of the plaintext. The prover draws s, and tⱼ that add up to zero. For the
// challenge e it shows z = s + e·r and fⱼ = tⱼ + e·mⱼ. The verifier takes f₀ to be e
// less the others, which makes the mⱼ add up to 1, and checks
//
//	A + e·R       = z·G
//	B + e·Σ wʲ·Cⱼ = z·Σ wʲ·Yⱼ + Σ wʲ·fⱼ·G
//	U + e·T       = z·H + Σ fⱼ·Kⱼ + Σ fⱼ·(e − fⱼ)·Lⱼ
//
// The first two say that the fⱼ answer for what is encrypted. The weight w is a hash
// of the ciphertext, so one equation does for all the choices. In the third, H, Kⱼ and
// Lⱼ are hashed generators, and fⱼ·(e − fⱼ) has the term e²·mⱼ·(1 − mⱼ). The left side
// has no e², so each mⱼ is 0 or 1. None of this needs the key to be secret: those who
// can decrypt cannot forge a ballot either.
//
// The second and third equations must stay apart. Added up, they would let a Cⱼ hide
// a multiple of an Lⱼ, and then no sum would decrypt.
type Ballot []byte

// BallotSize is the length of a ballot for so many choices.
func BallotSize(choices int) int { return (ballotPoints(choices) + choices) * size }

// ChoicesOf undoes BallotSize.
func ChoicesOf(ballotSize int) int { return (ballotSize - BallotSize(0)) / (2 * size) }

func ballotPoints(choices int) int { return 1 + choices + 4 }

// Token returns R. The ballot must have a ballot's length.
func (b Ballot) Token() [32]byte { return [32]byte(b) }

// A Secret is the random seed of one ballot. It shows the ballot's choice. Two
// ballots of one secret and key, with different choices, show both to everyone.
type Secret [32]byte

func (s Secret) r() number { return group.HashNumber(s, "ballot secret") }

// Token returns the token of the secret's ballot.
func (s Secret) Token() [32]byte {
	return bulk.CombineSecret([]bulk.Multiple{group.Times(new(s.r()), bulk.Base)})[0]
}

// once is times for an x that is 0 or 1.
func once(x *number, p *bulk.Fixed) bulk.Multiple {
	return bulk.Multiple{Of: p, Scalar: group.ScalarOf(x), Bit: true}
}

// generators returns H, K₀, L₀, K₁, L₁ and so on, for so many choices.
func generators(choices int) []*bulk.Fixed {
	points := make([]*bulk.Fixed, 1+2*choices)
	for i := range points {
		points[i] = generatorAt[i]()
	}
	return points
}

var generatorAt = func() (at [1 + 2*MaxChoices]func() *bulk.Fixed) {
	for i := range at {
		at[i] = sync.OnceValue(func() *bulk.Fixed { return bulk.NewFixed(group.HashPoint(fmt.Sprint("ballot ", i))) })
	}
	return at
}()

// weight returns w, and the hash that it comes from.
func (k *Key) weight(b Ballot) (number, sig.Digest) {
	digest := sig.Hash(k.id, "ballot weight", b[:SumSize(k.Choices())])
	return group.NumberOf(digest), digest
}

func (k *Key) challenge(weight sig.Digest, b Ballot) number {
	return group.HashNumber(weight, "ballot challenge", b[SumSize(k.Choices()):ballotPoints(k.Choices())*size])
}

// Encrypt makes the ballot of a choice below k.Choices. Its time and the memory that
// it touches do not depend on the choice.
func (k *Key) Encrypt(secret Secret, choice int) Ballot {
	r := secret.r()
	m, ciphertext := make([]number, k.Choices()), [][]bulk.Multiple{{group.Times(&r, bulk.Base)}}
	for j, y := range k.points {
		m[j] = *group.Small(uint64(subtle.ConstantTimeEq(int32(j), int32(choice))))
		ciphertext = append(ciphertext, []bulk.Multiple{group.Times(&r, y), once(&m[j], bulk.Base)})
	}
	return k.prove(group.AppendAll(make(Ballot, 0, BallotSize(len(m))), bulk.CombineSecret(ciphertext...)), &r, m, once)
}

// prove appends the proof to a ciphertext. It is false unless m is a choice. Only a
// forger's m needs another timesM than once.
func (k *Key) prove(b Ballot, r *number, m []number, timesM func(*number, *bulk.Fixed) bulk.Multiple) Ballot {
	w, weight := k.weight(b)
	seed := sig.Hash(weight, "ballot nonces", group.AppendNumber(nil, r))
	s, t := group.HashNumber(seed, "ballot nonce", []byte{0}), make([]number, len(m))
	for j := 1; j < len(t); j++ {
		t[j] = group.HashNumber(seed, "ballot nonce", []byte{byte(j)})
		t[0].Subtract(&t[0], &t[j])
	}

	// T and U are the terms with e, and without, of the third equation's right side.
	all, one, power, onG := generators(len(m)), group.Small(1), group.Small(1), new(number)
	inT, inU := []bulk.Multiple{group.Times(r, all[0])}, []bulk.Multiple{group.Times(&s, all[0])}
	var inB []bulk.Multiple
	for j := range m {
		cross, square := new(number).Add(&m[j], &m[j]), new(number).Multiply(&t[j], &t[j])
		inT = append(inT, timesM(&m[j], all[1+2*j]), group.Times(cross.Multiply(&t[j], cross.Subtract(one, cross)), all[2+2*j]))
		inU = append(inU, group.Times(&t[j], all[1+2*j]), group.Times(square.Negate(square), all[2+2*j]))
		inB = append(inB, group.Times(new(number).Multiply(power, &s), k.points[j]))
		onG.Add(onG, new(number).Multiply(power, &t[j]))
		power.Multiply(power, &w)
	}
	b = group.AppendAll(b, bulk.CombineSecret(inT, []bulk.Multiple{group.Times(&s, bulk.Base)}, append(inB, group.Times(onG, bulk.Base)), inU))

	e := k.challenge(weight, b)
	var response number
	b = group.AppendNumber(b, response.Add(&s, response.Multiply(&e, r)))
	for j := 1; j < len(m); j++ {
		b = group.AppendNumber(b, response.Add(&t[j], response.Multiply(&e, &m[j])))
	}
	return b
}

// Open returns the choice that a ballot adds to a sum. It reports false if the
// secret is not the ballot's, or the ciphertext holds no choice. It does not check
// the proof.
func (k *Key) Open(b Ballot, secret Secret) (choice int, ok bool) {
	if len(b) != BallotSize(k.Choices()) || b.Token() != secret.Token() {
		return 0, false
	}
	cs, ok := group.DecodePoints(b[size:SumSize(k.Choices())])
	r, ones, zeros := secret.r(), 0, 0
	for j, c := range cs {
		c.Sub(c, new(point).Mul(k.points[j].Point, group.Factor(&r)))
		chosen := c.Equal(group.Base)
		choice, ones, zeros = choice+j*chosen, ones+chosen, zeros+c.Equal(group.Identity())
	}
	if !ok || ones != 1 || zeros != len(cs)-1 {
		return 0, false
	}
	return choice, true
}

package elgamal

import (
	"crypto/subtle"
	"fmt"
	"sync"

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

func (s Secret) r() number { return hashNumber(s, "ballot secret") }

// Token returns the token of the secret's ballot.
func (s Secret) Token() [32]byte { return encode(timesBase(new(s.r()))) }

// generators returns H, K₀, L₀, K₁, L₁ and so on, for so many choices.
func generators(choices int) []*point {
	points := make([]*point, 1+2*choices)
	for i := range points {
		points[i] = generatorAt[i]()
	}
	return points
}

var generatorAt = func() (at [1 + 2*MaxChoices]func() *point) {
	for i := range at {
		at[i] = sync.OnceValue(func() *point { return hashPoint(fmt.Sprint("ballot ", i)) })
	}
	return at
}()

// weight returns w, and the hash that it comes from.
func (k *Key) weight(b Ballot) (number, sig.Digest) {
	digest := sig.Hash(k.id, "ballot weight", b[:SumSize(k.Choices())])
	return numberOf(digest), digest
}

func (k *Key) challenge(weight sig.Digest, b Ballot) number {
	return hashNumber(weight, "ballot challenge", b[SumSize(k.Choices()):ballotPoints(k.Choices())*size])
}

// Encrypt makes the ballot of a choice below k.Choices. Its time and the memory that
// it touches do not depend on the choice.
func (k *Key) Encrypt(secret Secret, choice int) Ballot {
	r := secret.r()
	m, ciphertext := make([]number, k.Choices()), []*point{timesBase(&r)}
	for j, y := range k.points {
		chosen := subtle.ConstantTimeEq(int32(j), int32(choice))
		m[j].SetUint64(uint64(chosen))
		c, plain := new(point).Mul(y, &r), identity()
		plain.ConditionalSelect(plain, base, chosen)
		ciphertext = append(ciphertext, c.Add(c, plain))
	}
	return k.prove(appendPoints(make(Ballot, 0, BallotSize(len(m))), ciphertext...), &r, m)
}

// prove appends the proof to a ciphertext. It is false unless m is a choice.
func (k *Key) prove(b Ballot, r *number, m []number) Ballot {
	w, weight := k.weight(b)
	seed := sig.Hash(weight, "ballot nonces", appendNumber(nil, r))
	s, t := hashNumber(seed, "ballot nonce", []byte{0}), make([]number, len(m))
	for j := 1; j < len(t); j++ {
		t[j] = hashNumber(seed, "ballot nonce", []byte{byte(j)})
		t[0].Sub(&t[0], &t[j])
	}

	// T and U are the terms with e, and without, of the third equation's right side.
	all, one := generators(len(m)), new(number).One()
	onT, inT, chosenK := []*number{r}, []*point{all[0]}, identity()
	onU, onB := []*number{&s}, []*number{new(number)}
	power := new(number).One()
	for j := range m {
		chosenK.ConditionalSelect(chosenK, all[1+2*j], m[j].Equal(one))
		cross, square := new(number).Add(&m[j], &m[j]), new(number).Mul(&t[j], &t[j])
		onT, inT = append(onT, cross.Mul(&t[j], cross.Sub(one, cross))), append(inT, all[2+2*j])
		onU = append(onU, &t[j], square.Neg(square))
		onB[0].Add(onB[0], new(number).Mul(power, &t[j]))
		onB = append(onB, new(number).Mul(power, &s))
		power.Mul(power, &w)
	}
	b = appendPoints(b,
		chosenK.Add(chosenK, new(point).MultiscalarMul(onT, inT)),
		timesBase(&s),
		new(point).MultiscalarMul(onB, append([]*point{base}, k.points...)),
		new(point).MultiscalarMul(onU, all))

	e := k.challenge(weight, b)
	var response number
	b = appendNumber(b, response.Add(&s, response.Mul(&e, r)))
	for j := 1; j < len(m); j++ {
		b = appendNumber(b, response.Add(&t[j], response.Mul(&e, &m[j])))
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
	cs, ok := decodePoints(b[size:SumSize(k.Choices())])
	r, ones, zeros := secret.r(), 0, 0
	for j, c := range cs {
		c.Sub(c, new(point).Mul(k.points[j], &r))
		chosen := c.Equal(base)
		choice, ones, zeros = choice+j*chosen, ones+chosen, zeros+c.Equal(identity())
	}
	if !ok || ones != 1 || zeros != len(cs)-1 {
		return 0, false
	}
	return choice, true
}

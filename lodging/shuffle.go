package lodging

import (
	"referendum/internal/base/bulk"
	"referendum/internal/base/group"
	"referendum/sig"
	"referendum/wire"
)

// This file proves that commitments Cᵢ = mᵢ·G + rᵢ·H hold a published list of values, in
// an order that stays hidden. The context must cover both lists.
//
// Two lists are equal but for their order if Π(mᵢ − x) is the same for a random x (Neff, 2001).
// The link Bᵢ commits to the product of the first i factors. B₀ is G, and the last link has no
// blinder, so the verifier computes it from the published values. One Schnorr proof then shows
//
//	Cᵢ − x·G = dᵢ·G + rᵢ·H    and    Bᵢ = dᵢ·Bᵢ₋₁ + sᵢ·H
//
// for every i. It is the links but the last, two points for each i, and three numbers for each i.

func shuffleProofSize(n int) int { return max(6*n-1, 0) * group.Size }

// A step is the secrets, the nonces or the responses of one i.
type step struct{ d, r, s group.Number }

func proveShuffle(context sig.Digest, openings []opening) []byte {
	n := len(openings)
	if n == 0 {
		return nil
	}
	x, draw := shuffleRoot(context), proversRandom(context, openings)
	secrets, nonces := make([]step, n), make([]step, n)
	var links, announced [][]bulk.Multiple
	product, mask := *group.Small(1), group.Number{} // what the last link commits to, and its blinder
	for i, o := range openings {
		secret, nonce := &secrets[i], &nonces[i]
		*nonce = step{draw(), draw(), draw()}
		// The prover can open the last link, so it needs no multiple of any point but G and H.
		onG, onH := new(group.Number).Multiply(&nonce.d, &product), new(group.Number).MultiplyAdd(&nonce.d, &mask, &nonce.s)
		announced = append(announced, commitment(&nonce.d, &nonce.r), commitment(onG, onH))

		secret.r = o.blinder
		product.Multiply(&product, secret.d.Subtract(&o.value, x))
		var nextMask group.Number
		if i < n-1 {
			nextMask = draw()
			links = append(links, commitment(&product, &nextMask))
		}
		secret.s.MultiplyAdd(negative(&secret.d), &mask, &nextMask)
		mask = nextMask
	}
	proof := group.AppendAll(make([]byte, 0, shuffleProofSize(n)), bulk.CombineSecret(append(links, announced...)...))
	challenge := shuffleChallenge(context, proof)
	for i := range n {
		proof = appendResponse(proof, &nonces[i].d, challenge, &secrets[i].d)
		proof = appendResponse(proof, &nonces[i].r, challenge, &secrets[i].r)
		proof = appendResponse(proof, &nonces[i].s, challenge, &secrets[i].s)
	}
	return proof
}

// proversRandom draws numbers that follow from the statement and the blinders. If they
// followed from the mixer's lasting key, whoever later got that key could undo the shuffle.
func proversRandom(context sig.Digest, openings []opening) func() group.Number {
	var blinders []byte
	for i := range openings {
		blinders = group.AppendNumber(blinders, &openings[i].blinder)
	}
	seed, drawn := sig.Hash(context, "shuffle seed", blinders), 0
	return func() group.Number {
		drawn++
		return group.HashNumber(seed, "shuffle nonce", wire.AppendU32(nil, drawn))
	}
}

func shuffleRoot(context sig.Digest) *group.Number {
	return new(group.HashNumber(context, "shuffle root"))
}

func shuffleChallenge(context sig.Digest, points []byte) *group.Number {
	return new(group.HashNumber(context, "shuffle challenge", points))
}

// checkShuffle takes the commitments encoded, end to end.
func checkShuffle(context sig.Digest, commitments []byte, values []group.Number, proof []byte) bool {
	n := len(values)
	if len(commitments) != n*group.Size || len(proof) != shuffleProofSize(n) {
		return false
	}
	if n == 0 {
		return true
	}
	points, responses := proof[:(3*n-1)*group.Size], make([]group.Number, 3*n)
	if !group.DecodeNumbers(responses, proof[len(points):]) {
		return false
	}
	x, challenge, product := shuffleRoot(context), shuffleChallenge(context, points), group.Small(1)
	for i := range values {
		product.Multiply(product, new(group.Number).Subtract(&values[i], x))
	}

	q, minusChallenge := newEquations(), negative(challenge)
	firstCommitment, firstLink := q.include(commitments), q.include(points)
	firstAnnounced, lastLink := firstLink+n-1, atG
	for i := range n {
		z := step{responses[3*i], responses[3*i+1], responses[3*i+2]}
		onG := new(group.Number).MultiplyAdd(challenge, x, &z.d)
		q.begin(firstAnnounced+2*i).plus(onG, atG).plus(&z.r, atH).plus(minusChallenge, firstCommitment+i)
		linked := q.begin(firstAnnounced+2*i+1).plus(&z.d, lastLink).plus(&z.s, atH)
		if i < n-1 {
			lastLink = firstLink + i
			linked.plus(minusChallenge, lastLink)
		} else {
			linked.plus(product.Multiply(product, minusChallenge), atG)
		}
	}
	return q.hold()
}

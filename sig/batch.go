package sig

import (
	"crypto/rand"
	"crypto/sha512"

	"filippo.io/edwards25519"
	"github.com/oasisprotocol/curve25519-voi/curve"

	"referendum/internal/base/bulk"
)

// A Batch checks many signatures for less than half the cost of checking each.
// The zero value is empty and ready to use.
type Batch struct{ claims []claim }

type claim struct {
	key       PublicKey
	digest    Digest
	signature Signature
}

// batchSpan is the most signatures in one equation. A longer one saves little,
// and has more to go through again after a forgery.
const batchSpan = 1024

// Add queues the claim that s is k's signature of d.
func (b *Batch) Add(k PublicKey, d Digest, s Signature) {
	b.claims = append(b.claims, claim{k, d, s})
}

// Len returns the number of claims queued.
func (b *Batch) Len() int { return len(b.claims) }

// Verify returns the false claims, by the order in which they were added, and
// empties the batch. It returns nil if all are true.
func (b *Batch) Verify() (bad []int) {
	// Equations of like length cost less than full ones and a short one.
	n, equations := len(b.claims), (len(b.claims)+batchSpan-1)/batchSpan
	for e := range equations {
		start := n * e / equations
		bad = appendFalse(bad, b.claims[start:n*(e+1)/equations], start)
	}
	b.claims = b.claims[:0]
	return bad
}

// appendFalse appends the positions of the false claims of a span that begins at start.
func appendFalse(bad []int, span []claim, start int) []int {
	switch half := len(span) / 2; {
	case len(span) > 1 && allTrue(span): // one alone is quicker by itself
	case len(span) > fewClaims:
		bad = appendFalse(appendFalse(bad, span[:half], start), span[half:], start+half)
	default:
		for i, c := range span {
			if !c.key.Verify(c.digest, c.signature) {
				bad = append(bad, start+i)
			}
		}
	}
	return bad
}

// fewClaims are checked one by one once they have failed together.
const fewClaims = 16

// allTrue adds up the claims' equations R + k·A − S·B = 0, each with a random factor of 126 bits.
func allTrue(span []claim) bool {
	const factorSize = 16
	n := len(span)
	points, scalars := make([]bulk.Encoded, 1+2*n), make([]bulk.Scalar, 1+2*n) // B, each A, each R
	points[0] = *curve.ED25519_BASEPOINT_COMPRESSED
	random := make([]byte, n*factorSize)
	rand.Read(random)
	var onBase edwards25519.Scalar
	for i := range span {
		c, short := &span[i], &scalars[1+n+i]
		var s, k, factor edwards25519.Scalar
		if _, err := s.SetCanonicalBytes(c.signature[32:]); err != nil || smallOrder[c.key] {
			return false
		}
		copy(short[:factorSize], random[i*factorSize:])
		short[factorSize-1] >>= 2
		hash := sha512.Sum512(append(append(append(make([]byte, 0, 96), c.signature[:32]...), c.key[:]...), c.digest[:]...))
		_, _ = factor.SetCanonicalBytes(short[:]) // neither can fail
		_, _ = k.SetUniformBytes(hash[:])
		points[1+i], points[1+n+i], scalars[1+i] = c.key, bulk.Encoded(c.signature[:]), bulk.Scalar(k.Multiply(&k, &factor).Bytes())
		onBase.Subtract(&onBase, s.Multiply(&s, &factor))
	}
	scalars[0] = bulk.Scalar(onBase.Bytes())
	return bulk.Cancel(points, scalars)
}

// smallOrder has the canonical encodings of the points that are no key.
var smallOrder = func() map[PublicKey]bool {
	keys := map[PublicKey]bool{}
	for _, p := range curve.EIGHT_TORSION {
		keys[PublicKey(*new(curve.CompressedEdwardsY).SetEdwardsPoint(p))] = true
	}
	return keys
}()

// VerifyBatch is b.Verify(), remembered. The caller must not change the result.
// It is no method of the memo, so that the voting page, which has no use for it, does not link it.
func VerifyBatch(m *Memo, b *Batch) (bad []int) {
	var all []byte
	for i := range b.claims {
		c := &b.claims[i]
		all = append(append(append(all, c.key[:]...), c.digest[:]...), c.signature[:]...)
	}
	bad = Remember(m, Hash(Digest{}, "memo verify batch", all), b.Verify)
	b.claims = b.claims[:0]
	return bad
}

package sig

import (
	"sync"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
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
// and one forgery in it sends all its signatures through the slow check.
const batchSpan = 1024

var verifiers = sync.Pool{New: func() any { return ed25519.NewBatchVerifier() }}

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
		for i, ok := range verify(b.claims[start : n*(e+1)/equations]) {
			if !ok {
				bad = append(bad, start+i)
			}
		}
	}
	b.claims = b.claims[:0]
	return bad
}

func verify(span []claim) (valid []bool) {
	if c := &span[0]; len(span) == 1 {
		return []bool{c.key.Verify(c.digest, c.signature)} // a quarter less than an equation of one
	}
	v := verifiers.Get().(*ed25519.BatchVerifier)
	defer verifiers.Put(v)
	v.Reset().ForceNoPublicKeyExpansion()
	for i := range span {
		v.Add(span[i].key[:], span[i].digest[:], span[i].signature[:])
	}
	_, valid = v.Verify(nil)
	return valid
}

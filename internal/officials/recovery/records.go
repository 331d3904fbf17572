package recovery

import (
	"errors"
	"slices"
	"sync"

	"referendum/api"
	"referendum/sig"
)

// ErrOverlap means that the office has signed two batches with a voter in common.
var ErrOverlap = errors.New("it has signed two batches that overlap, and to mix both could link their voters to their ballots")

// knownBatches has every batch of one pool that may have been mixed, as far as can be found out.
// It is safe for concurrent use.
type knownBatches struct {
	mu      sync.Mutex
	ids     map[sig.Digest]bool
	spentIn map[sig.PublicKey][]sig.Digest
}

func newKnownBatches() *knownBatches {
	return &knownBatches{ids: map[sig.Digest]bool{}, spentIn: map[sig.PublicKey][]sig.Digest{}}
}

// add notes a batch, and reports whether it is disjoint from all others.
func (k *knownBatches) add(id sig.Digest, spends []sig.PublicKey) (disjoint bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	disjoint = true
	for _, credential := range spends {
		if !slices.Contains(k.spentIn[credential], id) {
			k.spentIn[credential] = append(k.spentIn[credential], id)
		}
		disjoint = disjoint && len(k.spentIn[credential]) == 1
	}
	k.ids[id] = true
	return disjoint
}

func (k *knownBatches) has(id sig.Digest) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.ids[id]
}

// fetch adds the batches that one replica of a holder has recorded. Each bears its
// office's signatures, so a holder cannot make one up to hinder the count.
func (k *knownBatches) fetch(r api.Reader, office, referendum int) error {
	ids, err := r.HeldBatches(office, referendum)
	if err != nil {
		return err
	}
	for _, id := range ids {
		if k.has(id) {
			continue
		}
		cut, err := r.HeldBatch(office, referendum, id)
		if err != nil {
			return err
		}
		k.add(id, cut.Spends())
	}
	return nil
}

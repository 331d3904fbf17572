package public

import (
	"sync"

	"referendum/api"
	"referendum/federation"
)

// A SplitSource is the part of a [Source] that shows how a shared box's paper voters are divided among its towns.
// Each error is ErrNotFound or ErrNotReady.
type SplitSource interface {
	// RollWithTowns returns the roll of a shared box, which knows each key's town.
	RollWithTowns() (*federation.Roll, error)
	// Split returns the encoded split of a referendum's paper voters, once nobody can be added to those.
	Split(referendum int) ([]byte, error)
}

// townCommitments are worked out for the first reader, outside the lock, and kept.
type townCommitments struct {
	once sync.Once
	file []byte
}

func (h *Handler) towns(query) ([]byte, error) {
	roll, err := locked(h, Source.RollWithTowns)
	if err != nil {
		return nil, err
	}
	if !roll.KnowsTowns() {
		return nil, api.ErrNotFound
	}
	h.commitments.once.Do(func() { h.commitments.file = roll.TownCommitments() })
	return h.commitments.file, nil
}

func (h *Handler) split(q query) ([]byte, error) {
	return locked(h, func(s Source) ([]byte, error) { return s.Split(q.referendum) })
}

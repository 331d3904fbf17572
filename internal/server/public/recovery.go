package public

import (
	"referendum/record"
	"referendum/sig"
)

// A PoolSource is the part of a [Source] with which officials mix an office's batches from a backup.
type PoolSource interface {
	// BatchList returns the signed list of a closed pool with batches left to mix,
	// or ErrNotFound for any other, or ErrNotReady.
	BatchList(referendum int) (*record.BatchList, error)

	// Deposits takes a pass and a batch's id, and returns the batch and its deposits. It is
	// ErrRefused without a true pass, and ErrNotFound unless the batch is among the next to be mixed.
	Deposits(referendum int, request []byte) ([]byte, error)

	// RecoverMix takes the same, followed by the holders' mix. Nil means that it is being checked.
	RecoverMix(referendum int, request []byte) error

	// HeldBatches returns the ids of the batches that the office has recorded as
	// another's holder, or ErrNotReady. The referendum need not be one of its own.
	HeldBatches(office, referendum int) ([]sig.Digest, error)

	// HeldBatch finds one of those, as [record.ShowCut] encodes it, or returns ErrNotFound.
	HeldBatch(office, referendum int, id sig.Digest) (Read, error)
}

func (h *Handler) batchList(q query) ([]byte, error) {
	return encoded(locked(h, func(s Source) (*record.BatchList, error) { return s.BatchList(q.referendum) }))
}

func (h *Handler) deposits(q query) ([]byte, error) {
	return locked(h, func(s Source) ([]byte, error) { return s.Deposits(q.referendum, q.body) })
}

func (h *Handler) recoverMix(q query) ([]byte, error) {
	return locked(h, func(s Source) ([]byte, error) { return nil, s.RecoverMix(q.referendum, q.body) })
}

func (h *Handler) heldBatches(q query) ([]byte, error) {
	office, referendum, err := h.subject(q)
	if err != nil {
		return nil, err
	}
	ids, err := locked(h, func(s Source) ([]sig.Digest, error) { return s.HeldBatches(office, referendum) })
	if err != nil {
		return nil, err
	}
	return record.AppendBatchIDs(nil, ids), nil
}

func (h *Handler) heldBatch(q query) ([]byte, error) {
	office, referendum, err := h.subject(q)
	if err != nil {
		return nil, err
	}
	id, err := parseHash(q.PathValue("batch"))
	if err != nil {
		return nil, err
	}
	read, err := locked(h, func(s Source) (Read, error) { return s.HeldBatch(office, referendum, id) })
	if err != nil {
		return nil, err
	}
	return read()
}

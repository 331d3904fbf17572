package office

import (
	"slices"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/node/holder"
	"referendum/record"
	"referendum/sig"
)

var mixersTopics = []holder.Topic{holder.BatchRecord, holder.Mix, holder.LastBatches, holder.Batch}

// fromHolder gives a holder's answer to the part that has asked for it.
func (n *Node) fromHolder(from federation.ReplicaID, raw []byte) {
	if a, err := holder.ParseMessage(raw); err == nil && slices.Contains(mixersTopics, a.Topic) {
		n.municipal.mixer.Peer(from, a)
		return
	}
	n.keyring.Peer(from, raw)
}

// BatchList implements public.Source.
func (n *Node) BatchList(referendum int) (*record.BatchList, error) {
	if _, err := n.ballotBox(); err != nil {
		return nil, err
	}
	return n.municipal.mixer.BatchList(referendum)
}

// Deposits implements public.Source.
func (n *Node) Deposits(referendum int, request []byte) ([]byte, error) {
	if _, err := n.ballotBox(); err != nil {
		return nil, err
	}
	return n.municipal.mixer.Deposits(referendum, request)
}

// RecoverMix implements public.Source.
func (n *Node) RecoverMix(referendum int, request []byte) error {
	if _, err := n.ballotBox(); err != nil {
		return err
	}
	return n.municipal.mixer.RecoverMix(referendum, request)
}

// HeldBatches implements public.Source.
func (n *Node) HeldBatches(office, referendum int) ([]sig.Digest, error) {
	if s := n.replica.Status(); !s.Ready || s.Retired {
		return nil, api.ErrNotReady
	}
	return n.holder.Batches(office, referendum), nil
}

// HeldBatch implements public.Source.
func (n *Node) HeldBatch(office, referendum int, id sig.Digest) (func() ([]byte, error), error) {
	if read := n.holder.ShownCut(office, referendum, id); read != nil {
		return read, nil
	}
	return nil, api.ErrNotFound
}

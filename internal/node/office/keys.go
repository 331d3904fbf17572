package office

import (
	"referendum/api"
	"referendum/record"
)

// Keys implements public.Source.
func (n *Node) Keys() ([]byte, error) {
	switch {
	case n.keyring == nil || !record.Encrypted(n.manifest):
		return nil, api.ErrNotFound
	case n.keyring.Keys() == nil:
		return nil, api.ErrNotReady
	}
	return n.keyring.Keys(), nil
}

// Closing implements public.Source.
func (n *Node) Closing(referendum int) (*record.Closing, error) {
	if _, err := n.ballotBox(); err != nil {
		return nil, err
	}
	return n.keyring.Closing(referendum)
}

// Opening implements public.Source.
func (n *Node) Opening(referendum int) (*record.Opening, error) {
	if _, err := n.Log(referendum); err != nil {
		return nil, err
	}
	return found(n.keyring.Opening(referendum))
}

// Recover implements public.Source.
func (n *Node) Recover(referendum int, share []byte) error {
	if _, err := n.ballotBox(); err != nil {
		return err
	}
	return n.keyring.Recover(referendum, share)
}

// Held implements public.Source.
func (n *Node) Held(office, referendum int) (*record.Closing, error) {
	return lasting(n, n.holder.Recorded(office, referendum))
}

// lasting answers with something that is signed, and stays true. Only its absence needs a replica that has caught up.
func lasting[T any](n *Node, value *T) (*T, error) {
	if s := n.replica.Status(); value == nil && (!s.Ready || s.Retired) {
		return nil, api.ErrNotReady
	}
	return found(value)
}

func found[T any](value *T) (*T, error) {
	if value == nil {
		return nil, api.ErrNotFound
	}
	return value, nil
}

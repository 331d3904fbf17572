package office

import (
	"slices"

	"referendum/api"
	"referendum/federation"
)

// RollWithTowns implements public.Source.
func (n *Node) RollWithTowns() (*federation.Roll, error) {
	if !n.manifest.CommitsToTowns(n.id.Office) {
		return nil, api.ErrNotFound
	}
	return n.municipal.roll, nil
}

// Split implements public.Source. It waits for the last registration, since each change would show the town of a credential.
func (n *Node) Split(referendum int) ([]byte, error) {
	lane := slices.Index(n.office().Referenda, referendum)
	if lane < 0 || !n.manifest.CommitsToTowns(n.id.Office) {
		return nil, api.ErrNotFound
	}
	box, err := n.ballotBox()
	if err != nil {
		return nil, err
	}
	if _, final := box.RegisteredForPaper(lane); !final || box.Split(lane) == nil {
		return nil, api.ErrNotFound
	}
	return box.Split(lane), nil
}

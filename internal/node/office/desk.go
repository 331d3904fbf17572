package office

import (
	"slices"
	"time"

	"referendum/api"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/record"
	"referendum/sig"
)

// insistentLookUps is more look-ups of one resident than a clerk's commands make within errandMemory while a majority answers them.
const insistentLookUps = 10

// lookUps counts how often each resident was lately looked up.
type lookUps struct {
	times map[int]int // by place on the roll
	since time.Duration
}

// noteLookUp is [Node.isOverdue] for a look-up, whose copies cannot be told from new questions about the same resident.
func (n *Node) noteLookUp(credential sig.PublicKey) {
	if n.municipal == nil {
		return
	}
	l, now := &n.lookUps, n.host.Now()
	if l.times == nil || now >= l.since+errandMemory {
		l.times, l.since = map[int]int{}, now
	}
	if voter, onRoll := n.municipal.roll.Index(credential); onRoll {
		if l.times[voter]++; l.times[voter] >= insistentLookUps {
			n.replica.Wanted()
		}
	}
}

// find returns the state of a municipal replica that has caught up, and a credential's place on its roll.
func (n *Node) find(credential sig.PublicKey) (_ *ballotbox.Box, voter int, _ error) {
	n.noteLookUp(credential)
	box, err := n.currentBox()
	if err != nil {
		return nil, 0, err
	}
	voter, onRoll := n.municipal.roll.Index(credential)
	if !onRoll {
		return nil, 0, api.ErrNotFound
	}
	return box, voter, nil
}

// Cards implements public.Source.
func (n *Node) Cards(registration *record.Order) ([]api.Card, error) {
	box, err := n.currentBox()
	if err != nil {
		return nil, err
	}
	return box.Cards(registration), nil
}

// Rights implements public.Source.
func (n *Node) Rights(credential sig.PublicKey) (api.Rights, error) {
	box, voter, err := n.find(credential)
	if err != nil {
		return api.Rights{}, err
	}
	o := n.office()
	return api.Rights{
		Paper: o.ReferendaOf(box.PaperIn(voter)), NotAsked: o.ReferendaOf(box.NotAsked(voter)), Reinstated: box.Reinstated(voter),
		Cancelled: o.ReferendaOf(box.CancelledIn(voter) &^ box.WithdrawnIn()), Withdrew: box.Withdrew(voter),
		NotServed: o.ReferendaOf(box.NotServed(voter)), Held: o.ReferendaOf(box.Held(voter)), Replaces: box.Replaces(voter),
	}, nil
}

// Departure implements public.Source.
func (n *Node) Departure(credential sig.PublicKey) (*record.Departure, error) {
	box, voter, err := n.find(credential)
	if err != nil {
		return nil, err
	}
	if departure := box.Departure(voter); departure != nil {
		return departure, nil
	}
	return nil, api.ErrNotFound
}

// LateOrders implements public.Source.
func (n *Node) LateOrders(referendum int) ([]*record.Order, error) {
	lane := slices.Index(n.office().Referenda, referendum)
	switch {
	case n.municipal == nil || lane < 0:
		return nil, api.ErrNotFound
	case !n.knowsNotices(): // which also follow the seal
		return nil, api.ErrNotReady
	}
	return n.municipal.box.LateOrders(lane), nil
}

// deskStatus is nil for a lane in which no order has counted for anything.
func (n *Node) deskStatus(lane int) *api.DeskStatus {
	if total, late := n.municipal.box.Amended(lane); !total.IsZero() {
		return &api.DeskStatus{Amended: total, Late: late}
	}
	return nil
}

// currentBox is [Node.ballotBox] for what orders can change after the seals. A retired replica's disk may be older than those.
func (n *Node) currentBox() (*ballotbox.Box, error) {
	if n.municipal != nil && n.replica.Retired() {
		return nil, api.ErrNotReady
	}
	return n.ballotBox()
}

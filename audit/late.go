package audit

import (
	"context"
	"crypto/sha256"
	"sync"

	"referendum/api"
	"referendum/merkle"
	"referendum/record"
	"referendum/wire"
)

// This file reads the record of the orders that came after a close. Each order in it is signed by two
// officials or by their desk, and the list by one replica. No total of online ballots rests on it.

// lateOrders is one replica's list.
type lateOrders struct {
	orders []api.LateOrder
	hash   merkle.Hash
}

// askForLateOrders returns how many of an office's replicas show each list, or nil if the source is an archive.
// The copy that an earlier download has left is no replica. It may be a liar's, whose list would then count twice.
func (w *walker) askForLateOrders(ctx context.Context, office int, get func(api.Reader) (lateOrders, error)) map[merkle.Hash]int {
	source := w.source
	if m, copying := source.(*mirror); copying {
		source = m.from
	}
	replicas, has := source.(replicated)
	if !has {
		return nil
	}
	var mu sync.Mutex
	shown := map[merkle.Hash]int{}
	replicas.ReadEach(ctx, office, func(r api.Reader) error {
		l, err := get(r)
		if err == nil {
			mu.Lock()
			defer mu.Unlock()
			shown[l.hash]++
		}
		return err
	})
	return shown
}

// readLateOrders takes the list that a majority of an office's replicas show, so that one liar can neither hide an
// order nor add one that was refused. If there is none, as while the list grows, it takes the longest and says so.
func (w *walker) readLateOrders(ctx context.Context, at place) (_ []api.LateOrder, known bool) {
	if ref := &w.manifest.Referenda[at.referendum]; !ref.PaperCloses.After(ref.Closes) {
		return nil, true
	}
	get := func(r api.Reader) (lateOrders, error) {
		orders, err := r.LateOrders(at.referendum)
		encoded := wire.AppendList(nil, orders, func(b []byte, o api.LateOrder) []byte { return o.Append(b) })
		return lateOrders{orders, sha256.Sum256(encoded)}, err
	}
	shown := w.askForLateOrders(ctx, at.office, get)
	hasMajority := func(l lateOrders) bool { return shown[l.hash] >= w.manifest.Offices[at.office].Majority() }
	const beyondAnyLength = 1 << 30
	best, err := readIfAny(ctx, w, at.office, get, func(l lateOrders) int {
		if hasMajority(l) {
			return beyondAnyLength
		}
		return len(l.orders)
	})
	switch {
	case api.Absent(err):
		w.note(at, "it shows no record of its orders after the close, so it is not known who was registered for paper since")
	case err != nil:
		w.fail(at, err)
	case shown != nil && !hasMajority(best):
		w.note(at, "no majority of its replicas show the same orders after the close, so those are one replica's word; read them again later")
	case len(shown) > 1:
		w.note(at, "a replica shows other orders after the close than the majority, whose list is taken")
	}
	return best.orders, err == nil
}

// checkLateOrders carries a finished recount on past the close.
func (o *municipal) checkLateOrders(ctx context.Context, c *recount) {
	at := place{o.office, c.seal.Referendum}
	listed, known := o.readLateOrders(ctx, at)
	c.amendments.Close()
	var unfit, claimed, taken int
	for _, late := range listed {
		claimed += late.Cards
		order, err := record.OpenOrder(o.manifest, late.Text)
		if err != nil || c.amendments.Check(order) != nil {
			unfit++
			continue
		}
		if ended := c.amendments.Apply(order); order.Register != nil {
			taken += len(ended)
		}
		c.noteMove(order, true)
		if o.options.Order != nil {
			o.options.Order(order)
		}
	}
	if unfit > 0 {
		o.note(at, "its record of orders after the close has %d that are false or do not fit, which are not counted", unfit)
	}
	if claimed != taken {
		o.note(at, "its record of orders after the close says that %d cards were taken, and they are %d", claimed, taken)
	}
	if known {
		_, c.changes.Late = c.amendments.Counts()
		o.noteLate(at, c)
	}
	for place := 0; o.options.Cancelled != nil && place < o.roll.Len(); place++ {
		if cause := c.amendments.Cause(place); cause != "" {
			o.options.Cancelled(at.office, at.referendum, o.roll.Key(place), cause)
		}
	}
}

func (w *walker) noteLate(at place, c *recount) {
	w.update(func(r *Report) {
		if r.Late == nil {
			r.Late, w.moves = map[int]map[int]record.Amended{}, map[place]moves{}
		}
		if r.Late[at.referendum] == nil {
			r.Late[at.referendum] = map[int]record.Amended{}
		}
		r.Late[at.referendum][at.office], w.moves[at] = c.changes.Late, c.moves
	})
}

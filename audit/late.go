package audit

import (
	"context"
	"crypto/sha256"

	"referendum/api"
	"referendum/merkle"
	"referendum/record"
	"referendum/wire"
)

// This file reads the record of the orders that came after a close. Each order in it is signed by two
// officials or by their desk, and the list by one replica. No total of online ballots rests on it.

// lateOrders is one replica's list.
type lateOrders struct {
	texts [][]byte
	hash  merkle.Hash
}

// readLateOrders takes the list that a majority of an office's replicas show, so that one liar can neither
// hide an order nor add one that was refused. If there is none, as while the list grows, it takes the longest.
func (w *walker) readLateOrders(ctx context.Context, at place) (texts [][]byte, known bool) {
	if ref := &w.manifest.Referenda[at.referendum]; !ref.PaperCloses.After(ref.Closes) {
		return nil, true
	}
	get := func(r api.Reader) (lateOrders, error) {
		texts, err := r.LateOrders(at.referendum)
		return lateOrders{texts, sha256.Sum256(wire.AppendList(nil, texts, wire.AppendBytes))}, err
	}
	copies := map[merkle.Hash]int{}
	survey(ctx, w, at.office, get, func(l lateOrders) int {
		copies[l.hash]++
		return 0
	})
	const beyondAnyLength = 1 << 30
	best, err := readIfAny(ctx, w, at.office, get, func(l lateOrders) int {
		if copies[l.hash] >= w.manifest.Offices[at.office].Majority() {
			return beyondAnyLength + len(l.texts)
		}
		return len(l.texts)
	})
	if api.Absent(err) {
		w.note(at, "it shows no record of its orders after the close, so it is not known who was registered for paper since")
	} else if err != nil {
		w.fail(at, err)
	}
	return best.texts, err == nil
}

// checkLateOrders carries a finished recount on past the close.
func (o *municipal) checkLateOrders(ctx context.Context, c *recount) {
	at := place{o.office, c.seal.Referendum}
	texts, known := o.readLateOrders(ctx, at)
	c.amendments.Close()
	unfit := 0
	for _, text := range texts {
		order, err := record.OpenOrder(o.manifest, text)
		if err != nil || c.amendments.Check(order) != nil {
			unfit++
			continue
		}
		c.amendments.Apply(order)
		c.noteMove(order, true)
		if o.options.Order != nil {
			o.options.Order(order)
		}
	}
	if unfit > 0 {
		o.note(at, "its record of orders after the close has %d that are false or do not fit, which are not counted", unfit)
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

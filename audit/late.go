package audit

import (
	"context"
	"slices"
	"sync"

	"referendum/api"
	"referendum/merkle"
	"referendum/record"
)

// This file reads the record of the orders that came after a close. Each order in it is signed by two officials or by
// their desk. The record counts only with the signatures of a majority of the office's replicas, so that one
// liar can neither hide an order nor add one that was refused. No total of online ballots rests on it.

// gatherLateRecords returns the different records that the source has, each with the signatures of all who show it,
// and the number of orders that a majority of them did not exceed.
func (w *walker) gatherLateRecords(ctx context.Context, at place) (_ map[merkle.Hash]*api.LateRecord, reached int, _ error) {
	var mu sync.Mutex
	var lengths []int
	shown := map[merkle.Hash]*api.LateRecord{}
	get := func(r api.Reader) (*api.LateRecord, error) { return r.LateOrders(at.referendum) }
	gather := func(l *api.LateRecord) (size int) {
		mu.Lock()
		defer mu.Unlock()
		if same := shown[l.Hash]; same != nil {
			same.TakeSignatures(l)
		} else {
			shown[l.Hash] = l
		}
		lengths = append(lengths, len(l.Orders))
		return 0
	}
	source := w.source
	if m, copying := source.(*mirror); copying {
		source = m.from // or the archive's own copy would pass for the word of a majority
	}
	replicas, running := source.(replicated)
	if !running {
		return shown, 0, source.Read(ctx, at.office, (&measures[*api.LateRecord]{get: get, size: gather}).take)
	}
	if _, err := surveyLatest(ctx, w, source, at.office, get, gather); err != nil || len(shown) == 0 {
		return shown, 0, err
	}
	slices.Sort(lengths)
	reached = lengths[min(len(lengths), w.manifest.Offices[at.office].Majority())-1]
	if longestOfAMajority(shown, reached) == nil { // while desks are busy, orders come between the answers
		get = func(r api.Reader) (*api.LateRecord, error) { return r.FirstLateOrders(at.referendum, reached) }
		replicas.ReadEach(ctx, at.office, (&measures[*api.LateRecord]{get: get, size: gather}).take)
	}
	return shown, reached, nil
}

// readLateOrders takes the longest record that a majority have signed, and has a download keep their signatures.
func (w *walker) readLateOrders(ctx context.Context, at place) (_ []api.LateOrder, known bool) {
	if !record.MayHaveLateOrders(w.manifest, at.referendum) {
		return nil, true
	}
	shown, reached, err := w.gatherLateRecords(ctx, at)
	// A replica may be a moment behind another.
	const furtherTries = 4
	for try := 0; try < furtherTries && len(shown) > 1 && longestOfAMajority(shown, reached) == nil; try++ {
		shown, reached, err = w.gatherLateRecords(ctx, at)
	}
	agreed := longestOfAMajority(shown, reached)
	switch {
	case len(shown) == 0 && (err == nil || api.Absent(err)):
		w.note(at, "it shows no record of its orders after the close, so it is not known who was registered for paper since")
	case err != nil && !api.Absent(err):
		w.fail(at, err)
	case agreed == nil || err != nil:
		w.note(at, "no majority of its replicas have signed the same orders after the close, so it is not known who was registered for paper since")
	case len(shown) > 1:
		w.note(at, "a replica shows other orders after the close than the majority, whose list is taken")
	}
	if agreed == nil || err != nil {
		w.notRenewed(at)
		return nil, false
	}
	if m, copying := w.source.(*mirror); copying {
		m.keepLateOrders(ctx, at, agreed)
	}
	return agreed.Orders, true
}

func longestOfAMajority(shown map[merkle.Hash]*api.LateRecord, least int) (longest *api.LateRecord) {
	for _, l := range shown {
		if l.HasMajority() && len(l.Orders) >= least && (longest == nil || len(l.Orders) > len(longest.Orders)) {
			longest = l
		}
	}
	return longest
}

// isDownload reports whether one of the source's copies is that of an earlier download, which may well be older.
func (w *walker) isDownload() bool {
	_, copying := w.source.(*mirror)
	return copying
}

// checkLateOrders carries a finished recount on past the close, and reports whether the orders since are known.
func (o *municipal) checkLateOrders(ctx context.Context, c *recount) (known bool) {
	at := place{o.office, c.seal.Referendum}
	listed, known := o.readLateOrders(ctx, at)
	c.entitlements.Close()
	c.changes.LateCancelled = map[record.Cause]int{}
	var unfit, claimed, taken int
	for _, late := range listed {
		claimed += late.Cards
		order, err := record.OpenOrder(o.manifest, late.Text)
		if err != nil || c.entitlements.Check(order) != nil {
			unfit++
			continue
		}
		o.checkSigners(at, &order.Document)
		if ended := c.entitlements.Apply(order); order.Register != nil {
			taken += len(ended)
		}
		if cancel := order.Cancel; cancel != nil && cancel.Cause != record.Paper && cancel.Cause != record.Moved { // which Late counts
			c.changes.LateCancelled[cancel.Cause]++
		}
		c.noteMove(order, true)
		c.noteExtension(order)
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
		_, c.changes.Late = c.entitlements.Counts()
		o.noteLate(at, c)
	}
	for place := 0; o.options.Cancelled != nil && place < o.roll.Len(); place++ {
		if cause := c.entitlements.Cause(place); cause != "" {
			o.options.Cancelled(at.office, at.referendum, o.roll.Key(place), cause)
		}
	}
	if o.options.amended != nil {
		o.options.amended(at.referendum, o.roll, c.entitlements)
	}
	return known
}

func (w *walker) noteLate(at place, c *recount) {
	w.update(func(r *Report) {
		if r.Late == nil {
			r.Late, w.moves = map[int]map[int]record.Amended{}, map[place]moves{}
		}
		if r.Late[at.referendum] == nil {
			r.Late[at.referendum] = map[int]record.Amended{}
		}
		r.Late[at.referendum][at.office], w.moves[at] = c.changes.Late, c.allMoves()
	})
}

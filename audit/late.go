package audit

import (
	"context"
	"sync"

	"referendum/api"
	"referendum/merkle"
	"referendum/record"
)

// This file reads the record of the orders that came after a close. Each order in it is signed by two officials or by
// their desk. The record counts only with the signatures of a majority of the office's replicas, so that one
// liar can neither hide an order nor add one that was refused. No total of online ballots rests on it.

// gatherLateRecords returns the different records that the source has, each with the signatures of all who show it.
func (w *walker) gatherLateRecords(ctx context.Context, at place) (map[merkle.Hash]*api.LateRecord, error) {
	var mu sync.Mutex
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
		return 0
	}
	source := w.source
	if m, copying := source.(*mirror); copying {
		source = m.from // or the archive's own copy would pass for the word of a majority
	}
	if _, running := source.(replicated); running {
		_, err := surveyLatest(ctx, w, source, at.office, get, gather)
		return shown, err
	}
	return shown, source.Read(ctx, at.office, (&measures[*api.LateRecord]{get: get, size: gather}).take)
}

// readLateOrders takes the longest record that a majority have signed, and has a download keep their signatures.
func (w *walker) readLateOrders(ctx context.Context, at place) (_ []api.LateOrder, known bool) {
	if ref := &w.manifest.Referenda[at.referendum]; !ref.PaperCloses.After(ref.Closes) {
		return nil, true
	}
	shown, err := w.gatherLateRecords(ctx, at)
	// While desks are busy, an order can come between the answers of two replicas.
	const furtherTries = 4
	for try := 0; try < furtherTries && len(shown) > 1 && longestOfAMajority(shown) == nil; try++ {
		shown, err = w.gatherLateRecords(ctx, at)
	}
	agreed := longestOfAMajority(shown)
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

// keepLateOrders lets no record of a majority give way to a shorter one.
func (m *mirror) keepLateOrders(ctx context.Context, at place, agreed *api.LateRecord) {
	m.lateRenewed.Store(at, nil)
	var own *api.LateRecord
	if m.Archive.Read(ctx, at.office, func(r api.Reader) (err error) {
		own, err = r.LateOrders(at.referendum)
		return err
	}) == nil && own.HasMajority() && len(own.Orders) > len(agreed.Orders) {
		return
	}
	for name, body := range agreed.Pages() {
		_ = m.keep(at.office, file{name, body}) // a failed write ends the download
	}
}

func longestOfAMajority(shown map[merkle.Hash]*api.LateRecord) (longest *api.LateRecord) {
	for _, l := range shown {
		if l.HasMajority() && (longest == nil || len(l.Orders) > len(longest.Orders)) {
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
		o.checkSigners(at, &order.Document)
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
		r.Late[at.referendum][at.office], w.moves[at] = c.changes.Late, c.allMoves()
	})
}

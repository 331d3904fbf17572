package results

import (
	"context"
	"slices"
	"time"

	"referendum/record"
)

// An Extension is an order that moved an office's closing time.
type Extension struct {
	Closes time.Time `json:"closes"`
	Reason string    `json:"reason"`
	Paper  bool      `json:"paper,omitempty"` // only the paper polls stayed open
}

// findExtensions reads the orders in a municipal office's sealed log, unless its seal,
// which may be nil, shows that it closed on time.
func (r *Reader) findExtensions(ctx context.Context, here key, seal *record.SignedSeal, a *Area, depth Depth) {
	if r.m.Version < tallyVersion { // which was also the first to take orders
		return
	}
	if a.ExtensionsUnknown = seal == nil; seal == nil {
		return
	}
	a.tellEvening(seal.Seal)
	if a.ClosedAt = seal.Closed; r.m.Version >= closeVersion && !seal.Closed.After(r.m.Referenda[here.referendum].Closes) {
		return
	}
	r.sealsOfLogs.Store(here, seal.Seal)
	if depth != Full { // only a record is worth the wait for a long log; the reading goes on
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, fetchTimeout)
		defer cancel()
	}
	extensions, err := r.extensions.get(ctx, here)
	a.ExtensionsUnknown = err != nil
	for _, e := range extensions {
		if !e.Paper { // see notePaperHours
			a.Extensions, a.ExtendedUntil = append(a.Extensions, Extension{Closes: e.Closes, Reason: e.Reason}), e.Closes
		}
	}
}

// A Record lists what those who certify a result must know of the offices in its total.
type Record struct {
	Children []Area
	Failed   []Area
	Extended []Area
	Unserved []Area // municipal offices that left voters unserved, could not count them, or were interrupted
	Unread   []Area // with any of these, the lists above may lack something
	Early    bool   // paper that is still out decides the outcome
}

// Record sorts the offices of a result that was read to the depth Full.
func (r *Result) Record() (lists Record) {
	if lists.Unread = slices.Clone(r.UnreadAbove); r.Failure != nil {
		lists.Failed = []Area{*r.Failure}
	}
	for _, a := range slices.Concat([]Area{r.Office}, r.Beneath) {
		if a.declared {
			a.State = Failed // a late seal is no part of what is certified
		}
		if a.Parent == r.Office.ID {
			lists.Children = append(lists.Children, a)
		}
		switch c := a.Count; {
		case a.lost, a.State == Failed && r.Failure != nil && a.ID == r.Failure.ID:
		case a.State == Failed:
			lists.Failed = append(lists.Failed, a)
		case c == nil || a.ExtensionsUnknown:
			lists.Unread = append(lists.Unread, a)
		case a.Extensions != nil:
			lists.Extended = append(lists.Extended, a)
		}
		if c := a.Count; a.municipal && !a.lost && c != nil && (positive(c.NotServed) || positive(c.Uncounted) || c.WasCutShort() || positive(c.Interrupted)) {
			lists.Unserved = append(lists.Unserved, a)
		}
	}
	isDistrict := func(a Area) bool { return a.ID == r.Referendum.District }
	if r.Returns != nil && r.Returns.Unread && !slices.ContainsFunc(lists.Unread, isDistrict) {
		lists.Unread = append(lists.Unread, newArea(r.m, r.referendum, r.question().District, Unknown))
	}
	lists.Early = r.Provisional() && !r.complete() && r.Outcome != nil && r.Outcome.Ground == record.AwaitsPaper
	return lists
}

func positive(n *uint64) bool { return n != nil && *n > 0 }

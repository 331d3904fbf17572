package voter

import (
	"errors"
	"slices"
)

// A Recheck decides whether a visit is followed by an enquiry, which would tell its voter of a withdrawal.
// The zero value is that of a visit which has not reached the office.
//
// An enquiry names its voter. An office that leaves one ballot out of a run's receipts must not be able to
// tell whose it was by who enquires, so that voter does on the wire whatever the others of her batch do.
type Recheck struct {
	reached              bool
	cast, issued, lodged []int // referenda
}

// Note takes each report of the visit.
func (c *Recheck) Note(p Progress) {
	switch c.reached = true; p.Stage {
	case Deposited, Lodging:
		c.cast = append(c.cast, p.Ballot.Referendum)
	case Issued:
		c.issued = append(c.issued, p.Referenda...)
	case Pooled, Lodged:
		c.lodged = append(c.lodged, p.Referenda...)
	}
}

// IsDue reports whether to enquire. There is no need if the office has just taken every ballot.
func (c *Recheck) IsDue(results []Result) bool {
	// The voter whose ballot was left out is by far the likeliest of her batch to look again, so she does that unseen.
	leftOut := slices.ContainsFunc(results, func(r Result) bool { return errors.Is(r.Err, ErrNoReceipt) })
	if leftOut && !c.reached && !slices.ContainsFunc(results, func(r Result) bool { return r.State == Held }) {
		return false
	}
	return slices.ContainsFunc(results, func(r Result) bool {
		taken := slices.Contains(c.issued, r.Referendum) || slices.Contains(c.lodged, r.Referendum) && r.Err == nil
		return !taken || !slices.Contains(c.cast, r.Referendum)
	})
}

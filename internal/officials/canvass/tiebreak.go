package canvass

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"referendum/federation"
	"referendum/record"
)

// Each question has a book of its own, so an office cannot tell whether a tie-break is needed. The
// officials' program reads the group's two texts before it has a few ballots of their tie-break opened.

var errNotNeeded = errors.New("one of the two texts has not passed, or both are undecided, so the tie-break decides nothing. Leave its ballots unopened, and certify it as it is")

// errGroupVoid is errNotNeeded for a group that a withdrawal has left without an outcome.
var errGroupVoid = fmt.Errorf("the vote was withdrawn: %w", errNotNeeded)

// checkNeeded makes sure that a question's outcome is needed, as that of any but a tie-break is.
func (c Counter) checkNeeded(ctx context.Context, referendum int) error {
	m := c.Offices.Manifest()
	if !m.IsTieBreak(referendum) {
		return nil
	}
	group, _, _ := m.GroupOf(referendum)
	var texts [federation.TieBreak]record.Decision
	var awaited error
	for role := range texts {
		text := group.Referenda()[role]
		d, err := c.decisionOf(ctx, text)
		if _, ground := d.Stated(); err == nil && ground == record.AwaitsPaper {
			err = errors.New("its paper ballots must be counted first")
		}
		if texts[role] = d; err != nil {
			texts[role] = record.Decision{PaperCouldChange: true}
			awaited = fmt.Errorf("whether the tie-break is needed depends on %s: %w", m.Referenda[text].ID, err)
		}
	}
	if slices.ContainsFunc(texts[:], record.Decision.IsVoid) {
		return errGroupVoid
	}
	if !record.TieBreakMatters(texts[federation.Initiative], texts[federation.CounterProposal]) {
		return errNotNeeded
	}
	return awaited
}

// decisionOf returns what the district's seal and the returns in force give.
func (c Counter) decisionOf(ctx context.Context, referendum int) (record.Decision, error) {
	m := c.Offices.Manifest()
	district := m.Referenda[referendum].District
	seal, err := c.sealOf(ctx, shelf{district, referendum})
	if err != nil {
		return record.Decision{}, err
	}
	seal = c.withDropped(ctx, seal)
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	book, err := c.Offices.Book(ctx, district, referendum, nil)
	if err != nil {
		return record.Decision{}, err
	}
	_, canvass, err := book.InForce(seal)
	return canvass.Decide(m, seal.Seal), err
}

// CheckNeeded refuses a count of fewer ballots than the floor, if it opens them for a tie-break that decides nothing.
func (c Counter) CheckNeeded(ctx context.Context, k *Knowledge, drafts []Draft) error {
	for _, d := range drafts {
		if d.Filed || !d.BelowFloor(k.m) {
			continue
		}
		if last := k.latest(d.Referendum, d.Town); last != nil && last.BelowFloor(k.m) {
			continue // they are public already
		}
		if err := c.checkNeeded(ctx, d.Referendum); err != nil {
			return fmt.Errorf("%s (%s): %w", d.Town.Name(k.m), d.Town.ID(k.m), err)
		}
	}
	return nil
}

// certify returns the certificate of a book, which gives a needless tie-break no outcome that it would take more to get.
func (c Counter) certify(ctx context.Context, book *record.Book, seal *record.SignedSeal, reason string) (*record.Certificate, error) {
	if unopened, err := book.CertifyNeedless(seal, reason); err == nil && unopened.Outcome == record.NotNeeded {
		switch err := c.checkNeeded(ctx, book.Referendum); {
		case errors.Is(err, errGroupVoid) && book.Decide(seal.Seal).IsVoid(): // it is voted on again, with its texts
		case errors.Is(err, errNotNeeded):
			return unopened, nil
		case err != nil:
			return nil, err
		}
	}
	return book.Certify(seal, reason)
}

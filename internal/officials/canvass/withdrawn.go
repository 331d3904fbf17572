package canvass

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"referendum/record"
)

// No seal ever changes, so one does not name a failed town whose withdrawal became known only afterwards. Nor does any that 0.11.0
// has made. The logs of the offices above still have that town's report, so the officials' program goes by those too.

// loggedWithdrawals returns those of some towns' offices whose withdrawal an office above them has logged.
func (c Counter) loggedWithdrawals(ctx context.Context, towns []shelf) map[shelf]bool {
	m, above := c.Offices.Manifest(), map[shelf][]shelf{}
	for _, town := range towns {
		for _, s := range pathOf(m, town.referendum, record.Town{Office: town.office}) {
			if s != town {
				above[s] = append(above[s], town)
			}
		}
	}
	var mu sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(atOnce)
	withdrawn := map[shelf]bool{}
	for s, beneath := range above {
		asking.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, min(c.Timeout, passedByWait))
			defer cancel()
			ids, _ := c.Offices.WithdrawnAt(ctx, s.office, s.referendum) // a town reports to all of them, and some may have failed too
			mu.Lock()
			defer mu.Unlock()
			for _, town := range beneath {
				withdrawn[town] = withdrawn[town] || slices.Contains(ids, m.Offices[town.office].ID)
			}
			return nil
		})
	}
	_ = asking.Wait() // it has no errors
	return withdrawn
}

// unheardTowns returns the offices of those rows' towns that have not said whether they have withdrawn the vote.
func (k *Knowledge) unheardTowns(rows []Row) (towns []shelf) {
	for _, row := range rows {
		own := shelf{row.Town.Office, row.Referendum}
		if _, answered := k.registers[own]; !answered {
			towns = append(towns, own)
		}
	}
	return towns
}

// checkNoneWithdrawn refuses a book in which the paper of such a town counts.
func (c Counter) checkNoneWithdrawn(ctx context.Context, book *record.Book, seal *record.Seal) error {
	m := c.Offices.Manifest()
	var counted []*record.Return
	var towns []shelf
	for _, town := range book.Towns(book.Office) {
		_, failed := seal.GapOver(m, town.Office)
		if r := book.Standing(town); failed && r != nil && !r.Withdrawn && r.Received > 0 {
			counted, towns = append(counted, r), append(towns, shelf{town.Office, book.Referendum})
		}
	}
	withdrawn := c.loggedWithdrawals(ctx, towns)
	for i, r := range counted {
		if withdrawn[towns[i]] {
			return fmt.Errorf("the vote was withdrawn in %s, whose return does not say so. Hand a recount of no ballots to %s", r.Town.ID(m), m.Offices[book.Office].ID)
		}
	}
	return nil
}

// checkNotVoid refuses a certificate's outcome if the seal would give none, had it named such towns. That holds even if they have made no return.
func (c Counter) checkNotVoid(ctx context.Context, book *record.Book, seal *record.Seal, certificate *record.Certificate) error {
	if certificate.IsWaiver() || certificate.Outcome == record.NotNeeded {
		return nil
	}
	m := c.Offices.Manifest()
	var unnamed []shelf
	for _, town := range seal.MayHaveWithdrawn(m) {
		unnamed = append(unnamed, shelf{town, seal.Referendum})
	}
	logged := c.loggedWithdrawals(ctx, unnamed)
	var towns []int
	for _, town := range unnamed {
		if logged[town] {
			towns = append(towns, town.office)
		}
	}
	if len(towns) == 0 || !book.Decide(seal.WithWithdrawn(m, towns)).Withdrawn {
		return nil
	}
	return fmt.Errorf("%w in %s, which has failed, so it has no outcome",
		record.ErrWithdrawn, m.Offices[towns[0]].ID)
}

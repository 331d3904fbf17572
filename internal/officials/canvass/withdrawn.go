package canvass

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"referendum/record"
)

// A seal that 0.11.0 has made does not name a withdrawn town that has failed, and no seal ever changes.
// The logs of the offices above still have that town's report, so the officials' program goes by those.

// loggedWithdrawals returns those of some towns' offices whose withdrawal an office above them has logged.
// It asks nobody in a vote whose seals all name such towns.
func (c Counter) loggedWithdrawals(ctx context.Context, towns []shelf) map[shelf]bool {
	m, above := c.Offices.Manifest(), map[shelf][]shelf{}
	if record.NamesTowns(m) {
		return nil
	}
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

// checkNotVoid refuses a certificate's outcome if the seal would give none, had it named such towns.
func (c Counter) checkNotVoid(ctx context.Context, book *record.Book, seal *record.Seal, certificate *record.Certificate) error {
	if certificate.IsWaiver() || certificate.Outcome == record.NotNeeded {
		return nil
	}
	m := c.Offices.Manifest()
	var unnamed []shelf
	for office := range m.Offices {
		o := &m.Offices[office]
		if _, failed := seal.GapOver(m, office); failed && o.Municipal() && o.Holds(seal.Referendum) && !slices.Contains(seal.WithdrawnAt, office) {
			unnamed = append(unnamed, shelf{office, seal.Referendum})
		}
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
	return fmt.Errorf("%w in %s before that town failed, so it has no outcome. An earlier release has sealed the total, and the results do not show this",
		record.ErrWithdrawn, m.Offices[towns[0]].ID)
}

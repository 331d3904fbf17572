package canvass

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"referendum/federation"
	"referendum/internal/base/figure"
	"referendum/record"
)

// A Draft is a return that is to be filed, or an earlier one that says the same.
type Draft struct {
	*record.Return
	Filed bool
}

type subject struct {
	referendum int
	town       record.Town
}

// Drafts makes a return of each row, and gives all the faults or else all the returns. Only
// with recount may one supersede another, so that an old sheet cannot undo a correction.
func (k *Knowledge) Drafts(rows []Row, recount bool) (drafts []Draft, _ error) {
	rows, faults := joinCounts(k.m, rows)
	guests := k.guests(rows)
	for _, row := range rows {
		draft, err := k.draft(row, guests[subject{row.Referendum, row.Town}], recount)
		if err != nil {
			faults = append(faults, row.fault(k.m, err))
		}
		drafts = append(drafts, draft)
	}
	if faults != nil {
		return nil, errors.Join(faults...)
	}
	return drafts, nil
}

func (r Row) fault(m *federation.Manifest, err error) error {
	return fmt.Errorf("%s%s (%s): %w", r.Where, r.Town.Name(m), r.Town.ID(m), err)
}

// joinCounts moves the figures of a town that has been counted by itself to the row of its host. So they never leave this machine.
func joinCounts(m *federation.Manifest, given []Row) (rows []Row, faults []error) {
	rows, index := slices.Clone(given), map[subject]int{}
	for i, row := range rows {
		if _, twice := index[subject{row.Referendum, row.Town}]; twice {
			faults = append(faults, row.fault(m, errors.New("an earlier line is of the same town and referendum")))
		}
		index[subject{row.Referendum, row.Town}] = i
	}
	for i, row := range given {
		if row.Host == nil {
			continue
		}
		host, listed := index[subject{row.Referendum, *row.Host}]
		switch rows[i].Count = nil; {
		case listed && (given[host].Count == nil || given[host].Host != nil):
			faults = append(faults, row.fault(m, fmt.Errorf("it is counted with %s, which gives no count of its own", row.Host.ID(m))))
		case row.Count == nil:
		case !listed:
			faults = append(faults, row.fault(m, fmt.Errorf("its figures belong in the count of %s: give none, or both towns in one sheet", row.Host.ID(m))))
		default:
			rows[host].Count = new(rows[host].Count.Plus(*row.Count))
		}
	}
	return rows, faults
}

// guests returns, by host, the towns that name it: in the rows, or else in their standing returns.
func (k *Knowledge) guests(rows []Row) map[subject][]record.Guest {
	stated := map[subject]Row{}
	for _, book := range k.books {
		for _, f := range book.Filings() {
			if f.Return != nil && f.Return.Host != nil {
				latest := k.latest(f.Return.Referendum, f.Return.Town)
				stated[subject{latest.Referendum, latest.Town}] = Row{Host: latest.Host, Received: latest.Received}
			}
		}
	}
	for _, row := range rows {
		stated[subject{row.Referendum, row.Town}] = row
	}
	guests := map[subject][]record.Guest{}
	for s, row := range stated {
		if row.Host != nil {
			host := subject{s.referendum, *row.Host}
			guests[host] = append(guests[host], record.Guest{Town: s.town, Ballots: row.Received})
			slices.SortFunc(guests[host], func(a, b record.Guest) int { return a.Town.Compare(b.Town) })
		}
	}
	return guests
}

func (k *Knowledge) draft(row Row, guests []record.Guest, recount bool) (Draft, error) {
	m, earlier, last := k.m, k.returns(row.Referendum, row.Town), k.latest(row.Referendum, row.Town)
	registered, err := k.registeredFor(row, last)
	if err != nil {
		return Draft{}, err
	}
	f := record.Figures{
		Referendum: row.Referendum, Town: row.Town, Revision: record.NextRevision(earlier), HandedTo: row.HandedTo, Reason: row.Reason,
		Registered: registered, Received: row.Received, Host: row.Host, Count: row.Count,
	}
	if f.Count != nil {
		f.Guests = guests
	}
	stands := last != nil && f.Revision == last.Revision+1 && !hasRival(earlier, last)
	switch same := stands && sameBallots(f, last.Figures); {
	case last == nil, same && k.stuckBeneath(f.HandedTo, last):
	case same:
		return Draft{last, true}, nil
	case !recount && !stands:
		return Draft{}, errors.New("two offices were handed different returns of it, so none counts. To say which figures hold, give --recount and a reason")
	case !recount:
		return Draft{}, fmt.Errorf("its return number %d says something else. To supersede that in public, give --recount and a reason", last.Revision)
	case f.BelowFloor(m) && (last.Count == nil || last.BelowFloor(m)):
		f.HandedTo = m.Referenda[f.Referendum].District
	}
	if f.Unregistered() != row.Unregistered && f.Received <= f.Town.Electorate(m, f.Referendum)+m.Offices[f.Town.Office].Reserve {
		return Draft{}, fmt.Errorf("%d ballots were received, and %d residents are registered for paper. If both are right, give %d as unregistered, and a reason",
			f.Received, f.Registered, f.Unregistered())
	}
	r, err := record.NewReturn(m, f)
	if err != nil {
		return Draft{}, explain(m, f, err)
	}
	return Draft{Return: r}, cmp.Or(k.checkAgainstOffices(r), checkDifference(m, r, earlier, row.Miscounted))
}

func hasRival(all []*record.Return, r *record.Return) bool {
	return slices.ContainsFunc(all, func(other *record.Return) bool { return other.Revision == r.Revision && other != r })
}

// checkAgainstOffices holds a return against every book that it will be in, and against the log of an office that it passes by.
func (k *Knowledge) checkAgainstOffices(r *record.Return) error {
	for _, book := range k.booksOver(r.Referendum, r.Town) {
		err := book.CheckRevision(r)
		if register, known := k.registers[shelf{r.Town.Office, r.Referendum}]; known && book.Office == r.HandedTo && r.HandedTo != r.Town.Office {
			err = cmp.Or(err, book.CheckWithinRegister(r, register))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkDifference keeps officials from showing a late envelope's choice by mistake. Only they can tell such an
// envelope from a ballot that was in the box and was overlooked, whose voter nobody knows.
func checkDifference(m *federation.Manifest, r *record.Return, earlier []*record.Return, miscounted uint64) error {
	counts := slices.DeleteFunc(slices.Clone(earlier), func(e *record.Return) bool { return e.Count == nil || e.Count.Ballots() == 0 })
	if r.Count == nil || len(counts) == 0 {
		return nil
	}
	last := slices.MaxFunc(counts, byRevision)
	before, now := *last.Count, *r.Count
	difference := max(before.Ballots(), now.Ballots()) - min(before.Ballots(), now.Ballots())
	now.Contested = before.Contested // which show no choice
	if difference == 0 || difference >= uint64(m.PaperFloor) || difference == miscounted || reflect.DeepEqual(before, now) {
		return nil
	}
	return fmt.Errorf("it differs from return number %d by %s, and the two together would show how those were cast. "+
		"Leave an envelope that came late unopened, and add it to the contested ballots. If the box was only miscounted, give %d as miscounted",
		last.Revision, figure.CountOf(difference, "ballot"), difference)
}

func byRevision(a, b *record.Return) int { return a.Revision - b.Revision }

func explain(m *federation.Manifest, f record.Figures, err error) error {
	if errors.Is(err, record.ErrBelowFloor) {
		return fmt.Errorf("%w. Name a neighbour that they are counted with, or leave them unopened", err)
	}
	for _, guest := range f.Guests {
		err = fmt.Errorf("%w; it counts %d of %s", err, guest.Ballots, guest.Town.ID(m))
	}
	return err
}

// sameBallots reports whether two returns say the same of a town's ballots.
func sameBallots(f, g record.Figures) bool {
	f.Revision, f.HandedTo, f.Reason = g.Revision, g.HandedTo, g.Reason
	return reflect.DeepEqual(f, g)
}

func (k *Knowledge) registeredFor(row Row, last *record.Return) (uint64, error) {
	register, answered := k.registers[shelf{row.Town.Office, row.Referendum}]
	logged, known := register.Paper, answered && len(record.TownsUnder(k.m, row.Town.Office, row.Referendum)) == 1
	if register.ByTown != nil {
		logged, known = register.ByTown[row.Town.Place], true
	}
	switch {
	case known && row.Registered != nil && *row.Registered != logged:
		return 0, fmt.Errorf("its office has %d residents registered for paper, and not %d", logged, *row.Registered)
	case known:
		return logged, nil
	case row.Registered != nil:
		return *row.Registered, nil
	case last != nil:
		return last.Registered, nil
	}
	return 0, errors.New("say how many of its residents are registered for paper, since its office does not say")
}

package canvass

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"referendum/federation"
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

// Prepare asks the offices about some rows, and returns their drafts if those pass every check. It sends nothing.
func (c Counter) Prepare(ctx context.Context, rows []Row, recount bool) ([]Draft, error) {
	m := c.Offices.Manifest()
	if !record.TakesReturns(m) {
		return nil, fmt.Errorf("a vote under a manifest of version %d takes no returns", m.Version)
	}
	known, err := c.Ask(ctx, rows)
	if err != nil {
		return nil, err
	}
	drafts, err := known.Drafts(rows, recount)
	return drafts, cmp.Or(err, CheckFilled(m, rows, drafts), c.CheckNeeded(ctx, known, drafts))
}

// Drafts makes a return of each row, and gives all the faults or else all the returns. Only
// with recount may one supersede another, so that an old sheet cannot undo a correction.
func (k *Knowledge) Drafts(rows []Row, recount bool) (drafts []Draft, _ error) {
	rows, faults := joinCounts(k.m, rows)
	guests, published := k.guests(rows), k.published()
	trials := map[shelf]*record.Book{}
	for _, row := range rows {
		draft, err := k.draft(row, guests[subject{row.Referendum, row.Town}], recount)
		if err == nil && !draft.Filed {
			err = cmp.Or(k.checkSecrecy(draft.Return, published[row.Referendum], row.Miscounted, recount), k.tryOut(draft.Return, trials))
			published[row.Referendum] = append(published[row.Referendum], draft.Return)
		}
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
			faults = append(faults, row.fault(m, &Mistake{Kind: GuestCounts, Field: FieldCountedWith,
				words: fmt.Errorf("its figures belong in the count of %s: give none, or both towns in one sheet", row.Host.ID(m))}))
		default:
			rows[host].Count = new(rows[host].Count.Plus(*row.Count))
		}
	}
	return rows, faults
}

// guests returns, by host, the towns that name it: in the rows, or else in their standing returns.
// Those whose returns cannot be read stay as the host's own has them.
func (k *Knowledge) guests(rows []Row) map[subject][]record.Guest {
	stated := map[subject]Row{}
	for _, book := range k.books {
		for _, f := range book.Filings() {
			if f.Return != nil && f.Return.Host != nil {
				latest := k.latest(f.Return.Referendum, f.Return.Town)
				stated[subject{latest.Referendum, latest.Town}] = Row{Host: latest.Host, Received: latest.Received, SetAside: latest.SetAside}
			}
		}
	}
	for _, row := range rows {
		if last := k.latest(row.Referendum, row.Town); last != nil && !k.hasDistrict(row.Referendum) {
			for _, guest := range last.Guests {
				if k.latest(row.Referendum, guest.Town) == nil {
					stated[subject{row.Referendum, guest.Town}] = Row{Host: &row.Town, Received: guest.Ballots}
				}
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
			guests[host] = append(guests[host], record.Guest{Town: s.town, Ballots: row.Received - row.SetAside})
			slices.SortFunc(guests[host], func(a, b record.Guest) int { return a.Town.Compare(b.Town) })
		}
	}
	return guests
}

func (k *Knowledge) hasDistrict(referendum int) bool {
	return k.books[shelf{k.m.Referenda[referendum].District, referendum}] != nil
}

func (k *Knowledge) draft(row Row, guests []record.Guest, recount bool) (Draft, error) {
	m, earlier, last := k.m, k.returns(row.Referendum, row.Town), k.latest(row.Referendum, row.Town)
	if own := (shelf{row.Town.Office, row.Referendum}); k.books[own] != nil && k.registers[own].Unfinished {
		return Draft{}, &Mistake{Kind: PollsOpen,
			words: fmt.Errorf("the polls are open until %s, or later if they were extended", m.Local(m.Referenda[row.Referendum].PaperCloses).Format(time.RFC3339))}
	}
	registered, err := k.registeredFor(row, last)
	if err != nil {
		return Draft{}, err
	}
	f := record.Figures{
		Referendum: row.Referendum, Town: row.Town, Revision: record.NextRevision(earlier), HandedTo: row.HandedTo, Reason: row.Reason,
		Registered: registered, Received: row.Received, SetAside: row.SetAside, Host: row.Host, Count: row.Count,
	}
	if f.Count != nil {
		f.Guests = guests
	}
	if last != nil && f.BelowFloor(m) && (last.Count == nil || f.Recounts(last)) {
		f.HandedTo = m.Referenda[f.Referendum].District
	}
	if err := k.quoteOffice(&f); err != nil {
		return Draft{}, err
	}
	stands := last != nil && f.Revision == last.Revision+1 && !hasRival(earlier, last)
	switch same := stands && sameBallots(f, last.Figures); {
	case last == nil, same && k.stuckBeneath(f.HandedTo, last):
	case same && recount && k.mustRestate(f, last):
	case same:
		return Draft{last, true}, nil
	case !recount && !stands:
		return Draft{}, errors.New("two offices were handed different returns of it, so none counts. To say which figures hold, give --recount and a reason")
	case !recount:
		return Draft{}, &Mistake{Kind: NeedsRecount, Known: uint64(last.Revision),
			words: fmt.Errorf("its return number %d says something else. To supersede that in public, give --recount and a reason", last.Revision)}
	}
	if f.Unregistered() != row.Unregistered && f.Received <= f.Town.Electorate(m, f.Referendum)+m.Offices[f.Town.Office].Reserve {
		return Draft{}, &Mistake{Kind: TooMany, Field: FieldReceived, Stated: f.Received, Known: f.Registered,
			words: fmt.Errorf("%d ballots were received, and %d residents are registered for paper. If both are right, give %d as unregistered, and a reason",
				f.Received, f.Registered, f.Unregistered())}
	}
	r, err := record.NewReturn(m, f)
	if err != nil && f.Count != nil && f.Count.Ballots() > f.Received && !k.hasDistrict(f.Referendum) {
		return Draft{}, fmt.Errorf("it counts %d ballots beyond its own %d, and %s cannot be asked whose they are. Try again when it answers, or give those towns' rows in the same sheet",
			f.Count.Ballots()-f.Received, f.Received, m.Offices[m.Referenda[f.Referendum].District].ID)
	}
	if err != nil {
		return Draft{}, explain(m, f, err)
	}
	return Draft{Return: r}, k.checkAgainstOffices(r)
}

// quoteOffice fills in what nobody may type. The return of a withdrawn town quotes its log, unless its office has failed.
func (k *Knowledge) quoteOffice(f *record.Figures) error {
	register, answered := k.registers[shelf{f.Town.Office, f.Referendum}]
	withdrawn, failed := k.mayBeWithdrawn(shelf{f.HandedTo, f.Referendum}, f.Town.Office)
	if !answered && withdrawn && !failed {
		return errors.New("the vote was withdrawn in some towns, and neither this one's office nor the one above it says whether it is among them. Have either started")
	}
	if f.Withdrawn = register.Withdrawn || withdrawn && failed; f.HandedTo != f.Town.Office {
		f.Logged = register.Paper
	}
	return nil
}

// mustRestate reports whether a recount is filed although it gives the figures of the last known return. A book that was
// not read may hold another, which it is meant to take back. Only the very same recount is a repeated command.
func (k *Knowledge) mustRestate(f record.Figures, last *record.Return) bool {
	repeated := last.Revision > 1 && f.Reason == last.Reason && f.HandedTo == last.HandedTo
	return !repeated && f.Reason != "" && !k.knowsAll(f.Referendum, f.Town)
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

// tryOut judges a return as its office will, in a copy of that office's book which has the sheet's earlier returns.
// Whether a count below the floor is needed shows only once all the others have reached the district.
func (k *Knowledge) tryOut(r *record.Return, trials map[shelf]*record.Book) error {
	at := shelf{r.HandedTo, r.Referendum}
	if r.BelowFloor(k.m) {
		return nil
	}
	if trials[at] == nil {
		trials[at] = k.books[at].Prefix(k.books[at].Len())
	}
	var register *record.Register
	if logged, municipal := k.registers[at]; municipal {
		register = &logged
	}
	if err := trials[at].Judge(r.Filing(), k.seals[at], register); err != nil {
		return err
	}
	return trials[at].Add(r.Filing())
}

func byRevision(a, b *record.Return) int { return a.Revision - b.Revision }

func explain(m *federation.Manifest, f record.Figures, err error) error {
	if errors.Is(err, record.ErrBelowFloor) && len(f.Guests) > 0 {
		return fmt.Errorf("%w. Name a neighbour that they are counted with, or leave them unopened. If they are mixed already, return your own as unopened, "+
			"and then give this count as a recount. Should the district not need it, the other towns return theirs as unopened too", err)
	}
	if errors.Is(err, record.ErrBelowFloor) {
		return fmt.Errorf("%w. Name a neighbour that they are counted with, or leave them unopened", err)
	}
	ballots := f.Received
	for _, guest := range f.Guests {
		err, ballots = fmt.Errorf("%w; it counts %d of %s", err, guest.Ballots, guest.Town.ID(m)), ballots+guest.Ballots
	}
	switch {
	case f.Count != nil && f.Count.Ballots() != ballots:
		return &Mistake{Kind: WrongSum, Stated: f.Count.Ballots(), Known: ballots, words: err}
	case f.Reason == "" && f.NeedsReason() != "":
		return &Mistake{Kind: NeedsReason, Field: FieldReason, words: err}
	}
	return err
}

// sameBallots reports whether two returns say the same of a town's ballots.
func sameBallots(f, g record.Figures) bool {
	f.Revision, f.HandedTo, f.Reason, f.Logged, f.Version1 = g.Revision, g.HandedTo, g.Reason, g.Logged, g.Version1
	return reflect.DeepEqual(f, g)
}

func (k *Knowledge) registeredFor(row Row, last *record.Return) (uint64, error) {
	register, answered := k.registers[shelf{row.Town.Office, row.Referendum}]
	logged, known := register.Paper, answered && (!register.Unfinished || register.Withdrawn) && len(record.PossibleTowns(k.m, row.Town.Office, row.Referendum)) == 1
	if register.ByTown != nil {
		logged, known = register.ByTown[row.Town.Place], true
	}
	switch {
	case known && row.Registered != nil && *row.Registered != logged:
		return 0, &Mistake{Kind: WrongRegistered, Field: FieldRegistered, Stated: *row.Registered, Known: logged,
			words: fmt.Errorf("its office has %d residents registered for paper, and not %d", logged, *row.Registered)}
	case known:
		return logged, nil
	case row.Registered != nil:
		return *row.Registered, nil
	case last != nil:
		return last.Registered, nil
	}
	return 0, errors.New("say how many of its residents are registered for paper, since its office does not say")
}

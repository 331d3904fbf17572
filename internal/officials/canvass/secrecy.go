package canvass

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"referendum/federation"
	"referendum/internal/base/figure"
	"referendum/merkle"
	"referendum/record"
)

// A town's office knows nothing of the counts that other offices have taken, and publishes what it takes. So
// it falls to the officials' program to hold a count against all the others before it leaves their machine.

// published returns every known return by referendum, those of the highest offices first. Last come those that only this machine knows of.
func (k *Knowledge) published() map[int][]*record.Return {
	all, seen := map[int][]*record.Return{}, map[merkle.Hash]bool{}
	add := func(returns []*record.Return) {
		for _, r := range returns {
			if hash := r.Hash(); !seen[hash] {
				all[r.Referendum], seen[hash] = append(all[r.Referendum], r), true
			}
		}
	}
	for _, s := range slices.SortedFunc(maps.Keys(k.books), func(a, b shelf) int {
		return cmp.Or(len(k.m.Ancestors(a.office))-len(k.m.Ancestors(b.office)), a.office-b.office)
	}) {
		add(k.books[s].AllReturns())
	}
	add(slices.SortedStableFunc(slices.Values(k.sent), byRevision))
	return all
}

// formerHosts returns the other towns that may have counted the ballots of a town or of its guests.
func (k *Knowledge) formerHosts(referendum int, town record.Town, guests []record.Guest) (hosts []record.Town) {
	for _, part := range append([]record.Guest{{Town: town}}, guests...) {
		for _, r := range k.returns(referendum, part.Town) {
			if r.Host != nil && *r.Host != town {
				hosts = append(hosts, *r.Host)
			}
		}
	}
	return hosts
}

// unheardHosts returns the former hosts of all rows. Their counts need not have reached the district.
func (k *Knowledge) unheardHosts(rows []Row) (hosts []subject) {
	guests := k.guests(rows)
	for _, row := range rows {
		for _, host := range k.formerHosts(row.Referendum, row.Town, guests[subject{row.Referendum, row.Town}]) {
			hosts = append(hosts, subject{row.Referendum, host})
		}
	}
	return hosts
}

func (k *Knowledge) checkSecrecy(r *record.Return, published []*record.Return, miscounted uint64, recount bool) error {
	if r.Count == nil {
		return nil
	}
	if unread := r.Revision == 1 && !k.knowsAll(r.Referendum, r.Town); unread && recount && r.Reason != "" {
		return errors.New("no office that answers has the return that this is to supersede, so the two could show a choice. Try again when the others are back. " +
			"If there was none, or it is lost for good, leave out --recount")
	}
	district := k.m.Referenda[r.Referendum].District
	if hosts := k.formerHosts(r.Referendum, r.Town, r.Guests); len(hosts) > 0 && k.books[shelf{district, r.Referendum}] == nil {
		return fmt.Errorf("some of its ballots were to be counted with those of %s, and %s cannot be asked which counts of them are public. Try again when it answers",
			hosts[0].ID(k.m), k.m.Offices[district].ID)
	}
	return cmp.Or(record.CheckSubtraction(k.m, r, published), record.CheckFirstJointCount(k.m, r, published),
		checkExchange(k.m, r, published, miscounted), checkRejected(k.m, r, published), k.checkDifference(r, published, miscounted))
}

// checkExchange takes equal figures for the correction of a misnamed town only if officials say so. Two true counts can be equal too.
func checkExchange(m *federation.Manifest, r *record.Return, published []*record.Return, miscounted uint64) error {
	for _, earlier := range slices.Backward(published) {
		if ballots := r.Exchanges(earlier); ballots > 0 {
			if err := record.CheckNewCount(m, r, published); err != nil && ballots != miscounted {
				return fmt.Errorf("%w. If these are the very same ballots, and a town was misnamed, give %d as miscounted", err, ballots)
			}
			break
		}
	}
	return nil
}

// checkDifference keeps officials from showing a late envelope's choice by mistake. Only they can tell such an
// envelope from a ballot that was in the box and was overlooked, whose voter nobody knows.
func (k *Knowledge) checkDifference(r *record.Return, published []*record.Return, miscounted uint64) error {
	m := k.m
	var last *record.Return // of those that are too close to it
	for _, earlier := range published {
		if r.SharesBallots(earlier) && choicesApart(earlier.Count, r.Count) < uint64(m.PaperFloor) {
			last = earlier
		}
	}
	if last == nil || slices.ContainsFunc(published, r.Repeats) {
		return nil
	}
	before, now := *last.Count, *r.Count
	difference := distance(before.Ballots(), now.Ballots())
	if difference == 0 && (admitsContested(last, r.Count) || admitsRejected(r, last, published)) || difference >= uint64(m.PaperFloor) { // which contested envelopes can feign
		difference = choicesApart(&before, &now)
	}
	now.Contested = before.Contested // which show no choice
	if difference == 0 || difference >= uint64(m.PaperFloor) || difference == miscounted || reflect.DeepEqual(before, now) {
		return nil
	}
	district := shelf{m.Referenda[r.Referendum].District, r.Referendum}
	if seal := k.seals[district]; seal != nil && k.needed[r.Referendum] && slices.ContainsFunc(ruledOn(r, last), func(town record.Town) bool {
		return k.onceDelivered(district, published).AsCounted(last).RulingMatters(town, difference, seal.Seal)
	}) {
		return nil
	}
	which := fmt.Sprint("return number ", last.Revision)
	if last.Town != r.Town {
		which += " of " + last.Town.ID(m)
	}
	return &Mistake{Kind: CloseToLast, Field: FieldMiscounted, Known: difference, words: fmt.Errorf("it differs from %s by %s, and the two together would show how those were cast. "+
		"Keep an envelope that came late among the contested ballots, unless the outcome depends on it. If all were mixed in the box, give %d as miscounted",
		which, figure.CountOf(difference, "ballot"), difference)}
}

// onceDelivered returns a copy of the district's book with all that is on its way there, as a sheet's earlier rows are.
func (k *Knowledge) onceDelivered(district shelf, published []*record.Return) *record.Book {
	book := k.books[district].Prefix(k.books[district].Len())
	for _, r := range published {
		_ = book.Add(r.Filing()) // it has most of them already
	}
	return book
}

func admitsContested(last *record.Return, next *record.PaperCount) bool {
	return last != nil && last.Count != nil && next != nil && next.Contested < last.Count.Contested
}

// admitsRejected reports whether a recount has fewer invalid ballots, of which some were once contested envelopes.
func admitsRejected(r, last *record.Return, published []*record.Return) bool {
	return r.Count.Invalid < last.Count.Invalid && rejectedIn(last, published) > 0
}

// rejectedIn returns how many of a count's invalid ballots can be envelopes that were contested, and never opened.
func rejectedIn(r *record.Return, published []*record.Return) (rejected uint64) {
	for _, part := range append([]record.Guest{{Town: r.Town, Ballots: r.Received - min(r.Received, r.Count.Contested)}}, r.Guests...) {
		var most uint64
		for _, earlier := range published {
			if earlier.Town != part.Town {
				continue
			}
			contested := earlier.SetAside
			if earlier.Count != nil {
				contested = min(earlier.Count.Contested, earlier.Received)
			}
			most = max(most, min(contested, part.Ballots-min(part.Ballots, earlier.Received-contested)))
		}
		rejected += most
	}
	return min(rejected, r.Count.Invalid)
}

// checkRejected keeps rejected envelopes from filling the floor of ballots that no count has shown yet.
func checkRejected(m *federation.Manifest, r *record.Return, published []*record.Return) error {
	opened := r.Count.Opened() - rejectedIn(r, published)
	if opened == 0 || opened >= uint64(m.PaperFloor) || r.BelowFloor(m) || slices.ContainsFunc(published, r.SharesBallots) {
		return nil
	}
	return fmt.Errorf("%w: without the rejected envelopes there are %d, and the floor is %d. Keep those envelopes among the contested ballots",
		record.ErrBelowFloor, opened, m.PaperFloor)
}

// ruledOn returns the towns whose contested envelopes a recount may admit.
func ruledOn(r, last *record.Return) (towns []record.Town) {
	if admitsContested(last, r.Count) {
		towns = append(towns, r.Town)
	}
	for _, guest := range r.Guests {
		if !slices.Contains(last.Guests, guest) {
			towns = append(towns, guest.Town)
		}
	}
	return towns
}

// askForRulings fetches the district's seal for each row that admits contested ballots, and learns whether
// the outcome of its question is needed. Without both, they are not known to matter.
func (c Counter) askForRulings(ctx context.Context, k *Knowledge, rows []Row) {
	ctx, cancel := context.WithTimeout(ctx, passedByWait)
	defer cancel()
	guests := k.guests(rows)
	for _, row := range rows {
		at := shelf{k.m.Referenda[row.Referendum].District, row.Referendum}
		last := k.latest(row.Referendum, row.Town)
		admits := admitsContested(last, row.Count) || last != nil && last.Count != nil && !slices.Equal(last.Guests, guests[subject{row.Referendum, row.Town}])
		if _, asked := k.needed[row.Referendum]; asked || k.books[at] == nil || row.Miscounted > 0 || !admits {
			continue
		}
		if k.seals[at] == nil {
			k.seals[at], _ = c.sealOf(ctx, at)
		}
		k.needed[row.Referendum] = c.checkNeeded(ctx, row.Referendum) == nil
	}
}

// choicesApart leaves out invalid ballots too, since an envelope can be rejected unopened.
func choicesApart(a, b *record.PaperCount) uint64 {
	return distance(a.Opened()-a.Invalid, b.Opened()-b.Invalid)
}

func distance(a, b uint64) uint64 { return max(a, b) - min(a, b) }

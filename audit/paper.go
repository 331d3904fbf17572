package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"referendum/api"
	"referendum/api/remote"
	"referendum/record"
)

// A Paper is the count of paper ballots that a result rests on.
type Paper struct {
	record.Canvass
	Certificate *record.Certificate // nil while the result is provisional
}

// Book returns an office's book. That is the earlier copy if nothing is new.
func (a *Archive) Book(ctx context.Context, office, referendum int, earlier *record.Book) (*record.Book, error) {
	w := &walker{source: a, manifest: a.manifest}
	total, err := read(ctx, w, office, func(r api.Reader) (*record.PaperTotal, error) { return r.PaperTotal(referendum) })
	if err == nil && total != nil && earlier != nil && earlier.CheckTotal(total) == nil {
		return earlier, a.checkLatest(earlier)
	}
	book, err := a.signedBook(ctx, place{office, referendum})
	if err != nil {
		return nil, err
	}
	return book, a.checkLatest(book)
}

func (a *Archive) signedBook(ctx context.Context, at place) (*record.Book, error) {
	return (&walker{source: a, manifest: a.manifest}).readBook(ctx, at)
}

// checkLatest fails if the archive has a page of a book that reaches beyond its total.
func (a *Archive) checkLatest(book *record.Book) error {
	pages, _ := os.ReadDir(a.path(book.Office, api.ReferendumName(a.manifest, book.Referendum, api.BookDir))) // an empty book has none
	for _, page := range pages {
		_, last, _ := strings.Cut(page.Name(), "-")
		if end, err := strconv.ParseUint(last, 10, 31); err == nil && int(end) > book.Len() {
			return fmt.Errorf("%w: the archive has later filings than its paper total covers, in %s%s", api.ErrUnreachable, api.BookDir, page.Name())
		}
	}
	return nil
}

// readBook takes the fullest copy, and no other, since a majority has signed for it.
func (w *walker) readBook(ctx context.Context, at place) (*record.Book, error) {
	if w.seals[at].seal == nil { // it has been waited for once
		ctx = remote.WithoutPatience(ctx)
	}
	total := func(r api.Reader) (*record.PaperTotal, error) { return r.PaperTotal(at.referendum) }
	sizes, err := surveyLatest(ctx, w, w.source, at.office, total, func(t *record.PaperTotal) int { return cmp.Or(t, &record.PaperTotal{}).Size })
	if err != nil {
		return nil, err
	}
	return readAtLeast(ctx, w, at.office, func(r api.Reader) (*record.Book, error) {
		switch t, err := total(r); {
		case err != nil:
			return nil, err
		case t == nil:
			return record.NewBook(w.manifest, at.office, at.referendum), nil
		default:
			return r.Book(t, nil)
		}
	}, (*record.Book).Len, slices.Max(append(sizes, 0)))
}

// readBooks returns those that could be had. It goes down the tree, so that
// every return in a book was in the books beneath it when those were read.
func (w *walker) readBooks(ctx context.Context, places map[place]bool) map[place]*record.Book {
	if !record.TakesReturns(w.manifest) {
		return nil
	}
	w.report.papers = map[place]Paper{}
	books, levels := map[place]*record.Book{}, map[int][]place{}
	for at := range places {
		depth := len(w.manifest.Ancestors(at.office))
		levels[depth] = append(levels[depth], at)
	}
	for _, depth := range slices.Sorted(maps.Keys(levels)) {
		var readers errgroup.Group
		readers.SetLimit(sealReaders)
		for _, at := range levels[depth] {
			if errors.Is(w.seals[at].err, api.ErrUnreachable) && !errors.Is(w.seals[at].err, errNoFile) {
				continue
			}
			readers.Go(func() error {
				if book := w.bookOf(ctx, at); book != nil {
					w.update(func(*Report) { books[at] = book })
				}
				return nil
			})
		}
		_ = readers.Wait() // each error is a finding
	}
	return books
}

// bookOf returns nil for a book that is wrong, or cannot be had. Only the top's is owed, since that has all that counts.
func (w *walker) bookOf(ctx context.Context, at place) *record.Book {
	book, err := w.readBook(ctx, at)
	if archive, archived := w.source.(*Archive); archived && err == nil {
		err = archive.checkLatest(book)
	}
	switch {
	case err == nil:
		return book
	case !api.Absent(err):
		w.fail(at, err)
	case w.seals[at].seal == nil:
	case w.isDownload():
		w.notRenewed(at)
		w.source.(*mirror).lengthenBook(ctx, at)
	case w.isTop(at):
		w.fail(at, err)
	}
	return nil
}

// isTop reports whether the audit has this office in a referendum, and none above it.
func (w *walker) isTop(at place) bool {
	return w.selected(at.office) && (at.office == w.manifest.Referenda[at.referendum].District || !w.selected(w.manifest.Offices[at.office].Parent))
}

func (a auditor) finish(ctx context.Context, books map[place]*record.Book) {
	var wrong []place
	for at, book := range books {
		if !a.selected(at.office) {
			continue
		}
		if err := a.checkFilings(at, book, books); err != nil {
			a.fail(at, invalidError{err})
			wrong = append(wrong, at)
		}
	}
	for at := range books {
		beneath := func(p place) bool { return p.referendum == at.referendum && a.manifest.Covers(at.office, p.office) }
		if a.isTop(at) && !slices.ContainsFunc(wrong, beneath) {
			a.canvass(at, books)
		}
	}
	a.date(ctx, books)
}

// checkFilings hands a book's own filings to it again, and follows the others to where they were handed in.
func (a auditor) checkFilings(at place, book *record.Book, books map[place]*record.Book) error {
	m := a.manifest
	again, district := record.NewBook(m, at.office, at.referendum), books[place{m.Referenda[at.referendum].District, at.referendum}]
	lacks := func(book *record.Book, f record.Filing) bool {
		if book == nil {
			return false
		}
		_, found := book.Find(f)
		return !found
	}
	for _, f := range book.Filings() {
		origin, _ := f.Address()
		a.checkSigners(place{origin, at.referendum}, f.Document())
		// Nobody signs that a book is empty, so that proves nothing against the office above.
		if first := books[place{origin, at.referendum}]; lacks(first, f) && first.Len() > 0 && !a.mayPrecede(first, f) {
			return fmt.Errorf("it counts a return of %s which %s does not have", f.Return.Town.ID(m), m.Offices[origin].ID)
		}
		if origin == at.office {
			if err := a.checkHandedIn(at, again, f); err != nil {
				return fmt.Errorf("filing %d: %w", again.Len(), err)
			}
			if lacks(district, f) {
				a.note(at, "return number %d of %s has not reached the district", f.Return.Revision, f.Return.Town.ID(m))
			}
		}
		if err := again.Add(f); err != nil {
			return err
		}
	}
	return nil
}

// mayPrecede reports whether a book may have been copied before a return was made. An archive does not say when each of its files was fetched.
func (a auditor) mayPrecede(book *record.Book, f record.Filing) bool {
	_, archived := a.source.(*Archive)
	return archived && book.Revision(f.Return.Town) < f.Return.Revision
}

func (a auditor) checkHandedIn(at place, before *record.Book, f record.Filing) error {
	if r := f.Return; r != nil && r.NeedsReason() != "" {
		a.note(at, "return number %d of %s %s: %q", r.Revision, r.Town.ID(a.manifest), r.NeedsReason(), r.Reason)
	}
	seal := a.seals[at].seal
	if register, known := a.register(at); known {
		return before.Judge(f, seal, &register)
	}
	return before.Judge(f, seal, nil)
}

// counting returns the book that says which returns count beneath a sealed office, and a seal to read it with. That is
// the district's, since no other has the certificate, or the returns that were handed in above it.
func (a auditor) counting(at place, books map[place]*record.Book) (*record.Book, *record.SignedSeal) {
	district, own := place{a.manifest.Referenda[at.referendum].District, at.referendum}, a.seals[at].seal
	if book, seal := books[district], a.seals[district].seal; book != nil && (seal != nil || book.LastCertificate() == nil) {
		return book, cmp.Or(seal, own)
	}
	if books[at].Len() > 0 || own.ExpectsPaper(a.manifest) {
		a.note(at, "the district's returns could not be read, so its paper figures may not be those that count")
	}
	return books[at], own
}

// canvass puts the paper of the audit's top office in the report.
func (a auditor) canvass(at place, books map[place]*record.Book) {
	if a.seals[at].seal == nil {
		return
	}
	book, seal := a.counting(at, books)
	inForce, canvass, err := book.InForce(seal)
	if err != nil {
		a.fail(at, invalidError{err})
		return
	}
	if later := book.Len() - inForce.Len() - 1; later > 0 {
		a.note(at, "%d returns came after the certificate, and are no part of the result", later)
	}
	if err := cmp.Or(inForce.CheckWithdrawals(seal.Seal), a.checkExcused(seal.Seal, inForce, book.LastCertificate())); err != nil {
		a.fail(at, invalidError{err})
		return
	}
	if err := cmp.Or(a.checkRegisters(seal.Seal, inForce), a.checkStatedDropped(seal.Seal, book.LastCertificate()), a.requireSplits(seal.Seal, inForce)); err != nil {
		a.fail(at, err)
		return
	}
	a.noteSharedBoxes(at, inForce)
	for office, sum := range canvass.Sums {
		if !a.manifest.Covers(at.office, office) {
			continue
		}
		below := place{office, at.referendum}
		a.report.papers[below] = Paper{canvass, book.LastCertificate()}
		// Too few add no ballot, and a failed office's town may have gone on registering by hand.
		if register, known := a.register(below); known && sum.Settled == sum.Towns && sum.Registered != register.Paper {
			a.note(below, "its log has %d residents registered for paper, and its returns have %d", register.Paper, sum.Registered)
		}
	}
}

// checkRegisters holds every return that a result rests on against the log that it counts, whichever book shows the return.
// If a town's orders after the close are not known, its seal must be enough to bear the return out.
func (a auditor) checkRegisters(seal *record.Seal, inForce *record.Book) (unknown error) {
	for _, town := range inForce.Towns(inForce.Office) {
		r, at := inForce.Settled(town), place{town.Office, seal.Referendum}
		if _, failed := seal.GapOver(a.manifest, town.Office); r == nil || failed || !a.selected(town.Office) || a.seals[at].seal == nil {
			continue
		}
		register, known := a.register(at)
		switch err := inForce.CheckWithinRegister(r, register); {
		case err == nil:
		case known:
			return invalid("it counts a return although %v", err)
		default:
			unknown = fmt.Errorf("%w: the return of %s goes beyond its seal, and the orders after its close are not known", api.ErrUnreachable, town.ID(a.manifest))
		}
	}
	return unknown
}

// checkExcused holds each town that a certificate, which may be nil, goes without against the log of its office.
func (a auditor) checkExcused(seal *record.Seal, inForce *record.Book, c *record.Certificate) error {
	if c == nil || c.Version == 1 {
		return nil
	}
	for _, town := range inForce.Owing(seal) {
		if register, known := a.register(place{town.Office, seal.Referendum}); known {
			if err := inForce.CheckExcused(town, register); err != nil {
				return fmt.Errorf("there is a certificate, although %w", err)
			}
		}
	}
	return nil
}

// register returns what a municipal office's log says, and whether that and its orders after the close have been recounted.
// If not, it gives what any seal says.
func (a auditor) register(at place) (record.Register, bool) {
	late, known := a.report.Late[at.referendum][at.office]
	seal := a.seals[at].seal
	if seal == nil {
		return record.Register{}, false
	}
	register := record.Register{Paper: seal.Paper + late.Paper, Tokens: seal.Tokens, Withdrawn: seal.Withdrawn > 0}
	if known {
		register.ByTown = a.provedSplit(at)
	}
	return register, known
}

// Paper returns the paper ballots that go with a seal. It reports false if they could not be read, or are wrong.
func (r *Report) Paper(seal *record.Seal) (Paper, bool) {
	paper, found := r.papers[place{seal.Office, seal.Referendum}]
	return paper, found || r.papers == nil
}

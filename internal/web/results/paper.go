package results

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"slices"

	"referendum/api"
	"referendum/api/remote"
	"referendum/federation"
	"referendum/record"
)

// Paper adds up the returns of the towns in an area.
type Paper struct {
	Towns        int    `json:"towns"`
	Returned     int    `json:"returned"` // the towns whose returns count
	Registered   uint64 `json:"registered"`
	Received     uint64 `json:"received"`
	Unregistered uint64 `json:"unregistered"`
	Unopened     uint64 `json:"unopened"`
	PaperCount
}

// A PaperCount sorts the ballots that were counted in an area.
type PaperCount struct {
	Options   []uint64 `json:"options"`
	Blank     uint64   `json:"blank"`
	Invalid   uint64   `json:"invalid"`
	Contested uint64   `json:"contested"`
}

// A Total is the online and the paper ballots of an area together.
type Total struct {
	Options []uint64 `json:"options"`
	Ballots uint64   `json:"ballots"` // the turnout, with the paper that is for no option
}

// Returns says how the count of paper ballots stands, at or beneath a result's office.
type Returns struct {
	// Unread says that the district could not be asked just now. It may have more returns, or a certificate.
	Unread      bool         `json:"unread"`
	Certificate *Certificate `json:"certificate"`
	Later       int          `json:"after_certificate"` // returns, which are in the list and do not count
	Unreturned  []Town       `json:"unreturned"`        // the towns that may have ballots and no return that counts, or nil if it is unread
	// List has every return at or beneath the office, unless it is Abridged. It then has only those
	// of the towns that have given a reason, or whose ballots were too few to be counted alone.
	List     []Return `json:"list"`
	Abridged bool     `json:"list_abridged"`
}

// A Certificate is the district's officials' word that the result is the legal one.
type Certificate struct {
	Hash   string `json:"hash"`
	Reason string `json:"reason,omitempty"`
}

// A Town makes a return of its own, even if it shares a ballot box.
type Town struct {
	ID   string `json:"id"`
	Name string `json:"name"`
}

// A Return is what a town's officials have signed; see record.Figures.
type Return struct {
	Town        Town        `json:"town"`
	Revision    int         `json:"revision"`
	Counts      bool        `json:"counts"` // it is in the totals
	Later       bool        `json:"after_certificate,omitempty"`
	HandedTo    string      `json:"handed_to"`
	Registered  uint64      `json:"registered"`
	Received    uint64      `json:"received"`
	CountedWith *Town       `json:"counted_with,omitempty"`
	Includes    []Town      `json:"includes,omitempty"`
	Count       *PaperCount `json:"count"`
	Reason      string      `json:"reason,omitempty"`

	uncounted uint64 // the ballots that go to a host, which the contested ones do not
}

// A ledger is an office's book, with the part of it that the result rests on.
type ledger struct {
	whole, inForce *record.Book
	record.Canvass
}

// fetchLedger returns, along with an error, the fullest that is known: the last one, or that of an office which has restarted without its keepers.
func (r *Reader) fetchLedger(ctx context.Context, source Source, k key, last *ledger) (*ledger, error) {
	var earlier *record.Book
	if last != nil {
		earlier = last.whole
	}
	if !record.TakesReturns(r.m) {
		return nil, nil
	}
	book, unread := source.Book(ctx, k.office, k.referendum, earlier)
	if errors.Is(unread, api.ErrNotReady) {
		book = fullerSoFar(ctx, source, k, earlier)
	}
	if book == nil || book == earlier {
		return last, unread
	}
	var seal *record.SignedSeal
	var err error
	if book.LastCertificate() != nil {
		if seal, err = r.seals.get(ctx, k); err != nil {
			return last, err
		}
	}
	inForce, canvass, err := book.InForce(r.withDropped(ctx, seal))
	if err != nil { // a false certificate certifies nothing, and the audit names it
		inForce, canvass = book, book.Canvass()
	}
	return &ledger{book, inForce, canvass}, unread
}

// runningOffices are a [Source] that is no archive.
type runningOffices interface {
	BookSoFar(ctx context.Context, office, referendum int, earlier *record.Book) (*record.Book, error)
}

// fullerSoFar returns nil unless the office shows more than is known. It may have been restored from an old backup.
func fullerSoFar(ctx context.Context, source Source, k key, known *record.Book) *record.Book {
	offices, running := source.(runningOffices)
	if !running {
		return nil
	}
	book, err := offices.BookSoFar(remote.WithoutPatience(ctx), k.office, k.referendum, known)
	if err != nil || book.Len() == 0 || known != nil && book.Len() <= known.Len() {
		return nil
	}
	return book
}

// findPaper adds the paper ballots to each of a result's offices that has sealed or failed. They come from the
// district's book, so that all pages agree, and only if that cannot be had from the office's own.
func (r *Reader) findPaper(ctx context.Context, here key, result *Result) {
	district := key{here.referendum, result.question().District}
	l, err := r.lastLedger(ctx, district)
	if l == nil && result.Seal != nil && here != district {
		l, _ = r.lastLedger(ctx, here) // the result says that it is unread either way
	}
	if l == nil {
		empty := record.NewBook(r.m, here.office, here.referendum)
		l = &ledger{empty, empty, empty.Canvass()}
	}
	if l.RestsOnTexts() {
		var unread error
		l, unread = r.besideTexts(ctx, district, *l)
		err = cmp.Or(err, unread)
	}
	result.canvass = l.Canvass
	if c := result.Office.Count; c != nil && c.NotServed != nil {
		*c.NotServed, c.Voided = l.Unserved(r.m, result.Seal.Seal)
	}
	expected := result.Seal != nil && result.Seal.ExpectsPaper(r.m)
	if !record.TakesReturns(r.m) || err == nil && !expected && l.whole.Len() == 0 {
		return
	}
	result.Returns = l.returns(r.m, here.office, result.Seal)
	if err != nil {
		result.Returns.Unread, result.Returns.Unreturned = true, nil
	}
	for _, a := range append(pointers(result.Beneath), &result.Office) {
		office, _ := r.m.OfficeIndex(a.ID)
		if sum := l.Sums[office]; sum.Settled > 0 && (a.Count != nil || a.declared || a.lost || result.Failure != nil) {
			a.addPaper(sum)
		} else if sum.Settled > 0 && a == &result.Office && result.inParent != nil {
			a.addPaper(sum)
			a.Total = a.Total.plus(result.inParent.Counts)
		}
	}
}

// lastLedger gives each office a wait of its own. With an error, it returns any that is known from before.
func (r *Reader) lastLedger(ctx context.Context, k key) (*ledger, error) {
	ctx, cancel := context.WithTimeout(ctx, r.ledgerWait)
	defer cancel()
	l, err := r.ledgers.get(ctx, k)
	return cmp.Or(l, r.ledgers.last(k)), err
}

func (a *Area) addPaper(sum record.PaperSum) {
	a.Paper = &Paper{sum.Towns, sum.Settled, sum.Registered, sum.Received, sum.Unregistered, sum.Unopened, PaperCount(sum.PaperCount)}
	a.Total = &Total{sum.Options, sum.Turnout()}
	if a.Count != nil && !a.lost {
		a.Total = a.Total.plus(a.Count.Options)
	}
}

func (t *Total) plus(online []uint64) *Total {
	return &Total{record.PaperCount{Options: t.Options}.Plus(record.PaperCount{Options: online}).Options, t.Ballots + record.Tally{Counts: online}.Ballots()}
}

// Shown returns the figures that people are shown of an area, or nil if it has none. Beneath a failure, only paper is in them.
func (a Area) Shown() *Total {
	switch {
	case a.Total != nil || a.Count == nil:
		return a.Total
	case a.lost:
		return &Total{Options: make([]uint64, len(a.Count.Options))}
	}
	return &Total{a.Count.Options, a.Count.Ballots}
}

// unreturned lists the towns to wait for. Without the office's seal, which may be nil, that is each one with voters and no return that counts.
func (l *ledger) unreturned(m *federation.Manifest, office int, seal *record.SignedSeal) []Town {
	owing := map[record.Town]bool{}
	if seal != nil && !l.Certified {
		for _, town := range l.inForce.Owing(seal.Seal) {
			owing[town] = true
		}
	}
	towns := []Town{}
	for _, town := range l.inForce.Unsettled(office) {
		unknown := town.Electorate(m, l.inForce.Referendum) > 0
		if seal != nil {
			_, unknown = seal.GapOver(m, town.Office)
		}
		if owing[town] || unknown || l.inForce.Revision(town) > 0 {
			towns = append(towns, newTown(m, town))
		}
	}
	return towns
}

func (l *ledger) returns(m *federation.Manifest, office int, seal *record.SignedSeal) *Returns {
	all := &Returns{Unreturned: l.unreturned(m, office, seal), List: []Return{}}
	if c := l.whole.LastCertificate(); l.Certified {
		hash := c.Hash()
		all.Certificate = &Certificate{hex.EncodeToString(hash[:]), c.Reason}
	}
	notable := func(r *record.Return) bool { return r.Reason != "" || r.Count == nil || r.Guests != nil }
	// Further up, the table of offices has the sums, and a page would have thousands of towns.
	overTowns := !slices.ContainsFunc(m.Offices[office].Children, func(child int) bool { return !m.Offices[child].Municipal() })
	for _, town := range l.inForce.Towns(office) {
		settled, inForce, made := l.inForce.Settled(town), l.inForce.Returns(town), l.whole.Returns(town)
		all.Later += len(made) - len(inForce)
		if !overTowns && len(made) == len(inForce) && !slices.ContainsFunc(made, notable) {
			all.Abridged = all.Abridged || len(made) > 0
			continue
		}
		for _, r := range made {
			shown := newReturn(m, r, r == settled)
			shown.Later = !slices.Contains(inForce, r)
			all.List = append(all.List, shown)
		}
	}
	return all
}

func newTown(m *federation.Manifest, town record.Town) Town { return Town{town.ID(m), town.Name(m)} }

func newReturn(m *federation.Manifest, r *record.Return, counts bool) Return {
	shown := Return{
		Town: newTown(m, r.Town), Revision: r.Revision, Counts: counts, HandedTo: m.Offices[r.HandedTo].ID,
		Registered: r.Registered, Received: r.Received, Count: (*PaperCount)(r.Count), Reason: r.Reason, uncounted: r.Uncounted(),
	}
	if r.Host != nil {
		shown.CountedWith = new(newTown(m, *r.Host))
	}
	for _, guest := range r.Guests {
		shown.Includes = append(shown.Includes, newTown(m, guest.Town))
	}
	return shown
}

// Provisional reports whether paper ballots may have a part in the result, and it is not known to be certified.
func (r *Result) Provisional() bool { return r.Returns != nil && !r.Certified() }

// AwaitsCertificate reports whether the result is a district's count that officials have yet to certify, with or without paper.
func (r *Result) AwaitsCertificate() bool {
	return r.Seal != nil && r.Seal.Office == r.question().District && !r.final() && !r.m.IsTest(r.referendum) && !r.Seal.WithdrawnEverywhere(r.m)
}

// final reports whether no town's return can change the result. One can come although nobody was registered for paper.
func (r *Result) final() bool { return !record.TakesReturns(r.m) || r.Certified() }

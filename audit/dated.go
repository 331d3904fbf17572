package audit

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"referendum/api"
	"referendum/api/remote"
	"referendum/record"
)

// A recount of paper ballots or a new certificate can follow any other, so no archive can show that it
// has the last. An audit of one therefore says as of which filing it holds, and asks the district if it may.

// askFor is how long a district has to answer. Many are stopped by the time that their archive is read.
const askFor = 5 * time.Second

// An AsOf says up to where an archive has the returns and certificates of one referendum.
type AsOf struct {
	Referendum   string `json:"referendum"`
	Office       string `json:"office"`
	Filings      int    `json:"filings"`      // returns, waivers and certificates
	Certificates int    `json:"certificates"` // among them
	// Latest says that a majority of the office's replicas have just shown that nothing came later.
	Latest bool `json:"latest"`
}

func (a AsOf) String() string {
	asOf := fmt.Sprintf("The result of %s is as of filing %d at %s", a.Referendum, a.Filings, a.Office)
	if a.Certificates > 0 {
		asOf += fmt.Sprintf(", with certificate %d", a.Certificates)
	}
	if a.Latest {
		return asOf + ". That office has nothing later."
	}
	return asOf + ". It has NOT been compared with that office, which may have a later recount or certificate."
}

// CompareBook asks the office of a book whether it has come further. It takes any replica's word for a longer
// book, since a majority has signed its total. To be known as the latest, a book needs a majority who know that their office has no later one.
func CompareBook(ctx context.Context, offices *remote.Client, book *record.Book) (outdated, latest bool) {
	ctx, cancel := context.WithTimeout(ctx, askFor)
	defer cancel()
	var longer atomic.Bool
	var same atomic.Int32
	offices.ReadEach(ctx, book.Office, func(r api.Reader) error {
		total, err := r.PaperTotal(book.Referendum)
		isLatest := err == nil
		if !isLatest { // as after a restore, while its keepers are off
			total, err = r.PaperSoFar(book.Referendum)
		}
		switch {
		case err != nil:
		case total != nil && total.Size > book.Len():
			longer.Store(true)
		case isLatest && (total == nil && book.Len() == 0 || total != nil && book.CheckTotal(total) == nil):
			same.Add(1)
		}
		return err
	})
	return longer.Load(), !longer.Load() && int(same.Load()) >= offices.Manifest().Offices[book.Office].Majority()
}

// date says of each book on which the result of an archive rests how far it goes.
func (a auditor) date(ctx context.Context, books map[place]*record.Book) {
	if _, archived := a.source.(*Archive); !archived {
		return
	}
	dated := map[int]*AsOf{}
	var asking sync.WaitGroup
	for at := range books {
		if !a.isTop(at) || a.seals[at].seal == nil || a.manifest.Referenda[at.referendum].IsTest() {
			continue
		}
		book := cmp.Or(books[place{a.manifest.Referenda[at.referendum].District, at.referendum}], books[at])
		asOf := &AsOf{Referendum: a.manifest.Referenda[at.referendum].ID, Office: a.manifest.Offices[book.Office].ID, Filings: book.Len()}
		for _, f := range book.Filings() {
			if f.Certificate != nil && !f.Certificate.IsWaiver() {
				asOf.Certificates++
			}
		}
		key := at.referendum*len(a.manifest.Offices) + book.Office
		if dated[key] != nil {
			continue
		}
		if dated[key] = asOf; a.options.Running != nil {
			asking.Go(func() {
				var outdated bool
				if outdated, asOf.Latest = CompareBook(ctx, a.options.Running, book); outdated {
					a.fail(place{book.Office, at.referendum}, fmt.Errorf("%w: the office has later returns or certificates than the archive, so get the archive again", api.ErrUnreachable))
				}
			})
		}
	}
	asking.Wait()
	for _, key := range slices.Sorted(maps.Keys(dated)) {
		a.report.AsOf = append(a.report.AsOf, *dated[key])
	}
}

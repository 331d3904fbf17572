package audit

import (
	"context"
	"errors"
	"os"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"

	"referendum/api"
)

// Nothing in a list of late orders says whether it is the last. A download may bring a seal or a return which rests
// on a later order, and the old list would then make an honest office look false. So before it writes anything new,
// it gives each such list a name which no recount reads. However it then ends, a list is renewed or unknown.
const earlierLateOrdersDir = "earlier-late-orders/"

// openLateOrders returns the places whose late orders in the archive may not be all. An office takes a return only after the last of them.
func (m *mirror) openLateOrders(ctx context.Context) map[place]bool {
	open := map[place]bool{}
	for _, at := range m.placesWith(api.LateOrdersDir) {
		if book, err := m.signedBook(ctx, at); err != nil || book.Len() == 0 {
			open[at] = true
		}
	}
	return open
}

// setAsideOpen comes before each new file is written, with m.writing held.
func (m *mirror) setAsideOpen() error {
	for at := range m.open {
		aside := m.pathIn(at, earlierLateOrdersDir)
		if err := errors.Join(os.RemoveAll(aside), os.Rename(m.pathIn(at, api.LateOrdersDir), aside)); err != nil {
			return err
		}
		delete(m.open, at)
	}
	return nil
}

// renewSetAside asks for the lists that are set aside at places which the download has not visited.
func (m *mirror) renewSetAside(ctx context.Context, w *walker) {
	var readers errgroup.Group
	readers.SetLimit(sealReaders)
	for _, at := range m.placesWith(earlierLateOrdersDir) {
		if !w.selected(at.office) || !slices.Contains(w.referendaOf(at.office), at.referendum) {
			readers.Go(func() error {
				w.readLateOrders(ctx, at)
				return nil
			})
		}
	}
	_ = readers.Wait() // each error is a finding
}

// keepLateOrders lets no record of a majority give way to a shorter one.
func (m *mirror) keepLateOrders(ctx context.Context, at place, agreed *api.LateRecord) {
	m.writing.Lock()
	delete(m.open, at)
	m.writing.Unlock()
	for _, dir := range []string{api.LateOrdersDir, earlierLateOrdersDir} {
		_ = m.Archive.Read(ctx, at.office, func(r api.Reader) error { // a damaged copy is replaced
			get := r.Get
			r.Get = func(name string, limit int) ([]byte, error) {
				return get(api.ReferendumName(m.manifest, at.referendum, dir+path.Base(name)), limit)
			}
			own, err := r.LateOrders(at.referendum)
			if err == nil && own.HasMajority() && len(own.Orders) > len(agreed.Orders) {
				agreed = own
			}
			return err
		})
	}
	for name, body := range agreed.Pages() {
		if m.keep(at.office, file{name, body}) != nil { // which ends the download
			return
		}
	}
	_ = os.RemoveAll(m.pathIn(at, earlierLateOrdersDir)) // no recount reads what is left
}

func (m *mirror) placesWith(dir string) (places []place) {
	for office := range m.manifest.Offices {
		for _, referendum := range m.manifest.Offices[office].Referenda {
			if _, err := os.Stat(m.pathIn(place{office, referendum}, dir)); err == nil {
				places = append(places, place{office, referendum})
			}
		}
	}
	return places
}

func (m *mirror) pathIn(at place, name string) string {
	return m.path(at.office, api.ReferendumName(m.manifest, at.referendum, name))
}

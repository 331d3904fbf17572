package audit

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"referendum/api"
)

// Nothing in a list of late orders says whether it is the last. A download that cannot renew one may still bring
// a seal or a return which rests on a later order, and the old list would then make an honest office look false.
// So it gives that list a name which no recount reads, and the late orders are unknown until it is run again.
const earlierLateOrdersDir = "earlier-late-orders"

// openLateOrders returns the places whose late orders in the archive may not be all. An office takes a return only after the last of them.
func (m *mirror) openLateOrders(ctx context.Context) (open []place) {
	for office := range m.manifest.Offices {
		for _, referendum := range m.manifest.Offices[office].Referenda {
			at := place{office, referendum}
			if _, err := os.Stat(m.pathIn(at, api.LateOrdersDir)); err != nil {
				continue
			}
			if book, err := m.Book(ctx, office, referendum, nil); err != nil || book.Len() == 0 {
				open = append(open, at)
			}
		}
	}
	return open
}

// setAsideOutrun takes the places that were open before a download.
func (m *mirror) setAsideOutrun(w *walker, open []place) error {
	for _, at := range open {
		if _, renewed := m.lateRenewed.Load(at); renewed || !m.grown || !w.selected(at.office) || !slices.Contains(w.referendaOf(at.office), at.referendum) {
			continue
		}
		aside := m.pathIn(at, earlierLateOrdersDir)
		if err := errors.Join(os.RemoveAll(aside), os.Rename(m.pathIn(at, api.LateOrdersDir), aside)); err != nil {
			return fmt.Errorf("writing the archive: %w", err)
		}
	}
	return nil
}

func (m *mirror) pathIn(at place, name string) string {
	return m.path(at.office, api.ReferendumName(m.manifest, at.referendum, name))
}

package vault

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"referendum/api"
	"referendum/api/remote"
	"referendum/audit"
	"referendum/federation"
	"referendum/internal/node/boards"
	"referendum/internal/node/disklog"
	"referendum/internal/node/keeper"
	"referendum/internal/node/municipal/notices"
	"referendum/internal/node/replica"
	"referendum/internal/node/returns"
	"referendum/record"
	"referendum/sig"
)

// CheckCurrent returns an error if an archive that has passed [CheckFinal] lacks what has come since it was made.
// No archive can show that of itself. So it is held against each replica among the copies, which
// will never serve its log again, and against each district that still runs.
func CheckCurrent(ctx context.Context, archive *audit.Archive, offices *remote.Client, copies []Copy, abandoned []int) error {
	held, err := readHoldings(ctx, archive, copies[0].server.Office, abandoned)
	if err != nil {
		return err
	}
	if err := held.checkReplicas(ctx, copies); err != nil {
		return err
	}
	return held.checkDistricts(ctx, offices)
}

func (h holdings) checkReplicas(ctx context.Context, copies []Copy) error {
	m := h.Manifest()
	for _, c := range copies {
		if c.data == "" {
			continue
		}
		lacking, seen := "", map[sig.PublicKey]federation.Lanes{}
		if err := replica.ReadSaved(disklog.Dir(c.data), m, c.server, func(saved []byte) { lacking = cmp.Or(h.lacks(saved, seen), lacking) }); err != nil {
			return fmt.Errorf("comparing the archive with %s: %w", c.data, err)
		}
		if lacking != "" {
			return fmt.Errorf("the archive lacks %s, which is in %s: start the office's replicas, and get the archive again", lacking, c.data)
		}
		if err := h.checkKept(ctx, c); err != nil {
			return err
		}
	}
	return nil
}

// holdings are what an archive has of all that follows the seals, in the referenda that need an office.
type holdings struct {
	*audit.Archive
	office int

	districts map[int]*record.Book // by referendum
	own       map[int]*record.Book // only of those in which it has the office's seal
	board     *federation.Board    // of those who sign for the office
	notices   map[sig.PublicKey]federation.Lanes
}

func readHoldings(ctx context.Context, archive *audit.Archive, office int, abandoned []int) (h holdings, err error) {
	m := archive.Manifest()
	h = holdings{archive, office, map[int]*record.Book{}, map[int]*record.Book{}, nil, map[sig.PublicKey]federation.Lanes{}}
	if h.board, err = archive.Board(ctx, m.OrderSigners(office)); err != nil {
		return h, err
	}
	for _, referendum := range concerning(m, office) {
		if slices.Contains(abandoned, referendum) {
			continue
		}
		if h.districts[referendum], err = archive.Book(ctx, m.Referenda[referendum].District, referendum, nil); err != nil {
			return h, err
		}
		if book := h.districts[referendum]; book.LastCertificate() != nil && book.Filings()[book.Len()-1].Return != nil {
			return h, fmt.Errorf("a return of %s has come since the archive's last certificate: once the officials of %s have run `referendum certify` again, get the archive again",
				m.Referenda[referendum].ID, m.Offices[book.Office].ID)
		}
		if err := h.checkDelivered(ctx, referendum); err != nil {
			return h, err
		}
	}
	// What cannot be read here counts as lacking.
	return h, archive.Read(ctx, office, func(r api.Reader) error {
		for lane, referendum := range m.Offices[office].Referenda {
			list, _ := r.KeptOut(referendum)
			for _, notice := range list {
				h.notices[notice.Credential] |= federation.Lane(lane)
			}
			if _, err := r.Seal(referendum); err == nil && h.districts[referendum] != nil {
				book, _ := archive.Book(ctx, office, referendum, nil)
				h.own[referendum] = cmp.Or(book, record.NewBook(m, office, referendum))
			}
		}
		return nil
	})
}

// checkDelivered refuses while any return has yet to reach the district. It could never count without the offices on its way, or without their keepers.
func (h holdings) checkDelivered(ctx context.Context, referendum int) error {
	m, district := h.Manifest(), h.districts[referendum]
	for office := range m.Offices {
		if !m.Offices[office].Holds(referendum) {
			continue
		}
		book, err := h.Book(ctx, office, referendum, nil)
		if err != nil { // an archive owes only the district's
			continue
		}
		for _, f := range book.Filings() {
			if _, arrived := district.Find(f); !arrived && f.Return != nil {
				return fmt.Errorf("return number %d of %s in %s has not reached %s: keep both offices running until it has, and get the archive again",
					f.Return.Revision, f.Return.Town.ID(m), m.Referenda[referendum].ID, m.Offices[district.Office].ID)
			}
		}
	}
	return nil
}

// lacks names something in an entry or effect of the office's log that the archive does not have.
// seen has the lanes of the notices in that log so far.
func (h holdings) lacks(saved []byte, seen map[sig.PublicKey]federation.Lanes) string {
	m := h.Manifest()
	for _, f := range returns.FilingsIn(m, h.office, saved) {
		_, referendum := f.Address()
		if h.own[referendum] == nil {
			continue
		}
		_, here := h.own[referendum].Find(f)
		switch _, above := h.districts[referendum].Find(f); {
		case here || above:
		case f.Return != nil:
			return fmt.Sprintf("return number %d of %s in %s", f.Return.Revision, f.Return.Town.ID(m), m.Referenda[referendum].ID)
		default:
			return "a certificate of " + m.Referenda[referendum].ID
		}
	}
	if board, found := boards.In(m, saved, nil); found && board.Office == h.board.Office && board.Supersedes(h.board) {
		return "the replacement of an official"
	}
	for _, notice := range notices.In(saved) {
		// It was logged for at least one of its new lanes. In the others its voter may have voted.
		news := notice.Lanes &^ seen[notice.Credential]
		seen[notice.Credential] |= news
		mayBeAbandoned := slices.ContainsFunc(m.Offices[h.office].ReferendaOf(news), h.isAbandoned)
		if news != 0 && news&h.notices[notice.Credential] == 0 && !mayBeAbandoned {
			return "the notice of a voter who was kept out"
		}
	}
	return ""
}

// checkKept looks for later notices in the copies that a replica keeps, since no town is rebuilt or ready without its keepers.
// That matters only where officials do not wait for a town's last notice. It sees only each entry's size, so now
// and then it asks for a new archive needlessly. If the archive does not note its reach, the whole copy is searched.
func (h holdings) checkKept(ctx context.Context, c Copy) error {
	m := h.Manifest()
	for _, town := range m.KeptBy(c.server) {
		if slices.ContainsFunc(m.Offices[town].Questions(), h.isAbandoned) || len(mayGetNotices(ctx, h.Archive, town, nil)) == 0 {
			continue
		}
		sizes, err := keeper.SizesAfter(disklog.Dir(c.data), m, c.server, town, h.NoticesUpTo(town))
		if err != nil {
			return fmt.Errorf("comparing the archive with %s: %w", c.data, err)
		}
		if slices.ContainsFunc(sizes, notices.MayBeOfSize) {
			return fmt.Errorf("the archive may lack the notice of a voter who was kept out at %s, whose log is kept in %s: "+
				"take a later archive from that town, or get the archive again while it and its keepers run", m.Offices[town].ID, c.data)
		}
	}
	return nil
}

func (h holdings) isAbandoned(referendum int) bool { return h.districts[referendum] == nil }

func (h holdings) checkDistricts(ctx context.Context, offices *remote.Client) error {
	var asking errgroup.Group
	for referendum, book := range h.districts {
		asking.Go(func() error {
			if outdated, _ := audit.CompareBook(ctx, offices, book); outdated {
				m := h.Manifest()
				return fmt.Errorf("%s has returns or a certificate of %s that the archive lacks: get the archive again", m.Offices[book.Office].ID, m.Referenda[referendum].ID)
			}
			return nil
		})
	}
	return asking.Wait()
}

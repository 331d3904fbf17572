package record

import (
	"cmp"
	"slices"

	"referendum/federation"
)

// A PaperSum adds up the settled returns of the towns at or beneath an office. No sum can overflow,
// since each return is bounded by a roll.
type PaperSum struct {
	Towns, Settled int
	Unsettled      uint64 // the electorate of the other towns

	Registered, Received, Unregistered, Unopened uint64
	// Accounted is Registered, but has only those whose ballots came while another town in their box has no return.
	Accounted uint64
	// PaperCount has a guest's ballots where they were counted, and Received where they were cast.
	PaperCount

	bound paperBound
}

// Turnout returns the ballots that were counted, or left unopened.
func (s PaperSum) Turnout() uint64 { return s.Ballots() + s.Unopened }

func (s *PaperSum) add(t PaperSum) {
	s.Towns, s.Settled, s.Unsettled = s.Towns+t.Towns, s.Settled+t.Settled, s.Unsettled+t.Unsettled
	s.Registered, s.Received, s.Accounted = s.Registered+t.Registered, s.Received+t.Received, s.Accounted+t.Accounted
	s.Unregistered, s.Unopened = s.Unregistered+t.Unregistered, s.Unopened+t.Unopened
	s.bound = s.bound.plus(t.bound)
	s.PaperCount.add(t.PaperCount)
}

func newPaperSum(m *federation.Manifest, referendum int) PaperSum {
	return PaperSum{PaperCount: PaperCount{Options: NewTally(m, referendum).Counts}}
}

// Settled returns a town's standing return if it counts, and otherwise nil. A host and its guests count only
// together, while each names the other and the same ballots. So no ballot is in two counts. A town
// outside the book's office is taken at its partner's word, until an office above has both.
func (b *Book) Settled(town Town) *Return {
	r := b.Standing(town)
	if r == nil {
		return nil
	}
	host := r
	if r.Host != nil && b.m.Covers(b.Office, r.Host.Office) {
		if host = b.Standing(*r.Host); host == nil || !slices.Contains(host.Guests, Guest{town, r.Uncounted()}) {
			return nil
		}
	}
	for _, guest := range host.Guests {
		own := b.Standing(guest.Town)
		agrees := own != nil && own.Host != nil && *own.Host == host.Town && own.Uncounted() == guest.Ballots
		if !agrees && b.m.Covers(b.Office, guest.Town.Office) {
			return nil
		}
	}
	return r
}

// SumOf returns a town's part of the sums.
func (b *Book) SumOf(town Town) PaperSum {
	s, r := newPaperSum(b.m, b.Referendum), b.Settled(town)
	if s.Towns = 1; r == nil {
		s.Unsettled = town.Electorate(b.m, b.Referendum)
		return s
	}
	s.Settled, s.Registered, s.Received, s.Unregistered = 1, r.Registered, r.Received-r.ofGuests, r.Unregistered()-r.ofGuests
	if s.Contested = r.SetAside; r.Count != nil {
		s.PaperCount.add(*r.Count)
	} else if r.Host == nil {
		s.Unopened = r.Uncounted()
	}
	return s
}

// A Canvass is the sums of a book, for its office and each one beneath. It never changes. The zero Canvass decides like that of an empty book.
type Canvass struct {
	Sums map[int]PaperSum
	// Certified says that officials have ended the count, so that no return is awaited.
	Certified bool

	certificate *Certificate // by which they have, if it is known
	olderRules  bool         // see [Book.underOlderRules]
	withdrawn   []int        // the offices of the towns whose returns say that the vote was withdrawn there
}

// Canvass adds the book up.
func (b *Book) Canvass() Canvass {
	c := Canvass{Sums: map[int]PaperSum{}, olderRules: b.olderRules}
	b.sumUnder(b.Office, c.Sums)
	for _, town := range b.Towns(b.Office) {
		if r := b.Standing(town); r != nil && r.Withdrawn {
			c.withdrawn = append(c.withdrawn, town.Office)
		}
	}
	return c
}

// endedBy is [Book.ended] under the rules of one certificate.
func (b *Book) endedBy(c *Certificate) Canvass {
	ended := b.Canvass()
	ended.Certified, ended.certificate, ended.olderRules = true, c, b.olderRules || c.Version < lateOrdersVersion
	return ended
}

// ended is [Book.Canvass] for a count to which nothing more will come.
func (b *Book) ended() Canvass { return b.endedBy(cmp.Or(b.known, b.wordOnDropped())) }

// Decide returns what a certificate of the book would rest on.
func (b *Book) Decide(s *Seal) Decision { return b.ended().Decide(b.m, s) }

// underOlderRules returns the book as releases up to 0.11.0 judged it, so that what they have taken stands. They
// allowed for no order after a seal: neither for a late newcomer, nor under manifest 5 for a dropped ballot that gave way to paper.
func (b *Book) underOlderRules() *Book {
	older := *b
	older.olderRules = true
	return &older
}

func (b *Book) sumUnder(office int, sums map[int]PaperSum) PaperSum {
	sum := newPaperSum(b.m, b.Referendum)
	for _, child := range b.m.Offices[office].Children {
		sum.add(b.sumUnder(child, sums))
	}
	if b.m.Offices[office].Municipal() {
		for _, town := range b.Towns(office) {
			sum.add(b.SumOf(town))
		}
		sum.bound = b.boundOf(office)
		if sum.Accounted = sum.Registered; sum.Settled < sum.Towns {
			sum.Accounted = sum.Received - sum.Unregistered
		}
	}
	sums[office] = sum
	return sum
}

// HasPaperPolls reports whether residents can still vote on paper after the online close. No seal
// then says how many did, and every town owes a return.
func HasPaperPolls(m *federation.Manifest, referendum int) bool {
	return !m.Referenda[referendum].PaperCloses.IsZero()
}

// ExpectsPaper reports whether any town at or beneath the seal's office owes a return.
func (s *Seal) ExpectsPaper(m *federation.Manifest) bool {
	return s.Paper > 0 || HasPaperPolls(m, s.Referendum)
}

// A Turnout accounts for the voters of a seal's office, or of a child or an area in that seal.
type Turnout struct {
	Online Tally
	Paper  PaperSum
	// These are in neither count, and nobody is in two of them.
	Awaited   uint64 // the most paper ballots that towns have yet to return
	Missing   uint64 // the other voters of failed offices
	NotServed uint64 // with the uncounted, and all whom a wait that was cut short can have kept out
	Dropped   uint64 // the part of NotServed that has cast a ballot, which was dropped below the floor
	// ShutOut is the part of NotServed that was to vote on paper where the vote was withdrawn.
	ShutOut uint64
	// AwaitsFailed says that Awaited has the whole roll of a failed town, since no seal tells who of it is on paper.
	AwaitsFailed bool
}

// Turnout returns that of the seal's office, or of one of its slots or areas.
func (c Canvass) Turnout(m *federation.Manifest, s *Seal, office int) Turnout {
	t := Turnout{Online: s.Tally, Paper: c.Sums[office], Missing: s.MissingUnder(m, office)}
	if office != s.Office {
		slot, _ := s.area(office) // empty if it is lost
		t.Online = slot.Tally
	}
	electorate, failed := m.Electorate(office, s.Referendum), c.failedUnder(m, s, office)
	if s.lost(m, office) {
		t.Missing, failed = electorate, t.Paper
	}
	// These three are of the offices that sealed.
	registered, unsettled := t.Paper.Accounted-failed.Accounted, t.Paper.Unsettled-failed.Unsettled
	added := t.Online.Roll.Added()
	if MayHaveLateOrders(m, s.Referendum) && !c.olderRules { // a desk can give out its whole reserve after the seal
		added = max(added, less(t.Paper.bound.roll-failed.bound.roll, electorate-t.Missing))
	}
	absent := less(electorate+added, t.Missing+t.Online.Tokens+registered)

	polls := HasPaperPolls(m, s.Referendum)
	t.Awaited = c.awaited(m, s, office)
	awaitedAbsent := min(t.Awaited, unsettled+added)
	dropped, _ := c.DroppedAt(m, s, office)
	notServed := less(t.Online.NotServed, t.Online.Voided+c.gaveWay(m, s, office)) + t.Online.Uncounted + t.Online.mostKeptOut(m, office, s.Referendum) + s.mostLost(m, office)
	t.NotServed, t.Missing = min(notServed, less(absent, awaitedAbsent)), less(t.Missing, failed.Received)
	t.Dropped = min(dropped, t.NotServed)
	if s.Withdrawn > 0 {
		t.ShutOut = t.Paper.bound.shutOut - failed.bound.shutOut
		t.NotServed += t.ShutOut
	}
	fromFailed, theirElectorate := failed.bound.disputed+failed.bound.disputedReserves, failed.bound.disputed
	if polls {
		fromFailed, theirElectorate = failed.bound.open, failed.Unsettled
	}
	if !c.Certified {
		t.Awaited, t.Missing, t.AwaitsFailed = t.Awaited+fromFailed, less(t.Missing, theirElectorate), fromFailed > 0
	}
	return t
}

// failedUnder adds up the paper of the seal's gaps at or beneath an office.
func (c Canvass) failedUnder(m *federation.Manifest, s *Seal, office int) PaperSum {
	sum := newPaperSum(m, s.Referendum)
	for _, gap := range s.Gaps {
		if m.Covers(office, gap.Office) {
			sum.add(c.Sums[gap.Office])
		}
	}
	return sum
}

// Unchecked lists the returns that count, and have passed by an office whose online ballots count too.
func (b *Book) Unchecked(s *Seal) (passed []*Return) {
	for _, town := range b.Towns(b.Office) {
		if r := b.Settled(town); r != nil && r.HandedTo != town.Office && !s.lost(b.m, town.Office) {
			passed = append(passed, r)
		}
	}
	return passed
}

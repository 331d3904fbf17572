package record

import (
	"slices"

	"referendum/federation"
)

// A PaperSum adds up the settled returns of the towns at or beneath an office. No sum can overflow,
// since each return is bounded by a roll.
type PaperSum struct {
	Towns, Settled int
	Unsettled      uint64 // the electorate of the other towns

	Registered, Received, Unregistered, Unopened uint64
	// Accounted is how many of the residents on paper no return is awaited for. Nobody has checked a town's Registered while another
	// in its box has no return. Until then only those count whose ballots it has, so that it cannot hide the other town's.
	Accounted uint64
	// PaperCount has a guest's ballots where they were counted, and Received where they were cast.
	PaperCount
}

// Turnout returns the ballots that were counted, or left unopened.
func (s PaperSum) Turnout() uint64 { return s.Ballots() + s.Unopened }

func (s *PaperSum) add(t PaperSum) {
	s.Towns, s.Settled, s.Unsettled = s.Towns+t.Towns, s.Settled+t.Settled, s.Unsettled+t.Unsettled
	s.Registered, s.Received, s.Accounted = s.Registered+t.Registered, s.Received+t.Received, s.Accounted+t.Accounted
	s.Unregistered, s.Unopened = s.Unregistered+t.Unregistered, s.Unopened+t.Unopened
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
		if host = b.Standing(*r.Host); host == nil || !slices.Contains(host.Guests, Guest{town, r.Received}) {
			return nil
		}
	}
	for _, guest := range host.Guests {
		own := b.Standing(guest.Town)
		agrees := own != nil && own.Host != nil && *own.Host == host.Town && own.Received == guest.Ballots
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
	s.Settled, s.Registered, s.Received, s.Unregistered = 1, r.Registered, r.Received, r.Unregistered()
	if r.Count != nil {
		s.PaperCount.add(*r.Count)
	} else if r.Host == nil {
		s.Unopened = r.Received
	}
	return s
}

// A Canvass is the sums of a book, for its office and each one beneath. It never changes. The zero Canvass decides like that of an empty book.
type Canvass struct {
	Sums map[int]PaperSum
	// Certified says that officials have ended the count, so that no return is awaited from a failed office.
	Certified bool
}

// Canvass adds the book up.
func (b *Book) Canvass() Canvass {
	c := Canvass{Sums: map[int]PaperSum{}}
	b.sumUnder(b.Office, c.Sums)
	return c
}

func (b *Book) sumUnder(office int, sums map[int]PaperSum) PaperSum {
	sum := newPaperSum(b.m, b.Referendum)
	for _, child := range b.m.Offices[office].Children {
		sum.add(b.sumUnder(child, sums))
	}
	if b.m.Offices[office].Municipal() {
		for _, town := range TownsUnder(b.m, office, b.Referendum) {
			sum.add(b.SumOf(town))
		}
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
	absent := less(electorate+t.Online.Roll.Added(), t.Missing+t.Online.Tokens+registered)

	polls := HasPaperPolls(m, s.Referendum)
	switch {
	case unsettled == 0:
	case polls:
		t.Awaited = min(unsettled+t.Online.Roll.Added(), absent)
	default:
		t.Awaited = less(t.Online.Paper, registered)
	}
	notServed := t.Online.NotServed + t.Online.Uncounted + t.Online.mostKeptOut(m, office, s.Referendum)
	t.NotServed, t.Missing = min(notServed, less(absent, t.Awaited)), less(t.Missing, failed.Received)
	if polls && !c.Certified {
		t.Awaited, t.Missing = t.Awaited+failed.Unsettled, less(t.Missing, failed.Unsettled)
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

// Complete reports whether every town that a seal counts has made the return that it owes. Without
// paper polls the seal has all who were registered, and a town that has none of them owes no return.
func (c Canvass) Complete(m *federation.Manifest, s *Seal) bool {
	if c.Sums[s.Office].Unsettled == c.failedUnder(m, s, s.Office).Unsettled {
		return true
	}
	return !HasPaperPolls(m, s.Referendum) && c.Turnout(m, s, s.Office).Awaited == 0
}

// Unsettled returns the towns at or beneath an office that have no return which counts.
func (b *Book) Unsettled(office int) []Town {
	return slices.DeleteFunc(TownsUnder(b.m, office, b.Referendum), func(town Town) bool { return b.Settled(town) != nil })
}

// Unchecked lists the returns that count, and have passed by an office whose online ballots count too.
func (b *Book) Unchecked(s *Seal) (passed []*Return) {
	for _, town := range TownsUnder(b.m, b.Office, b.Referendum) {
		if r := b.Settled(town); r != nil && r.HandedTo != town.Office && !s.lost(b.m, town.Office) {
			passed = append(passed, r)
		}
	}
	return passed
}

// CheckDecisive makes sure that the outcome depends on ballots which were left unopened for being too
// few, and that a return below the floor is of those. Only then does their secrecy yield.
func (b *Book) CheckDecisive(r *Return, seal *Seal) error {
	earlier, canvass := b.Standing(r.Town), b.Canvass()
	canvass.Certified = true // no failed office is waited for
	switch {
	case earlier != nil && earlier.BelowFloor(b.m): // a recount shows nothing new
		return nil
	case earlier == nil || earlier.Count != nil || earlier.Host != nil || len(r.Guests) > 0:
		return cannotFile("%v: only a town's own ballots that it has returned as unopened can be counted below the floor", ErrBelowFloor)
	case !canvass.Complete(b.m, seal):
		return cannotFile("%v, and other towns have yet to make their returns", ErrBelowFloor)
	case !canvass.Decide(b.m, seal).PaperCouldChange:
		return cannotFile("%v, and they cannot change the outcome", ErrBelowFloor)
	}
	return nil
}

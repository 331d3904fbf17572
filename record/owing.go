package record

import (
	"maps"
	"slices"

	"referendum/federation"
)

// A paperBound limits the ballots that some towns can still return.
type paperBound struct {
	roll uint64 // the electorates and reserves of their boxes
	open uint64 // the same, of the towns without a return that counts. It is 0 only if there is no such town
	// vouched is how many of the residents on paper belong to towns whose returns count. It
	// rests on offices' logs alone, so no figure that a town has typed can hide another's ballots.
	vouched uint64
	shutOut uint64 // those on paper in towns that have returned the vote as withdrawn
	// disputed is the electorate of the towns that have returns of which none counts. No certificate
	// can go without those, even if their offices have failed. disputedReserves is of their boxes.
	disputed, disputedReserves uint64
}

func (p paperBound) plus(q paperBound) paperBound {
	return paperBound{
		p.roll + q.roll, p.open + q.open, p.vouched + q.vouched, p.shutOut + q.shutOut, p.disputed + q.disputed, p.disputedReserves + q.disputedReserves,
	}
}

// boundOf returns that of one box.
func (b *Book) boundOf(office int) (p paperBound) {
	var checked, cast, logged uint64
	var withdrawn bool
	reserve := b.m.Offices[office].Reserve
	for _, town := range PossibleTowns(b.m, office, b.Referendum) {
		electorate, r := town.Electorate(b.m, b.Referendum), b.Settled(town)
		if p.roll = max(p.roll, reserve) + electorate; r == nil {
			p.open = max(p.open, reserve) + electorate
			if len(b.returns[town]) > 0 {
				p.disputed, p.disputedReserves = p.disputed+electorate, reserve
			}
			continue
		}
		var registered uint64 // as the town's own office last took it
		for _, made := range b.returns[town] {
			if made.HandedTo == office {
				registered = made.Registered
			}
		}
		checked, cast, logged = checked+registered, cast+min(registered, r.Received), max(logged, r.Logged)
		withdrawn = withdrawn || r.Withdrawn
	}
	if withdrawn {
		p.shutOut = max(checked, logged)
	}
	// An office may be able to check the towns of a shared box only together.
	if p.vouched = cast; p.open == 0 {
		p.vouched = max(checked, logged)
	}
	return p
}

// A stretchOfSeal is some boxes that a seal does not tell apart.
type stretchOfSeal struct {
	paperBound
	boxes         []int
	paper, tokens uint64 // of the slots and areas among them, which are stretches of their own
}

// eachStretch gives the most ballots that are awaited from each stretch at or beneath an office. Gaps are in none.
// It returns the boxes that belong to a stretch further up.
func (c Canvass) eachStretch(m *federation.Manifest, s *Seal, office int, visit func(boxes []int, awaited uint64)) (rest stretchOfSeal) {
	if s.hasGap(office) {
		return rest
	}
	if m.Offices[office].Municipal() {
		rest.paperBound, rest.boxes = c.Sums[office].bound, []int{office}
	}
	for _, child := range m.Offices[office].Children {
		more := c.eachStretch(m, s, child, visit)
		rest = stretchOfSeal{rest.plus(more.paperBound), append(rest.boxes, more.boxes...), rest.paper + more.paper, rest.tokens + more.tokens}
	}
	tally, told := s.tallyOf(office)
	if !told {
		return rest
	}
	switch {
	case rest.open == 0:
	case HasPaperPolls(m, s.Referendum): // a desk can give out its whole reserve after the seal
		visit(rest.boxes, min(rest.open, less(rest.roll+rest.tokens, tally.Tokens+rest.vouched)))
	default:
		visit(rest.boxes, less(tally.Paper, rest.paper+rest.vouched))
	}
	return stretchOfSeal{paper: tally.Paper, tokens: tally.Tokens}
}

// tallyOf returns that of the seal's office, or of one of its sealed children or areas.
func (s *Seal) tallyOf(office int) (Tally, bool) {
	if office == s.Office {
		return s.Tally, true
	}
	slot, found := s.area(office)
	return slot.Tally, found && !slot.Failed
}

// RegisterOf returns what a seal tells of a municipal office's log, if it has that office's own tally.
func (s *Seal) RegisterOf(m *federation.Manifest, office int) (Register, bool) {
	tally, told := s.tallyOf(office)
	return Register{Paper: tally.Paper, Tokens: tally.Tokens, Withdrawn: office == s.Office && s.Withdrawn > 0, Unfinished: HasPaperPolls(m, s.Referendum)}, told
}

// awaited returns the most paper ballots that can still come from the offices which have sealed, at or beneath one.
func (c Canvass) awaited(m *federation.Manifest, s *Seal, office int) (sum uint64) {
	if !c.Certified && !s.lost(m, office) {
		c.eachStretch(m, s, office, func(_ []int, awaited uint64) { sum += awaited })
	}
	return sum
}

// AwaitedOfElectorate is the most paper ballots that can still come from the offices which a seal counts, if no resident was added
// to their rolls. [Turnout.Awaited] also allows for every spare letter, since no seal tells how many were given out after it.
func (c Canvass) AwaitedOfElectorate(m *federation.Manifest, s *Seal) uint64 {
	c.Sums = maps.Clone(c.Sums)
	for office, sum := range c.Sums {
		sum.bound.roll, sum.bound.open = m.Electorate(office, s.Referendum), sum.Unsettled
		c.Sums[office] = sum
	}
	return c.awaited(m, s, s.Office)
}

// owing returns the boxes in which each town without a return that counts owes one.
func (c Canvass) owing(m *federation.Manifest, s *Seal) (all []int) {
	c.eachStretch(m, s, s.Office, func(boxes []int, awaited uint64) {
		if awaited > 0 || HasPaperPolls(m, s.Referendum) {
			all = append(all, boxes...)
		}
	})
	return all
}

// Complete reports whether every town that a seal counts has made the return that it owes. Without
// paper polls the seal has all who were registered, and a town that has none of them owes no return.
func (c Canvass) Complete(m *federation.Manifest, s *Seal) bool {
	return c.Certified || len(c.owing(m, s)) == 0
}

// Owing returns the towns that a seal counts, and that may have paper ballots which the book lacks.
func (b *Book) Owing(s *Seal) (towns []Town) {
	for _, box := range b.Canvass().owing(b.m, s) {
		towns = append(towns, b.Unsettled(box)...)
	}
	return towns
}

// Unsettled returns the towns at or beneath an office that have no return which counts.
func (b *Book) Unsettled(office int) []Town {
	return slices.DeleteFunc(PossibleTowns(b.m, office, b.Referendum), func(town Town) bool { return b.Settled(town) != nil })
}

// unexcused returns the towns of [Book.Owing] that a certificate cannot go without. The others must pass [Book.CheckExcused], since only
// their offices' logs tell whether a first voter came while the paper polls were open, and a seal does not say where the vote was withdrawn.
func (b *Book) unexcused(s *Seal) []Town {
	owing := slices.DeleteFunc(b.Owing(s), func(town Town) bool {
		sealed, _ := s.RegisterOf(b.m, town.Office)
		return HasPaperPolls(b.m, b.Referendum) && b.CheckExcused(town, sealed) == nil
	})
	var electorate uint64
	for _, town := range slices.CompactFunc(slices.Clone(owing), func(t, u Town) bool { return t.Office == u.Office }) {
		electorate += b.m.Electorate(town.Office, b.Referendum)
	}
	if withdrawn := s.withdrawnAndSealed(b.m); withdrawn > 0 && electorate <= withdrawn {
		return nil
	}
	return owing
}

// CheckExcused makes sure that a town without a return has no ballots to count, by the log of its office.
func (b *Book) CheckExcused(town Town, log Register) error {
	switch {
	case log.Withdrawn:
		return nil
	case HasPaperPolls(b.m, b.Referendum) && town.Electorate(b.m, b.Referendum) > 0:
		return cannotFile("%s has yet to make its return, if only of no ballots", town.ID(b.m))
	}
	left := log.Paper
	for _, other := range PossibleTowns(b.m, town.Office, b.Referendum) {
		left = less(left, b.SumOf(other).Registered)
	}
	if left > 0 {
		return cannotFile("%s has made no return, and its office has %d residents registered for paper who are in none", town.ID(b.m), left)
	}
	return nil
}

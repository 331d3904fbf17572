package record

// A book only grows, so a filing is held for good to the rules of its version. No office takes one of version 1 any longer.
// These are the rules in which that version differs.

func (b *Book) checkSubtractionV1(r *Return) error {
	guestsOf := func(r *Return) pile {
		p := pileOf(r)
		delete(p, r.Town)
		return p
	}
	for _, earlier := range b.returns[r.Town] {
		if r.Count == nil || earlier.Count == nil || earlier.Count.Ballots() == 0 || earlier.Count.Ballots() == r.Count.Ballots() {
			continue
		}
		if now, before := guestsOf(r), guestsOf(earlier); tooFew(b.m, now.without(before)) || tooFew(b.m, before.without(now)) {
			return showsNeighbour(b.m, earlier)
		}
	}
	return nil
}

func (b *Book) checkCompleteV1(s *Seal) error {
	c := b.Canvass()
	all, failed := c.Sums[s.Office], c.failedUnder(b.m, s, s.Office)
	if all.Unsettled == failed.Unsettled || !HasPaperPolls(b.m, s.Referendum) && s.Paper <= all.Accounted-failed.Accounted {
		return nil
	}
	return cannotFile("paper ballots have yet to be returned")
}

func (b *Book) checkDecisiveV1(r *Return, seal *Seal) error {
	switch earlier := b.Standing(r.Town); {
	case earlier != nil && earlier.BelowFloor(b.m):
		return nil
	case !opens(r, earlier):
		return errNotUnopened
	case !b.endedBy(&Certificate{Version: 1}).Decide(b.m, seal).PaperCouldChange:
		return errNotDecisive
	}
	return b.checkCompleteV1(seal)
}

package record

import (
	"cmp"
	"maps"
	"slices"
)

// CheckDecisive makes sure that a return below the floor is of ballots which were left unopened or counted
// before, and that the outcome can depend on those very ballots. Only then does their secrecy yield.
func (b *Book) CheckDecisive(r *Return, seal *Seal) error {
	if r.Version1 {
		return b.checkDecisiveV1(r, seal)
	}
	earlier := b.Standing(r.Town)
	switch {
	case slices.ContainsFunc(b.returns[r.Town], func(shown *Return) bool { return shown.BelowFloor(b.m) && r.Recounts(shown) }):
		return nil // a recount shows nothing new
	case opens(r, earlier) || b.recountsMixed(r, earlier):
	case !earlier.isUnopened() || b.supposing(r).Settled(r.Town) == nil:
		return errNotUnopened
	}
	if err := CheckFirstJointCount(b.m, r, b.AllReturns()); err != nil {
		return err
	}
	if err := b.checkAllIn(seal); err != nil && b.supposing(r).checkAllIn(seal) != nil { // a guest's recount may await this one
		return cannotFile("%v, and %v", ErrBelowFloor, err)
	}
	if !opens(r, earlier) { // the ballots are mixed, so they matter together or not at all
		earlier = &Return{Figures: Figures{Town: r.Town, Revision: r.Revision, Received: r.Count.Ballots(), SetAside: r.Count.Contested}}
		earlier.ofGuests = less(earlier.Received, r.Received)
		for _, guest := range r.Guests { // which keeps its contested envelopes
			if own := b.Standing(guest.Town); own != nil {
				kept := own.Figures
				kept.Host, kept.SetAside, kept.Count = nil, 0, &PaperCount{Contested: own.SetAside}
				b = b.supposing(&Return{Figures: kept})
			}
		}
		b = b.supposing(earlier)
	}
	if !b.bundles(seal, false).decides(r.Town, min(r.Count.Opened(), earlier.Uncounted())) {
		return errNotDecisive
	}
	return nil
}

// recountsMixed reports whether a count is of the same towns as the standing one, or as an earlier one whose ballots were then returned as unopened.
func (b *Book) recountsMixed(r, standing *Return) bool {
	return r.Recounts(standing) || standing.isUnopened() && slices.ContainsFunc(b.returns[r.Town], r.Recounts)
}

// supposing returns the book as it would be if a return stood. Nothing may be added to it.
func (b *Book) supposing(r *Return) *Book {
	supposed := *b
	supposed.returns = maps.Clone(b.returns)
	supposed.returns[r.Town] = []*Return{r}
	return &supposed
}

// AsCounted returns the book without those recounts of a host's guests that its standing count does not have yet.
func (b *Book) AsCounted(count *Return) *Book {
	counted := b
	for _, guest := range count.Guests {
		for _, r := range b.returns[guest.Town] {
			if r.Host != nil && *r.Host == count.Town && r.Uncounted() == guest.Ballots {
				counted = counted.supposing(r)
			}
		}
	}
	return counted
}

// RulingMatters reports whether all returns are in, and the outcome can depend on so many of a town's contested ballots.
func (b *Book) RulingMatters(town Town, ballots uint64, seal *Seal) bool {
	ballots = min(ballots, b.SumOf(town).Contested)
	return ballots > 0 && b.checkAllIn(seal) == nil && b.bundles(seal, true).decides(town, ballots)
}

var (
	errNotUnopened = cannotFile("%v: only ballots that a town has returned as unopened can be counted below the floor, with those of the neighbours that name it", ErrBelowFloor)
	errNotDecisive = cannotFile("%v, and they cannot change the outcome as it stands. Return them as unopened", ErrBelowFloor)
)

// opens reports whether a count is of nothing but the ballots that an earlier return left unopened.
func opens(r, earlier *Return) bool { return earlier.isUnopened() && len(r.Guests) == 0 }

func (r *Return) isUnopened() bool { return r != nil && r.Count == nil && r.Host == nil }

// Recounts reports whether the figures are of the same towns as an earlier count of some ballots, which may be nil.
func (f *Figures) Recounts(earlier *Return) bool {
	return earlier != nil && earlier.Count != nil && earlier.Count.Opened() > 0 &&
		slices.EqualFunc(f.Guests, earlier.Guests, func(a, b Guest) bool { return a.Town == b.Town })
}

// A bundle is one town's unopened ballots.
type bundle struct {
	town    Town
	ballots uint64
	areas   []int // the positions in the rule of those that it lies in
}

// bundles are all that a complete count leaves open.
type bundles struct {
	poll poll
	all  []bundle
	// cases are those in which the outcome must hold. It must whatever the dropped ballots
	// said, and after a withdrawal whichever way all those left out had voted.
	cases []supposition
}

func (b *Book) bundles(seal *Seal, withContested bool) bundles {
	closed := func(s *PaperSum) uint64 {
		if withContested {
			s.Unopened, s.Contested = s.Unopened+s.Contested, 0
		}
		return s.Unopened
	}
	ended := b.ended()
	seal = ended.Knowing(b.m, seal)
	u := bundles{poll: ended.poll(b.m, seal)}
	closed(&u.poll.whole.Paper)
	for i := range u.poll.areas {
		closed(&u.poll.areas[i].Paper)
	}
	if seal.Withdrawn == 0 {
		u.cases = u.poll.waysOrNone(dropped)
	} else if cases := u.poll.ways(neverCounted); u.poll.mayHold(cases) { // or there is no outcome, whatever they hold
		u.cases = cases
	}
	for _, town := range b.Towns(b.Office) {
		one := bundle{town: town, ballots: closed(new(b.SumOf(town)))}
		if one.ballots == 0 {
			continue
		}
		for i := range u.poll.areas {
			if b.m.Covers(u.poll.rule.Areas[i].Office, town.Office) {
				one.areas = append(one.areas, i)
			}
		}
		u.all = append(u.all, one)
	}
	return u
}

// decides reports whether so many of a town's ballots can turn the outcome, by going from one side to another.
func (u bundles) decides(town Town, ballots uint64) bool {
	for i, to := range u.poll.sides {
		if slices.ContainsFunc(u.poll.sides[:i], func(from int) bool { return u.decidesBetween(from, to, town, ballots) }) {
			return true
		}
	}
	return false
}

// decidesBetween looks for a case in which so many of a town's ballots give one outcome if all are for one option, and another if all are for the other.
// It tries those in which the other bundles are for the second up to some town, and for the first from there on.
//
// If all bundles together can change the outcome, one of them does so when they change sides in turn. So some town can always count.
func (u bundles) decidesBetween(from, to int, town Town, ballots uint64) bool {
	p := u.poll
	p.areas = slices.Clone(p.areas)
	own := u.all[slices.IndexFunc(u.all, func(one bundle) bool { return one.town == town })]
	own.ballots = ballots
	turns := func() bool {
		with := p
		with.areas = slices.Clone(p.areas)
		with.favour(own, to)
		return slices.ContainsFunc(u.cases, func(x supposition) bool { return p.differ(p.decide(x.opening(from)), with.decide(x.opening(from))) })
	}
	for _, other := range u.all {
		if other.town == town {
			continue
		}
		if turns() {
			return true
		}
		p.favour(other, to)
	}
	return turns()
}

// favour supposes that a bundle was opened, and that all of it is for one option.
func (p *poll) favour(one bundle, option int) {
	count := PaperCount{Options: make([]uint64, option+1)}
	count.Options[option] = one.ballots
	open := func(s *PaperSum) { s.Unopened, s.PaperCount = s.Unopened-one.ballots, s.Plus(count) }
	open(&p.whole.Paper)
	for _, i := range one.areas {
		open(&p.areas[i].Paper)
	}
}

// MustCount is [Book.NextToCount] once nothing else keeps a district from its outcome.
// The book of a tie-break cannot tell whether that outcome is needed, so it demands no count; see [TieBreakMatters].
func (b *Book) MustCount(seal *Seal) (Town, bool) {
	if b.Office != b.m.Referenda[b.Referendum].District || b.m.IsTieBreak(b.Referendum) || b.checkAllIn(seal) != nil {
		return Town{}, false
	}
	if _, ground := b.Decide(seal).Stated(); ground != AwaitsPaper {
		return Town{}, false
	}
	return b.NextToCount(seal)
}

// NextToCount returns the town with the most unopened ballots, of those whose count the district takes. It may make the others' needless.
func (b *Book) NextToCount(seal *Seal) (Town, bool) {
	u := b.bundles(seal, false)
	for _, one := range slices.SortedStableFunc(slices.Values(u.all), func(x, y bundle) int { return cmp.Compare(y.ballots, x.ballots) }) {
		if u.decides(one.town, one.ballots) {
			return one.town, true
		}
	}
	return Town{}, false
}

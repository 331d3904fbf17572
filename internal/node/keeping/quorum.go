package keeping

import (
	"referendum/internal/base/smallset"
	"referendum/internal/node/disklog"
)

// A Rule says which keepers are enough, for one log at one moment.
//
// A minority of each keeper office may be on old disks without knowing it, so two
// majorities of one office may share no sound keeper. A whole office and a majority
// of it always do. Every case of [Rule.IsWritten] meets every case of [Rule.IsRead]
// in a majority of as many offices as the depth says, even if each lacks the offices that are [Spare].
type Rule struct {
	Panel   Panel
	LeftOut LeftOut
	// Blank holds the keepers that have said that they lost their memory.
	Blank smallset.Set
	// Skipped holds the offices that the officials have ordered to do without. It bears only on what all replicas take part in.
	Skipped smallset.Set
	// Silent holds the keepers that have owed an answer for so long that their office could be left out.
	Silent smallset.Set
	// Late holds those that have owed an entry for as long, although they may answer.
	Late smallset.Set
	// Unsure holds the keepers that may be on old disks: no leader has found their copies current since they started.
	Unsure smallset.Set
	// AfterLoss says that the office knows that its own disks are old or empty.
	AfterLoss bool
	// ChecksKeepers says that followers do: see [Judge.ChecksKeepers].
	ChecksKeepers bool
	// Waived holds the offices whose reports they do without: see [Waiver].
	Waived smallset.Set
}

// RuleFor returns the rule for a log with the given lists.
func (p Panel) RuleFor(l Lists) Rule {
	return Rule{Panel: p, LeftOut: l.LeftOut()}
}

// IsWritten reports whether every later reading will meet a note that some keepers hold, even if one of their offices loses it.
// If it is written deep, they also share a keeper with any others who hold a note deep.
func (r Rule) IsWritten(holders smallset.Set, d Depth) bool {
	if d == Shallow && !r.hasTwoCopies(holders) { // a deep note has them by each list
		return false
	}
	return r.Panel.isWrittenBy(r.LeftOut.Last, holders, d) && r.Panel.isWrittenBy(r.LeftOut.Before, holders, d)
}

// copies is how many keeper offices hold whatever has counted. So any one may be restored, emptied or skipped.
const copies = 2

// hasTwoCopies counts no office that some reading may do without: none that is left out, and not as many as are spare.
func (r Rule) hasTwoCopies(holders smallset.Set) bool {
	for _, list := range []Absence{r.LeftOut.Last, r.LeftOut.Before} {
		listed := r.Panel.Offices() &^ list.Offices
		// An order for a silent office gives up the second copy, however many are listed.
		if Spare(listed) > 0 && listed&r.spared() == 0 && (r.Panel.MajorityOffices(holders)&listed).Len() < copies+Spare(listed) {
			return false
		}
		if r.ChecksKeepers && !r.Panel.certifiesBy(list, holders, r.Waived) {
			return false
		}
	}
	countedOn := r.Panel.Offices() &^ r.LeftOut.InEither.Offices &^ r.spared()
	return (r.Panel.MajorityOffices(holders) & countedOn).Len() >= min(copies, countedOn.Len())
}

// spared returns the offices that a list may leave out although only one copy remains: the silent or late ones that the officials
// have named, or a silent one of just two. That list needs a leader whose entries count, so they are spared before it is written.
func (r Rule) spared() smallset.Set {
	named := r.Panel.MajorityOffices(r.Silent|r.Late) & r.Skipped
	if len(r.Panel) == copies {
		return named | r.Panel.MajorityOffices(r.Silent)
	}
	return named
}

// CanWriteList reports whether some keepers could hold a new list.
func (r Rule) CanWriteList(next Absence, holders smallset.Set, d Depth) bool {
	r.LeftOut.InEither.Offices |= next.Offices
	return r.IsWritten(holders, d)
}

// shutsOutEarlierTerms reports whether the offices that lack a written claim are too few to give any entry its copies.
// By a list with offices to spare they always are, since an entry and the claim each take more than half of them.
func (r Rule) shutsOutEarlierTerms(holders smallset.Set) bool {
	var lacking smallset.Set
	for _, list := range []Absence{r.LeftOut.Last, r.LeftOut.Before} {
		if listed := r.Panel.Offices() &^ list.Offices &^ r.Skipped; Spare(listed) == 0 {
			lacking |= listed &^ r.Panel.MajorityOffices(holders)
		}
	}
	return lacking.Len() < copies
}

// isEverybody reports whether some keepers are all that still exist. Only an order says that an
// office is gone. A list does not, since an old disk cannot know that the office was taken back.
func (r Rule) isEverybody(keepers smallset.Set) bool {
	whole := r.Panel.WholeOffices(keepers)
	return whole&^r.Skipped != 0 && r.Panel.isEveryOffice(whole|r.Skipped)
}

func (p Panel) isWrittenBy(list Absence, holders smallset.Set, d Depth) bool {
	listed := p.Offices() &^ list.Offices
	majorities := p.MajorityOffices(holders) & listed
	// With one office left there is no deep reading that a note would have to meet.
	spare := Spare(listed)
	needed := min(int(d), listed.Len()) + spare
	switch {
	case listed == 0:
		// Only a lying leader writes such a list.
		return false
	case d == Deep && !outweighs(majorities, listed):
		// A lying leader could give another log to the other offices, and have each follower count its own.
		return false
	case (p.WholeOffices(holders) & listed).Len() >= needed:
		// A reading has a majority of enough of these whole offices.
		return true
	case majorities.Len() < listed.Len()-spare:
		// The offices that lack a majority here may be those that a reading has whole.
		return false
	default:
		// These have a majority of whichever offices a reading has whole. But a reading may
		// also skip the keepers that are left out, so enough majorities must do without them.
		return (p.MajorityOffices(holders&^list.Keepers) & listed).Len() >= needed
	}
}

// IsRead reports whether some keepers, between them, know of every note that was written.
func (r Rule) IsRead(heard smallset.Set, d Depth) bool {
	heard = r.withoutBlankOffices(heard)
	if !r.allowsForReturns(heard, d) {
		return false
	}
	if r.isReadWithoutSkipped(heard, d) {
		return true
	}
	return r.Panel.isReadBy(r.LeftOut.Last, heard, d) && r.Panel.isReadBy(r.LeftOut.Before, heard, d)
}

// withoutBlankOffices drops the offices that have lost most of their disks. Such a one knows nothing until it is told again.
func (r Rule) withoutBlankOffices(keepers smallset.Set) smallset.Set {
	blank := r.Panel.MajorityOffices(r.Blank)
	for office, members := range r.Panel {
		if blank.Has(office) {
			keepers &^= members
		}
	}
	return keepers
}

// allowsForReturns reports whether a reading can do without those left-out offices that it lacks.
//
// The reader's log may be old, and such an office may have been taken back since. If that can have counted
// at just one listed office, it must be heard, unless each listed office is known not to have been restored.
func (r Rule) allowsForReturns(heard smallset.Set, d Depth) bool {
	out := r.LeftOut.InBoth.Offices & r.Panel.Offices()
	listed, sure := r.Panel.Offices()&^out, heard&^r.Unsure
	unheard := out &^ r.Panel.MajorityOffices(heard)
	if d == Shallow {
		unheard &^= r.Skipped
	}
	switch {
	case unheard == 0, Spare(listed) > 0:
		// By a list with offices to spare, a return has counted as any entry does, at two that this reading hears.
		return true
	case listed.Len() < copies:
		return r.Panel.MajorityOffices(sure)&listed == listed
	case listed&^r.Panel.MajorityOffices(heard) != 0:
		// Only an office that an order skips may remember that it was taken back, and no order has given it up.
		return false
	default:
		// It took an order that gave up a listed office. The one that was left then held the list whole, so one sure keeper of each will do.
		// Without a sign of a loss this is just what a power cut looks like, and the officials answer for their order.
		return !r.AfterLoss || r.Panel.WholeOffices(^sure)&listed == 0
	}
}

// isReadWithoutSkipped reports whether some keepers know of every note, unless it relied on a skipped office. The officials answer for that.
func (r Rule) isReadWithoutSkipped(heard smallset.Set, d Depth) bool {
	last, before := r.LeftOut.Last, r.LeftOut.Before
	last.Offices, before.Offices = last.Offices|r.Skipped, before.Offices|r.Skipped
	return r.Skipped != 0 && d == Shallow && r.Panel.isReadBy(last, heard, d) && r.Panel.isReadBy(before, heard, d)
}

func (p Panel) isReadBy(list Absence, heard smallset.Set, d Depth) bool {
	listed := p.Offices() &^ list.Offices
	spare := Spare(listed)
	switch {
	case listed.Len() < int(d):
		// The only office may have been restored, and the missing replica be all that has an entry.
		return false
	case (listed &^ p.MajorityOffices(heard)).Len() > spare:
		// The offices that lack a majority here may be those that hold a note whole.
		return false
	case (p.WholeOffices(heard) & listed).Len() >= int(d)+spare:
		// The majorities meet a note in whole offices, and the whole offices meet a note in majorities.
		return true
	default:
		// Otherwise it takes all the keepers that any writer can have counted on.
		return (listed &^ p.WholeOffices(heard|list.Keepers)).Len() <= spare
	}
}

// LastWritten returns the last entry of a term that is written, or 0, given the last that each keeper holds.
func (r Rule) LastWritten(term uint64, holds []disklog.Position, d Depth) uint64 {
	last := disklog.Position{Term: term}
	for _, candidate := range holds {
		if candidate.Compare(last) <= 0 {
			continue
		}
		var holders smallset.Set
		for keeper, held := range holds {
			holders = holders.With(keeper, held.Compare(candidate) >= 0)
		}
		if r.IsWritten(holders, d) {
			last = candidate
		}
	}
	return last.Index
}

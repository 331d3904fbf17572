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
	// Waived holds the offices whose reports the followers do without: see [Waiver].
	Waived smallset.Set
	// DoubtsLists says that release 0.11.0 may have written the log's lists.
	DoubtsLists bool
}

// RestsOnSilence reports whether the lists leave too few copies, and no order is known to stand behind them.
// A note and a reading then also need as many offices as if nobody were left out.
func (r Rule) RestsOnSilence() bool {
	return r.DoubtsLists && (r.Panel.mayRestOnSilence(r.LeftOut.Last) || r.Panel.mayRestOnSilence(r.LeftOut.Before))
}

// RuleFor returns the rule for a log with the given lists.
func (p Panel) RuleFor(l Lists) Rule {
	return Rule{Panel: p, LeftOut: l.LeftOut()}
}

// IsWritten reports whether every later reading will meet a note that some keepers hold, even if one operator's keepers lose it.
// They also share a keeper with any others who hold a note, unless an order gives that one up.
func (r Rule) IsWritten(holders smallset.Set, d Depth) bool {
	return r.hasCopies(holders) && r.Panel.holdsNote(r.LeftOut, holders, d) && r.Panel.certifiesByBoth(r.LeftOut, holders, r.Waived)
}

// hasCopies reports whether enough offices hold a note. It counts none that some reading may do without: none that is left out,
// and not as many as are spare. Only an order lowers the demand, and only by the silent or late offices that it names.
func (r Rule) hasCopies(holders smallset.Set) bool {
	holding, givenUp := r.Panel.MajorityOffices(holders), r.Panel.MajorityOffices(r.Silent|r.Late)&r.Skipped
	lists := []Absence{r.LeftOut.Last, r.LeftOut.Before, r.LeftOut.InEither, {}}
	if !r.RestsOnSilence() {
		lists = lists[:3]
	}
	for _, list := range lists {
		countedOn := r.Panel.Offices() &^ list.Offices &^ givenUp
		if needed := max(r.Panel.fewestCopies(), copies+Spare(countedOn)); (holding & countedOn).Len() < min(needed, countedOn.Len()) {
			return false
		}
	}
	return true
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

func (p Panel) holdsNote(out LeftOut, holders smallset.Set, d Depth) bool {
	return p.isWrittenBy(out.Last, holders, d) && p.isWrittenBy(out.Before, holders, d)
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

// IsRead reports whether some keepers, between them, know of every note that was written, even if one operator has restored its own.
func (r Rule) IsRead(heard smallset.Set, d Depth) bool {
	heard = r.withoutBlankOffices(heard)
	if !r.allowsForReturns(heard, d) || r.RestsOnSilence() && !r.Panel.outlastsAnOperator(LeftOut{}.without(r.Skipped), heard) {
		return false
	}
	isRead := func(out LeftOut) bool {
		return r.Panel.meetsEveryNote(out, heard, d) && r.Panel.outlastsAnOperator(out, heard)
	}
	// An order has the reading do without the offices that it names. The officials answer for a note that relied on those.
	return isRead(r.LeftOut) || d == Shallow && isRead(r.LeftOut.without(r.Skipped))
}

// meetsEveryNote reports whether some keepers share an office with all who can have written a note, with or without an order.
func (p Panel) meetsEveryNote(out LeftOut, heard smallset.Set, d Depth) bool {
	return p.isReadBy(out.Last, heard, d) && p.isReadBy(out.Before, heard, d)
}

// outlastsAnOperator reports whether some keepers have majorities of five of six listed offices, or of all of fewer.
// They then share [Panel.fewestCopies] offices with every note that rests on no order.
func (p Panel) outlastsAnOperator(out LeftOut, heard smallset.Set) bool {
	for _, list := range []Absence{out.Last, out.Before} {
		if listed := p.Offices() &^ list.Offices; (listed &^ p.MajorityOffices(heard)).Len() > max(0, Spare(listed)-1) {
			return false
		}
	}
	return true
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

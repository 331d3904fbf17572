package keeping

import (
	"slices"

	"referendum/internal/base/smallset"
	"referendum/wire"
)

// An Absence names the keeper offices and the single keepers that an office does without.
type Absence struct {
	Offices, Keepers smallset.Set
	// ByOrder is set only where the list could otherwise be one that silence has made too short; see [Panel.mayRestOnSilence].
	ByOrder bool
}

const byOrderBit = 7 // of the byte that has the offices

func (a Absence) append(b []byte) []byte {
	return wire.AppendU32(wire.AppendU8(b, int(a.Offices.With(byOrderBit, a.ByOrder))), int(a.Keepers))
}

func readAbsence(in *wire.Reader) Absence {
	offices := smallset.Set(in.U8())
	return Absence{Offices: offices.With(byOrderBit, false), Keepers: smallset.Set(in.U32()), ByOrder: offices.Has(byOrderBit)}
}

// mayRestOnSilence reports whether a list leaves fewer than [Panel.fewestCopies] offices, and could be one that release 0.11.0
// wrote without an order. That release let silence leave out one of two keepers, or four of six.
func (p Panel) mayRestOnSilence(list Absence) bool {
	out := list.Offices.Len()
	return !list.ByOrder && out > max(0, len(p)-p.fewestCopies()) && out <= max(len(p)/2, len(p)-copies)
}

const (
	listMark = 0xff // the first byte of a list
	listSize = 6
)

// Entry returns the data of the list that records the absence. The certificate must cover the list before it.
func (a Absence) Entry(c Certificate) []byte { return c.Append(a.append([]byte{listMark})) }

func isList(data []byte) bool { return len(data) >= listSize && data[0] == listMark }

// A List is an entry in which a leader records whom the office does without. A reading needs
// more keepers than a note does, so those who are gone would otherwise hold up every later start.
//
// Each change is written twice, the second time once the first has counted. So the
// last two lists of any log include one that has counted.
type List struct {
	Index uint64
	Absence
}

// Lists are those of one log, in order.
type Lists []List

// UpTo returns the lists of the log that ends at an index.
func (l Lists) UpTo(index uint64) Lists {
	for l.Last().Index > index {
		l = l[:len(l)-1]
	}
	return slices.Clip(l)
}

// Put returns the lists after an entry has replaced those from its index on.
func (l Lists) Put(index uint64, data []byte) Lists {
	if l = l.UpTo(index - 1); isList(data) {
		return append(l, List{index, readAbsence(wire.NewReader(data[1:]))})
	}
	return l
}

// Last returns the last list, or the zero list, which leaves out nobody.
func (l Lists) Last() List {
	if len(l) == 0 {
		return List{}
	}
	return l[len(l)-1]
}

func (l Lists) lastButOne() List { return l[:max(0, len(l)-1)].Last() }

// FirstHasCounted reports whether the log shows that its first list has counted.
func (l Lists) FirstHasCounted() bool { return len(l) >= 2 }

// LeftOut says who is left out by a log's last two lists.
type LeftOut struct {
	// A quorum must be one by both lists. Before has counted, and Last may have, so any other log goes by one of them too.
	Last, Before Absence
	// InEither are not counted on, since some other log may already skip them.
	InEither Absence
	// InBoth need not be heard. The first of the two lists has counted, so no leader can count
	// on them until they have been taken back, and the other keepers then hold a note of that.
	InBoth Absence
	// HasList is false for a log that is new, or from before there were lists.
	HasList bool
}

// LeftOut returns who is left out by the last two lists.
func (l Lists) LeftOut() LeftOut {
	return leftOutBy(l.Last().Absence, l.lastButOne().Absence, len(l) > 0)
}

func leftOutBy(a, b Absence, hasList bool) LeftOut {
	return LeftOut{
		Last:     a,
		Before:   b,
		InEither: Absence{Offices: a.Offices | b.Offices, Keepers: a.Keepers | b.Keepers},
		InBoth:   Absence{Offices: a.Offices & b.Offices, Keepers: a.Keepers & b.Keepers},
		HasList:  hasList,
	}
}

// without returns who is left out if both lists also did without some offices.
func (o LeftOut) without(offices smallset.Set) LeftOut {
	last, before := o.Last, o.Before
	last.Offices, before.Offices = last.Offices|offices, before.Offices|offices
	return leftOutBy(last, before, o.HasList)
}

// Append appends the encoding.
func (o LeftOut) Append(b []byte) []byte {
	return wire.AppendBool(o.Before.append(o.Last.append(b)), o.HasList)
}

// ReadLeftOut is the inverse of [LeftOut.Append].
func ReadLeftOut(in *wire.Reader) LeftOut {
	return leftOutBy(readAbsence(in), readAbsence(in), in.Bool())
}

// Attendance is what a leader has seen of its keepers. Each set but Ordered holds keepers.
type Attendance struct {
	Answered smallset.Set // they hold a note of this term
	Current  smallset.Set // they owe no answer, and hold the last list by a note of this term
	// Present have not been silent for so long that a single keeper is left out.
	Present smallset.Set
	// PresentForOffice have not been silent for so long that an office is left out.
	PresentForOffice smallset.Set
	// Ordered holds offices: those that the officials have ordered to be left out.
	Ordered smallset.Set
	// DoubtsLists is as in [Rule].
	DoubtsLists bool
}

// A ListStep is what a leader does next about its lists.
type ListStep int

const (
	// KeepList means that no list is due.
	KeepList ListStep = iota
	// RepeatList means that the last list is to be written a second time.
	RepeatList
	// ChangeList means that a new list is due.
	ChangeList
)

// NextList returns the list that is due, if any. The last of the given lists must have counted.
func (p Panel) NextList(l Lists, seen Attendance) (Absence, ListStep) {
	last := l.Last().Absence
	if len(l) == 1 || last != l.lastButOne().Absence {
		return last, RepeatList
	}
	next := Absence{Offices: p.absentOffices(last.Offices, seen)}
	next.Keepers = p.absentKeepers(last.Keepers, next.Offices, seen)
	next.ByOrder = seen.DoubtsLists && p.mayRestOnSilence(next) && (!p.mayRestOnSilence(last) || next.Offices&^seen.Ordered == 0)
	switch {
	case next != last:
		return next, ChangeList
	case len(l) == 0 && p.isEveryOffice(p.MajorityOffices(seen.Answered)):
		// The first list is written even if it is empty, once every office is known to be there.
		return next, ChangeList
	default:
		return last, KeepList
	}
}

// absentOffices leaves out the silent offices while [Panel.fewestCopies] remain, and those that an order names while one does.
// One that is being taken back is not counted on yet, and so is none of those that remain.
func (p Panel) absentOffices(before smallset.Set, seen Attendance) smallset.Set {
	absent := before &^ p.MajorityOffices(seen.Current)
	silent := p.Offices() &^ p.MajorityOffices(seen.PresentForOffice)
	leaveOut := func(offices smallset.Set, most int) {
		for office := range p {
			if offices.Has(office) && (absent|before).With(office, true).Len() <= most {
				absent = absent.With(office, true)
			}
		}
	}
	leaveOut(silent&seen.Ordered, len(p)-1)
	leaveOut(silent, len(p)-p.fewestCopies())
	return absent
}

// absentKeepers leaves out each office's silent minority, while too few offices are whole for every reading.
// A reading needs one more for each office that is spare, and as many may fail before the next list is written.
func (p Panel) absentKeepers(before, absentOffices smallset.Set, seen Attendance) (absent smallset.Set) {
	notYetBack := before &^ seen.Current
	present := seen.Present &^ notYetBack
	listed := p.Offices() &^ absentOffices
	if whole := p.WholeOffices(present) & listed; whole.Len() >= int(Deep)+2*Spare(listed) {
		return 0
	}
	majorities := p.MajorityOffices(present)
	for office, members := range p {
		if majorities.Has(office) {
			absent |= members &^ present
		}
	}
	return absent
}

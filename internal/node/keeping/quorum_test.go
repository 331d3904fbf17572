package keeping

import (
	"math/rand/v2"
	"strings"
	"testing"

	"referendum/federation"
	"referendum/internal/base/smallset"
	"referendum/internal/node/disklog"
)

// picture reads keepers that are drawn office by office: "xxx x.." has all of one office and one of another.
func picture(text string) (p Panel, marked smallset.Set) {
	keeper := 0
	for office := range strings.FieldsSeq(text) {
		var members smallset.Set
		for _, mark := range office {
			members, marked = members.With(keeper, true), marked.With(keeper, mark == 'x')
			keeper++
		}
		p = append(p, members)
	}
	return p, marked
}

func marked(text string) smallset.Set {
	_, s := picture(text)
	return s
}

func listsOf(absences ...Absence) (l Lists) {
	for i, a := range absences {
		l = l.Put(uint64(i+1), a.Entry(Certificate{}))
	}
	return l
}

var (
	nobody      = Absence{}
	firstOffice = Absence{Offices: marked("x")}
	firstKeeper = Absence{Keepers: marked("x")}
	settled     = listsOf(nobody, nobody)
)

func TestWhichKeepersAreEnough(t *testing.T) {
	for _, c := range []struct {
		name, keepers string
		lists         Lists
		depth         Depth
		written, read bool
	}{
		{"one whole office", "xxx ... ...", settled, Shallow, false, false},
		{"one whole office and a majority", "xxx xx. ...", settled, Shallow, true, false},
		{"one whole office, deep", "xxx ... ...", settled, Deep, false, false},
		{"two whole offices", "xxx xxx ...", settled, Deep, true, false},
		{"two of four", "xxx xxx x.. x..", settled, Deep, false, false},
		{"two of four with the last", "xxx ... ... xxx", settled, Deep, true, false},
		{"two of four and a majority", "xxx xxx xx. ...", settled, Deep, true, false},
		{"one of two", "... xxx", settled, Deep, false, false},
		{"the only office", "xxx", settled, Deep, true, false},
		{"the only office that is left", "... xxx", listsOf(firstOffice, firstOffice), Deep, true, false},
		{"one of two while the other is being left out", "... xxx", listsOf(nobody, firstOffice), Deep, false, false},
		{"a list that leaves out all", "xxx", listsOf(firstOffice, firstOffice), Shallow, false, false},
		{"a majority of each", "xx. xx. xx.", settled, Deep, true, false},
		{"a majority of most", "xx. xx. x..", settled, Shallow, false, false},
		{"one whole and majorities", "xxx xx. xx.", settled, Shallow, true, true},
		{"one whole and majorities, deep", "xxx xx. xx.", settled, Deep, true, false},
		{"an office out once is not counted on", "xxx ... ...", listsOf(nobody, firstOffice), Shallow, false, false},
		{"an office out once must be heard", "... xxx xxx", listsOf(nobody, firstOffice), Shallow, true, false},
		{"an office out twice need not be", "... xxx xxx", listsOf(firstOffice, firstOffice), Deep, true, true},
		{"a keeper out once is not counted on", "xx.", listsOf(nobody, firstKeeper), Shallow, false, false},
		{"a keeper out once must be heard", ".xx", listsOf(nobody, firstKeeper), Shallow, true, false},
		{"a keeper out twice need not be", ".xx", listsOf(firstKeeper, firstKeeper), Shallow, true, true},
		{"a new log and one office", "xxx ... ...", nil, Shallow, false, false},
		{"a new log and most offices", "xxx xxx ...", nil, Shallow, true, false},
		{"a new log and the first half", "xxx ...", nil, Shallow, false, false},
		{"a new log and the last half", "... xxx", nil, Shallow, false, false},
		{"three of six", "xxx xxx xxx x.. x.. x..", settled, Shallow, false, false},
		{"four majorities of six", "xx. xx. xx. xx. ... ...", settled, Deep, true, false},
		{"two of six whole", "xxx xxx xx. xx. xx. xx.", settled, Shallow, true, false},
		{"three of six whole and two majorities", "xxx xxx xxx xx. xx. ...", settled, Shallow, true, true},
		{"three of six whole, deep", "xxx xxx xxx xx. xx. xx.", settled, Deep, true, false},
		{"four of six whole", "... ... xxx xxx xxx xxx", settled, Deep, true, false},
		{"five of six whole", "... xxx xxx xxx xxx xxx", settled, Deep, true, true},
		{"two of four without the last", "xxx xxx ... ...", settled, Shallow, false, false},
		{"three of five whole", "... ... ... xxx xxx xxx", listsOf(firstOffice, firstOffice), Deep, true, false},
		{"three of five while the sixth is being left out", "... ... ... xxx xxx xxx", listsOf(nobody, firstOffice), Shallow, false, false},
		{"four of five", "... ... xxx xxx xxx xxx", listsOf(firstOffice, firstOffice), Deep, true, false},
		{"all of five", "... xxx xxx xxx xxx xxx", listsOf(firstOffice, firstOffice), Deep, true, true},
	} {
		p, keepers := picture(c.keepers)
		rule := p.RuleFor(c.lists)
		if written, read := rule.IsWritten(keepers, c.depth), rule.IsRead(keepers, c.depth); written != c.written || read != c.read {
			t.Errorf("%s: written is %v, and read is %v", c.name, written, read)
		}
	}
}

func TestOfficeThatLostMostOfItsDisksIsNotRead(t *testing.T) {
	p, all := picture("xxx xxx")
	rule := p.RuleFor(settled)
	for blank, want := range map[string]bool{"x.. x..": true, "xx. ...": false} {
		rule.Blank = marked(blank)
		if rule.IsRead(all, Shallow) != want || rule.IsReadAtStart(all, false) != want {
			t.Errorf("with %q blank, read is %v", blank, !want)
		}
		if !rule.IsReadAtStart(all, true) {
			t.Errorf("with %q blank, a start waits although everybody has answered", blank)
		}
	}
}

func TestHowFarEntriesAreWritten(t *testing.T) {
	p, _ := picture("... ... ...")
	holds := []disklog.Position{at(2, 9), at(2, 9), at(2, 8), at(2, 5), at(2, 8), at(2, 8), at(1, 20), {}, {}}
	for depth, want := range map[Depth]uint64{Shallow: 8, Deep: 5} {
		if got := p.RuleFor(settled).LastWritten(2, holds, depth); got != want {
			t.Errorf("at depth %d, entries are written up to %d, want %d", depth, got, want)
		}
	}
}

// A writer's last two lists and a reader's have the one in common that was the last to count.
func TestEveryReadingMeetsEveryNoteInEnoughOffices(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	some := func(of int, share float64) (s smallset.Set) {
		for i := range of {
			s = s.With(i, random.Float64() < share)
		}
		return s
	}
	for offices := 1; offices <= federation.MaxKeepers; offices++ {
		p, all := picture(strings.Repeat("xxx ", offices))
		anyList := func() Absence { return Absence{Offices: some(offices, 0.2), Keepers: some(all.Len(), 0.25)} }
		met := 0
		for range 30_000 {
			shared, writers, readers := anyList(), some(all.Len(), 0.75), some(all.Len(), 0.75)
			writer := p.RuleFor(listsOf(shared, []Absence{shared, anyList()}[random.IntN(2)]))
			reader := p.RuleFor(listsOf(shared, []Absence{shared, anyList()}[random.IntN(2)]))
			d := DepthFor(random.IntN(2) == 0 || offices == 1) // one office has no deep reading
			if !writer.IsWritten(writers, d) || !reader.IsRead(readers, d) {
				continue
			}
			met++
			// Only a majority is sure to have a sound disk.
			if p.MajorityOffices(writers&readers).Len() < int(d) {
				t.Fatalf("at depth %d, %b write by %+v and %b read by %+v", d, writers, writer, readers, reader)
			}
		}
		if met < 3000 {
			t.Errorf("with %d offices, only %d pairs were tried", offices, met)
		}
	}
}

func TestDeepQuorumsShareAKeeper(t *testing.T) {
	for offices := 1; offices <= 4; offices++ {
		p, all := picture(strings.Repeat("xxx ", offices))
		for out := range p.Offices() {
			rule := p.RuleFor(listsOf(Absence{Offices: out}, Absence{Offices: out}))
			for some := range all + 1 {
				if rule.IsWritten(some, Deep) && rule.IsWritten(all&^some, Deep) {
					t.Fatalf("without the offices %b, both %b and the rest of %b hold a note", out, some, all)
				}
			}
		}
	}
}

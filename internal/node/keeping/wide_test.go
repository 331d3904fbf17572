package keeping

import (
	"strings"
	"testing"

	"referendum/internal/base/smallset"
)

// A meeting says how a writer, a reader and their common list stand at one office of three keepers.
type meeting struct{ writers, readers, leftOut smallset.Set }

// meetings has one of each kind that the rule can tell apart, with as few keepers in common as that kind allows.
// An office with less than a majority counts for nothing, so it stands here with none.
func meetings() (all []meeting) {
	type kind struct{ writers, listedWriters, readers, readersAndLeftOut int }
	fewest, order := map[kind]meeting{}, []kind{}
	for _, leftOut := range []smallset.Set{0, 0b001} {
		for _, writers := range []smallset.Set{0, 0b011, 0b110, 0b111} {
			for _, readers := range []smallset.Set{0, 0b011, 0b101, 0b110, 0b111} {
				k := kind{writers.Len(), (writers &^ leftOut).Len() / 2, readers.Len(), (readers | leftOut).Len() / 3}
				other, seen := fewest[k]
				if !seen {
					order = append(order, k)
				}
				if !seen || (writers&readers).Len() < (other.writers&other.readers).Len() {
					fewest[k] = meeting{writers, readers, leftOut}
				}
			}
		}
	}
	for _, k := range order {
		all = append(all, fewest[k])
	}
	return all
}

// eachMeeting visits every way in which the offices of a panel can stand, apart from their order.
func eachMeeting(kinds []meeting, offices int, sum meeting, visit func(meeting)) {
	if offices == 0 {
		visit(sum)
		return
	}
	for i, k := range kinds {
		eachMeeting(kinds[i:], offices-1, meeting{sum.writers<<3 | k.writers, sum.readers<<3 | k.readers, sum.leftOut<<3 | k.leftOut}, visit)
	}
}

// This is the proof in the README, by exhaustion. An office that a list leaves out counts for nothing, so a smaller panel stands for that list.
func TestEveryWideReadingMeetsEveryNote(t *testing.T) {
	for offices := 3; offices <= 6; offices++ {
		p, _ := picture(strings.Repeat("xxx ", offices))
		met := 0
		eachMeeting(meetings(), offices, meeting{}, func(m meeting) {
			list := Absence{Keepers: m.leftOut}
			rule := Rule{Panel: p, LeftOut: leftOutBy(list, list, true)}
			for _, d := range []Depth{Shallow, Deep} {
				if !rule.IsWritten(m.writers, d) || !rule.IsRead(m.readers, d) {
					continue
				}
				met++
				shared, sound := p.MajorityOffices(m.writers)&p.MajorityOffices(m.readers), p.MajorityOffices(m.writers&m.readers)
				if shared.Len() < p.fewestCopies() || sound.Len() < int(d) {
					t.Fatalf("at depth %d, %o write and %o read without %o", d, m.writers, m.readers, m.leftOut)
				}
			}
		})
		if met == 0 {
			t.Errorf("with %d offices, nothing was tried", offices)
		}
	}
}

func TestWideDeepQuorumsShareAKeeper(t *testing.T) {
	for offices := 5; offices <= 6; offices++ {
		p, all := picture(strings.Repeat("xxx ", offices))
		rule := p.RuleFor(settled)
		for some := range all + 1 {
			if rule.IsWritten(some, Deep) && rule.IsWritten(all&^some, Deep) {
				t.Fatalf("both %o and the rest of %o hold a note", some, all)
			}
		}
	}
}

// A candidate with a sure majority needs no reading, so its claim alone must leave an earlier leader too few keepers.
func TestWideClaimLeavesNoQuorumToAnEarlierTerm(t *testing.T) {
	p, all := picture(strings.Repeat("x ", 6))
	sure := Election{Replicas: 3, Voters: 0b11, Sure: 0b11}
	for lists := range 1 << 12 {
		before, last := Absence{Offices: smallset.Set(lists) & all}, Absence{Offices: smallset.Set(lists) >> 6}
		if (before.Offices | last.Offices).Len() > 4 { // that takes an order
			continue
		}
		rule := Rule{Panel: p, LeftOut: leftOutBy(last, before, true)}
		for holders := range all + 1 {
			for _, list := range []Absence{before, last} {
				earlier := Rule{Panel: p, LeftOut: leftOutBy(list, list, true)}
				if rule.IsElected(sure, SureMajority, holders) && earlier.IsWritten(all&^holders, Shallow) {
					t.Fatalf("%b elect by %+v, and the rest hold a note by %+v", holders, rule.LeftOut, list)
				}
			}
		}
	}
}

func TestOrderGivesUpOnlyTheSecondCopy(t *testing.T) {
	p, there := picture("... ... ... xxx xxx xxx")
	rule := p.RuleFor(settled)
	rule.Skipped = marked("x")
	if rule.IsWritten(there, Shallow) {
		t.Error("an order counts against an office that is not silent")
	}
	rule.Silent, rule.Skipped = ^smallset.Set(0), marked("xxxx")
	if !rule.IsWritten(there, Shallow) || rule.IsWritten(there, Deep) || rule.IsWritten(marked("... ... ... ... xxx xxx"), Shallow) {
		t.Error("orders must let three offices hold what all replicas have, and do no more")
	}
}

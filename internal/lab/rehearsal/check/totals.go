package check

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/record"
)

// A Total is what an audited seal says.
type Total struct {
	record.Tally
	Failed []int // the offices beneath that it names as failed
}

// TotalOf returns what a seal says.
func TotalOf(seal *record.Seal) Total {
	total := Total{Tally: seal.Tally}
	for _, gap := range seal.Gaps {
		total.Failed = append(total.Failed, gap.Office)
	}
	return total
}

// ballots returns the counts as a [Recount] has them.
func (t Total) ballots() []uint64 { return append(slices.Clip(t.Counts), t.NoAnswer) }

// Published is all that the machines of a rehearsal have learnt of the totals.
type Published struct {
	Totals  map[Place]Total
	Seen    []history.Seal
	Faults  []history.Fault
	Recount Recount
	Came    map[int]uint64 // eligible voters, by office
	// Complete says that every voter was recorded, so that the recount is whole.
	Complete bool
}

// Totals checks that each total is one, that a municipal total is the sum of
// what voters cast, and that each other is the sum of its children.
func Totals(s *scenario.Scenario, p Published) []string {
	f := findings{scenario: s}
	f.checkSightings(p)
	for _, at := range slices.SortedFunc(maps.Keys(p.Totals), func(a, b Place) int {
		return cmp.Or(a.Referendum-b.Referendum, a.Office-b.Office)
	}) {
		switch total := p.Totals[at]; {
		case !s.Offices[at.Office].Municipal:
			f.checkSum(p, at)
		case !p.Complete:
		case total.Tokens > p.Came[at.Office]:
			f.add(once, at, "%d tokens were issued, and %d eligible voters came", total.Tokens, p.Came[at.Office])
		case !sameCounts(total.ballots(), p.Recount[at]):
			f.add(exact, at, "the total is %v, and what voters cast into the log adds up to %v", total.ballots(), p.Recount[at])
		}
	}
	return f.lines
}

// sameCounts takes no counts at all for zeros.
func sameCounts(total, sum []uint64) bool {
	return slices.Equal(total, sum) || sum == nil && slices.Max(total) == 0
}

func (f *findings) checkSightings(p Published) {
	// A seal may come as early as the fastest clock allows.
	early := 0.5
	for _, fault := range f.scenario.Faults {
		early += max(fault.By, 0)
	}
	first := map[Place][]byte{}
	for _, seen := range p.Seen {
		at := Place{seen.Office, seen.Referendum}
		if first[at] == nil {
			first[at] = seen.Hash
		}
		if !bytes.Equal(first[at], seen.Hash) {
			f.add(exact, at, "two seals were seen, %x and %x", first[at], seen.Hash)
		}
		if seen.At < f.scenario.Referenda[at.Referendum].Closes-early {
			f.add(exact, at, "a seal was seen at %.1f s, before the close", seen.At)
		}
	}
}

func (f *findings) checkSum(p Published, at Place) {
	total, sum := p.Totals[at], Recount{}
	for _, failed := range total.Failed {
		if !slices.ContainsFunc(p.Faults, func(fault history.Fault) bool {
			return fault.Do == scenario.DeclareFailed && fault.Office == failed
		}) {
			f.add(waits, at, "it leaves out %s, which no official recorded as failed", f.scenario.Offices[failed].ID)
		}
	}
	for child, office := range f.scenario.Offices {
		if office.Parent != at.Office || slices.Contains(total.Failed, child) {
			continue
		}
		counted, audited := p.Totals[Place{child, at.Referendum}]
		if !audited {
			return // the audit has reported it
		}
		sum.Merge(Recount{at: counted.ballots()})
	}
	if !sameCounts(total.ballots(), sum[at]) {
		f.add(exact, at, "the total is %v, and its children add up to %v", total.ballots(), sum[at])
	}
}

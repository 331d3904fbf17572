package check

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/record"
	"referendum/sig"
)

// A Total is what an audited seal says.
type Total struct {
	record.Tally
	Failed []int // the offices beneath that it names as failed
	// WasDown says that a town lists a time of its own trouble, from which voters may not have been back at its close.
	WasDown bool
	// Listed has the credentials that a municipal log counts as not served.
	Listed map[sig.PublicKey]bool
}

// TotalOf returns what a seal says of a referendum that opened at some time.
func TotalOf(seal *record.Seal, opens time.Time) Total {
	total := Total{Tally: seal.Tally}
	for _, i := range seal.Evening.Interruptions {
		// In a short vote every town lists the election of its first leader.
		total.WasDown = total.WasDown || i.Cause.IsKnown() && i.To.After(opens) && seal.Closed.Sub(i.To).Seconds() < largeRecovery
	}
	for _, gap := range seal.Gaps {
		total.Failed = append(total.Failed, gap.Office)
	}
	return total
}

// A Recount is, for each log, how many of the voters got a token in it and how
// many of their ballots it has. It is made from the voters' side, so a log
// that has any other member or ballot adds up to more.
type Recount map[Place]*record.Tally

// Merge adds another machine's voters.
func (r Recount) Merge(other Recount) {
	for at, tally := range other {
		if r[at] == nil {
			r[at] = &record.Tally{Counts: make([]uint64, len(tally.Counts))}
		}
		_ = r[at].Add(*tally) // no rehearsal has 2⁶⁴ voters
	}
}

// at returns a log's recount, which has zeros for so many options if there is none.
func (r Recount) at(at Place, options int) record.Tally {
	return *cmp.Or(r[at], &record.Tally{Counts: make([]uint64, options)})
}

// Published is all that the machines of a rehearsal have learnt of the totals.
type Published struct {
	Totals  map[Place]Total
	Seen    []history.Seal
	Faults  []history.Fault
	Recount Recount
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
		total := p.Totals[at]
		switch voters := p.Recount.at(at, len(total.Counts)); {
		case !s.Offices[at.Office].Municipal:
			f.checkSum(p, at)
		case !p.Complete:
		case !slices.Equal(total.Counts, voters.Counts) || total.NoAnswer != voters.NoAnswer || total.Lodged != voters.Lodged:
			f.add(exact, at, "the total is %+v, and what voters cast into the log adds up to %+v", total.Tally, voters)
		case total.Tokens != voters.Tokens:
			f.add(once, at, "%d tokens were issued, and the log shows that %d of the voters got one", total.Tokens, voters.Tokens)
		}
	}
	return f.lines
}

func (f *findings) checkSightings(p Published) {
	first, excused := map[Place][]byte{}, untimely(f.scenario)
	for _, seen := range p.Seen {
		at := Place{seen.Office, seen.Referendum}
		if first[at] == nil {
			first[at] = seen.Hash
		}
		if !bytes.Equal(first[at], seen.Hash) {
			f.add(exact, at, "two seals were seen, %x and %x", first[at], seen.Hash)
		}
		if seen.At < f.scenario.Referenda[at.Referendum].Closes-slack && !excused[at.Office] {
			f.add(secret, at, "a seal was seen at %.1f s", seen.At)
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
		sum.Merge(Recount{at: &counted.Tally})
	}
	if children := sum.at(at, len(total.Counts)); !total.Equal(children) {
		f.add(exact, at, "the total is %+v, and its children add up to %+v", total.Tally, children)
	}
}

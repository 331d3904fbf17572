package record

import "referendum/federation"

// A Decision is what a rule makes of a seal.
type Decision struct {
	// Binding says that the seal is the district's. Below the district there
	// is nothing to decide, and the rest tells how the area voted, by simple
	// majority.
	Binding bool
	Passed  bool
	// CouldChange says that the electorate of the failed offices, had all of
	// them voted one way, would have turned Passed around.
	CouldChange bool

	For, Against, Blank uint64
	// QuorumBallots is the fewest ballots that meet the quorum, if one applies.
	// It is a share of the whole electorate, gaps included.
	QuorumBallots uint64
	// Won and Areas count the children with a majority for the proposal, and all
	// children, if a double majority applies. A failed child is not won.
	Won, Areas int
}

// Decide applies the referendum's rule to a checked seal. No count exceeds the
// electorate, which is below 2⁴⁰, so nothing here overflows.
func Decide(m *federation.Manifest, s *Seal) Decision {
	d := decide(m, s, 0, 0)
	if d.Passed {
		d.CouldChange = !decide(m, s, 0, 1).Passed
	} else {
		d.CouldChange = decide(m, s, 1, 0).Passed
	}
	// Those two extremes are enough. One more ballot for the proposal never
	// harms it, and one more against helps only to meet a quorum, which a
	// ballot for it would meet as well.
	return d
}

// decide gives each missing voter pro ballots for the proposal and con against.
func decide(m *federation.Manifest, s *Seal, pro, con uint64) Decision {
	referendum := &m.Referenda[s.Referendum]
	rule := referendum.Rule
	count := func(t Tally, missing uint64) (d Decision) {
		d.For, d.Against = pro*missing, con*missing
		for option, n := range t.Counts {
			switch {
			case option == rule.Proposal:
				d.For += n
			case rule.IsBlank(option):
				d.Blank += n
			default:
				d.Against += n
			}
		}
		d.Passed = d.For > d.Against
		return d
	}
	d := count(s.Tally, s.Missing())
	if d.Binding = s.Office == referendum.District; !d.Binding {
		return d
	}
	switch rule.Kind {
	case federation.Majority:
	case federation.Quorum:
		d.QuorumBallots = (s.Electorate*uint64(rule.QuorumPercent) + 99) / 100
		d.Passed = d.Passed && d.For+d.Against+d.Blank >= d.QuorumBallots
	case federation.DoubleMajority:
		for _, slot := range s.Slots {
			if d.Areas++; count(slot.Tally, s.MissingUnder(m, slot.Office)).Passed {
				d.Won++
			}
		}
		d.Passed = d.Passed && 2*d.Won > d.Areas
	}
	return d
}

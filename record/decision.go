package record

import "referendum/federation"

// A Ground is the first reason why a proposal did not pass, or Carried if it did.
type Ground uint8

// The grounds, in the order in which they are tested.
const (
	NoBallots    Ground = iota // nobody chose any option
	QuorumMissed               // too few ballots, however they were split
	OnlyBlanks                 // there are ballots, but none for or against
	Tie                        // as many for as against
	Outvoted                   // more against than for
	AreasMissed                // a majority of the voters, but not in most areas
	Carried
)

// A Decision is what a rule makes of a seal.
type Decision struct {
	// Binding says that the seal is the district's. Below the district there
	// is nothing to decide, and the rest tells how the area voted, by simple
	// majority.
	Binding bool
	Passed  bool
	Ground  Ground
	// CouldChange says that the voters whom the total leaves out, had all of them
	// voted one way, would have turned Passed around. They are the electorate of
	// the failed offices and the voters who were not served. GapsCouldChange and
	// NotServedCouldChange say that one of those groups would have been enough.
	CouldChange, GapsCouldChange, NotServedCouldChange bool

	For, Against, Blank uint64
	// QuorumBallots is the fewest ballots that meet the quorum, if one applies.
	// It is a share of the whole electorate, gaps included.
	QuorumBallots uint64
	// Won and Areas count the children with a majority for the proposal, and all
	// children, if a double majority applies. A failed child is not won.
	Won, Areas int
}

// Share returns the share that decides: the proposal's, of the ballots for and
// against. It must exceed one half. Share reports false if there are no such ballots.
func (d Decision) Share() (float64, bool) {
	if d.For+d.Against == 0 {
		return 0, false
	}
	return float64(d.For) / float64(d.For+d.Against), true
}

// Decide applies the referendum's rule to a checked seal. No count exceeds the
// electorate, which is below 2⁴⁰, so nothing here overflows.
func Decide(m *federation.Manifest, s *Seal) Decision {
	d := supposition{}.decide(m, s)
	// It is enough to have everyone vote for the side that lost. One more ballot
	// for the proposal never harms it, and one more against helps only to meet a
	// quorum, which a ballot for it would meet as well.
	turns := func(gaps, notServed bool) bool {
		return supposition{gaps, notServed, !d.Passed}.decide(m, s).Passed != d.Passed
	}
	d.CouldChange, d.GapsCouldChange, d.NotServedCouldChange = turns(true, true), turns(true, false), turns(false, true)
	return d
}

// A supposition says which of the voters left out are taken to have voted, and how.
type supposition struct{ gaps, notServed, inFavour bool }

// count sorts the ballots of an area in which failed offices hold so many voters.
func (x supposition) count(rule federation.Rule, t Tally, missing uint64) (d Decision) {
	side := &d.Against
	if x.inFavour {
		side = &d.For
	}
	if x.gaps {
		*side += missing
	}
	if x.notServed {
		*side += t.NotServed
	}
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
	return d
}

func (x supposition) decide(m *federation.Manifest, s *Seal) Decision {
	referendum := &m.Referenda[s.Referendum]
	rule := referendum.Rule
	d := x.count(rule, s.Tally, s.Missing())
	d.Binding = s.Office == referendum.District
	switch {
	case !d.Binding:
	case rule.Kind == federation.Quorum:
		d.QuorumBallots = (s.Electorate*uint64(rule.QuorumPercent) + 99) / 100
	case rule.Kind == federation.DoubleMajority:
		d.Areas = len(s.Slots)
		for _, slot := range s.Slots {
			if area := x.count(rule, slot.Tally, s.MissingUnder(m, slot.Office)); area.For > area.Against {
				d.Won++
			}
		}
	}
	d.Ground = d.ground()
	d.Passed = d.Ground == Carried
	return d
}

func (d Decision) ground() Ground {
	switch ballots := d.For + d.Against + d.Blank; {
	case ballots == 0:
		return NoBallots
	case ballots < d.QuorumBallots:
		return QuorumMissed
	case ballots == d.Blank:
		return OnlyBlanks
	case d.For == d.Against:
		return Tie
	case d.For < d.Against:
		return Outvoted
	case d.Areas > 0 && 2*d.Won <= d.Areas:
		return AreasMissed
	}
	return Carried
}

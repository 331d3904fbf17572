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
	ShareMissed                // more for than against, but not the share that the rule asks for
	AreasMissed                // a majority of the voters, but not in enough areas
	Carried
)

// String returns the ground's name in JSON and CSV.
func (g Ground) String() string {
	return [...]string{"no_ballots", "quorum_missed", "only_blanks", "tie", "outvoted", "share_missed", "areas_missed", "carried"}[g]
}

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
	// the failed offices, the voters who were not served and those who vote on
	// paper and are not counted yet, and the contested ballots. The other three say that one of those groups would have been enough.
	CouldChange, GapsCouldChange, NotServedCouldChange, PaperCouldChange bool
	// Withdrawn says that the vote was withdrawn at every office that has sealed, or at some while the
	// voters left out could have changed the district's outcome.
	Withdrawn bool
	// MayHold says that paper ballots which are still to be counted could give such a vote an outcome.
	MayHold bool

	For, Against, Blank uint64 // Blank has all that counts toward turnout only
	ForNeeded           uint64 // the fewest of For and Against that are the rule's majority
	// QuorumBallots is the fewest ballots that meet the quorum, if one applies.
	// It is a share of the whole electorate, gaps included.
	QuorumBallots uint64
	// Won, AreasNeeded and Areas are the weights of the areas with a majority for the
	// proposal, of those that it needs, and of all. A failed area is not won.
	Won, AreasNeeded, Areas uint64
	Lost                    uint64 // the weight of those with a majority against it
}

// Share returns the share that decides: the proposal's, of the ballots for and
// against. Share reports false if there are no such ballots.
func (d Decision) Share() (float64, bool) {
	if d.For+d.Against == 0 {
		return 0, false
	}
	return float64(d.For) / float64(d.For+d.Against), true
}

// These are stated in place of a ground where there is no outcome.
const (
	AwaitsPaper  = "awaits_paper"
	WasWithdrawn = "withdrawn"
)

// IsVoid reports whether a withdrawal has left the vote without an outcome, whatever is still to be counted.
func (d Decision) IsVoid() bool { return d.Withdrawn && !d.MayHold }

// Stated returns what may be published. Paper ballots will be counted, unlike the others that a total
// leaves out. So if they could turn it around, there is no outcome yet, and passed is nil. Nor has a withdrawn vote one.
func (d Decision) Stated() (passed *bool, ground string) {
	if d.IsVoid() {
		return nil, WasWithdrawn
	}
	if d.Withdrawn || d.PaperCouldChange {
		return nil, AwaitsPaper
	}
	return &d.Passed, d.Ground.String()
}

// Decide is [Canvass.Decide] before any return.
func Decide(m *federation.Manifest, s *Seal) Decision { return Canvass{}.Decide(m, s) }

// Decide applies the referendum's rule to a checked seal and the paper ballots together. No count
// exceeds the rolls, which are below 2⁴⁰, so nothing here overflows.
func (c Canvass) Decide(m *federation.Manifest, s *Seal) Decision {
	p := c.poll(m, s)
	d := p.decide(supposition{})
	// It is enough to have everyone vote for the side that lost. One more ballot
	// for the proposal never harms it, and one more against helps only to meet a
	// quorum, which a ballot for it would meet as well.
	turns := func(x supposition) bool {
		if p.tieBreak { // which has three outcomes
			against := p.decide(x).Ground
			x.inFavour = true
			return against != p.decide(x).Ground
		}
		x.inFavour = !d.Passed
		return p.decide(x).Passed != d.Passed
	}
	d.CouldChange = turns(supposition{gaps: true, notServed: true, paper: true, contested: true})
	d.GapsCouldChange = turns(supposition{gaps: true})
	d.NotServedCouldChange = turns(supposition{notServed: true})
	d.PaperCouldChange = turns(supposition{paper: true})
	d.Withdrawn = s.WithdrawnEverywhere() || s.Withdrawn > 0 && d.CouldChange && d.Binding
	d.MayHold = d.Withdrawn && !s.WithdrawnEverywhere() && p.mayHold()
	return d
}

// mayHold reports whether paper is awaited, or the unopened ballots could make an outcome safe from all who are left out.
func (p poll) mayHold() bool {
	holds := func(x supposition) bool {
		x.gaps, x.notServed, x.contested = true, true, true
		against := p.decide(x)
		x.inFavour = true
		return !p.differ(against, p.decide(x))
	}
	return p.whole.Awaited > 0 || holds(supposition{unopenedAgainst: true}) || holds(supposition{unopenedFor: true})
}

// differ reports whether two decisions have different outcomes. A tie-break has three.
func (p poll) differ(a, b Decision) bool {
	return a.Passed != b.Passed || p.tieBreak && a.Ground != b.Ground
}

// WithdrawnEverywhere reports whether the vote was withdrawn at every office that the seal counts.
func (s *Seal) WithdrawnEverywhere() bool {
	return s.Withdrawn > 0 && s.Withdrawn+s.Missing() == s.Electorate
}

// MayBeWithdrawnAt reports whether a municipal office can be among those at which the seal has the vote withdrawn.
func (s *Seal) MayBeWithdrawnAt(m *federation.Manifest, office int) bool {
	return s.Withdrawn > 0 && s.Withdrawn >= m.Electorate(office, s.Referendum) && !s.lost(m, office)
}

// A supposition says which of the voters left out are taken to have voted, and how.
type supposition struct{ gaps, notServed, paper, contested, inFavour, unopenedAgainst, unopenedFor bool }

// count sorts the ballots of an area.
func (x supposition) count(rule federation.Rule, t Turnout) (d Decision) {
	side := &d.Against
	if x.inFavour {
		side = &d.For
	}
	d.Blank = t.Paper.Blank + t.Paper.Invalid + t.Paper.Contested + t.Paper.Unopened
	if x.gaps {
		*side += t.Missing
	}
	if x.notServed {
		*side += t.NotServed
	}
	if x.paper {
		*side, d.Blank = *side+t.Awaited+t.Paper.Unopened, d.Blank-t.Paper.Unopened
	}
	if x.unopenedAgainst {
		d.Against, d.Blank = d.Against+t.Paper.Unopened, d.Blank-t.Paper.Unopened
	}
	if x.unopenedFor {
		d.For, d.Blank = d.For+t.Paper.Unopened, d.Blank-t.Paper.Unopened
	}
	if x.contested {
		*side, d.Blank = *side+t.Paper.Contested, d.Blank-t.Paper.Contested
	}
	for option, n := range t.Paper.Plus(PaperCount{Options: t.Online.Counts}).Options {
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

// A poll is all that a rule looks at.
type poll struct {
	rule       federation.Rule
	binding    bool
	tieBreak   bool
	electorate uint64
	whole      Turnout
	areas      []Turnout // in the rule's order, if it is binding
}

func (c Canvass) poll(m *federation.Manifest, s *Seal) poll {
	if c.Sums == nil {
		c = NewBook(m, s.Office, s.Referendum).Canvass()
	}
	q := &m.Referenda[s.Referendum]
	p := poll{rule: q.Rule, binding: s.Office == q.District, electorate: s.Electorate, whole: c.Turnout(m, s, s.Office)}
	if p.tieBreak = m.IsTieBreak(s.Referendum); p.binding {
		for _, area := range q.Rule.Areas {
			p.areas = append(p.areas, c.Turnout(m, s, area.Office))
		}
	}
	return p
}

func (p poll) decide(x supposition) Decision {
	d := x.count(p.rule, p.whole)
	d.ForNeeded = federation.MoreThanHalf.Of(d.For + d.Against)
	if d.Binding = p.binding; d.Binding {
		d.ForNeeded, d.QuorumBallots = p.rule.Majority.Of(d.For+d.Against), p.rule.Quorum.Of(p.electorate)
		d.AreasNeeded, d.Areas = p.rule.AreaMajority.Of(p.rule.Weight()), p.rule.Weight()
	}
	for i, turnout := range p.areas {
		if area := x.count(p.rule, turnout); area.For > area.Against {
			d.Won += uint64(p.rule.Areas[i].Weight)
		} else if area.For < area.Against {
			d.Lost += uint64(p.rule.Areas[i].Weight)
		}
	}
	if d.Ground = d.ground(); p.tieBreak {
		d.Ground = d.preference()
	}
	d.Passed = d.Ground == Carried
	return d
}

func (d Decision) ground() Ground {
	short := d.For < d.ForNeeded
	switch ballots := d.For + d.Against + d.Blank; {
	case ballots == 0:
		return NoBallots
	case ballots < d.QuorumBallots:
		return QuorumMissed
	case ballots == d.Blank:
		return OnlyBlanks
	case short && d.For == d.Against:
		return Tie
	case short && d.For < d.Against:
		return Outvoted
	case short:
		return ShareMissed
	case d.Won < d.AreasNeeded:
		return AreasMissed
	}
	return Carried
}

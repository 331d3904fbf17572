package record

import "referendum/federation"

// A Ground is the first reason why a proposal did not pass, or Carried if it did.
// A plurality has one of the first four, or Chosen.
type Ground uint8

// The grounds, in the order in which they are tested.
const (
	NoBallots    Ground = iota // nobody chose any option
	QuorumMissed               // too few ballots, however they were split
	OnlyBlanks                 // there are ballots, but none for or against
	Tie                        // as many for as against, or several options share the most ballots
	Outvoted                   // more against than for
	ShareMissed                // more for than against, but not the share that the rule asks for
	AreasMissed                // a majority of the voters, but not in enough areas
	Carried
	Chosen // one option has more ballots than any other
)

// String returns the ground's name in JSON and CSV.
func (g Ground) String() string {
	return [...]string{"no_ballots", "quorum_missed", "only_blanks", "tie", "outvoted", "share_missed", "areas_missed", "carried", "chosen"}[g]
}

// A Decision is what a rule makes of a seal.
type Decision struct {
	// Binding says that the seal is the district's. Below the district there
	// is nothing to decide, and the rest tells how the area voted, by simple
	// majority.
	Binding bool
	// Passed says that the proposal is carried, or that a plurality has chosen an option.
	Passed bool
	Ground Ground
	// Leaders is the option that a plurality has chosen, or those that are tied. Otherwise it is empty.
	Leaders OptionSet
	// CouldChange says that the voters whom the total leaves out, had all of them
	// voted one way, would have turned Passed around. They are the electorate of
	// the failed offices, the voters who were not served and those who vote on
	// paper and are not counted yet, the contested ballots, and the tokens that gave no ballot.
	// The other three say that one of those groups would have been enough.
	// Paper is weighed together with the dropped ballots, for as long as counting it can still give an outcome.
	CouldChange, GapsCouldChange, NotServedCouldChange, PaperCouldChange bool
	// Undecided says that the ballots which were dropped below the floor could turn the outcome, whatever is still to be counted.
	Undecided bool
	// Needless says that officials have certified a tie-break as not needed, and that this is why it has no outcome here.
	Needless bool
	// Withdrawn says that the vote was withdrawn at every office that has sealed, or at some while the
	// voters left out could have changed the district's outcome.
	Withdrawn bool
	// MayHold says that paper ballots which are still to be counted could give such a vote an outcome.
	MayHold bool

	// In a plurality, For is the ballots of one leading option, and Against those of all others that are not blank.
	For, Against, Blank uint64 // Blank has all that counts toward turnout only
	Margin              uint64 // by which the first side leads the second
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
	IsUndecided  = "undecided"
	NotNeeded    = "not_needed"
)

// IsVoid reports whether a withdrawal has left the vote without an outcome, whatever is still to be counted.
func (d Decision) IsVoid() bool { return d.Withdrawn && !d.MayHold }

// Stated returns what may be published. An outcome is stated only if no ballot that was cast and is not counted could turn it.
// Paper ballots will be counted, so until then there is no outcome yet, and passed is nil. Dropped ballots never will
// be, so the question is undecided for good. Nor has a withdrawn vote an outcome.
func (d Decision) Stated() (passed *bool, ground string) {
	switch {
	case d.Needless:
		return nil, NotNeeded
	case d.IsVoid():
		return nil, WasWithdrawn
	case d.awaitsPaper():
		return nil, AwaitsPaper
	case d.Undecided:
		return nil, IsUndecided
	}
	return &d.Passed, d.Ground.String()
}

func (d Decision) awaitsPaper() bool { return d.MayHold || d.PaperCouldChange }

// StatedLeaders returns the Leaders if an outcome may be published.
func (d Decision) StatedLeaders() OptionSet {
	if passed, _ := d.Stated(); passed == nil {
		return 0
	}
	return d.Leaders
}

// Decide is [Canvass.Decide] before any return.
func Decide(m *federation.Manifest, s *Seal) Decision { return Canvass{}.Decide(m, s) }

// Decide applies the referendum's rule to a checked seal and the paper ballots together. No count
// exceeds the rolls, which are below 2⁴⁰, so nothing here overflows.
func (c Canvass) Decide(m *federation.Manifest, s *Seal) Decision {
	s = c.Knowing(m, s)
	p := c.poll(m, s)
	d := p.decide(supposition{})
	d.CouldChange, d.GapsCouldChange, d.NotServedCouldChange = p.turns(everybody|noBallot), p.turns(inGaps), p.turns(notServed)
	d.Withdrawn = s.WithdrawnEverywhere(m) || s.Withdrawn > 0 && p.turns(everybody) && d.Binding
	d.MayHold = d.Withdrawn && !s.WithdrawnEverywhere(m) && p.mayHold(p.waysOrNone(neverCounted))
	switch {
	case d.Withdrawn || p.whole.Dropped == 0:
		d.PaperCouldChange = p.turns(onPaper)
	case p.turns(onPaper | dropped):
		// With 11 ballots dropped and 10 unopened, no count of the 10 gives an outcome. With 12 unopened, one does.
		d.PaperCouldChange = p.mayHold(p.waysOrNone(dropped))
		d.Undecided = !d.PaperCouldChange
	case !d.Passed: // too low a turnout is no reason if enough ballots were cast
		d.Ground = p.decide(supposition{who: dropped, option: spoiling}).Ground
	}
	d.Needless = c.RestsOnTexts() && (d.Binding || d.PaperCouldChange && !d.Withdrawn)
	return d
}

// weigh sorts the ballots of an area by what the rule makes of them.
func weigh(rule federation.Rule, t Turnout, x supposition) (d Decision) {
	options, others := x.count(t)
	if rule.IsPlurality() {
		d = rank(rule, options)
		d.Blank += others
		return d
	}
	d.Blank = others
	for option, n := range options {
		switch {
		case option == rule.Proposal:
			d.For += n
		case rule.IsBlank(option):
			d.Blank += n
		default:
			d.Against += n
		}
	}
	d.Margin = max(d.For, d.Against) - min(d.For, d.Against)
	return d
}

// A poll is all that a rule looks at.
type poll struct {
	rule       federation.Rule
	sides      []int // see [sidesOf]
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
	p := poll{rule: q.Rule, sides: sidesOf(q), binding: s.Office == q.District, electorate: s.Electorate, whole: c.Turnout(m, s, s.Office)}
	if p.tieBreak = m.IsTieBreak(s.Referendum); p.binding {
		for _, area := range q.Rule.Areas {
			p.areas = append(p.areas, c.Turnout(m, s, area.Office))
		}
	}
	return p
}

func (p poll) decide(x supposition) Decision {
	d := weigh(p.rule, p.whole, x)
	d.ForNeeded = federation.MoreThanHalf.Of(d.For + d.Against)
	if d.Binding = p.binding; d.Binding {
		d.ForNeeded, d.QuorumBallots = p.rule.Majority.Of(d.For+d.Against), p.rule.Quorum.Of(p.electorate)
		d.AreasNeeded, d.Areas = p.rule.AreaMajority.Of(p.rule.Weight()), p.rule.Weight()
	}
	for i, turnout := range p.areas {
		if area := weigh(p.rule, turnout, x); area.For > area.Against {
			d.Won += uint64(p.rule.Areas[i].Weight)
		} else if area.For < area.Against {
			d.Lost += uint64(p.rule.Areas[i].Weight)
		}
	}
	switch {
	case p.rule.IsPlurality():
		d.ForNeeded = 0
		d.choose()
	case p.tieBreak:
		d.Ground = d.preference()
	default:
		d.Ground = d.ground()
	}
	d.Passed = d.Ground == Carried || d.Ground == Chosen
	return d
}

// lacksBallots gives the grounds that fit under any rule, however the ballots were split.
func (d Decision) lacksBallots() (_ Ground, fits bool) {
	switch ballots := d.For + d.Against + d.Blank; {
	case ballots == 0:
		return NoBallots, true
	case ballots < d.QuorumBallots:
		return QuorumMissed, true
	default:
		return OnlyBlanks, ballots == d.Blank
	}
}

func (d Decision) ground() Ground {
	if ground, fits := d.lacksBallots(); fits {
		return ground
	}
	switch short := d.For < d.ForNeeded; {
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

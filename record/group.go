package record

import (
	"cmp"
	"math/big"

	"referendum/federation"
)

// An Adoption says which text of a group takes effect.
type Adoption string

// The adoptions.
const (
	AdoptsNeither         Adoption = "neither"
	AdoptsInitiative      Adoption = "initiative"
	AdoptsCounterProposal Adoption = "counter_proposal"
	// AdoptionTied means that both have passed, and that the tie-break prefers neither. The law must say what follows.
	AdoptionTied Adoption = "tie"
)

// A GroupDecision is the one outcome of an initiative, its counter-proposal and the tie-break.
type GroupDecision struct {
	// Adopted is AwaitsPaper, IsUndecided or WasWithdrawn where there is no outcome.
	Adopted     Adoption `json:"adopted"`
	ByTieBreak  bool     `json:"by_tie_break"` // both texts have passed
	CouldChange bool     `json:"could_change"`
}

// DecideGroup takes the district's decisions, by role.
func DecideGroup(d [federation.Roles]Decision) GroupDecision {
	initiative, counter, tieBreak := d[federation.Initiative], d[federation.CounterProposal], d[federation.TieBreak]
	g := GroupDecision{CouldChange: adoptionTurns(d, func(d Decision) bool { return d.CouldChange })}
	open := adoptionTurns(d, func(d Decision) bool { return d.PaperCouldChange || d.Undecided })
	awaited := initiative.PaperCouldChange || counter.PaperCouldChange || tieBreak.PaperCouldChange && TieBreakMatters(initiative, counter)
	if !initiative.Passed || !counter.Passed || initiative.Withdrawn || counter.Withdrawn { // so the outcome does not rest on it, or not yet
		tieBreak = Decision{}
	}
	switch {
	case initiative.IsVoid() || counter.IsVoid() || tieBreak.IsVoid():
		g.Adopted = WasWithdrawn
	case initiative.MayHold || counter.MayHold || tieBreak.MayHold, open && awaited:
		g.Adopted = AwaitsPaper
	case open:
		g.Adopted = IsUndecided
	default:
		hasPassed := func(d Decision) bool { return d.Passed && !d.PaperCouldChange && !d.Undecided }
		g.Adopted, g.ByTieBreak = adopt(initiative.Passed, counter.Passed, tieBreak.Ground), hasPassed(initiative) && hasPassed(counter)
	}
	return g
}

// TieBreakMatters reports whether the adoption can depend on the tie-break. It cannot once either text has failed or is void.
// Nor can it if both are undecided, since the group is then undecided too.
func TieBreakMatters(initiative, counter Decision) bool {
	mayPass := func(d Decision) bool {
		passed, ground := d.Stated()
		return ground != WasWithdrawn && (passed == nil || *passed)
	}
	return mayPass(initiative) && mayPass(counter) && (!initiative.Undecided || !counter.Undecided)
}

// RestsOnTexts reports whether the count is that of a tie-break which officials have certified as not needed.
func (c Canvass) RestsOnTexts() bool {
	return c.certificate != nil && c.certificate.Outcome == NotNeeded
}

// Given returns a tie-break's count as it stands beside the district's decisions on the two texts. A certificate
// that calls it not needed lapses once it matters, as after a recount that carries both. It is then not certified.
func (c Canvass) Given(initiative, counter Decision) Canvass {
	if c.RestsOnTexts() && TieBreakMatters(initiative, counter) {
		return Canvass{Sums: c.Sums, withdrawn: c.withdrawn}
	}
	return c
}

func adopt(initiative, counter bool, tieBreak Ground) Adoption {
	switch {
	case !initiative && !counter:
		return AdoptsNeither
	case !counter, initiative && tieBreak == Carried:
		return AdoptsInitiative
	case !initiative, tieBreak == Outvoted:
		return AdoptsCounterProposal
	}
	return AdoptionTied
}

// adoptionTurns tries each way in which the open decisions could come out. A voter answers each question by itself, so all can occur together.
func adoptionTurns(d [federation.Roles]Decision, open func(Decision) bool) bool {
	ways := func(d Decision) []bool { return []bool{d.Passed, d.Passed != open(d)} }
	tieBreak := d[federation.TieBreak]
	stands := adopt(d[federation.Initiative].Passed, d[federation.CounterProposal].Passed, tieBreak.Ground)
	for _, initiative := range ways(d[federation.Initiative]) {
		for _, counter := range ways(d[federation.CounterProposal]) {
			if adopt(initiative, counter, tieBreak.Ground) != stands || initiative && counter && open(tieBreak) {
				return true
			}
		}
	}
	return false
}

// preference is the ground of a tie-break.
// Each text's share of the ballots is added to its share of all areas, and the larger sum wins. That is the rule of
// Article 139b of the Swiss constitution for when people and areas disagree, and gives their choice when they agree.
func (d Decision) preference() Ground {
	if d.For+d.Against == 0 {
		return d.ground()
	}
	sum := func(ballots, areas uint64) *big.Rat {
		share := big.NewRat(int64(ballots), int64(d.For+d.Against))
		return share.Add(share, big.NewRat(int64(areas), int64(cmp.Or(d.Areas, 1))))
	}
	return [...]Ground{Outvoted, Tie, Carried}[1+sum(d.For, d.Won).Cmp(sum(d.Against, d.Lost))]
}

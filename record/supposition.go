package record

import (
	"slices"

	"referendum/federation"
)

// A total leaves some voters out, and nobody knows their choices. To learn whether they matter, it is enough to
// suppose that all of them chose the same side, and to try each side. A split never does more for a side than that.

// voters is a set of the groups that a total leaves out.
type voters uint8

const (
	inGaps    voters = 1 << iota
	notServed        // which has the dropped too
	dropped
	onPaper // awaited or unopened
	contested
	// noBallot is those who took a token, and of whom no ballot is saved. A false page can cause that. But so can any voter
	// on purpose, so they are only reported, and no ground rests on them.
	noBallot

	// neverCounted is all whose choices cannot become known.
	neverCounted = inGaps | notServed | contested
	everybody    = neverCounted | onPaper
)

// A supposition says which of the voters left out are taken to have voted, and how. The zero value supposes nothing.
type supposition struct {
	who    voters
	option int // that they chose, or [spoiling]
	// opened says that the unopened ballots, which are then not among who, were all for the option unopenedFor.
	opened      bool
	unopenedFor int
}

// spoiling stands for a ballot that counts toward turnout only.
const spoiling = -1

// opening returns the same supposition, with all unopened ballots for one option.
func (x supposition) opening(option int) supposition {
	x.opened, x.unopenedFor = true, option
	return x
}

// count returns the ballots of an area for each option, and those for none.
func (x supposition) count(t Turnout) (options []uint64, others uint64) {
	options = t.Paper.Plus(PaperCount{Options: t.Online.Counts}).Options
	others = t.Paper.Blank + t.Paper.Invalid + t.Paper.Contested + t.Paper.Unopened
	var supposed uint64
	if x.who&inGaps != 0 {
		supposed += t.Missing
	}
	if x.who&notServed != 0 {
		supposed += t.NotServed
	}
	if x.who&noBallot != 0 {
		supposed += t.Online.WithoutBallot()
	}
	if x.who&dropped != 0 {
		supposed += t.Dropped
	}
	if x.who&onPaper != 0 {
		supposed, others = supposed+t.Awaited+t.Paper.Unopened, others-t.Paper.Unopened
	}
	if x.who&contested != 0 {
		supposed, others = supposed+t.Paper.Contested, others-t.Paper.Contested
	}
	if x.opened {
		options[x.unopenedFor], others = options[x.unopenedFor]+t.Paper.Unopened, others-t.Paper.Unopened
	}
	if x.option == spoiling {
		return options, others + supposed
	}
	options[x.option] += supposed
	return options, others
}

// sidesOf returns one option for each side of a question. Against a proposal
// all other options count alike, so its sides are the first of those and then the proposal.
func sidesOf(q *federation.Referendum) (sides []int) {
	for option := range q.Options {
		if option != q.Rule.Proposal && !q.Rule.IsBlank(option) {
			sides = append(sides, option)
		}
	}
	if q.Rule.IsPlurality() {
		return sides
	}
	return []int{sides[0], q.Rule.Proposal}
}

// ways returns a supposition for each side that some voters can all have chosen.
func (p poll) ways(who voters) (all []supposition) {
	for _, side := range p.sides {
		all = append(all, supposition{who: who, option: side})
	}
	return all
}

// waysOrNone also has the case in which none of those voters has answered the question, which can matter to a quorum.
func (p poll) waysOrNone(who voters) []supposition { return append(p.ways(who), supposition{}) }

// turns reports whether some voters could have changed the outcome.
func (p poll) turns(who voters) bool { return !p.agree(p.waysOrNone(who)) }

// agree reports whether some cases all have the same outcome.
func (p poll) agree(cases []supposition) bool {
	first := p.decide(cases[0])
	return !slices.ContainsFunc(cases[1:], func(x supposition) bool { return p.differ(first, p.decide(x)) })
}

// differ reports whether two decisions have different outcomes. A proposal has two, a
// tie-break has three, and a plurality has one for each set of options that can lead.
func (p poll) differ(a, b Decision) bool {
	return a.Passed != b.Passed || a.Leaders != b.Leaders || p.tieBreak && a.Ground != b.Ground
}

// mayHold reports whether paper is awaited, or the unopened ballots could give an outcome that holds in all of some cases.
func (p poll) mayHold(cases []supposition) bool {
	return p.whole.Awaited > 0 || slices.ContainsFunc(p.sides, func(side int) bool {
		opened := make([]supposition, len(cases))
		for i, x := range cases {
			opened[i] = x.opening(side)
		}
		return p.agree(opened)
	})
}

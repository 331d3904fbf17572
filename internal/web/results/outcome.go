package results

import (
	"fmt"
	"slices"
	"strings"

	"referendum/federation"
	"referendum/internal/base/figure"
	"referendum/record"
)

// An Outcome is what the rule makes of a count; see record.Decision.
type Outcome struct {
	Binding bool   `json:"binding"`
	Passed  bool   `json:"passed"`
	Ground  string `json:"ground"` // see record.Ground
	// Share is the proposal's part of the ballots for and against, or nil if there are none.
	Share         *float64 `json:"share"`
	QuorumBallots uint64   `json:"quorum_ballots,omitempty"`

	CouldChange          bool `json:"could_change"`
	GapsCouldChange      bool `json:"gaps_could_change"`
	NotServedCouldChange bool `json:"not_served_could_change"`
	PaperCouldChange     bool `json:"paper_could_change"`

	// Headline, Detail and Caveat say the same in words. Caveat is about the
	// voters whom the count leaves out.
	Headline string `json:"headline"`
	Detail   string `json:"detail"`
	Caveat   string `json:"caveat,omitempty"`
}

// grounds has each ground's headlines at the
// district and below it, where only a simple majority is reported.
var grounds = map[record.Ground]struct{ binding, local string }{
	record.NoBallots:    {"Not passed: no ballots were cast", "No ballots here"},
	record.QuorumMissed: {"Not passed: too few people voted", ""},
	record.OnlyBlanks:   {"Not passed: no ballot was for or against", "No ballot for or against, here"},
	record.Tie:          {"Not passed: a tie", "A tie, here"},
	record.Outvoted:     {"Rejected", "A majority against, here"},
	record.ShareMissed:  {"Not passed: the majority is too small", ""},
	record.AreasMissed:  {"Not passed: too few areas were for it", ""},
	record.Carried:      {"Passed", "A majority for, here"},
}

// QuorumMissed reports whether the turnout decided, and not the split of the ballots.
func (o *Outcome) QuorumMissed() bool { return o.Ground == record.QuorumMissed.String() }

func newOutcome(m *federation.Manifest, seal *record.Seal) *Outcome {
	d := record.Decide(m, seal)
	o := &Outcome{
		Binding: d.Binding, Passed: d.Passed, Ground: d.Ground.String(), QuorumBallots: d.QuorumBallots,
		CouldChange: d.CouldChange, GapsCouldChange: d.GapsCouldChange, NotServedCouldChange: d.NotServedCouldChange,
		PaperCouldChange: d.PaperCouldChange,
		Headline:         grounds[d.Ground].local, Detail: detail(m, seal, d), Caveat: caveat(seal, d),
	}
	if share, found := d.Share(); found {
		o.Share = &share
	}
	if d.Binding {
		o.Headline = grounds[d.Ground].binding
	}
	return o
}

func detail(m *federation.Manifest, seal *record.Seal, d record.Decision) string {
	q := &m.Referenda[seal.Referendum]
	split := fmt.Sprintf("%s for “%s” and %s against", figure.Count(d.For), q.Options[q.Rule.Proposal], figure.Count(d.Against))
	quorum := fmt.Sprintf("The quorum is %s, or %v of the electorate, and the turnout was %s, or %s.",
		figure.CountOf(d.QuorumBallots, "ballot"), q.Rule.Quorum,
		figure.Count(seal.Ballots()), figure.PercentNear(seal.Ballots(), seal.Electorate, percentOf(q.Rule.Quorum)))
	if d.Ground == record.QuorumMissed {
		return fmt.Sprintf("%s So it makes no difference that there were %s.", quorum, split)
	}
	if d.For+d.Against > 0 {
		split += fmt.Sprintf(", which is %s in favour", figure.PercentNear(d.For, d.For+d.Against, percentOf(q.Rule.Majority)))
	}
	if !d.Binding {
		return fmt.Sprintf("%s. The referendum is decided by the total of %s.", split, m.Offices[q.District].FullName())
	}
	sentences := []string{split + "."}
	if q.Rule.Majority != federation.MoreThanHalf {
		sentences = append(sentences, fmt.Sprintf("It needs %v, which is %s.", q.Rule.Majority, figure.Count(d.ForNeeded)))
	}
	if d.QuorumBallots > 0 {
		sentences = append(sentences, quorum)
	}
	if q.Rule.Weighted() {
		sentences = append(sentences, fmt.Sprintf("It has a majority in areas that weigh %d of %d, and needs %d.", d.Won, d.Areas, d.AreasNeeded))
	} else if d.Areas > 0 {
		sentences = append(sentences, fmt.Sprintf("It has a majority in %d of %d areas, and needs %d.", d.Won, d.Areas, d.AreasNeeded))
	}
	return strings.Join(sentences, " ")
}

// percentOf returns a share as a whole percentage, or 0 if it is not one.
func percentOf(s federation.Share) int {
	if s.Denominator == 0 || 100*s.Numerator%s.Denominator != 0 {
		return 0
	}
	return 100 * s.Numerator / s.Denominator
}

func caveat(seal *record.Seal, d record.Decision) string {
	var groups []string
	if len(seal.Gaps) > 0 {
		groups = append(groups, figure.CountOf(seal.Missing(), "eligible voter")+" in offices recorded as failed")
	}
	if seal.NotServed > 0 {
		groups = append(groups, figure.CountOf(seal.NotServed, "voter")+" who asked in time and could not be served")
	}
	if seal.Uncounted > 0 {
		groups = append(groups, figure.CountOf(seal.Uncounted, "non-voter")+" in offices that could not count who was still waiting")
	}
	if seal.Paper > 0 {
		groups = append(groups, figure.CountOf(seal.Paper, "voter")+" whose ballots are on paper")
	}
	if len(groups) == 0 {
		return ""
	}
	they, could, what := "They", "could not", "the majority here"
	if d.CouldChange && !d.GapsCouldChange && !d.NotServedCouldChange && !d.PaperCouldChange {
		they = "Together they"
	}
	if d.CouldChange {
		could = "could"
	}
	if d.Binding {
		what = "the outcome"
	}
	return fmt.Sprintf("This total leaves out %s. %s %s have changed %s.", strings.Join(groups, ", and "), they, could, what)
}

func ruleInWords(q *federation.Referendum) string {
	words := fmt.Sprintf("“%s” passes with %v.", q.Options[q.Rule.Proposal], q.Rule)
	for option, name := range q.Options {
		switch {
		case q.Rule.IsBlank(option):
			words += fmt.Sprintf(" “%s” counts for neither side.", name)
		case option != q.Rule.Proposal && len(q.Options)-len(q.Rule.Blank) > 2:
			words += fmt.Sprintf(" “%s” counts against.", name)
		}
	}
	return words
}

// half is the percentage that a proposal must exceed.
const half = 50

// A Share is one option's part of the ballots that decide: those for and against.
type Share struct {
	Option   int
	Name     string
	Count    uint64
	Blank    bool    // it counts for neither side, and so has no part
	Percent  string  // for people
	Fraction float64 // for a bar's length
	Before   float64 // the sum of the fractions of the options before it
}

// Shares returns a Share for each option.
func (q *Referendum) Shares(c *Count) []Share {
	deciding := c.Ballots
	for _, option := range q.Blank {
		deciding -= c.Options[option]
	}
	shares, before := make([]Share, len(q.Options)), 0.0
	for option, n := range c.Options {
		s := Share{Option: option, Name: q.Options[option], Count: n, Blank: slices.Contains(q.Blank, option), Percent: "–", Before: before}
		if !s.Blank && deciding > 0 {
			s.Percent, s.Fraction = figure.PercentNear(n, deciding, half), float64(n)/float64(deciding)
		}
		shares[option], before = s, before+s.Fraction
	}
	return shares
}

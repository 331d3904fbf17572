package results

import (
	"slices"
	"strings"

	"referendum/federation"
	"referendum/internal/base/figure"
	"referendum/record"
)

// An Outcome is what the rule makes of a count; see record.Decision.
type Outcome struct {
	Binding   bool   `json:"binding"` // it is the district's, and not provisional
	Certified bool   `json:"certified"`
	Passed    *bool  `json:"passed"` // nil if uncounted ballots could change it, or the returns are unread
	Ground    string `json:"ground"` // see record.Ground
	// Leaders are the indexes of the option that a plurality has chosen, or of those that are tied.
	Leaders []int `json:"leaders,omitempty"`
	// Share is the proposal's part of the ballots for and against, or nil if there are none. In a plurality it is the largest option's.
	Share         *float64 `json:"share"`
	QuorumBallots uint64   `json:"quorum_ballots,omitempty"`

	CouldChange          bool `json:"could_change"`
	GapsCouldChange      bool `json:"gaps_could_change"`
	NotServedCouldChange bool `json:"not_served_could_change"`
	PaperCouldChange     bool `json:"paper_could_change"`
	// BeyondDoubt says that nobody who was left out could have changed it, whatever notices are still to come.
	BeyondDoubt bool `json:"beyond_doubt"`

	// Headline, Detail and Caveat say the same in words. Caveat is about the
	// voters whom the count leaves out.
	Headline string `json:"headline"`
	Detail   string `json:"detail"`
	Caveat   string `json:"caveat,omitempty"`
}

// QuorumMissed reports whether the turnout decided, and not the split of the ballots.
func (o *Outcome) QuorumMissed() bool { return o.Ground == record.QuorumMissed.String() }

// countedTogether stands in place of a ground beneath the district.
const countedTogether = "counted_together"

// mixingHides reports whether the paper that was counted across the area's border can have turned its majority.
func (r *Result) mixingHides(d record.Decision) bool {
	away, hosted := r.crossings()
	return away+hosted > 0 && away+hosted >= d.Margin
}

func (r *Result) outcome() *Outcome {
	d := r.canvass.Decide(r.m, r.Seal.Seal)
	passed, ground := d.Stated()
	switch {
	case r.outcomeUnread():
		passed, ground = nil, returnsUnread
		d.CouldChange, d.PaperCouldChange = true, true
	case passed != nil && !d.Binding && r.mixingHides(d):
		passed, ground = nil, countedTogether
	}
	o := &Outcome{
		Binding: d.Binding && passed != nil && r.final(), Certified: r.Certified(),
		Passed: passed, Ground: ground, QuorumBallots: d.QuorumBallots,
		CouldChange: d.CouldChange || r.withNotices().CouldChange, GapsCouldChange: d.GapsCouldChange, NotServedCouldChange: d.NotServedCouldChange,
		PaperCouldChange: d.PaperCouldChange,
		Headline:         r.headline(d, ground), Detail: r.detail(d),
	}
	o.BeyondDoubt = passed != nil && !o.CouldChange && !r.mayYetChange()
	if !r.outcomeUnread() { // the returns say who is left out
		o.Caveat = r.caveat(d)
	}
	if passed != nil {
		o.Leaders = d.Leaders.List()
	}
	switch final := passed != nil || ground == record.IsUndecided || ground == record.NotNeeded; {
	case final && r.Certified() && d.Binding:
		o.Headline = r.l.Say("outcome.certified", "outcome", o.Headline)
	case final && r.Provisional():
		o.Headline = r.l.Say("outcome.provisional", "outcome", o.Headline)
	case final && r.AwaitsCertificate():
		o.Headline, o.Detail = r.l.Say("outcome.provisional", "outcome", o.Headline), o.Detail+" "+r.l.Say("paper.provisional")
	}
	if share, found := d.Share(); found {
		o.Share = &share
	}
	return o
}

func (r *Result) detail(d record.Decision) string {
	l, rule, ballots := r.l, r.question().Rule, d.For+d.Against+d.Blank
	split := r.pluralitySplit()
	if !rule.IsPlurality() {
		split = l.Say("detail.split", "for", d.For, "option", r.Referendum.Options[rule.Proposal], "against", d.Against)
	}
	quorum := l.Say("detail.quorum", "count", d.QuorumBallots, "share", r.share(rule.Quorum), "ballots", ballots,
		"percent", l.Decimals(figure.PercentNear(ballots, r.Seal.Electorate, threshold(rule.Quorum))))
	if d.Ground == record.QuorumMissed && !d.PaperCouldChange && !d.Undecided {
		return quorum + " " + l.Say("detail.moot", "split", split)
	}
	if d.For+d.Against > 0 && !rule.IsPlurality() {
		split = l.Say("detail.share", "split", split, "percent", l.Decimals(figure.PercentNear(d.For, d.For+d.Against, threshold(rule.Majority))))
	}
	if d.PaperCouldChange {
		split = l.Say(either(r.Office.Paper == nil, "detail.online", "detail.soFar"), "split", split)
	} else if d.Undecided {
		split = l.Say("detail.counted", "split", split)
	}
	if !d.Binding {
		return split + ". " + l.Say("detail.local", "name", r.m.NameIn(r.question().District, r.referendum))
	}
	sentences := []string{split + "."}
	if rule.Majority != federation.MoreThanHalf {
		sentences = append(sentences, l.Say("detail.needs", "share", r.share(rule.Majority), "count", d.ForNeeded))
	}
	if d.QuorumBallots > 0 {
		sentences = append(sentences, quorum)
	}
	if d.Areas > 0 && r.m.IsTieBreak(r.referendum) {
		sentences = append(sentences, r.percentages(d))
	} else if d.Areas > 0 {
		sentences = append(sentences, l.Say(either(rule.Weighted(), "detail.weights", "detail.areas"), "won", d.Won, "areas", d.Areas, "needed", d.AreasNeeded))
	}
	return strings.Join(sentences, " ")
}

func threshold(s federation.Share) figure.Threshold {
	return figure.Threshold{Part: uint64(s.Numerator), Whole: uint64(s.Denominator)}
}

// caveat never says that those left out could not have changed a decision if their number is not known.
func (r *Result) caveat(d record.Decision) string {
	var sentences []string
	if groups := r.leftOutOfTotal(); len(groups) > 0 {
		sentences = append(sentences, r.l.Say("caveat", "groups", strings.Join(groups, r.l.Say("caveat.and"))))
	}
	if most, exact := r.canvass.DroppedAt(r.m, r.Seal.Seal, r.Seal.Office); most > 0 && !exact {
		sentences = append(sentences, r.l.Say("caveat.mostDropped", "count", most))
	}
	if n := r.Seal.CutShort; n > 0 {
		sentences = append(sentences, r.l.Say("caveat.cutShort", "count", n))
	}
	if s := r.Seal; s.CutShort > 0 && s.CutShort == s.Weighed {
		sentences = append(sentences, r.l.Say("caveat.nonVoters", "count", s.NonVoters))
	}
	could := "caveat.couldNot"
	if d.CouldChange {
		could = either(d.GapsCouldChange || d.NotServedCouldChange || d.PaperCouldChange, "caveat.could", "caveat.together")
	}
	if len(sentences) > 0 && (d.CouldChange || r.Seal.CutShort == r.Seal.Weighed && !r.withNotices().CouldChange) {
		sentences = append(sentences, r.l.Say(could, "what", r.l.Say(either(d.Binding, "caveat.outcome", "caveat.majority"))))
		if !d.CouldChange && r.mayYetChange() {
			sentences = append(sentences, r.l.Say("caveat.others"))
		}
	}
	if len(r.InterruptedAt) > 0 {
		sentences = append(sentences, r.l.Say("caveat.interrupted", "names", r.names(r.InterruptedAt)))
	}
	if len(r.LossAt) > 0 {
		sentences = append(sentences, r.l.Say("caveat.loss", "names", r.names(r.LossAt)))
	}
	if n := r.Office.Count.Voided; n > 0 {
		sentences = append(sentences, r.l.Say("caveat.voided", "count", n))
	}
	if n := r.Office.Count.Withdrawn; n > 0 && !r.Seal.WithdrawnEverywhere(r.m) {
		sentences = append(sentences, r.l.Say("caveat.withdrawn", "count", n))
	}
	return strings.Join(sentences, " ")
}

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
func (q *Referendum) Shares(c *Total) []Share {
	deciding := record.Tally{Counts: c.Options}.Ballots()
	for _, option := range q.Blank {
		deciding -= c.Options[option]
	}
	shares, before := make([]Share, len(q.Options)), 0.0
	for option, n := range c.Options {
		s := Share{Option: option, Name: q.Options[option], Count: n, Blank: slices.Contains(q.Blank, option), Percent: "–", Before: before}
		if !s.Blank && deciding > 0 {
			s.Percent, s.Fraction = figure.PercentNear(n, deciding, q.majority, threshold(federation.MoreThanHalf)), float64(n)/float64(deciding)
		}
		shares[option], before = s, before+s.Fraction
	}
	return shares
}

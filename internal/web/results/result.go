// Package results turns verified seals into what the public reads: one
// referendum at one office, as values, JSON, CSV or text.
//
// Every count here comes from a seal that a majority of its office signed.
// Where there is no such seal there is no count, not even a zero.
package results

import (
	"encoding/hex"
	"fmt"
	"time"

	"referendum/federation"
	"referendum/internal/base/figure"
	"referendum/record"
)

// Version is the version of the JSON form of a Result.
const Version = 1

// A State says what is known of an office's total.
type State string

// The states. Only the first two come with a Count.
const (
	Sealed    State = "sealed"
	Excluded  State = "excluded"   // sealed, but no total above a failed office counts it
	Failed    State = "failed"     // recorded as failed
	NotSealed State = "not_sealed" // it has no seal, or its parent has none of it
	Unknown   State = "unknown"    // nobody who could say gave a valid answer
)

// Words returns the state as people are shown it.
func (s State) Words() string {
	return map[State]string{
		Sealed: "Sealed", Excluded: "Sealed, but not counted above", Failed: "Recorded as failed",
		NotSealed: "Not sealed yet", Unknown: "Cannot be reached",
	}[s]
}

// A Result is one referendum at one office.
type Result struct {
	Version    int        `json:"version"`
	Manifest   string     `json:"manifest"`
	Referendum Referendum `json:"referendum"`
	Office     Area       `json:"office"`
	Outcome    *Outcome   `json:"outcome"` // nil without a count
	// Failure is the office, this one or one above, whose recorded failure keeps
	// this office out of the totals from there on.
	Failure *Area `json:"failure,omitempty"`
	// Gaps are the failed offices at any depth beneath a sealed one.
	Gaps []Area `json:"gaps,omitempty"`
	// Beneath has the office's children, or all its descendants, each before its own.
	Beneath []Area `json:"beneath,omitempty"`

	// Seal is what the office's count rests on, or nil.
	Seal *record.SignedSeal `json:"-"`
}

// A Referendum is the question, as the manifest has it.
type Referendum struct {
	ID       string    `json:"id"`
	Question string    `json:"question"`
	District string    `json:"district"`
	Options  []string  `json:"options"`
	Rule     string    `json:"rule"` // in words
	Closes   time.Time `json:"closes"`
}

// An Area is one office's part in a referendum.
type Area struct {
	ID         string `json:"id"`
	Name       string `json:"name"`
	Parent     string `json:"parent,omitempty"`
	Electorate uint64 `json:"electorate"`
	State      State  `json:"state"`
	Count      *Count `json:"count"`
	// Reason is the officials' for a failure, or the error behind Unknown.
	Reason string `json:"reason,omitempty"`
}

// A Count is what a seal says.
type Count struct {
	Options []uint64 `json:"options"` // in the order of the referendum's
	Ballots uint64   `json:"ballots"`
	Tokens  uint64   `json:"tokens"`
	Missing uint64   `json:"missing"` // the electorate of the gaps
	Seal    string   `json:"seal"`    // the seal's hash, in hex
}

// An Outcome is what the rule makes of a count; see record.Decision.
type Outcome struct {
	Binding     bool `json:"binding"`
	Passed      bool `json:"passed"`
	CouldChange bool `json:"could_change"`
	// Headline, Detail and Caveat say the same in words. Caveat is about gaps.
	Headline string `json:"headline"`
	Detail   string `json:"detail"`
	Caveat   string `json:"caveat,omitempty"`
}

// Turnout returns the ballots of an area with a Count as a share of its whole electorate.
func (a Area) Turnout() string { return figure.Percent(a.Count.Ballots, a.Electorate) }

// Waiting returns the children whose seals the office's total waits for.
func (r *Result) Waiting() (waiting []Area) {
	for _, a := range r.Beneath {
		if r.Office.State == NotSealed && a.State == NotSealed && a.Parent == r.Office.ID {
			waiting = append(waiting, a)
		}
	}
	return waiting
}

func newResult(m *federation.Manifest, referendum int) *Result {
	q := &m.Referenda[referendum]
	return &Result{Version: Version, Manifest: hex.EncodeToString(m.Hash[:]), Referendum: Referendum{
		ID: q.ID, Question: q.Question, District: m.Offices[q.District].ID, Options: q.Options, Rule: ruleInWords(q), Closes: q.Closes,
	}}
}

func newArea(m *federation.Manifest, office int, state State) Area {
	o := &m.Offices[office]
	a := Area{ID: o.ID, Name: o.Name, Electorate: o.Electorate, State: state}
	if o.Parent >= 0 {
		a.Parent = m.Offices[o.Parent].ID
	}
	return a
}

func newCount(t record.Tally, missing uint64, seal [32]byte) *Count {
	return &Count{Options: t.Counts, Ballots: t.Ballots(), Tokens: t.Tokens, Missing: missing, Seal: hex.EncodeToString(seal[:])}
}

func ruleInWords(q *federation.Referendum) string {
	words := fmt.Sprintf("“%s” passes with more ballots for it than against it", q.Options[q.Rule.Proposal])
	switch q.Rule.Kind {
	case federation.Quorum:
		words += fmt.Sprintf(", if at least %d%% of the electorate votes", q.Rule.QuorumPercent)
	case federation.DoubleMajority:
		words += ", both overall and in more than half of the areas"
	case federation.Majority:
	}
	return words + "."
}

func newOutcome(m *federation.Manifest, seal *record.Seal) *Outcome {
	d, q := record.Decide(m, seal), &m.Referenda[seal.Referendum]
	o := &Outcome{
		Binding: d.Binding, Passed: d.Passed, CouldChange: d.CouldChange, Headline: headline(d),
		Detail: fmt.Sprintf("%s for “%s” and %s against.", figure.Count(d.For), q.Options[q.Rule.Proposal], figure.Count(d.Against)),
	}
	what := "outcome"
	switch {
	case !d.Binding:
		what = "majority here"
		o.Detail += fmt.Sprintf(" The referendum is decided by the total of %s.", m.Offices[q.District].Name)
	case d.QuorumBallots > 0:
		o.Detail += fmt.Sprintf(" The quorum is %s ballots, and %s were counted.", figure.Count(d.QuorumBallots), figure.Count(seal.Ballots()))
	case d.Areas > 0:
		o.Detail += fmt.Sprintf(" It has a majority in %d of %d areas, and needs %d.", d.Won, d.Areas, d.Areas/2+1)
	}
	if len(seal.Gaps) > 0 {
		could := "could not"
		if d.CouldChange {
			could = "could"
		}
		o.Caveat = fmt.Sprintf("This total leaves out %s eligible voters, in offices recorded as failed. They %s have changed the %s.",
			figure.Count(seal.Missing()), could, what)
	}
	return o
}

func headline(d record.Decision) string {
	switch {
	case d.Binding && d.Passed:
		return "Passed"
	case d.Binding:
		return "Rejected"
	case d.Passed:
		return "A majority for, here"
	case d.For == d.Against:
		return "A tie, here"
	}
	return "A majority against, here"
}

package federation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// A RuleKind says what it takes for a proposal to pass.
type RuleKind int

const (
	// Majority asks for more ballots for the proposal than against it.
	Majority RuleKind = iota
	// Quorum asks for a majority, and for a turnout of at least QuorumPercent.
	Quorum
	// DoubleMajority asks for a majority of voters, and for a majority in more
	// than half of the offices directly under the district.
	DoubleMajority
)

var ruleKindNames = [...]string{Majority: "majority", Quorum: "quorum", DoubleMajority: "double-majority"}

// String returns the name that the manifest uses.
func (k RuleKind) String() string {
	if k < 0 || int(k) >= len(ruleKindNames) {
		return "unknown"
	}
	return ruleKindNames[k]
}

// ParseRuleKind is the inverse of [RuleKind.String].
func ParseRuleKind(name string) (RuleKind, error) {
	kind := slices.Index(ruleKindNames[:], name)
	if kind < 0 {
		return 0, fmt.Errorf("the rule %q is not one of %s", name, strings.Join(ruleKindNames[:], ", "))
	}
	return RuleKind(kind), nil
}

// A Rule turns a total into a decision; package record does the arithmetic.
// Every option that is neither the proposal nor blank counts against the
// proposal, and a tie rejects it.
type Rule struct {
	Kind          RuleKind
	Proposal      int   // the option that must win
	Blank         []int // options that count toward turnout only, ascending
	QuorumPercent int   // for Quorum: the least share of the electorate that must vote
}

// DefaultRule returns a simple majority for the option "yes", or failing that
// the first, with the options "blank" and "invalid" counting for neither side.
func DefaultRule(options []string) Rule {
	var rule Rule
	for i, option := range options {
		switch strings.ToLower(option) {
		case "yes":
			rule.Proposal = i
		case "blank", "invalid":
			rule.Blank = append(rule.Blank, i)
		}
	}
	for rule.IsBlank(rule.Proposal) {
		rule.Proposal++
	}
	return rule
}

// IsBlank reports whether an option counts toward turnout only.
func (r Rule) IsBlank(option int) bool { return slices.Contains(r.Blank, option) }

func (r Rule) check(options int, district *Office) error {
	previous := -1
	for _, blank := range r.Blank {
		if blank <= previous || blank >= options {
			return errors.New("the blank options must be among the options, in order, each once")
		}
		previous = blank
	}
	switch {
	case r.Kind < 0 || int(r.Kind) >= len(ruleKindNames):
		return fmt.Errorf("the rule %d is unknown", int(r.Kind))
	case r.Proposal < 0 || r.Proposal >= options || r.IsBlank(r.Proposal):
		return errors.New("the proposal must be one of the options, and not a blank one")
	case options-len(r.Blank) < 2:
		return errors.New("no option counts against the proposal")
	case r.Kind == Quorum && (r.QuorumPercent < 1 || r.QuorumPercent > 100):
		return fmt.Errorf("the quorum is %d%%, and must be from 1 to 100", r.QuorumPercent)
	case r.Kind != Quorum && r.QuorumPercent != 0:
		return fmt.Errorf("the rule %q takes no quorum", r.Kind)
	case r.Kind == DoubleMajority && district.Municipal():
		return errors.New("a double majority needs a district with offices under it")
	}
	return nil
}

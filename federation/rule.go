package federation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// maxWeight keeps the weight of all areas below 2⁴⁰.
const maxWeight = 1 << 25

// A Rule turns a total into a decision; package record does the arithmetic.
// Every option that is neither the proposal nor blank counts against the proposal.
//
// A plurality has no proposal. The option with the most ballots wins, and only a quorum can be asked beside that.
type Rule struct {
	Proposal int   // the option that must win, or Plurality
	Blank    []int // options that count toward turnout only, ascending
	Majority Share // of the ballots for and against; in a draft, zero stands for MoreThanHalf
	Quorum   Share // of the electorate that must vote, or zero

	// A double majority also needs areas with AreaMajority of the weight of all.
	// An area is won with more ballots for the proposal than against it.
	Areas        []Area // by ascending office; they divide the district between them
	AreaMajority Share
}

// Plurality stands in place of the proposal, under a manifest of version 6 or later.
const Plurality = 0xff

// IsPlurality reports whether the option with the most ballots wins.
func (r Rule) IsPlurality() bool { return r.Proposal == Plurality }

// An Area is an office whose own majority counts toward a double majority.
type Area struct{ Office, Weight int }

// IsArea reports whether an office is one of the rule's areas.
func (r Rule) IsArea(office int) bool {
	_, found := slices.BinarySearchFunc(r.Areas, office, func(a Area, office int) int { return a.Office - office })
	return found
}

// Weight returns that of all areas together.
func (r Rule) Weight() (sum uint64) {
	for _, area := range r.Areas {
		sum += uint64(area.Weight)
	}
	return sum
}

// Weighted reports whether the areas are not simply counted.
func (r Rule) Weighted() bool {
	return slices.ContainsFunc(r.Areas, func(a Area) bool { return a.Weight != 1 })
}

// String says what the proposal needs, or the winner of a plurality.
func (r Rule) String() string {
	needs := []string{r.Majority.String() + " of the ballots for and against"}
	if r.IsPlurality() {
		needs[0] = "more ballots than any other option"
	}
	if r.Quorum != (Share{}) {
		needs = append(needs, fmt.Sprintf("a turnout of %v of the electorate", r.Quorum))
	}
	if r.Weighted() {
		needs = append(needs, fmt.Sprintf("a majority in areas that have %v of the weight of all %d", r.AreaMajority, len(r.Areas)))
	} else if len(r.Areas) > 0 {
		needs = append(needs, fmt.Sprintf("a majority in %v of the %d areas", r.AreaMajority, len(r.Areas)))
	}
	return strings.Join(needs, ", and ")
}

// DefaultRule returns a simple majority for the option "yes", or failing that
// the first, with the options "blank" and "invalid" counting for neither side.
func DefaultRule(options []string) Rule {
	rule := Rule{Majority: MoreThanHalf}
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

func (r Rule) check(version, options int) error {
	previous := -1
	for _, blank := range r.Blank {
		if blank <= previous || blank >= options {
			return errors.New("the blank options must be among the options, in order, each once")
		}
		previous = blank
	}
	switch {
	case r.IsPlurality() && version >= LineageVersion && (r.Majority != MoreThanHalf || len(r.Areas) > 0):
		return errors.New("a plurality can ask for a quorum, but for no majority and no areas")
	case r.IsPlurality() && options-len(r.Blank) < 2:
		return errors.New("a plurality needs two options that are not blank")
	case r.Proposal < 0 || r.Proposal >= options && (!r.IsPlurality() || version < LineageVersion) || r.IsBlank(r.Proposal):
		return errors.New("the proposal must be one of the options, and not a blank one")
	case options-len(r.Blank) < 2:
		return errors.New("no option counts against the proposal")
	case !r.Majority.possible():
		return errors.New("the majority must be above nothing, and possible to reach")
	case r.Quorum != (Share{}) && !r.Quorum.possible():
		return errors.New("the quorum is to be above nothing, and possible to reach")
	case len(r.Areas) > 0 && !r.AreaMajority.possible(), len(r.Areas) == 0 && r.AreaMajority != (Share{}):
		return errors.New("a double majority needs a district with offices under it, and a share of them that is possible to reach")
	}
	return nil
}

// checkAreas makes sure that each of a district's voters lives in exactly one area, if there are any.
func (m *Manifest) checkAreas(r Rule, district int) error {
	previous := -1
	for _, area := range r.Areas {
		switch {
		case area.Office <= previous || !m.HasOffice(area.Office):
			return errors.New("the areas must be offices, in order, each once")
		case !m.Covers(district, m.Offices[area.Office].Parent):
			return fmt.Errorf("the area %s does not lie beneath the district", m.Offices[area.Office].ID)
		case area.Weight < 1 || area.Weight > maxWeight:
			return fmt.Errorf("the weight of the area %s must be from 1 to %d", m.Offices[area.Office].ID, maxWeight)
		}
		previous = area.Office
	}
	if len(r.Areas) == 0 {
		return nil
	}
	for _, area := range r.Areas {
		if slices.ContainsFunc(m.Ancestors(area.Office), r.IsArea) {
			return fmt.Errorf("the area %s lies within another", m.Offices[area.Office].ID)
		}
	}
	return m.checkInAreas(r, district)
}

func (m *Manifest) checkInAreas(r Rule, office int) error {
	if r.IsArea(office) {
		return nil
	}
	if m.Offices[office].Municipal() {
		return fmt.Errorf("%s lies in none of the areas", m.Offices[office].ID)
	}
	for _, child := range m.Offices[office].Children {
		if err := m.checkInAreas(r, child); err != nil {
			return err
		}
	}
	return nil
}

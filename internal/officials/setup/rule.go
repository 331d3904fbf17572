package setup

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"referendum/federation"
)

const plurality = "plurality"

// A plannedRule is the part of a plan's referendum that says how it is decided.
type plannedRule struct {
	Proposal string   `toml:"proposal"`
	Blank    []string `toml:"blank"`

	Rule          string         `toml:"rule"`
	Majority      string         `toml:"majority"`
	Quorum        string         `toml:"quorum"`
	QuorumPercent *int           `toml:"quorum_percent"`
	Areas         map[string]int `toml:"areas"` // weights, by office
	AreaMajority  string         `toml:"area_majority"`
}

// addConditions sets the shares and the areas.
func (p plannedReferendum) addConditions(rule *federation.Rule, offices []federation.DraftOffice) (err error) {
	quorum, double := p.Quorum, p.Rule == "double-majority"
	if p.QuorumPercent != nil {
		quorum = federation.AtLeastPercent(*p.QuorumPercent).String()
	}
	switch {
	case !slices.Contains([]string{"", "majority", "quorum", "double-majority", plurality}, p.Rule):
		return fmt.Errorf("the rule %q is not one of majority, quorum, double-majority, plurality", p.Rule)
	case p.Quorum != "" && p.QuorumPercent != nil:
		return errors.New("it has both quorum and quorum_percent: keep one")
	case p.Rule == "quorum" && quorum == "":
		return errors.New(`the rule needs its quorum, as in quorum = "at least 40%"`)
	case p.Rule == "majority" && quorum != "":
		return errors.New(`the rule "majority" takes no quorum`)
	case p.Rule == plurality && (p.Majority != "" || p.Proposal != ""):
		return errors.New(`under the rule "plurality" the option with the most ballots wins, so it takes no majority and no proposal`)
	case !double && (p.Areas != nil || p.AreaMajority != ""):
		return errors.New(`areas count only under rule = "double-majority"`)
	}
	simple := federation.MoreThanHalf.String()
	if rule.Majority, err = federation.ParseShare(cmp.Or(p.Majority, simple)); err != nil {
		return fmt.Errorf("majority: %w", err)
	}
	if quorum != "" {
		if rule.Quorum, err = federation.ParseShare(quorum); err != nil {
			return fmt.Errorf("quorum: %w", err)
		}
	}
	if !double {
		return nil
	}
	if rule.AreaMajority, err = federation.ParseShare(cmp.Or(p.AreaMajority, simple)); err != nil {
		return fmt.Errorf("area_majority: %w", err)
	}
	rule.Areas, err = p.areas(offices)
	return err
}

// isArea reports whether a double majority needs an office's own result.
func (p plannedReferendum) isArea(o *federation.DraftOffice) bool {
	_, listed := p.Areas[o.ID]
	return listed || p.Rule == "double-majority" && p.Areas == nil && o.Parent == p.District
}

func (p plannedReferendum) areas(offices []federation.DraftOffice) (areas []federation.Area, _ error) {
	left := maps.Clone(p.Areas)
	for i := range offices {
		if o := &offices[i]; p.isArea(o) {
			weight, listed := p.Areas[o.ID]
			if !listed {
				weight = 1
			}
			areas = append(areas, federation.Area{Office: i, Weight: weight})
			delete(left, o.ID)
		}
	}
	if len(left) > 0 {
		return nil, fmt.Errorf("the areas %s are not among the offices", quoted(slices.Sorted(maps.Keys(left))))
	}
	return areas, nil
}

// sides refuses to guess which option must win, how a third one counts, or whether
// the options compete with each other, since that would be to guess the outcome.
func (p plannedReferendum) sides() (rule federation.Rule, err error) {
	rule = federation.DefaultRule(p.Options)
	if p.Blank != nil {
		rule.Blank = make([]int, len(p.Blank))
	}
	for i, name := range p.Blank {
		if rule.Blank[i], err = p.option(name); err != nil {
			return rule, err
		}
	}
	slices.Sort(rule.Blank)
	several := len(p.Options)-len(rule.Blank) > 2
	switch {
	case p.Rule == plurality && p.Blank == nil:
		return rule, fmt.Errorf(`it is unclear whether each of %s can win. List the options that count toward turnout only, `+
			`as in blank = ["abstain"], or write blank = [] if there are none`, quoted(p.Options))
	case p.Rule == plurality:
		rule.Proposal = federation.Plurality
		return rule, nil
	case p.Proposal != "":
		if rule.Proposal, err = p.option(p.Proposal); err != nil {
			return rule, err
		}
	case !slices.ContainsFunc(p.Options, func(option string) bool { return strings.EqualFold(option, "yes") }):
		return rule, errors.New(`no option is "yes", so name the one that must win: proposal = "...". ` + orPlurality)
	}
	if p.Blank == nil {
		return rule, p.checkOneAgainst(rule)
	}
	if several && p.Rule == "" {
		return rule, fmt.Errorf(`it has more than two options that are not blank, so it must state its rule. `+
			`If all others count against %q, write rule = "majority", or "quorum" if it has one. %s`, p.Options[rule.Proposal], orPlurality)
	}
	return rule, nil
}

const orPlurality = `If the option with the most ballots is to win, write rule = "plurality", its blank options, and no proposal`

func (p plannedReferendum) checkOneAgainst(rule federation.Rule) error {
	var against []string
	for i, option := range p.Options {
		if i != rule.Proposal && !rule.IsBlank(i) {
			against = append(against, option)
		}
	}
	if len(against) < 2 {
		return nil
	}
	var example []string
	for _, i := range rule.Blank {
		example = append(example, p.Options[i])
	}
	return fmt.Errorf("it is unclear whether all of %s count against %q. List the options that count toward turnout only, "+
		"as in blank = [%s]; every option that is not in that list then counts against. %s",
		quoted(against), p.Options[rule.Proposal], quoted(append(example, against[len(against)-1])), orPlurality)
}

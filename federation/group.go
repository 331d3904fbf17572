package federation

import (
	"errors"
	"fmt"
	"slices"

	"referendum/wire"
)

// A Group is an initiative, its counter-proposal and the tie-break: three referenda in a row that have one outcome.
type Group struct {
	ID    string
	First int // the initiative's index
}

// A Role is a referendum's place in its group.
type Role int

// The roles. The tie-break's proposal is the option that prefers the initiative.
const (
	Initiative Role = iota
	CounterProposal
	TieBreak
	Roles = 3
)

// String returns the role's name in plans and in JSON.
func (r Role) String() string { return [Roles]string{"initiative", "counter_proposal", "tie_break"}[r] }

// Referenda returns the group's, by role.
func (g Group) Referenda() [Roles]int { return [Roles]int{g.First, g.First + 1, g.First + 2} }

// GroupOf finds the group that a referendum is in.
func (m *Manifest) GroupOf(referendum int) (_ Group, _ Role, found bool) {
	for _, g := range m.Groups {
		if g.First <= referendum && referendum < g.First+Roles {
			return g, Role(referendum - g.First), true
		}
	}
	return Group{}, 0, false
}

// IsTieBreak reports whether a referendum chooses between the other two of a group.
func (m *Manifest) IsTieBreak(referendum int) bool {
	_, role, found := m.GroupOf(referendum)
	return found && role == TieBreak
}

// Needs says what a referendum's proposal needs.
func (m *Manifest) Needs(referendum int) string {
	rule := m.Referenda[referendum].Rule
	if m.IsTieBreak(referendum) && len(rule.Areas) > 0 {
		return "the larger sum of its percentages of the ballots and of the areas"
	}
	return rule.String()
}

func appendGroup(b []byte, g Group) []byte { return wire.AppendU16(appendText(b, g.ID), g.First) }

func readGroup(r *wire.Reader) Group { return Group{ID: readText(r), First: r.U16()} }

func (m *Manifest) checkGroups() error {
	if _, err := indexIDs("group", len(m.Groups), func(i int) string { return m.Groups[i].ID }); err != nil {
		return err
	}
	free := 0
	for _, g := range m.Groups {
		if g.First < free || g.First+Roles > len(m.Referenda) {
			return fmt.Errorf("group %s: the groups must be in order, and each have three referenda of its own", g.ID)
		}
		if err := checkGroup(m.Referenda[g.First:]); err != nil {
			return fmt.Errorf("group %s: %w", g.ID, err)
		}
		free = g.First + Roles
	}
	return nil
}

func checkGroup(questions []Referendum) error {
	last := &questions[TieBreak]
	if slices.ContainsFunc(questions[:Roles], func(q Referendum) bool { return q.Rule.IsPlurality() }) {
		return errors.New("each of its questions needs a proposal, so none can be a plurality")
	}
	for _, q := range questions[:TieBreak] {
		switch {
		case q.District != last.District || !slices.Equal(q.Classes, last.Classes) || !slices.Equal(q.Places, last.Places):
			return errors.New("its questions must be put to the same voters")
		case !q.Opens.Equal(last.Opens) || !q.Closes.Equal(last.Closes) || !q.PaperCloses.Equal(last.PaperCloses),
			q.Firm != last.Firm || !q.PaperDeadline.Equal(last.PaperDeadline):
			return errors.New("its questions must open and close together")
		case !slices.Equal(q.Rule.Areas, last.Rule.Areas):
			return errors.New("its questions must all have a double majority with the same areas, or none")
		}
	}
	rule := last.Rule
	if rule.Quorum != (Share{}) || rule.Majority != MoreThanHalf || len(rule.Areas) > 0 && rule.AreaMajority != MoreThanHalf {
		return errors.New("its tie-break can have no quorum, and no other majority than more than half")
	}
	if len(last.Options)-len(rule.Blank) != 2 {
		return errors.New("its tie-break must have one option for each text, and otherwise only blank ones")
	}
	return nil
}

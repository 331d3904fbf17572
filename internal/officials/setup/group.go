package setup

import (
	"fmt"
	"slices"

	"referendum/federation"
)

// A plannedGroup names its referenda by their ids.
type plannedGroup struct {
	ID              string `toml:"id"`
	Initiative      string `toml:"initiative"`
	CounterProposal string `toml:"counter_proposal"`
	TieBreak        string `toml:"tie_break"`
}

func (p *plan) groups() (groups []federation.Group, _ error) {
	var ids []string
	for _, referendum := range p.Referenda {
		ids = append(ids, referendum.ID)
	}
	for _, g := range p.Groups {
		named, first := []string{g.Initiative, g.CounterProposal, g.TieBreak}, slices.Index(ids, g.Initiative)
		if first < 0 || !slices.Equal(named, ids[first:min(first+federation.Roles, len(ids))]) {
			return nil, fmt.Errorf("group %q: its initiative, counter_proposal and tie_break must be the ids of three referenda "+
				"that follow each other in the plan, in that order, and %s are not", g.ID, quoted(named))
		}
		groups = append(groups, federation.Group{ID: g.ID, First: first})
	}
	slices.SortFunc(groups, func(a, b federation.Group) int { return a.First - b.First })
	return groups, nil
}

package setup

import (
	"fmt"
	"strings"
	"testing"

	"referendum/federation"
)

func TestSeveralOptionsNeedAStatedRule(t *testing.T) {
	t.Parallel()
	for want, p := range map[string]plannedRule{
		`write rule = "plurality"`:       {},
		"so it must state its rule":      {Proposal: "Harbour", Blank: []string{}},
		"unclear whether all":            {Proposal: "Harbour", Rule: "majority"},
		"no majority and no proposal":    {Proposal: "Harbour", Blank: []string{}, Rule: "plurality"},
		"takes no majority":              {Majority: "at least 60%", Blank: []string{}, Rule: "plurality"},
		"each of \"Harbour\"":            {Rule: "plurality"},
		"areas count only":               {Areas: map[string]int{"M0": 1}, Blank: []string{}, Rule: "plurality"},
		"<nil> more than half":           {Proposal: "Harbour", Blank: []string{}, Rule: "majority"},
		"<nil> more ballots than any":    {Blank: []string{}, Rule: "plurality"},
		"other option, and a turnout of": {Blank: []string{}, Rule: "plurality", Quorum: "at least 40%"},
	} {
		question := plannedReferendum{plannedRule: p}
		question.Options = []string{"Harbour", "Hill", "Centre"}
		rule, err := question.sides()
		if err == nil {
			err = question.addConditions(&rule, []federation.DraftOffice{})
		}
		if got := fmt.Sprint(err, " ", rule); !strings.Contains(got, want) {
			t.Errorf("%+v gives %s, want %q", p, got, want)
		}
	}
}

package results

import (
	"strings"

	"referendum/record"
)

// This file has the words for a question in which the option with the most ballots wins.

// pluralityHeadline names the leading options. It reports false for a ground that is worded as under any other rule.
func (r *Result) pluralityHeadline(d record.Decision, ground string) (string, bool) {
	key := either(d.Binding, "plurality.", "plurality.local.") + ground
	switch {
	case ground == record.Chosen.String(), ground == record.Tie.String():
		var names []string
		for _, name := range d.Leaders.Names(r.Referendum.Options) {
			names = append(names, r.l.Say("plurality.option", "option", name))
		}
		return r.l.Say(key, "options", strings.Join(names, ", ")), true
	case ground == record.NoBallots.String(), ground == record.QuorumMissed.String(), ground == record.OnlyBlanks.String():
		return r.l.Say(key), true
	}
	return "", false
}

// pluralitySplit gives each option's ballots, as part of a sentence.
func (r *Result) pluralitySplit() string {
	var parts []string
	for _, s := range r.Referendum.Shares(r.Office.Shown()) {
		if !s.Blank {
			parts = append(parts, r.l.Say("plurality.split", "count", s.Count, "option", s.Name))
		}
	}
	return strings.Join(parts, ", ")
}

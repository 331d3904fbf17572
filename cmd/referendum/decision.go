package main

import (
	"fmt"
	"io"
	"strings"

	"referendum/audit"
	"referendum/federation"
	"referendum/record"
)

// printDecision says what the rule makes of a recounted seal, if it is the district's.
func printDecision(w io.Writer, m *federation.Manifest, seal *record.Seal) {
	d, q := record.Decide(m, seal), &m.Referenda[seal.Referendum]
	if !d.Binding {
		return
	}
	verdict := "CARRIED"
	switch {
	case d.Withdrawn:
		verdict = "UNDECIDED, since the vote was withdrawn"
	case d.PaperCouldChange:
		verdict = "UNDECIDED until the paper ballots are counted"
	case !d.Passed:
		verdict = fmt.Sprintf("NOT CARRIED (%s)", strings.ReplaceAll(d.Ground.String(), "_", " "))
	}
	fmt.Fprintf(w, "  Decision: %q is %s. It needs %v.\n", q.Options[q.Rule.Proposal], verdict, q.Rule)
	fmt.Fprintf(w, "    for: %d of %d, with %d needed\n", d.For, d.For+d.Against, d.ForNeeded)
	if d.QuorumBallots > 0 {
		fmt.Fprintf(w, "    turnout: %d of %d, with %d needed\n", seal.Ballots(), seal.Electorate, d.QuorumBallots)
	}
	if d.Areas > 0 {
		fmt.Fprintf(w, "    areas: %d of %d, with %d needed\n", d.Won, d.Areas, d.AreasNeeded)
	}
	if d.CouldChange {
		fmt.Fprintf(w, "  The outcome could have been changed by %s.\n", couldChange(d))
	}
}

// keptOutOf returns nil for a vote that takes no notices.
func keptOutOf(m *federation.Manifest, seal *record.SignedSeal, report *audit.Report) *record.KeptOutSum {
	if !m.TakesVoters() {
		return nil
	}
	return new(record.SumKeptOut(m, seal.Seal, report.KeptOut[seal.Referendum]))
}

func printKeptOut(w io.Writer, sum *record.KeptOutSum) {
	if sum == nil {
		return
	}
	fmt.Fprintf(w, "  Non-voters who have signed that they were kept out, which nobody can check: %d.\n", sum.Notices)
	if sum.Unasked > 0 {
		fmt.Fprintf(w, "    offices that showed no list of them: %d\n", sum.Unasked)
	}
	if sum.CouldChange {
		fmt.Fprintln(w, "    With the others whom the total leaves out, they could have changed the outcome.")
	}
}

// couldChange names the voters left out who could have turned a decision.
func couldChange(d record.Decision) string {
	var groups []string
	if d.NotServedCouldChange {
		groups = append(groups, "the voters who were not served")
	}
	if d.GapsCouldChange {
		groups = append(groups, "the voters of the failed offices")
	}
	if d.PaperCouldChange {
		groups = append(groups, "those who vote on paper")
	}
	if len(groups) == 0 {
		return "all the voters whom the total leaves out, together"
	}
	return strings.Join(groups, ", or by ")
}

// decisionsJSON has the decision of each referendum whose total was recounted, by id.
func decisionsJSON(m *federation.Manifest, report *audit.Report) map[string]any {
	decisions := map[string]any{}
	for _, seal := range report.Proven() {
		if d := record.Decide(m, seal.Seal); d.Binding {
			carried, ground := d.Stated()
			decisions[m.Referenda[seal.Referendum].ID] = map[string]any{
				"carried": carried, "ground": ground, "could_change": d.CouldChange,
				"for": d.For, "against": d.Against, "for_needed": d.ForNeeded, "quorum_ballots": d.QuorumBallots,
				"areas_won": d.Won, "areas_needed": d.AreasNeeded, "areas": d.Areas,
			}
		}
	}
	return decisions
}

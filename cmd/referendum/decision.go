package main

import (
	"fmt"
	"io"
	"strings"

	"referendum/audit"
	"referendum/federation"
	"referendum/internal/base/figure"
	"referendum/record"
)

// printDecision says what the rule makes of a recounted seal, if it is the district's.
func printDecision(w io.Writer, m *federation.Manifest, seal *record.Seal, paper audit.Paper) {
	d, q := paper.Decide(m, seal), &m.Referenda[seal.Referendum]
	if !d.Binding {
		return
	}
	passed, ground := d.Stated()
	verdict := "CARRIED"
	switch {
	case ground == record.WasWithdrawn:
		verdict = "UNDECIDED, since the vote was withdrawn"
	case ground == record.IsUndecided:
		verdict = "UNDECIDED, since " + couldTurn(m, paper.Turnout(m, seal, seal.Office).Dropped)
	case ground == record.NotNeeded:
		verdict = "UNDECIDED, since officials have certified the tie-break as not needed"
	case passed == nil:
		verdict = "UNDECIDED until the paper ballots are counted"
	case d.Ground == record.Chosen:
		verdict = "DECIDED for " + leaderNames(q, d.Leaders)
	case d.Leaders != 0:
		verdict = "TIED between " + leaderNames(q, d.Leaders)
	case !d.Passed:
		verdict = fmt.Sprintf("NOT CARRIED (%s)", strings.ReplaceAll(ground, "_", " "))
	}
	if q.Rule.IsPlurality() {
		fmt.Fprintf(w, "  Decision: the question is %s. An option needs %v.\n", verdict, m.Needs(seal.Referendum))
	} else {
		fmt.Fprintf(w, "  Decision: %q is %s. It needs %v.\n", q.Options[q.Rule.Proposal], verdict, m.Needs(seal.Referendum))
	}
	if m.IsTieBreak(seal.Referendum) && d.Areas > 0 {
		fmt.Fprintf(w, "    ballots: %d to %d\n    areas: %d to %d, of %d\n", d.For, d.Against, d.Won, d.Lost, d.Areas)
	} else {
		printNeeds(w, q.Rule, d, seal)
	}
	if d.CouldChange {
		fmt.Fprintf(w, "  The outcome could have been changed by %s.\n", couldChange(d))
	}
}

// couldTurn says why a question is undecided. An older seal also counts the ballots that gave way to paper after the online close.
func couldTurn(m *federation.Manifest, dropped uint64) string {
	ballots := figure.CountOf(dropped, "ballot")
	if m.Version < federation.LineageVersion {
		ballots = "up to " + ballots
	}
	return ballots + ", cast and then dropped below the floor, could have turned it"
}

func leaderNames(q *federation.Referendum, leaders record.OptionSet) string {
	return `"` + strings.Join(leaders.Names(q.Options), `" and "`) + `"`
}

func printNeeds(w io.Writer, rule federation.Rule, d record.Decision, seal *record.Seal) {
	if rule.IsPlurality() {
		fmt.Fprintf(w, "    most for one option: %d of %d, a lead of %d\n", d.For, d.For+d.Against, d.Margin)
	} else {
		fmt.Fprintf(w, "    for: %d of %d, with %d needed\n", d.For, d.For+d.Against, d.ForNeeded)
	}
	if d.QuorumBallots > 0 {
		fmt.Fprintf(w, "    turnout: %d of %d, with %d needed\n", d.For+d.Against+d.Blank, seal.Electorate, d.QuorumBallots)
	}
	if d.Areas > 0 {
		fmt.Fprintf(w, "    areas: %d of %d, with %d needed\n", d.Won, d.Areas, d.AreasNeeded)
	}
}

// printPaper says what the returns add to a recounted seal, and then what is decided.
func printPaper(w io.Writer, m *federation.Manifest, seal *record.Seal, report *audit.Report) {
	paper, known := report.Paper(seal)
	if !known {
		fmt.Fprintln(w, "  Nothing is decided here, since the returns of paper ballots are missing or wrong.")
		return
	}
	sum := paper.Sums[seal.Office]
	if sum.Settled > 0 {
		fmt.Fprintf(w, "  On paper, as the officials of %d of %d towns have signed:\n", sum.Settled, sum.Towns)
		for option, count := range sum.Options {
			fmt.Fprintf(w, "  %10d  %s\n", count, m.Referenda[seal.Referendum].Options[option])
		}
		reported := sum.Reported(m.Referenda[seal.Referendum].Options)
		fmt.Fprintf(w, "  %10d  received: %d blank, %d invalid, %d contested and %d unopened\n", sum.Received, reported.Blank, reported.Invalid, reported.Contested, sum.Unopened)
	}
	if seal.Office != m.Referenda[seal.Referendum].District {
		return
	}
	if printDecision(w, m, seal, paper); paper.Certified {
		fmt.Fprintf(w, "  Officials have certified exactly these figures, in %x.\n", [32]byte(paper.Certificate.Hash()))
	} else if sum.Settled > 0 || record.TakesReturns(m) && seal.ExpectsPaper(m) {
		fmt.Fprintln(w, "  That is PROVISIONAL, since officials have not certified it.")
	}
}

// paperJSON is nil where no return counts.
func paperJSON(sum record.PaperSum) map[string]any {
	if sum.Settled == 0 {
		return nil
	}
	return map[string]any{
		"towns": sum.Towns, "returned": sum.Settled, "registered": sum.Registered, "received": sum.Received, "unopened": sum.Unopened,
		"blank": sum.Blank, "invalid": sum.Invalid, "contested": sum.Contested, "counts": sum.Options,
	}
}

// keptOutOf returns nil for a vote that takes no notices.
func keptOutOf(m *federation.Manifest, seal *record.SignedSeal, report *audit.Report) *record.KeptOutSum {
	if !m.TakesVoters() {
		return nil
	}
	paper, _ := report.Paper(seal.Seal)
	return new(paper.SumKeptOut(m, seal.Seal, report.KeptOut[seal.Referendum], report.Marked(seal.Referendum)...))
}

func printKeptOut(w io.Writer, seal *record.Seal, sum *record.KeptOutSum) {
	if sum == nil {
		return
	}
	fmt.Fprintf(w, "  Non-voters who have signed that they were kept out, which nobody can check: %d.\n", sum.Notices)
	if len(seal.Gaps) > 0 {
		fmt.Fprintln(w, "    Those of an office that is recorded as failed are not included.")
	}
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
		paper, known := report.Paper(seal.Seal)
		if d := paper.DecideWithNotices(m, seal.Seal, report.KeptOut[seal.Referendum], report.Marked(seal.Referendum)...); d.Binding && known {
			carried, ground := d.Stated()
			decisions[m.Referenda[seal.Referendum].ID] = map[string]any{
				"carried": carried, "ground": ground, "could_change": d.CouldChange,
				"for": d.For, "against": d.Against, "for_needed": d.ForNeeded, "quorum_ballots": d.QuorumBallots,
				"areas_won": d.Won, "areas_needed": d.AreasNeeded, "areas": d.Areas, "certified": paper.Certified,
				"dropped": paper.Turnout(m, seal.Seal, seal.Office).Dropped, "leaders": append([]int{}, d.StatedLeaders().List()...),
			}
		}
	}
	return decisions
}

func printGroups(w io.Writer, m *federation.Manifest, report *audit.Report) {
	outcomes := report.Groups(m)
	for _, group := range m.Groups {
		if outcome, found := outcomes[group.ID]; found {
			fmt.Fprintf(w, "\nThe outcome of the group %s: %s.\n", group.ID, strings.ToUpper(strings.ReplaceAll(string(outcome.Adopted), "_", " ")))
		}
	}
}

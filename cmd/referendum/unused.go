package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"referendum/audit"
	"referendum/federation"
	"referendum/internal/base/figure"
	"referendum/record"
)

// checkUnused is verify without a file. It tells a resident who did not vote whether anybody voted in her name.
func (c *verifyCmd) checkUnused(ctx context.Context, archive *audit.Archive) (err error) {
	if archive == nil {
		return errors.New("name your receipts. If you did not vote, give --archive instead, to see that nobody voted in your name")
	}
	if c.Code == "" {
		if c.Code, err = ask(ctx, codePrompt); err != nil {
			return err
		}
	}
	m := archive.Manifest()
	resident, err := voterOfCode(m, c.Code)
	if err != nil {
		return err
	}
	uses, report, err := audit.UsesOf(ctx, archive, resident.Office, resident.Key.Public())
	switch {
	case errors.Is(err, audit.ErrNotOnRoll):
		return fmt.Errorf("%w. See that the letter and the archive are of the same vote", err)
	case err != nil:
		return err
	}
	uses = slices.DeleteFunc(uses, func(u audit.Use) bool { return !slices.Contains(resident.Referenda(), u.Referendum) })
	if len(uses) == 0 {
		return errors.New("this code is only for the test. Give the code on your own letter")
	}
	for _, u := range uses {
		fmt.Fprintf(stdout, "%s: %s\n", m.Referenda[u.Referendum].ID, useWords(m, u))
	}
	figure.FirstOf(report.Findings).Print(stdout, audit.Finding.String)
	switch {
	case slices.ContainsFunc(uses, audit.Use.Used):
		return exitError{"this code was used. If that was not by you or at your request, tell your office and the organiser", exitNo}
	case slices.ContainsFunc(uses, func(u audit.Use) bool { return !u.Unused() }):
		return exitError{"not known", exitNotKnown}
	}
	return nil
}

func useWords(m *federation.Manifest, u audit.Use) string {
	switch {
	case u.Voted:
		return "somebody voted online with this code"
	case u.Cancelled == record.Paper:
		return "officials registered this code for a vote on paper"
	case u.Cancelled == record.Lost:
		return "officials cancelled this code, and issued another letter in your name"
	case u.Cancelled != "":
		return fmt.Sprintf("officials cancelled this code, with the cause %q", u.Cancelled)
	case u.Asked:
		return "somebody asked to vote with this code, and no ballot was counted for it"
	case u.Failed:
		return "your office was recorded as failed, so none of its online ballots counts. This archive cannot show who voted there on paper"
	case !u.Complete:
		return "not known, since this archive does not show your office's whole log in the total of " + m.Offices[m.Referenda[u.Referendum].District].FullName()
	case u.NoVote:
		return "this code had no vote here. If you had another letter before this one, that had the vote, so check its code too"
	case u.PaperUnknown:
		return "nobody voted online with this code. Whether it was registered for paper is not known, " +
			"since this archive lacks your town's return, or some of the cards that were scanned after the online close"
	}
	return "nobody voted with this code, online or on paper"
}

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
	for _, u := range uses {
		fmt.Fprintf(stdout, "%s: %s\n", m.Referenda[u.Referendum].ID, useWords(m, u))
	}
	figure.FirstOf(report.Findings).Print(stdout, audit.Finding.String)
	switch {
	case slices.ContainsFunc(uses, func(u audit.Use) bool { return u.Voted || u.Asked || u.Cancelled != "" }):
		return exitError{"this code was used. If that was not by you or at your request, tell your office and the organiser", exitNo}
	case slices.ContainsFunc(uses, func(u audit.Use) bool { return !u.Complete }):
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
	}
	return "nobody voted with this code, online or on paper"
}

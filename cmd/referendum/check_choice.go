package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"referendum/federation"
	"referendum/internal/officials/setup"
	"referendum/record"
	"referendum/voter"
	"referendum/voter/native"
)

type checkChoiceCmd struct {
	Manifest  string `default:"manifest" placeholder:"FILE" help:"The frozen manifest (default: ${default})."`
	Code      string `placeholder:"CODE" help:"The code on your letter. Without it, the code is read from standard input, where other users cannot see it."`
	CheckCode string `placeholder:"CODE" help:"The check code that your first device showed. If you voted on several visits, give all their codes, with commas between them. Without it, they are read from the next line of standard input."`
	Receipts  string `placeholder:"FILE" help:"Also write receipts of the ballots that are found, for the verify command. They do not show your choices."`
}

func (*checkChoiceCmd) Help() string {
	return `Shows the choices that another device has cast with your code. Compare them with those that you made. It works before and after the close, and your office learns only that you checked.

Exits with 0 if every ballot of your code is shown, and with 2 if one does not fit the check code, if there is none, or if officials have withdrawn the vote or your code. It exits with 3 if your office does not answer. A question on which you have not voted does not change the status, so read each line.`
}

const (
	unmatchedWords = "ALARM: your code has voted, but not on a ballot that this check code gives.\n" +
		"  If you cast it on another visit, give that visit's check code too. Otherwise your first device has cheated, or somebody else has your code. Tell your office."
	notVotedWords = "not voted. If your first device said that this ballot was saved or held, vote again on this one, and tell your office."
)

func (c *checkChoiceCmd) Run(ctx context.Context) error {
	m, err := setup.ReadManifest(c.Manifest)
	if err != nil {
		return err
	}
	config, err := voterOf(ctx, m, c.Code)
	if err != nil {
		return err
	}
	codes, err := c.checkCodes(ctx)
	if err != nil {
		return err
	}
	found, err := voter.Check(ctx, config, native.Transport{Manifest: m}, codes...)
	if errors.Is(err, voter.ErrNoCheckCodes) {
		return fmt.Errorf("%w: give your receipts to the verify command", err)
	}
	if err != nil {
		return exitError{fmt.Sprintf("not known: %v. That is no alarm, so try again later", err), exitNotKnown}
	}
	var verdict error
	var results []voter.Result
	for _, checked := range found {
		if !printChecked(m, checked) {
			verdict = exitError{"not all is well: see above", exitNo}
		}
		if checked.Verdict == voter.Shown {
			results = append(results, voter.Result{Receipt: checked.Receipt})
		}
	}
	if len(results) == 0 {
		return exitError{"no ballot was found for this check code", exitNo}
	}
	fmt.Fprintln(stdout, "If a choice above is not the one that you made, your first device has changed it: tell your office.")
	if c.Receipts != "" {
		if err := native.WriteReceipts(m, c.Receipts, voter.ReceiptsToKeep(m, results)); err != nil {
			return err
		}
	}
	return verdict
}

func (c *checkChoiceCmd) checkCodes(ctx context.Context) (codes []record.CheckCode, err error) {
	if c.CheckCode == "" {
		if c.CheckCode, err = ask(ctx, "The check code from your first device: "); err != nil {
			return nil, err
		}
	}
	if codes, err = record.ParseCheckCodes(c.CheckCode); err != nil {
		return nil, fmt.Errorf("%w: compare each character with your first device. If they are the same, tell your office", err)
	}
	return codes, nil
}

// printChecked reports false if it has bad news.
func printChecked(m *federation.Manifest, c voter.Checked) bool {
	referendum := &m.Referenda[c.Referendum]
	subject, well := referendum.ID, false
	if c.Verdict == voter.Shown {
		subject = choiceWords(referendum, c.Choice)
	}
	var words string
	switch {
	case c.Verdict == voter.Unmatched:
		words = unmatchedWords
	case c.Fate == voter.VoteWithdrawn:
		words = "not counted: officials have withdrawn the vote"
	case c.Fate == voter.Withdrawn:
		words = "not counted\n  " + cancelledWords
	case c.Verdict == voter.NotVoted:
		words, well = notVotedWords, true
	case c.Fate == voter.BelowFloor:
		words = "not counted: " + droppedWords + paperAdvice(referendum)
	case c.Fate == voter.Uncounted:
		words = "not counted in the total: " + m.Offices[c.Failed].FullName() + " was recorded as failed"
	default:
		words, well = receiptWords(c.Receipt), true
	}
	fmt.Fprintf(stdout, "%s: %s\n", subject, words)
	return well
}

// printCheckCodes is called after every vote, since a device that cheats could behave whenever it was asked for the code.
func printCheckCodes(m *federation.Manifest, results []voter.Result) {
	var texts []string
	for _, code := range voter.CheckCodes(m, results) {
		texts = append(texts, code.Text())
	}
	if texts != nil {
		fmt.Fprintf(stdout, "Your check code is %s\n"+
			"  With it and your letter, \"referendum check-choice\" on another device shows what this one has cast. It is shown only now, and is as private as your choices.\n", strings.Join(texts, ","))
	}
}

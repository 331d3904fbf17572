package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"referendum/federation"
	"referendum/protocol"
	"referendum/voter"
	"referendum/voter/native"
)

// This file is what the vote command tells the voter.

// choiceWords takes every choice that is no option for "no answer".
func choiceWords(r *federation.Referendum, choice int) string {
	if choice == voter.Forgotten {
		return r.ID
	}
	if choice < 0 || choice >= len(r.Options) {
		return r.ID + " (no answer)"
	}
	return r.ID + "=" + r.Options[choice]
}

// noteLeftOut names the open questions that this visit leaves for another.
// The office sees that too, so it may stand in a log.
func noteLeftOut(w io.Writer, config voter.Config, wallet *voter.Wallet) {
	if len(config.Choices) == 0 {
		return
	}
	hours := config.Timetable(time.Now()).Hours
	for _, i := range config.Referenda() {
		voted := wallet.MayCount(i) || slices.ContainsFunc(wallet.Tokens, func(t voter.Token) bool { return t.Referendum == i })
		if _, chosen := config.Choices[i]; !chosen && !voted && hours[i] == voter.Open {
			fmt.Fprintf(w, "You leave out %[1]s. You can still answer it until its last call. To skip it for good, add --no-answer %[1]s.\n", config.Manifest.Referenda[i].ID)
		}
	}
}

func printResult(config voter.Config, result voter.Result) {
	referendum := &config.Manifest.Referenda[result.Referendum]
	if referendum.IsTest() {
		fmt.Fprintln(stdout, testWords, "This code's answer is", exampleChoice(config)+".")
	}
	fmt.Fprintf(stdout, "%s: %s", choiceWords(referendum, result.Choice), result.State)
	if result.State == voter.Saved && result.Receipt.Lodged != nil {
		fmt.Fprint(stdout, " (lodged)")
	}
	if asked, chosen := config.Choices[result.Referendum]; chosen && result.Choice == voter.Forgotten {
		fmt.Fprint(stdout, " (this is your earlier ballot, whose choice is no longer kept: a ballot cannot be changed)")
	} else if chosen && asked != result.Choice {
		fmt.Fprint(stdout, " (this is your earlier choice: a ballot cannot be changed)")
	}
	if result.Err != nil {
		fmt.Fprintf(stdout, ": %v", result.Err)
	}
	switch refusal, _ := errors.AsType[protocol.Refusal](result.Err); refusal.Code {
	case protocol.NotOpen:
		fmt.Fprintf(stdout, " (%s is %s)", referendum.ID, openingHours(config.Manifest, referendum.Opens, referendum.Closes))
	case protocol.Cancelled:
		fmt.Fprint(stdout, "\n  "+cancelledWords)
	case protocol.Stranded:
		fmt.Fprint(stdout, paperAdvice(referendum))
	case protocol.Served:
		if errors.Is(result.Err, voter.ErrHeldElsewhere) {
			fmt.Fprint(stdout, "\n  "+heldElsewhere)
		} else {
			fmt.Fprint(stdout, "\n  "+votedElsewhere)
		}
	}
	if words := noticeWords[result.Notice]; words != "" {
		fmt.Fprint(stdout, "\n  "+words)
	}
	fmt.Fprintln(stdout)
}

const droppedWords = "it was still held at the close, because too few others had voted"

// paperAdvice is a further line for a voter whose ballot has missed the floor. It is empty if no paper poll outlasts the online one.
func paperAdvice(r *federation.Referendum) string {
	if r.PaperCloses.IsZero() {
		return ""
	}
	return "\n  If your office's paper polls are open, you can still vote on paper."
}

var noticeWords = map[voter.Notice]string{
	voter.NoticeRecorded: "You began in time. A majority of your office's servers have recorded your notice that you were kept out. " +
		"It holds no choice and is no vote. The results show how many left one.",
	voter.NoticeInSeal:      "You began in time, and your office's result counts you among those whom it did not serve.",
	voter.NoticeUnconfirmed: "Your office has not confirmed your notice that you were kept out. Run this command again within a day of the close.",
	voter.NoticeDeclined:    "You began in time, but your office did not record your notice that you were kept out. It takes them only for a day after it closes. You can still tell its officials.",
}

func printHeld(m *federation.Manifest) {
	fmt.Fprintf(stdout, "Held means that your office has signed for your ballot, and that fewer than %[1]d have voted on that question there so far.\n"+
		"It is saved as soon as %[1]d have, and you need not come back. If they never do, it is not counted, since it could not be kept secret.\n"+
		"Until then your office can withdraw it and let you vote on paper.\n"+
		"To see where it stands, run this command again.\n", m.Mixing.Floor)
}

// printQuestions also asks the office where this code stands.
func printQuestions(ctx context.Context, config voter.Config) {
	m := config.Manifest
	office := &m.Offices[config.Office]
	fmt.Fprintf(stdout, "%s, at %s\nManifest %s\n", m.Name, office.FullName(), m.Fingerprint())
	enquiry, err := voter.Enquire(ctx, config, native.Transport{Manifest: m})
	for _, i := range config.Referenda() {
		r := &m.Referenda[i]
		fmt.Fprintf(stdout, "\n%s:", r.ID)
		for _, wording := range r.Wordings() {
			fmt.Fprintf(stdout, " %s\n ", strings.Join(wording.Paragraphs(), "\n  "))
		}
		fmt.Fprintf(stdout, " options: %s\n  %s\n", strings.Join(r.Options, ", "), openingHours(m, r.Opens, enquiry.Closes[i]))
		switch fate := enquiry.Fate(i); {
		case fate == voter.VoteWithdrawn:
			fmt.Fprintln(stdout, "  Officials have withdrawn the vote, and no ballot that was cast in it counts. If it is held again, you must vote again.")
		case fate == voter.Withdrawn:
			fmt.Fprintln(stdout, "  Officials have cancelled this code. "+cancelledWords)
		case fate == voter.BelowFloor:
			fmt.Fprintf(stdout, "  This code has cast a ballot that is not counted: %s. If it was not yours, tell your office.%s\n", droppedWords, paperAdvice(r))
		case slices.Contains(enquiry.BelowFloor, i):
			fmt.Fprintln(stdout, "  "+floorWords(m, i))
		case slices.Contains(enquiry.Voted, i):
			fmt.Fprintln(stdout, "  "+votedElsewhere)
		case slices.Contains(enquiry.Held, i):
			fmt.Fprintln(stdout, "  This code has cast a ballot that is held, and counts only if enough others vote by the close. If it was not yours, tell your office.")
		case err == nil && enquiry.Hours[i] == voter.AfterClose:
			fmt.Fprintln(stdout, "  Voting has closed, and this code did not vote.")
		}
	}
	switch {
	case err != nil:
		fmt.Fprintf(stdout, "\nThe office did not say whether this code has voted: %v\n", err)
	case enquiry.Unseconded:
		fmt.Fprintln(stdout, "\nToo few of the office's servers agree on whether this code has voted.")
	case enquiry.NotOnRoll:
		fmt.Fprintln(stdout, "\nThis code is not on the office's roll. Contact your office.")
	}
}

// floorWords warns of questions in which a ballot would be held.
func floorWords(m *federation.Manifest, referenda ...int) string {
	var ids []string
	for _, referendum := range referenda {
		ids = append(ids, m.Referenda[referendum].ID)
	}
	return fmt.Sprintf("Warning: fewer than %[1]d have voted online on %[2]s at your office so far. Your ballot counts only if %[1]d have by the close, "+
		"since it could not be kept secret otherwise. A paper ballot, if your office has them, does not depend on that.", m.Mixing.Floor, strings.Join(ids, ", "))
}

const cancelledWords = "If you took a paper ballot, only that counts. If you were given a new letter, use its code. Otherwise contact your office."

const votedElsewhere = "This code has already voted, with another wallet or in a browser. That vote stands. If it was not yours, tell your office."

const heldElsewhere = "This code has cast a ballot with another wallet or in a browser. That one is held, and counts only if enough others vote. If it was not yours, tell your office."

func localTime(t time.Time) string { return t.Local().Format(time.RFC1123) }

func openingHours(m *federation.Manifest, opens, closes time.Time) string {
	return "open from " + localTime(opens) + " to last call on " + localTime(m.Mixing.LastCallBefore(closes))
}

func exampleChoice(config voter.Config) string {
	if answer := config.TestAnswer(); answer != "" {
		return federation.TestID + "=" + answer
	}
	if referenda := config.Referenda(); len(referenda) > 0 {
		return config.Manifest.Referenda[referenda[0]].ID + "=OPTION"
	}
	return "REFERENDUM=OPTION"
}

// narrate prints a line for each new turn of events. It never prints a choice
// or a token, since standard error often ends up in a log.
func narrate(w io.Writer, m *federation.Manifest) func(voter.Progress) {
	said := map[string]bool{} // since things last moved on
	return func(p voter.Progress) {
		line := describe(m, p)
		if line == "" || said[line] {
			return
		}
		if p.Stage == voter.Invited || p.Stage == voter.Queued {
			clear(said)
		}
		said[line] = true
		fmt.Fprintln(w, line)
	}
}

func describe(m *federation.Manifest, p voter.Progress) string {
	switch p.Stage {
	case voter.Joined:
		if len(p.BelowFloor) > 0 {
			return "Reached the office.\n" + floorWords(m, p.BelowFloor...)
		}
		return "Reached the office."
	case voter.Queued:
		if p.OfPool {
			return fmt.Sprintf("Ballots are saved once %d have voted. So far: %d.", p.Needed, p.Count)
		}
		return fmt.Sprintf("Waiting for other voters: %d here, and a batch needs %d.", p.Count, p.Needed)
	case voter.Invited:
		return "Shuffling with the batch."
	case voter.Resumed:
		return "Carrying on from your last visit."
	case voter.Issued:
		return fmt.Sprintf("Your tokens are hidden among those of %d voters.", p.Count)
	case voter.Mixing:
		return "Your sealed ballots are being mixed with the batch's."
	case voter.Lodging:
		return "Lodging your sealed ballots with the office, to be mixed with others later."
	case voter.LeftOut, voter.Voided:
		return "That shuffle gave no receipt. Trying again: its ballots may still count, and then no later ones do."
	case voter.KeptOut:
		return "The office stopped taking votes before yours got through. Leaving a notice that you were kept out."
	case voter.Refused:
		if refusal, _ := errors.AsType[protocol.Refusal](p.Err); refusal.Undoable {
			return "The office says that officials have cancelled this code. If that is a mistake, ask them to undo it. Your ballot gets no final answer until then, or until the close."
		}
	case voter.AwaitingTurn:
		return fmt.Sprintf("The office is busy, and calls voters in turn. It has reached those who began up to %v before you.", p.Wait.Truncate(10*time.Second)+10*time.Second)
	case voter.Retrying:
		return fmt.Sprintf("%s: %v. Still trying.", m.ReplicaName(p.Replica), p.Err)
	}
	return ""
}

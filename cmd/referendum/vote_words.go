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

func printResult(config voter.Config, result voter.Result) {
	referendum := &config.Manifest.Referenda[result.Referendum]
	fmt.Printf("%s=%s: %s", referendum.ID, referendum.Options[result.Choice], result.State)
	if asked, chosen := config.Choices[result.Referendum]; chosen && asked != result.Choice {
		fmt.Print(" (this is your earlier choice: a ballot cannot be changed)")
	}
	if result.Err != nil {
		fmt.Printf(": %v", result.Err)
	}
	switch refusal, _ := errors.AsType[protocol.Refusal](result.Err); {
	case refusal.Code == protocol.NotOpen || errors.Is(result.Err, voter.ErrNotOffered):
		fmt.Printf(" (%s is %s)", referendum.ID, openingHours(config.Manifest, referendum))
	case refusal.Code == protocol.Served:
		fmt.Print("\n  " + votedElsewhere)
	}
	fmt.Println()
}

// printQuestions also asks the office where this code stands.
func printQuestions(ctx context.Context, config voter.Config) {
	m := config.Manifest
	office := &m.Offices[config.Office]
	fmt.Printf("%s, at %s\nManifest %s\n", m.Name, office.FullName(), m.Fingerprint())
	enquiry, err := voter.Enquire(ctx, config, native.Transport{Manifest: m})
	for _, i := range office.Referenda {
		r := &m.Referenda[i]
		fmt.Printf("\n%s:", r.ID)
		for _, wording := range r.Wordings() {
			fmt.Printf(" %s\n ", strings.Join(wording.Paragraphs(), "\n  "))
		}
		fmt.Printf(" options: %s\n  %s\n", strings.Join(r.Options, ", "), openingHours(m, r))
		switch {
		case slices.Contains(enquiry.Voted, i):
			fmt.Println("  " + votedElsewhere)
		case err == nil && enquiry.Hours[i] == voter.AfterClose:
			fmt.Println("  Voting has closed, and this code did not vote.")
		}
	}
	switch {
	case err != nil:
		fmt.Printf("\nThe office did not say whether this code has voted: %v\n", err)
	case enquiry.NotOnRoll:
		fmt.Println("\nThis code is not on the office's roll. Contact your office.")
	case !enquiry.Gathering.IsZero():
		fmt.Printf("\nFew are voting now. The office's next batch gathers on %s, and a vote is saved only then.\n", localTime(enquiry.Gathering))
	}
}

const votedElsewhere = "This code has already voted, with another wallet or in a browser. That vote stands. If it was not yours, tell your office."

func localTime(t time.Time) string { return t.Local().Format(time.RFC1123) }

func openingHours(m *federation.Manifest, r *federation.Referendum) string {
	return "open from " + localTime(r.Opens) + " to last call on " + localTime(r.Closes.Add(-m.Mixing.LastCall))
}

func exampleChoice(m *federation.Manifest, office int) string {
	if referenda := m.Offices[office].Referenda; len(referenda) > 0 {
		return m.Referenda[referenda[0]].ID + "=OPTION"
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
		return "Asked the office for a place in a batch."
	case voter.Queued:
		return fmt.Sprintf("Waiting for other voters: %d here, and a batch needs %d.", p.Count, p.Needed)
	case voter.Invited:
		return "Shuffling with the batch."
	case voter.Resumed:
		return "Carrying on from your last visit."
	case voter.Issued:
		return fmt.Sprintf("Your tokens are hidden among those of %d voters.", p.Count)
	case voter.Deposited:
		return "Leaving your sealed ballots with the relay " + m.ReplicaName(p.Replica) + "."
	case voter.Cast:
		return "Casting through the relay " + m.ReplicaName(p.Replica) + "."
	case voter.LeftOut, voter.Voided:
		return "That shuffle gave you no token, and cost you nothing."
	case voter.Retrying:
		return fmt.Sprintf("%s: %v. Still trying.", m.ReplicaName(p.Replica), p.Err)
	}
	return ""
}

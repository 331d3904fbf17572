package clerk

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"referendum/api"
	"referendum/record"
)

// A Verdict is the first word of what a clerk is told of a card.
type Verdict string

// The verdicts.
const (
	Accept  Verdict = "ACCEPT"  // its ballots go into the box
	Repeat  Verdict = "REPEAT"  // an earlier reading of this tray has accepted it
	Partly  Verdict = "PARTLY"  // only some of its ballots go into the box
	Refuse  Verdict = "REFUSE"  // none does
	Unknown Verdict = "UNKNOWN" // it must be read again
)

// Verdicts lists every verdict.
var Verdicts = []Verdict{Accept, Repeat, Partly, Refuse, Unknown}

// Verdict returns what a clerk does with a card, and one line that says so.
func (s *Scan) Verdict() (Verdict, string) {
	verdict, why := s.judge()
	who := s.Row.String()
	if s.Row.ID == "" {
		who = fmt.Sprintf("%.40q", s.Text)
	}
	return verdict, fmt.Sprintf("%-7s %s: %s", verdict, who, why)
}

func (s *Scan) judge() (Verdict, string) {
	switch {
	case s.Row.ID == "" && plainCard(s.Text) == "" && s.Line > 0:
		return Unknown, fmt.Sprintf("line %d is unreadable: if it stands for an envelope, scan that card again", s.Line)
	case s.Row.ID == "" && plainCard(s.Text) == "":
		return Unknown, "this is unreadable: scan the card again, or type the number below its barcode"
	case s.Row.ID == "" && s.Err == nil:
		return Refuse, "the poll book has no such card"
	case errors.Is(s.Err, api.ErrRefused):
		return Unknown, "set it aside, and tell the officials: this desk's key is not good, or the polls are closing and it can be read once they have closed"
	case s.Err != nil:
		return Unknown, "set it aside, and read it again at this desk"
	case len(s.Card) == 0:
		return Refuse, "the letter is for other questions"
	}
	var fresh, earlier, reasons []string
	refused := map[string][]string{} // the referenda, by reason
	for _, id := range slices.Sorted(maps.Keys(s.Card)) {
		switch fate := s.Card[id]; fate.Outcome {
		case api.Registered:
			fresh = append(fresh, id)
		case api.Repeated:
			earlier = append(earlier, id)
		default:
			refused[reason(fate)] = append(refused[reason(fate)], id)
		}
	}
	if fresh != nil {
		reasons = append(reasons, "votes on paper in "+strings.Join(fresh, ", "))
	}
	if earlier != nil {
		reasons = append(reasons, "this tray was read before, and counts once in "+strings.Join(earlier, ", "))
	}
	for _, why := range slices.Sorted(maps.Keys(refused)) {
		reasons = append(reasons, fmt.Sprintf("no ballot for %s: %s", strings.Join(refused[why], ", "), why))
	}
	return verdictOf(len(fresh), len(earlier), len(refused)), strings.Join(reasons, "; ")
}

func verdictOf(fresh, earlier, refused int) Verdict {
	switch {
	case fresh+earlier == 0:
		return Refuse
	case earlier+refused == 0:
		return Accept
	case fresh+refused == 0:
		return Repeat
	}
	return Partly
}

func reason(fate api.CardFate) string {
	switch {
	case fate.Outcome == api.VotedOnline:
		return "has voted online"
	case fate.Outcome == api.PollsClosed:
		return "the paper polls have closed"
	case fate.Outcome == api.SecondCard && fate.Desk == "":
		return "SECOND CARD, unless this one was just read twice"
	case fate.Outcome == api.SecondCard:
		return fmt.Sprintf("SECOND CARD, since the desk %q has accepted one from another tray", fate.Desk)
	case fate.Cause == record.Lost:
		return "this letter was reported lost, and has been replaced"
	case fate.Cause == record.Paper:
		return "officials have handed out a paper ballot already"
	case fate.Cause != "":
		return fmt.Sprintf("the letter is cancelled, with the cause %q", fate.Cause)
	}
	return "the poll book is another office's, or no order has issued this letter of the reserve for it"
}

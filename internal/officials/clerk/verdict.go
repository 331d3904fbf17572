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

// A Fact is one reason for a verdict. The commands and the clerks' page each have their words for it.
type Fact string

// The facts.
const (
	unreadableLine Fact = "unreadableLine" // of a list
	unreadable     Fact = "unreadable"
	noSuchCard     Fact = "noSuchCard"
	keyRefused     Fact = "keyRefused"
	voteWithdrawn  Fact = "voteWithdrawn"
	noAnswer       Fact = "noAnswer"
	otherQuestions Fact = "otherQuestions"
	registered     Fact = "registered"
	repeated       Fact = "repeated"
	votedOnline    Fact = "votedOnline"
	pollsClosed    Fact = "pollsClosed"
	secondCard     Fact = "secondCard"
	secondCardAt   Fact = "secondCardAt" // whose detail is the desk that has accepted the first
	wasReplaced    Fact = "replaced"
	hasPaper       Fact = "hasPaper"
	Cancelled      Fact = "cancelled" // whose detail is the cause
	notIssued      Fact = "notIssued"
)

// Facts has the commands' words for each fact.
var Facts = map[Fact]string{
	unreadableLine: "line %s is unreadable: if it stands for an envelope, scan that card again",
	unreadable:     "this is unreadable: scan the card again, or type the number below its barcode",
	noSuchCard:     "the poll book has no such card",
	keyRefused:     "set it aside, and tell the officials: this desk's key is not good, or the polls are closing and it can be read once they have closed",
	voteWithdrawn:  "set it aside: officials have withdrawn the vote",
	noAnswer:       "set it aside, and read it again at this desk",
	otherQuestions: "the letter is for other questions",
	registered:     "votes on paper in ",
	repeated:       "this tray was read before, and counts once in ",
	votedOnline:    "has voted online",
	pollsClosed:    "the paper polls have closed",
	secondCard:     "SECOND CARD, unless this one was just read twice",
	secondCardAt:   "SECOND CARD, since the desk %q has accepted one from another tray",
	wasReplaced:    "this letter was reported lost, and has been replaced",
	hasPaper:       "officials have handed out a paper ballot already",
	Cancelled:      "the letter is cancelled, with the cause %q",
	notIssued:      "the poll book is another office's, or no order has issued this letter of the reserve for it",
}

// A Finding is a fact about a card, or about its ballots in some referenda.
type Finding struct {
	Fact      Fact
	Detail    string
	Referenda []string // their ids
}

func (f Finding) why() string {
	if f.Detail == "" {
		return Facts[f.Fact]
	}
	return fmt.Sprintf(Facts[f.Fact], f.Detail)
}

// Bars reports whether the finding keeps the ballots of its referenda out of the box.
func (f Finding) Bars() bool { return f.Referenda != nil && f.Fact != registered && f.Fact != repeated }

func (f Finding) String() string {
	if f.Bars() {
		return fmt.Sprintf("no ballot for %s: %s", strings.Join(f.Referenda, ", "), f.why())
	}
	return f.why() + strings.Join(f.Referenda, ", ")
}

// Verdict returns what a clerk does with a card, and one line that says so.
func (s *Scan) Verdict() (Verdict, string) {
	verdict, findings := s.Findings()
	who := s.Row.String()
	if s.Row.ID == "" {
		who = fmt.Sprintf("%.40q", s.Text)
	}
	var reasons []string
	for _, f := range findings {
		reasons = append(reasons, f.String())
	}
	return verdict, fmt.Sprintf("%-7s %s: %s", verdict, who, strings.Join(reasons, "; "))
}

// Findings returns what a clerk does with a card, and why. The ballots that count come first.
func (s *Scan) Findings() (Verdict, []Finding) {
	switch {
	case s.Row.ID == "" && plainCard(s.Text) == "" && s.Line > 0:
		return Unknown, []Finding{{Fact: unreadableLine, Detail: fmt.Sprint(s.Line)}}
	case s.Row.ID == "" && plainCard(s.Text) == "":
		return Unknown, []Finding{{Fact: unreadable}}
	case s.Row.ID == "" && s.Err == nil:
		return Refuse, []Finding{{Fact: noSuchCard}}
	case errors.Is(s.Err, api.ErrRefused) && strings.Contains(s.Err.Error(), record.WithdrawnWords):
		return Unknown, []Finding{{Fact: voteWithdrawn}}
	case errors.Is(s.Err, api.ErrRefused):
		return Unknown, []Finding{{Fact: keyRefused}}
	case s.Err != nil:
		return Unknown, []Finding{{Fact: noAnswer}}
	case len(s.Card) == 0:
		return Refuse, []Finding{{Fact: otherQuestions}}
	}
	all := []Finding{{Fact: registered}, {Fact: repeated}}
	for _, id := range slices.Sorted(maps.Keys(s.Card)) {
		fact, detail := factOf(s.Card[id])
		i := slices.IndexFunc(all, func(f Finding) bool { return f.Fact == fact && f.Detail == detail })
		if i < 0 {
			i, all = len(all), append(all, Finding{Fact: fact, Detail: detail})
		}
		all[i].Referenda = append(all[i].Referenda, id)
	}
	slices.SortFunc(all[2:], func(a, b Finding) int { return strings.Compare(a.why(), b.why()) })
	verdict := verdictOf(len(all[0].Referenda), len(all[1].Referenda), len(all[2:]))
	return verdict, slices.DeleteFunc(all, func(f Finding) bool { return f.Referenda == nil })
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

func factOf(fate api.CardFate) (_ Fact, detail string) {
	switch {
	case fate.Outcome == api.Registered:
		return registered, ""
	case fate.Outcome == api.Repeated:
		return repeated, ""
	case fate.Outcome == api.VotedOnline:
		return votedOnline, ""
	case fate.Outcome == api.PollsClosed:
		return pollsClosed, ""
	case fate.Outcome == api.SecondCard && fate.Desk == "":
		return secondCard, ""
	case fate.Outcome == api.SecondCard:
		return secondCardAt, fate.Desk
	case fate.Cause == record.Lost:
		return wasReplaced, ""
	case fate.Cause == record.Paper:
		return hasPaper, ""
	case fate.Cause != "":
		return Cancelled, string(fate.Cause)
	}
	return notIssued, ""
}

package results

import (
	"embed"
	"io/fs"
	"slices"
	"strings"
	"sync"

	"referendum/federation"
	"referendum/internal/base/figure"
	"referendum/internal/base/must"
	"referendum/internal/web/texts"
)

//go:embed texts
var builtIn embed.FS

// English returns the file that a translation starts from.
func English() []byte { return texts.English(builtIn) }

// ReadTexts returns the texts of the results by language; see [texts.Read].
func ReadTexts(extra fs.FS) (map[string]texts.Texts, error) { return texts.Read(builtIn, extra) }

// english is the language of a Result as it is read, and so of all data.
var english = sync.OnceValue(func() *texts.Language { return texts.NewLanguage(must.Get(ReadTexts(nil)), texts.Original) })

// In returns a copy of the result in a language, with the question as translated into it, if it is.
func (r *Result) In(l *texts.Language) *Result {
	c := *r
	c.word(l, r.question().Wording(l.Tag))
	return &c
}

func (r *Result) question() *federation.Referendum { return &r.m.Referenda[r.referendum] }

// word fills in all that is said in words.
func (r *Result) word(l *texts.Language, wording federation.Wording) {
	r.l, r.Referendum.Wording, r.Referendum.Translations = l, Wording(wording), nil
	for _, w := range r.question().Wordings() {
		if w.Language != wording.Language {
			r.Referendum.Translations = append(r.Referendum.Translations, Wording(w))
		}
	}
	if r.Referendum.Rule = r.rule(); r.Seal != nil {
		r.Outcome = r.outcome()
	} else {
		r.News = r.news()
	}
	if r.Group != nil {
		r.Group = new(*r.Group)
		r.Group.Headline = r.groupHeadline()
	}
	if r.KeptOut != nil {
		r.KeptOut = new(*r.KeptOut) // the original may be in another language
		r.KeptOut.Words = r.keptOutWords()
	}
	if r.Officials != nil {
		r.Officials = &Officials{r.Officials.Offices, r.officialsWords()}
	}
	if r.Roll != nil {
		r.Roll = new(*r.Roll)
		r.Roll.Words = r.rollWords()
	}
}

// rule is what [federation.Rule.String] says, in the reader's language and with the options' names.
func (r *Result) rule() string {
	rule, options := r.question().Rule, r.Referendum.Options
	if r.m.IsTieBreak(r.referendum) {
		return r.l.Say(either(len(rule.Areas) > 0, "rule.tieBreak.areas", "rule.tieBreak"), "option", options[rule.Proposal])
	}
	needs := []string{r.l.Say("rule.majority", "share", r.share(rule.Majority))}
	if rule.IsPlurality() {
		needs[0] = r.l.Say("rule.plurality.most")
	}
	if rule.Quorum != (federation.Share{}) {
		needs = append(needs, r.l.Say("rule.quorum", "share", r.share(rule.Quorum)))
	}
	if len(rule.Areas) > 0 {
		needs = append(needs, r.l.Say(either(rule.Weighted(), "rule.weights", "rule.areas"), "share", r.share(rule.AreaMajority), "count", len(rule.Areas)))
	}
	sentences := []string{r.l.Say("rule.plurality", "needs", strings.Join(needs, r.l.Say("rule.and")))}
	if !rule.IsPlurality() {
		sentences[0] = r.l.Say("rule", "option", options[rule.Proposal], "needs", strings.Join(needs, r.l.Say("rule.and")))
	}
	for option, name := range options {
		switch {
		case rule.IsBlank(option):
			sentences = append(sentences, r.l.Say("rule.blank", "option", name))
		case !rule.IsPlurality() && option != rule.Proposal && len(options)-len(rule.Blank) > 2:
			sentences = append(sentences, r.l.Say("rule.against", "option", name))
		}
	}
	var classes []string
	for _, class := range r.Referendum.Classes {
		classes = append(classes, class.Name)
	}
	if classes != nil {
		sentences = append(sentences, r.l.Say("rule.classes", "names", strings.Join(classes, "; ")))
	}
	return strings.Join(sentences, " ")
}

func (r *Result) share(s federation.Share) string {
	words := strings.Fields(s.String())
	part := r.l.Decimals(words[len(words)-1])
	if part == "half" {
		part = r.l.Say("share.half")
	}
	return r.l.Say(either(s.Exceed, "share.moreThan", "share.atLeast"), "part", part)
}

func either(first bool, a, b string) string {
	if first {
		return a
	}
	return b
}

func (r *Result) onlineNote(a Area) string {
	switch {
	case a.declared && slices.Contains(r.WithdrawnAt, a.ID):
		return r.l.Say("news.withdrawn") + "; " + strings.TrimSuffix(r.l.Say("state."+string(a.State))+": "+a.Reason, ": ")
	case a.declared && a.Reason != "":
		return r.l.Say("state."+string(a.State)) + ": " + a.Reason
	case a.State == Unknown:
		return r.l.Say("cause." + string(a.Cause))
	case a.awaited && a.Count != nil:
		return r.l.Say("note.undelivered")
	case a.State == NotSealed && slices.Contains(r.WithdrawnAt, a.ID):
		return r.l.Say("news.withdrawn")
	case a.Holders != nil:
		return r.l.Say("note.holders", "names", a.holderNames())
	case a.Stopped:
		return r.l.Say("note.stopped")
	case a.State == NotSealed && !a.ExtendedUntil.IsZero():
		return r.l.Say("note.extended")
	case a.State != Sealed:
		return r.l.Say("state." + string(a.State))
	}
	notes := r.leftOut("note.", a.Count)
	if a.Count.Withdrawn > 0 {
		notes = slices.Insert(notes, 0, r.l.Say("note.withdrawn", "count", a.Count.Withdrawn))
	}
	if a.Count.WithdrawnUnknown {
		notes = slices.Insert(notes, 0, r.l.Say("note.withdrawnUnknown"))
	}
	if positive(a.Count.Interrupted) {
		notes = append(notes, r.l.Say("note.interrupted"))
	}
	if a.Count.WasCutShort() {
		notes = append(notes, r.l.Say("note.cutShort"))
	}
	if positive(a.KeptOut) {
		notes = append(notes, r.l.Say("note.keptOut", "count", a.KeptOut))
	}
	return strings.Join(notes, "; ")
}

// leftOut words each group of voters that a count leaves out.
func (r *Result) leftOut(prefix string, c *Count) []string {
	group := func(name string, n *uint64) string {
		if n == nil || *n == 0 {
			return ""
		}
		return r.l.Say(prefix+name, "count", n)
	}
	notServed, dropped := c.NotServed, c.Dropped
	if c.Withdrawn > 0 { // which is then why they were not counted
		dropped = nil
	} else if dropped != nil {
		notServed = new(*notServed - *dropped)
	}
	groups := []string{group("missing", &c.Missing), group("dropped", dropped), group("notServed", notServed), group("uncounted", c.Uncounted), group("paper", c.Paper)}
	return slices.DeleteFunc(groups, func(words string) bool { return words == "" })
}

// A Figure is a group of voters who are in no option's count.
type Figure struct {
	Name, Means string
	Count       uint64
}

// Figures returns those that the office's seal counts.
func (r *Result) Figures() (figures []Figure) {
	add := func(name string, n *uint64) {
		if n != nil {
			figures = append(figures, Figure{r.l.Say("figure." + name), r.l.Say("figure." + name + ".means"), *n})
		}
	}
	c := r.Office.Count
	add("noAnswer", c.NoAnswer)
	add("notServed", c.NotServed)
	if positive(c.Dropped) {
		add("dropped", c.Dropped)
	}
	if positive(c.Uncounted) { // a zero would read as a bound on all who were kept out, which nobody knows
		add("uncounted", c.Uncounted)
	}
	if r.Office.Paper == nil {
		add("paper", r.onPaper())
	}
	return figures
}

// Mixing says in which way the ballots were parted from their voters. It is empty if there is only one way, or no ballot.
func (r *Result) Mixing() string {
	c := r.Office.Count
	if c.Joint == nil || *c.Joint+*c.Lodged == 0 {
		return ""
	}
	words := r.l.Say("result.mixing", "percent", r.l.Decimals(figure.Percent(*c.Joint, *c.Joint+*c.Lodged)), "lodged", *c.Lodged)
	if *c.Spoilt > 0 {
		words += " " + r.l.Say("result.spoilt", "count", *c.Spoilt)
	}
	return words
}

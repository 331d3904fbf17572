package setup

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/language"
	"golang.org/x/text/unicode/norm"

	"referendum/federation"
)

type plannedReferendum struct {
	ID       string   `toml:"id"`
	Question string   `toml:"question"`
	District string   `toml:"district"`
	Options  []string `toml:"options"`
	// Decoded into a time.Time, a time without a zone would get this machine's.
	Opens  any `toml:"opens"`
	Closes any `toml:"closes"`

	Rule          string   `toml:"rule"`
	Proposal      string   `toml:"proposal"`
	Blank         []string `toml:"blank"`
	QuorumPercent int      `toml:"quorum_percent"`

	Language     string                 `toml:"language"`
	Translations map[string]translation `toml:"translation"` // by language
}

type translation struct {
	Question string `toml:"question"`
	// Options gives each of the original options its label. In a list, a slip in
	// the order would turn every "yes" of one language into a "no".
	Options map[string]string `toml:"options"`
}

func (p plannedReferendum) draft(lastCall time.Duration) (ref federation.DraftReferendum, err error) {
	ref = federation.DraftReferendum{ID: p.ID, Question: paragraphs(p.Question), District: p.District, Options: p.Options}
	if ref.Opens, err = zonedTime("opens", p.Opens); err != nil {
		return ref, err
	}
	if ref.Closes, err = zonedTime("closes", p.Closes); err != nil {
		return ref, err
	}
	if !ref.Opens.Before(ref.Closes.Add(-lastCall)) {
		return ref, fmt.Errorf("it leaves no time to vote: it must open before last call, which is %v before it closes", lastCall)
	}
	if err := checkOptionsDiffer(p.Options); err != nil {
		return ref, err
	}
	if p.Language != "" {
		if ref.Language, err = languageTag(p.Language); err != nil {
			return ref, err
		}
	}
	for _, tag := range slices.Sorted(maps.Keys(p.Translations)) {
		wording, err := p.translated(tag)
		if err != nil {
			return ref, fmt.Errorf("the translation %q: %w", tag, err)
		}
		ref.Translations = append(ref.Translations, wording)
	}
	ref.Rule, err = p.rule()
	return ref, err
}

var (
	emptyLines = regexp.MustCompile(`\s*\n\s*\n\s*`)
	lineBreak  = regexp.MustCompile(`\s*\n\s*`)
)

// paragraphs joins the lines of each paragraph. An empty line starts a new one.
func paragraphs(text string) string {
	parts := emptyLines.Split(strings.TrimSpace(text), -1)
	for i, part := range parts {
		parts[i] = lineBreak.ReplaceAllString(part, " ")
	}
	return strings.Join(parts, federation.ParagraphBreak)
}

func languageTag(text string) (string, error) {
	tag, err := language.Parse(text)
	if err != nil {
		return "", fmt.Errorf("the language %q is not a tag such as de or pt-BR", text)
	}
	return tag.String(), nil
}

func (p plannedReferendum) translated(tag string) (w federation.Wording, err error) {
	t := p.Translations[tag]
	w = federation.Wording{Question: paragraphs(t.Question), Options: make([]string, len(p.Options))}
	if w.Language, err = languageTag(tag); err != nil {
		return w, err
	}
	for _, original := range slices.Sorted(maps.Keys(t.Options)) {
		i, err := p.option(original)
		if err != nil {
			return w, err
		}
		w.Options[i] = t.Options[original]
	}
	if missing := slices.Index(w.Options, ""); missing >= 0 {
		return w, fmt.Errorf("its options give no label for %q", p.Options[missing])
	}
	return w, checkOptionsDiffer(w.Options)
}

func zonedTime(name string, value any) (time.Time, error) {
	switch v := value.(type) {
	case time.Time:
		return v, nil
	case string:
		if t, err := time.Parse(time.RFC3339, v); err == nil {
			return t, nil
		}
	case nil:
		return time.Time{}, fmt.Errorf("%s is missing", name)
	}
	return time.Time{}, fmt.Errorf("%s = %v must be a date and time with its zone, such as 2031-03-02T20:00:00+01:00", name, value)
}

// rule refuses to guess which option must win, or how a third one counts, since
// that would be to guess the outcome.
func (p plannedReferendum) rule() (rule federation.Rule, err error) {
	rule = federation.DefaultRule(p.Options)
	rule.QuorumPercent = p.QuorumPercent
	if p.Rule != "" {
		if rule.Kind, err = federation.ParseRuleKind(p.Rule); err != nil {
			return rule, err
		}
	}
	switch {
	case p.Proposal != "":
		if rule.Proposal, err = p.option(p.Proposal); err != nil {
			return rule, err
		}
	case !slices.ContainsFunc(p.Options, func(option string) bool { return strings.EqualFold(option, "yes") }):
		return rule, errors.New(`no option is "yes", so name the one that must win: proposal = "..."`)
	}
	if p.Blank == nil {
		return rule, p.checkOneAgainst(rule)
	}
	rule.Blank = make([]int, len(p.Blank))
	for i, name := range p.Blank {
		if rule.Blank[i], err = p.option(name); err != nil {
			return rule, err
		}
	}
	slices.Sort(rule.Blank)
	return rule, nil
}

func (p plannedReferendum) checkOneAgainst(rule federation.Rule) error {
	var against []string
	for i, option := range p.Options {
		if i != rule.Proposal && !rule.IsBlank(i) {
			against = append(against, option)
		}
	}
	if len(against) < 2 {
		return nil
	}
	var example []string
	for _, i := range rule.Blank {
		example = append(example, p.Options[i])
	}
	return fmt.Errorf("it is unclear whether all of %s count against %q. List the options that count toward turnout only, "+
		"as in blank = [%s]; every option that is not in that list then counts against",
		quoted(against), p.Options[rule.Proposal], quoted(append(example, against[len(against)-1])))
}

func quoted(texts []string) string {
	each := make([]string, len(texts))
	for i, text := range texts {
		each[i] = fmt.Sprintf("%q", text)
	}
	return strings.Join(each, ", ")
}

func (p plannedReferendum) option(name string) (int, error) {
	i := slices.IndexFunc(p.Options, func(option string) bool { return norm.NFC.String(option) == norm.NFC.String(name) })
	if i < 0 {
		return 0, fmt.Errorf("%q is not one of its options", name)
	}
	return i, nil
}

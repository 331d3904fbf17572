package setup

import (
	"fmt"
	"maps"
	"math"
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
	Classes  []string `toml:"classes"`
	Number   string   `toml:"official_number"`
	Level    string   `toml:"level"`
	// Decoded into a time.Time, a time without a zone would get this machine's.
	Opens         any `toml:"opens"`
	Closes        any `toml:"closes"`
	Deadline      any `toml:"deadline"` // the voters' own, in place of Closes
	PaperCloses   any `toml:"paper_closes"`
	PaperDeadline any `toml:"paper_deadline"` // the voters' own, before PaperCloses
	// OpenForDays confirms a length of voting that is more likely a slip of the pen.
	OpenForDays int `toml:"open_for_days"`

	plannedRule

	Language     string                 `toml:"language"`
	Translations map[string]translation `toml:"translation"` // by language
}

type translation struct {
	Question string `toml:"question"`
	// Options gives each of the original options its label. In a list, a slip in
	// the order would turn every "yes" of one language into a "no".
	Options map[string]string `toml:"options"`
}

// draft returns the referendum for a draft that has all else.
func (p plannedReferendum) draft(draft *federation.Draft) (ref federation.DraftReferendum, err error) {
	ref = federation.DraftReferendum{ID: p.ID, Question: paragraphs(p.Question), District: p.District, Options: p.Options, Number: p.Number, Level: p.Level}
	if err := p.setTimes(&ref, draft.Mixing.LastCall, draft.Zone); err != nil {
		return ref, err
	}
	if err := p.checkLength(ref.Closes.Sub(ref.Opens)); err != nil {
		return ref, err
	}
	if p.Level == federation.TestID {
		return ref, fmt.Errorf("its level %q is not one of %q; a test has the table [test]", p.Level, federation.Levels)
	}
	if err := p.admit(&ref, draft); err != nil {
		return ref, err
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
	if ref.Rule, err = p.sides(); err != nil {
		return ref, err
	}
	return ref, p.addConditions(&ref.Rule, draft.Offices)
}

func (p plannedReferendum) setTimes(ref *federation.DraftReferendum, lastCall time.Duration, zone *time.Location) (err error) {
	if ref.Opens, err = zonedTime("opens", p.Opens, zone); err != nil {
		return err
	}
	if ref.Closes, err = p.closes(lastCall, zone); err != nil {
		return err
	}
	if p.PaperCloses != nil {
		if ref.PaperCloses, err = zonedTime("paper_closes", p.PaperCloses, zone); err != nil {
			return err
		}
	}
	if ref.Firm = p.Deadline != nil; p.PaperDeadline != nil {
		if ref.PaperDeadline, err = zonedTime("paper_deadline", p.PaperDeadline, zone); err != nil {
			return err
		}
	}
	if !ref.Opens.Before(ref.Closes.Add(-lastCall)) {
		return fmt.Errorf("it leaves no time to vote: it must open before last call, which is %v before it closes", lastCall)
	}
	return nil
}

// closes returns the closing time. A plan names either that or the voters' deadline, which is lastCall earlier.
func (p plannedReferendum) closes(lastCall time.Duration, zone *time.Location) (time.Time, error) {
	switch {
	case p.Deadline == nil:
		return zonedTime("closes", p.Closes, zone)
	case p.Closes != nil:
		return time.Time{}, fmt.Errorf("it has both deadline and closes. Give only one: it closes %v after the voters' deadline", lastCall)
	}
	deadline, err := zonedTime("deadline", p.Deadline, zone)
	return deadline.Add(lastCall), err
}

// usualDays is the longest that voting lasts unless the plan says so twice. No order can close it early.
const usualDays = 28

func (p plannedReferendum) checkLength(open time.Duration) error {
	days := int(math.Ceil(open.Hours() / 24))
	if days == p.OpenForDays || days <= usualDays && p.OpenForDays == 0 {
		return nil
	}
	return fmt.Errorf("voting would be open for %d days (%.1f years), and can never be shortened. "+
		"Correct opens or closes, or if that is meant, say so: open_for_days = %[1]d", days, float64(days)/365.25)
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

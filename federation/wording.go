package federation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// ParagraphBreak is the empty line between two paragraphs of a question.
const ParagraphBreak = "\n\n"

// A Wording is a referendum's question and options in one language.
type Wording struct {
	Language string // a BCP 47 tag such as de-CH; only the original may have none
	Question string
	Options  []string // in the same order in every language
}

// Paragraphs returns the paragraphs of the question, each of which is one line.
func (w Wording) Paragraphs() []string { return strings.Split(w.Question, ParagraphBreak) }

// Wordings returns the original wording, followed by its translations.
func (ref *Referendum) Wordings() []Wording {
	return append([]Wording{{ref.Language, ref.Question, ref.Options}}, ref.Translations...)
}

// Wording returns the wording for a reader who prefers the given languages, the
// best first. Each is matched exactly, or else by its first part, so that de-AT
// finds de or de-CH. If none matches, the result is the original.
func (ref *Referendum) Wording(preferred ...string) Wording {
	wordings := ref.Wordings()
	for _, language := range preferred {
		for _, same := range []func(a, b string) bool{strings.EqualFold, samePrimaryLanguage} {
			if i := slices.IndexFunc(wordings, func(w Wording) bool { return same(w.Language, language) }); i >= 0 {
				return wordings[i]
			}
		}
	}
	return wordings[0]
}

func samePrimaryLanguage(a, b string) bool {
	a, _, _ = strings.Cut(a, "-")
	b, _, _ = strings.Cut(b, "-")
	return strings.EqualFold(a, b)
}

func (ref *Referendum) checkWordings(version int) error {
	switch {
	case len(ref.Options) < 2 || len(ref.Options) > MaxOptions:
		return fmt.Errorf("it must have from 2 to %d options", MaxOptions)
	case len(ref.Translations) > MaxTranslations:
		return fmt.Errorf("it has more than %d translations", MaxTranslations)
	case version < wordingVersion && strings.Contains(ref.Question, ParagraphBreak):
		return fmt.Errorf("in a manifest of version %d, a question is one line", version)
	case ref.Language == "" && len(ref.Translations) > 0:
		return errors.New("it has translations, so it must name its own language")
	}
	var languages []string
	for i, w := range ref.Wordings() {
		if w.Language != "" || i > 0 {
			if !validLanguage(w.Language) {
				return fmt.Errorf("the language %.40q is not a tag such as de or pt-BR", w.Language)
			}
		}
		if err := w.check(len(ref.Options)); err != nil && i > 0 {
			return fmt.Errorf("in %s: %w", w.Language, err)
		} else if err != nil {
			return err
		}
		languages = append(languages, strings.ToUpper(w.Language))
	}
	if repeats(languages) {
		return errors.New("it is worded twice in one language")
	}
	return nil
}

func (w Wording) check(options int) error {
	if len(w.Question) > MaxQuestionBytes {
		return fmt.Errorf("the question is longer than %d bytes", MaxQuestionBytes)
	}
	for _, paragraph := range w.Paragraphs() {
		if err := CheckText("question", paragraph, MaxQuestionBytes); err != nil {
			return err
		}
	}
	if len(w.Options) != options {
		return fmt.Errorf("there are %d options, but the original has %d", len(w.Options), options)
	}
	for i, option := range w.Options {
		if err := CheckText("option", option, MaxNameBytes); err != nil {
			return err
		}
		if slices.ContainsFunc(w.Options[:i], func(other string) bool { return strings.EqualFold(option, other) }) {
			return fmt.Errorf("the option %q stands twice", option)
		}
	}
	return nil
}

// validLanguage checks only the shape of a tag: parts of 1 to 8 letters and
// digits, joined by hyphens. The register of languages is too large for a browser.
func validLanguage(tag string) bool {
	for part := range strings.SplitSeq(tag, "-") {
		if part == "" || len(part) > 8 || slices.ContainsFunc([]byte(part), func(c byte) bool { return !isAlphanumeric(c) }) {
			return false
		}
	}
	return len(tag) <= maxLanguageBytes
}

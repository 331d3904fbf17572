package texts

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"golang.org/x/text/language"
	"golang.org/x/text/message"
	"golang.org/x/text/number"

	"referendum/internal/base/figure"
)

// A Language fills in texts on the server, as the voting page does in the browser.
type Language struct {
	Tag      string // what the reader chose
	Name     string
	Speaks   string // the language of its texts: English, if only questions are translated
	texts    Texts
	numerals *message.Printer
}

// NewLanguage returns one of the languages that Read has found.
func NewLanguage(languages map[string]Texts, tag string) *Language {
	l := &Language{Tag: tag, Name: cmp.Or(languages[tag]["language.name"], tag), Speaks: tag}
	if len(languages[tag]) == 0 {
		l.Speaks = Original
	}
	l.texts, l.numerals = languages[l.Speaks], message.NewPrinter(language.Make(l.Speaks))
	return l
}

// Say returns a text, given each placeholder's name followed by its value. If
// {count} is 1, a text whose key ends in ".one" is preferred. Keys are the
// program's own, so one that is missing panics.
func (l *Language) Say(key string, pairs ...any) string {
	text, known := l.texts[key]
	if !known {
		panic("no text " + key)
	}
	var replacements []string
	for i := 0; i+1 < len(pairs); i += 2 {
		value, isText := pairs[i+1].(string)
		if !isText {
			value = l.Count(pairs[i+1])
		}
		if pairs[i] == "count" && value == l.Count(1) {
			text = cmp.Or(l.texts[key+".one"], text)
		}
		replacements = append(replacements, fmt.Sprintf("{%s}", pairs[i]), value)
	}
	if replacements == nil {
		return text
	}
	return strings.NewReplacer(replacements...).Replace(text)
}

// Count spells a whole number of any type.
func (l *Language) Count(n any) string {
	if p, isPointer := n.(*uint64); isPointer {
		n = *p
	}
	return l.numerals.Sprintf("%d", n)
}

var decimal = regexp.MustCompile(`\d+\.\d+`)

// Decimals respells the decimal fractions in a figure such as ">50.0%".
func (l *Language) Decimals(english string) string {
	return decimal.ReplaceAllStringFunc(english, func(digits string) string {
		value, _ := strconv.ParseFloat(digits, 64) // the pattern admits only a number
		return l.numerals.Sprint(number.Decimal(value, number.Scale(len(digits)-strings.Index(digits, ".")-1)))
	})
}

// Moment spells a time. The names of days and months are known only in English.
func (l *Language) Moment(t time.Time) string {
	switch swiss := l.Speaks == "de" || l.Speaks == "fr"; {
	case l.Speaks == Original:
		return figure.Moment(t)
	case swiss && t.Second() == 0:
		return t.Format("02.01.2006, 15:04 MST")
	case swiss:
		return t.Format("02.01.2006, 15:04:05 MST")
	}
	return t.Format(time.DateTime + " MST")
}

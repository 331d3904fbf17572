package letters

import (
	"cmp"
	"embed"
	"fmt"
	"html/template"
	"net/url"
	"slices"
	"strings"
	"time"

	"referendum/federation"
	"referendum/internal/base/figure"
	"referendum/internal/web/texts"
)

//go:embed texts
var builtIn embed.FS

// Template is the built-in letter.
//
//go:embed letter.html
var Template string

// A Mailing is what all letters of one office say. Templates use its fields.
type Mailing struct {
	Federation, Office string // names
	Fingerprint, Page  string
	SecondPage         string     // where to check a vote on another device; empty if the vote has no check codes
	Language           string     // the tag of what Say gives
	Referenda          []Question // those that are put to the readers of one file
	Letters            []*Letter  // those of one file

	manifest *federation.Manifest
	office   int
	words    *texts.Language
	template *template.Template
}

// Say returns one of the built-in letter's texts, given each placeholder's name followed by its value.
func (m Mailing) Say(key string, pairs ...any) string { return m.words.Say(key, pairs...) }

// Time spells a moment in the letters' language.
func (m Mailing) Time(moment Moment) string { return m.words.Moment(moment.Time) }

// Once fills in a part that the template defines, so that it need not be filled in for each letter.
func (m Mailing) Once(name string) (template.HTML, error) {
	var text strings.Builder
	t := m.template
	if t == nil {
		return "", fmt.Errorf("the part %q is asked for within another", name)
	}
	m.template = nil
	err := t.ExecuteTemplate(&text, name, m)
	return template.HTML(text.String()), err // which the template has escaped
}

// A Question is one referendum, in a letter's language and time zone.
type Question struct {
	ID                  string
	Paragraphs, Options []string
	Opens, Closes       Moment
	LastCall            Moment // the deadline for voters
}

// A Moment prints itself in English. A template in another language calls its Format.
type Moment struct{ time.Time }

func (m Moment) String() string { return figure.Moment(m.Time) }

// NewMailing describes the vote at an office, or at a place that it counts, which has this folded id.
// The function local puts a time into the readers' zone.
func NewMailing(m *federation.Manifest, office int, id, page, language string, local func(time.Time) time.Time) (Mailing, error) {
	address, err := url.Parse(page)
	if err != nil || address.Hostname() == "" || address.Fragment != "" ||
		address.Scheme != "https" && (address.Scheme != "http" || !slices.Contains([]string{"localhost", "127.0.0.1"}, address.Hostname())) {
		return Mailing{}, fmt.Errorf("the voting page %q must be an address such as https://vote.example.org/", page)
	}
	languages, err := texts.Read(builtIn, nil)
	if err != nil {
		return Mailing{}, err
	}
	o, words := &m.Offices[office], texts.NewLanguage(languages, primary(language))
	mailing := Mailing{
		Federation: m.Name, Office: o.Name, Fingerprint: m.Fingerprint(), Page: address.String(), Language: words.Speaks,
		manifest: m, office: office, words: words,
	}
	if m.Version >= federation.LineageVersion {
		// Every copy of the page can check. The voting page itself still catches a hacked device, but not a false server.
		mailing.SecondPage = cmp.Or(m.SecondPage, mailing.Page)
	}
	for _, place := range o.Places {
		if federation.FoldID(place.ID) == id {
			mailing.Office = place.Name
		}
	}
	translated := language == "" || len(o.Referenda) == 0
	for _, referendum := range o.Referenda {
		ref := &m.Referenda[referendum]
		wording := ref.Wording(language)
		translated = translated || primary(wording.Language) == primary(language)
		mailing.Referenda = append(mailing.Referenda, Question{
			ref.ID, wording.Paragraphs(), wording.Options, Moment{local(ref.Opens)}, Moment{local(ref.Closes)},
			Moment{local(m.Mixing.LastCallBefore(ref.Closes))},
		})
	}
	if !translated {
		return Mailing{}, fmt.Errorf("the plan has none of this office's questions in the language %q", language)
	}
	return mailing, nil
}

// primary returns a language's tag without its region.
func primary(tag string) string {
	language, _, _ := strings.Cut(tag, "-")
	return strings.ToLower(language)
}

package letters

import (
	"cmp"
	"embed"
	"fmt"
	"html/template"
	"io/fs"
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
func (m Mailing) Time(t Moment) string {
	clock := "15:04 MST"
	if t.Second() != 0 {
		clock = "15:04:05 MST"
	}
	return m.Say("date", "weekday", m.names("date.weekdays")[t.Weekday()], "day", t.Format("2"),
		"month", m.names("date.months")[t.Month()-1], "year", t.Format("2006"), "time", t.Format(clock))
}

// names returns a text that is a list with commas.
func (m Mailing) names(key string) []string {
	names := strings.Split(m.Say(key), ",")
	for i := range names {
		names[i] = strings.TrimSpace(names[i])
	}
	return names
}

// English returns the texts that a translation of the letter starts from.
func English() []byte { return texts.English(builtIn) }

// Translate chooses the language of the letter's own words. The files in extra, which may be nil, add to the
// built-in texts or overrule them. It reports false if there are none in that language, so that the words are English.
func (m *Mailing) Translate(language string, extra fs.FS) (found bool, _ error) {
	languages, err := texts.Read(builtIn, extra)
	if err != nil {
		return false, fmt.Errorf("%w. A translation of the letter starts from what `referendum letters texts` prints, and lies in a folder of its own", err)
	}
	if languages[language] == nil {
		language = cmp.Or(primary(language), texts.Original)
	}
	m.words = texts.NewLanguage(languages, language)
	m.Language = m.words.Speaks
	if len(m.names("date.weekdays")) != 7 || len(m.names("date.months")) != 12 {
		return false, fmt.Errorf(`%s.json: "date.weekdays" must have 7 names, from Sunday on, and "date.months" 12, with commas between them`, language)
	}
	return m.Language == language, nil
}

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
	OnPaper             bool   // the vote has paper polls
	PaperDeadline       Moment // the deadline for voters on paper; zero if the vote names none
	PaperCloses         Moment // that deadline, or else when the paper polls close; zero if the vote has none
}

// A Moment prints itself in English. A template in another language calls its Format.
type Moment struct{ time.Time }

func (m Moment) String() string { return figure.Moment(m.Time) }

// Pages are the web addresses on a letter. Without a second one, voters check their choices at the first.
type Pages struct{ Voting, Second string }

func parsePage(what, page string) (string, error) {
	address, err := url.Parse(page)
	if err != nil || address.Hostname() == "" || address.Fragment != "" ||
		address.Scheme != "https" && (address.Scheme != "http" || !slices.Contains([]string{"localhost", "127.0.0.1"}, address.Hostname())) {
		return "", fmt.Errorf("the %s page %q must be an address such as https://vote.example.org/", what, page)
	}
	return address.String(), nil
}

// NewMailing describes the vote at an office, or at a place that it counts, which has this folded id.
// The function local puts a time into the readers' zone.
func NewMailing(m *federation.Manifest, office int, id string, pages Pages, language string, local func(time.Time) time.Time) (Mailing, error) {
	page, err := parsePage("voting", pages.Voting)
	if err == nil && pages.Second != "" && pages.Second != m.SecondPage { // the manifest's has kept its own rules
		pages.Second, err = parsePage("second", pages.Second)
	}
	if err != nil {
		return Mailing{}, err
	}
	o := &m.Offices[office]
	mailing := Mailing{Federation: m.Name, Office: o.Name, Fingerprint: m.Fingerprint(), Page: page, manifest: m, office: office}
	if _, err := mailing.Translate(language, nil); err != nil {
		return Mailing{}, err
	}
	if m.Version >= federation.LineageVersion {
		// Every copy of the page can check. The voting page itself still catches a hacked device, but not a false server.
		mailing.SecondPage = cmp.Or(m.SecondPage, pages.Second, page)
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
			Moment{local(m.Mixing.LastCallBefore(ref.Closes))}, !ref.PaperCloses.IsZero(),
			Moment{local(ref.PaperDeadline)}, Moment{local(cmp.Or(ref.PaperDeadline, ref.PaperCloses))},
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

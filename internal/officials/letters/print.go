package letters

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/base64"
	"errors"
	"fmt"
	"html/template"
	"image"
	"image/color"
	"image/png"
	"net/url"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	qr "github.com/piglig/go-qr"
	"golang.org/x/sync/errgroup"

	"referendum/federation"
	"referendum/internal/base/durable"
	"referendum/internal/base/figure"
)

// Template is the built-in letter.
//
//go:embed letter.html
var Template string

// PerFile is the most letters in one file, which a browser can still lay out and print.
const PerFile = 500

// A Mailing is what all letters of one office say. Templates use its fields.
type Mailing struct {
	Federation, Office string // names
	Fingerprint, Page  string
	Referenda          []Question
	Letters            []*Letter // those of one file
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
	o := &m.Offices[office]
	mailing := Mailing{Federation: m.Name, Office: o.Name, Fingerprint: m.Fingerprint(), Page: address.String()}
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
			Moment{local(ref.Closes.Add(-m.Mixing.LastCall))},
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

// Print writes the letters into a new private directory: all of them, or after any error none.
func (m Mailing) Print(ctx context.Context, templateText string, voters, spares []*Letter, out string) error {
	t, err := template.New("letters").Parse(templateText)
	if err != nil {
		return err
	}
	return durable.CreateDir(out, func(dir string) error {
		printers, ctx := errgroup.WithContext(ctx)
		printers.SetLimit(runtime.GOMAXPROCS(0))
		for name, all := range map[string][]*Letter{"letters": voters, "reserve": spares} {
			for i, letters := range slices.Collect(slices.Chunk(all, PerFile)) {
				printers.Go(func() error {
					if ctx.Err() != nil {
						return ctx.Err()
					}
					return m.printFile(t, letters, filepath.Join(dir, fmt.Sprintf("%s-%04d.html", name, i+1)))
				})
			}
		}
		return printers.Wait()
	})
}

func (m Mailing) printFile(t *template.Template, letters []*Letter, path string) error {
	for _, letter := range letters {
		letter.page = m.Page
	}
	var text bytes.Buffer
	m.Letters = letters
	if err := t.Execute(&text, m); err != nil {
		return err
	}
	rest, found := text.Bytes(), bytes.Count(text.Bytes(), []byte(m.Fingerprint)) >= len(letters)
	for i := 0; found && i < len(letters); i++ {
		_, rest, found = bytes.Cut(rest, []byte(letters[i].Code))
	}
	if !found {
		return errors.New("the template must print {{.Code}} and {{$.Fingerprint}} in each of {{range .Letters}}")
	}
	return durable.WriteFile(path, durable.Secret, text.Bytes())
}

// QR returns an image of the voting page's address. It must not hold the code, because a
// browser keeps every address in its history.
func (l *Letter) QR() (template.URL, error) {
	const margin, pixels = 4, 4 // modules around the symbol, and pixels across a module
	symbol, err := qr.EncodeText(l.page, qr.Medium)
	if err != nil {
		return "", err
	}
	side := (symbol.Size() + 2*margin) * pixels
	picture := image.NewPaletted(image.Rect(0, 0, side, side), color.Palette{color.White, color.Black})
	for i := range picture.Pix {
		if symbol.Module(i%side/pixels-margin, i/side/pixels-margin) {
			picture.Pix[i] = 1
		}
	}
	var file bytes.Buffer
	err = png.Encode(&file, picture)
	return template.URL("data:image/png;base64," + base64.StdEncoding.EncodeToString(file.Bytes())), err
}

package letters

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"html/template"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"referendum/federation"
	"referendum/internal/base/durable"
)

const (
	// PerFile is the most letters in one file, which a browser can still lay out and print.
	PerFile = 500
	// maxPrinters is as many files at once as one reader of the codes can fill.
	maxPrinters = 8
)

// Printed counts the codes of a mailing.
type Printed struct {
	Voters, Spares int
	LeftOut        int // get no letter, since no question is put to their class and place
}

// A press sorts letters into files, and prints each file as soon as it is full.
type press struct {
	Mailing
	Printed
	dir      string
	qr       template.URL
	printers *errgroup.Group
	buffers  sync.Pool

	piles []*pile
	files map[string]int // how many there are of each name
}

// A pile has the letters for one file. They all have the same questions.
type pile struct {
	name    string
	lanes   federation.Lanes
	letters []*Letter
}

// Print writes the letters into a new private directory: all of them, or after any error none.
func (m Mailing) Print(ctx context.Context, templateText string, codes Codes, out string) (_ Printed, err error) {
	p := &press{Mailing: m, files: map[string]int{}, buffers: sync.Pool{New: func() any { return new(bytes.Buffer) }}}
	if p.template, err = template.New("letters").Parse(templateText); err != nil {
		return Printed{}, err
	}
	if p.qr, err = drawQR(m.Page); err != nil {
		return Printed{}, err
	}
	err = durable.CreateDir(out, func(dir string) error {
		p.dir = dir
		return p.run(ctx, codes)
	})
	return p.Printed, err
}

func (p *press) run(ctx context.Context, codes Codes) error {
	p.printers, ctx = errgroup.WithContext(ctx)
	p.printers.SetLimit(min(runtime.GOMAXPROCS(0), maxPrinters))
	err := codes.Visit(func(letter *Letter) error {
		p.take(letter)
		return ctx.Err()
	})
	for _, pile := range p.piles {
		if err == nil && len(pile.letters) > 0 {
			p.start(pile)
		}
	}
	return cmp.Or(p.printers.Wait(), err)
}

func (p *press) take(letter *Letter) {
	name, lanes := "letters", p.manifest.LanesOf(p.office, letter.credential)
	switch {
	case lanes == 0:
		p.LeftOut++
		return
	case letter.Spare:
		name = "reserve"
		p.Spares++
	default:
		p.Voters++
	}
	i := slices.IndexFunc(p.piles, func(pile *pile) bool { return pile.name == name && pile.lanes == lanes })
	if i < 0 {
		i, p.piles = len(p.piles), append(p.piles, &pile{name: name, lanes: lanes})
	}
	letter.qr = p.qr
	p.piles[i].letters = append(p.piles[i].letters, letter)
	if len(p.piles[i].letters) == PerFile {
		p.start(p.piles[i])
	}
}

// start empties a pile into its next file, once a printer is free.
func (p *press) start(pile *pile) {
	p.files[pile.name]++
	file, path := p.Mailing, filepath.Join(p.dir, fmt.Sprintf("%s-%04d.html", pile.name, p.files[pile.name]))
	file.Letters, file.Referenda, pile.letters = pile.letters, nil, nil
	for lane := range pile.lanes.All() {
		file.Referenda = append(file.Referenda, p.Referenda[lane])
	}
	p.printers.Go(func() error {
		text := p.buffers.Get().(*bytes.Buffer)
		defer p.buffers.Put(text)
		text.Reset()
		return file.write(text, path)
	})
}

func (m Mailing) write(text *bytes.Buffer, path string) error {
	if err := m.template.Execute(text, m); err != nil {
		return err
	}
	rest, found := text.Bytes(), bytes.Count(text.Bytes(), []byte(m.Fingerprint)) >= len(m.Letters)
	for i := 0; found && i < len(m.Letters); i++ {
		_, rest, found = bytes.Cut(rest, []byte(m.Letters[i].Code))
	}
	if !found {
		return errors.New("the template must print {{.Code}} and {{$.Fingerprint}} in each of {{range .Letters}}")
	}
	return durable.WriteFile(path, durable.Secret, text.Bytes())
}

package clerkpage

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"referendum/api"
	"referendum/api/remote"
	"referendum/internal/officials/canvass"
	"referendum/record"
)

// glance is how long the list of returns waits for the office. A town whose office has failed needs that list too.
const glance = 3 * time.Second

// A subject is what one return is about.
type subject struct {
	town       record.Town
	referendum int
}

func (s subject) name() string {
	return fmt.Sprintf("return-%d-%d-%d", s.town.Office, s.town.Place, s.referendum)
}

func (p *Page) subjects() (all []subject) {
	for _, referendum := range p.m.Offices[p.Office].Questions() {
		for _, town := range record.PossibleTowns(p.m, p.Office, referendum) {
			all = append(all, subject{town, referendum})
		}
	}
	return all
}

func (p *Page) formOf(s subject) string {
	return "return?" + url.Values{"town": {s.town.ID(p.m)}, "referendum": {p.m.Referenda[s.referendum].ID}}.Encode()
}

// subject returns the one that the address names. If there is none, it has answered the request.
func (v *visit) subject() (subject, bool) {
	for _, s := range v.subjects() {
		if query := v.r.URL.Query(); query.Get("town") == s.town.ID(v.m) && query.Get("referendum") == v.m.Referenda[s.referendum].ID {
			return s, true
		}
	}
	v.redirect("returns")
	return subject{}, false
}

func (v *visit) listReturns() {
	type row struct{ Town, Question, State, Address string }
	subjects := v.subjects()
	rows := make([]row, len(subjects))
	ctx, cancel := context.WithTimeout(remote.WithoutPatience(v.r.Context()), glance)
	defer cancel()
	var asking sync.WaitGroup
	for i, s := range subjects {
		asking.Go(func() { rows[i] = row{s.town.Name(v.m), v.question(s.referendum), v.stateOf(ctx, s), v.formOf(s)} })
	}
	asking.Wait()
	v.show("returns", "returns", v.Say("returns.title"), rows, nil)
}

// waitingReturn returns the return whose first signature waits, or nil. It deletes a signature for a number that is filed, as
// it is when the second official has signed at another computer.
func (v *visit) waitingReturn(ctx context.Context, s subject) *record.Return {
	file, err := os.ReadFile(v.signatureFile(s.name()))
	if err != nil {
		return nil
	}
	_, document := cutRemark(string(file))
	f, err := record.TrustFiling(v.m, []byte(document))
	if err != nil || f.Return == nil {
		return new(record.Return) // it is damaged, and can be discarded
	}
	ctx, cancel := context.WithTimeout(remote.WithoutPatience(ctx), glance)
	defer cancel()
	if book, err := v.Client.Book(ctx, f.Return.HandedTo, s.referendum, nil); err == nil && book.Revision(s.town) >= f.Return.Revision {
		v.forget(s.name())
		return nil
	}
	return f.Return
}

func (v *visit) stateOf(ctx context.Context, s subject) string {
	if v.waitingReturn(ctx, s) != nil {
		return v.Say("returns.waiting")
	}
	register, err := v.Client.Registered(ctx, v.Office, s.referendum)
	if errors.Is(err, api.ErrNotSealed) || err == nil && register.Unfinished {
		return v.Say("returns.open")
	}
	switch book, err := v.Client.Book(ctx, v.Office, s.referendum, nil); {
	case err != nil:
		return v.Say("returns.unknown")
	case book.Revision(s.town) > 0:
		return v.Say("returns.filed", "number", book.Revision(s.town))
	}
	return v.Say("returns.due")
}

// An input is one of a return's form.
type input struct {
	field                    string // of a [canvass.Row]; an option's may be any text, and so is no name for an input
	Name, Label, Hint, Value string
	Number, Required         bool
}

// inputs returns those that every return has, and those for the rarer cases.
func (v *visit) inputs(s subject) (usual, rare []input) {
	r := &v.m.Referenda[s.referendum]
	field := func(name string, number bool) input {
		return input{field: name, Name: name, Label: v.Say("field." + name), Value: strings.TrimSpace(v.r.PostFormValue(name)), Number: number}
	}
	usual = []input{field(canvass.FieldReceived, true)}
	usual[0].Required = true
	for i, option := range r.Options {
		in := input{field: canvass.OptionField(option), Name: fmt.Sprint("option-", i), Label: r.Wording(v.Tag).Options[i], Number: true}
		in.Value = strings.TrimSpace(v.r.PostFormValue(in.Name))
		usual = append(usual, in)
	}
	for _, name := range []string{canvass.FieldBlank, canvass.FieldInvalid, canvass.FieldContested} {
		if !slices.ContainsFunc(r.Options, func(option string) bool { return strings.EqualFold(option, name) }) { // which would take that field
			usual = append(usual, field(name, true))
		}
	}
	rare = []input{
		field(canvass.FieldCountedWith, false), field(canvass.FieldUnopened, true), field(canvass.FieldUnregistered, true),
		field(canvass.FieldMiscounted, true), field(canvass.FieldVia, false), field(canvass.FieldRegistered, true), field(canvass.FieldReason, false),
	}
	for i := range rare {
		rare[i].Hint = v.Say("hint."+rare[i].Name, "floor", v.m.PaperFloor)
	}
	return usual, rare
}

func (v *visit) showReturn(trouble error) {
	s, found := v.subject()
	if !found {
		return
	}
	first := v.waitingReturn(v.r.Context(), s)
	shown := struct {
		Question           []string
		Usual, Rare        []input
		Recount, Open      bool
		Signature, Brought string
	}{Question: v.m.Referenda[s.referendum].Wording(v.Tag).Paragraphs(), Recount: v.r.PostForm.Has("recount"), Signature: v.waiting(s.name())}
	shown.Usual, shown.Rare = v.inputs(s)
	shown.Brought, _ = v.brought() // a file that is no signature is refused when it is needed
	// The second official types every figure again, but could hardly hit the same words.
	if first != nil && v.r.Method != http.MethodPost {
		shown.Rare[len(shown.Rare)-1].Value = first.Reason
	}
	p := problemOf(trouble)
	shown.Open = shown.Recount || slices.ContainsFunc(shown.Rare, func(in input) bool { return in.Value != "" || p != nil && p.Field == in.Name })
	v.show("returns", "return", v.Say("return.title", "town", s.town.Name(v.m), "question", v.m.Referenda[s.referendum].ID), shown, trouble)
}

func (v *visit) enterReturn() {
	v.signing.Lock()
	defer v.signing.Unlock()
	if s, found := v.subject(); found {
		if v.goesBack() {
			v.showReturn(nil)
		} else if err := v.tryToReturn(s); err != nil {
			v.showReturn(err)
		}
	}
}

func (v *visit) readRow(s subject) (canvass.Row, error) {
	typed := map[string]string{canvass.FieldTown: s.town.ID(v.m), canvass.FieldReferendum: v.m.Referenda[s.referendum].ID}
	usual, rare := v.inputs(s)
	all := slices.Concat(usual, rare)
	for _, in := range all {
		typed[in.field] = in.Value
		if _, err := canvass.ParseBallots(in.Value); in.Number && in.Value != "" && err != nil {
			return canvass.Row{}, mistake("return.notNumber", "field", in.Label).in(in.Name)
		}
	}
	row, err := canvass.ParseRow(v.m, func(field string) string { return typed[field] })
	if m, known := errors.AsType[*canvass.Mistake](err); known {
		if i := slices.IndexFunc(all, func(in input) bool { return in.field == m.Field }); i >= 0 {
			return row, mistake("return."+string(m.Kind), "field", all[i].Label).in(all[i].Name)
		}
	}
	return row, err
}

// tryToReturn has answered the request, unless it returns an error.
func (v *visit) tryToReturn(s subject) error {
	if v.discards() {
		return v.discard(v.formOf(s))
	}
	row, err := v.readRow(s)
	if err != nil {
		return err
	}
	counter := canvass.Counter{Offices: v.Client, Timeout: v.Timeout, Copies: v.Copies}
	drafts, err := counter.Prepare(v.r.Context(), []canvass.Row{row}, v.r.PostForm.Has("recount"))
	if err != nil {
		return v.wordMistake(err)
	}
	d := drafts[0]
	done := outcome{Words: v.Say("return.filedBefore", "number", d.Revision), Facts: v.factsOf(d.Return), Next: "returns"}
	entry := statement{&d.Document, s.name(), "returns", "return", done.Facts, v.formOf(s), fmt.Sprint("miscounted ", row.Miscounted)}
	v.waitingReturn(v.r.Context(), s)
	if d.Filed { // a first official may have signed a recount that says something else
		entry.document = new(d.Document)
		if err := v.takeFirstSignature(entry); err != nil {
			return err
		}
	} else {
		if complete, err := v.collectSignature(entry); !complete {
			return err
		}
		switch err := counter.File(v.r.Context(), drafts)[0]; {
		case errors.Is(err, api.ErrRefused):
			return err
		case canvass.IsTooEarly(err):
			return mistake("return.pollsOpen")
		case err != nil:
			return &problem{Key: "return.notKnown", Detail: err}
		}
		done.Words = v.Say("return.filed", "number", d.Revision)
		v.forget(s.name())
	}
	if len(counter.Follow(v.r.Context(), drafts)) > 0 {
		done.Words += " " + v.Say("return.underWay")
	} else {
		done.Words += " " + v.Say("return.arrived")
	}
	v.show("returns", "done", v.Say("return.doneTitle"), done, nil)
	return nil
}

func (v *visit) wordMistake(err error) error {
	switch m, known := errors.AsType[*canvass.Mistake](err); {
	case known:
		return mistake("return."+string(m.Kind), "stated", m.Stated, "known", m.Known).in(m.Field)
	case errors.Is(err, record.ErrBelowFloor):
		return mistake("return.belowFloor", "floor", v.m.PaperFloor).in(canvass.FieldCountedWith)
	}
	return err
}

// factsOf goes by the return itself, and not by what was typed.
func (v *visit) factsOf(r *record.Return) []line {
	facts := []line{
		{v.Say("returns.town"), r.Town.Name(v.m)}, {v.Say("returns.question"), v.question(r.Referendum)}, {v.Say("return.number"), v.Count(r.Revision)},
		{v.Say("field.registered"), v.Count(r.Registered)}, {v.Say("field.received"), v.Count(r.Received)},
	}
	add := func(label, value string, wanted bool) {
		if wanted {
			facts = append(facts, line{label, value})
		}
	}
	for _, guest := range r.Guests {
		add(v.Say("return.guest", "town", guest.Town.Name(v.m)), v.Count(guest.Ballots), true)
	}
	switch c := r.Count; {
	case c != nil:
		options := v.m.Referenda[r.Referendum].Wording(v.Tag).Options
		for i, option := range options {
			add(option, v.Count(c.Options[i]), true)
		}
		add(v.Say("field.blank"), v.Count(c.Blank), c.Blank > 0)
		add(v.Say("field.invalid"), v.Count(c.Invalid), c.Invalid > 0)
		add(v.Say("field.contested"), v.Count(c.Contested), c.Contested > 0)
	case r.Host != nil:
		add(v.Say("field.counted_with"), r.Host.Name(v.m), true)
	default:
		add(v.Say("field.unopened"), v.Count(r.Uncounted()), true)
	}
	add(v.Say("field.contested"), v.Count(r.SetAside), r.SetAside > 0)
	add(v.Say("field.unregistered"), v.Count(r.Unregistered()), r.Unregistered() > 0)
	add(v.Say("field.via"), v.m.Offices[r.HandedTo].Name, r.HandedTo != r.Town.Office)
	add(v.Say("field.reason"), r.Reason, r.Reason != "")
	return facts
}

// A placed input is what the template "input" gets.
type placed struct {
	In     input
	Blamed bool
}

// Place prepares an input for its template.
func (v view) Place(in input) placed { return placed{in, v.Blames(in.Name)} }

package web

import (
	"encoding/json"
	"io"
	"mime"
	"net/http"
	"strings"

	"referendum/federation"
	"referendum/internal/web/ech"
	"referendum/internal/web/results"
	"referendum/internal/web/texts"
)

const (
	// unsealedRefresh is how often, in seconds, a page is updated while it awaits something.
	unsealedRefresh = 10
	// settledRefresh is the same for any other. No result is the last, since a return or a certificate can always follow.
	settledRefresh = 30
	maxFound       = 50
)

type resultsSite struct {
	site
	reader  *results.Reader
	places  results.Gazetteer
	cantons []*ech.Delivery
}

// Results returns the results pages of the source's federation, in the languages
// that results.ReadTexts has found. docs/reference/results.md lists their paths.
func Results(source results.Source, languages map[string]texts.Texts) http.Handler {
	s := newResultsSite(source, languages)
	pages, mux := s.pages(), http.NewServeMux()
	mux.Handle("GET /", s.share(pages))
	mux.Handle("GET /search", pages)
	return mux
}

func newResultsSite(source results.Source, languages map[string]texts.Texts) resultsSite {
	m := source.Manifest()
	return resultsSite{newSite(m, true, languages), results.NewReader(source), results.NewGazetteer(m), ech.Cantons(m)}
}

func (s resultsSite) pages() http.Handler {
	return s.newMux(map[string]func(reply){"/{$}": s.index, "/search": s.search, "/{file}": s.everything, "/{referendum}/{file}": s.result})
}

func (s resultsSite) index(a reply) {
	all, err := s.reader.ReadEach(a.r.Context(), nil, results.District, results.Alone)
	if err != nil {
		return // the reader has gone
	}
	a.render("index.html", page{Title: a.edition.Say("index.title"), Refresh: refreshFor(all...), Data: a.edition.translate(all...), Cantons: s.cantons})
}

func refreshFor(shown ...*results.Result) int {
	for _, result := range shown {
		if o := result.Office; o.State == results.NotSealed || o.State == results.Failed || o.ExtensionsUnknown || result.UnreadAbove != nil || result.Awaited || result.Provisional() ||
			o.State == results.Unknown && o.Cause != results.NotArchived || result.KeptOut != nil && result.KeptOut.Asking {
			return unsealedRefresh
		}
	}
	return settledRefresh
}

// A match is a place that a search found.
type match struct {
	Name      string
	Office    *federation.Office
	Trail     []*federation.Office
	Referenda []*federation.Referendum
}

func (s resultsSite) search(a reply) {
	query := strings.ToValidUTF8(a.r.URL.Query().Get("q"), "\ufffd")
	if len(query) > results.MaxQueryBytes {
		a.refuse(http.StatusBadRequest, "error.long")
		return
	}
	found := s.places.Find(query)
	var data struct {
		Matches []match
		More    int
	}
	for _, entry := range found[:min(len(found), maxFound)] {
		m := match{Name: entry.Name, Office: &s.m.Offices[entry.Office], Trail: s.trail(s.m.Top, entry.Office)}
		for _, referendum := range m.Office.Questions() {
			m.Referenda = append(m.Referenda, &s.m.Referenda[referendum])
		}
		data.Matches = append(data.Matches, m)
	}
	data.More = len(found) - len(data.Matches)
	a.render("search.html", page{Title: a.edition.Say("search.title"), Query: query, Data: data})
}

// A download is a form of results that is saved as a file.
type download struct {
	contentType string
	write       func(io.Writer, ...*results.Result) error
}

// downloads has them by the ending of the file's name.
var downloads = map[string]download{
	"csv":       {"text/csv; charset=utf-8", results.WriteCSV},
	"excel.csv": {"text/csv; charset=utf-8", results.WriteSpreadsheet},
	"nist.json": {"application/json", results.WriteNIST},
}

func (d download) send(a reply, name string, all ...*results.Result) {
	a.attach(name)
	a.send(http.StatusOK, d.contentType, func(body io.Writer) error { return d.write(body, all...) })
}

func (a reply) attach(name string) {
	a.w.Header().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": name}))
}

// everything serves every referendum at every office as one file.
func (s resultsSite) everything(a reply) {
	format, isAll := strings.CutPrefix(a.r.PathValue("file"), "all.")
	file, isFile := downloads[format]
	if !isAll || format != "json" && !isFile {
		s.delivery(a)
		return
	}
	all, err := s.reader.ReadEach(a.r.Context(), nil, results.District, results.Descendants)
	switch {
	case err != nil: // the reader has gone
	case isFile:
		file.send(a, "results."+format, all...)
	default:
		a.sendJSON(func(body io.Writer) error { return json.NewEncoder(body).Encode(all) })
	}
}

func (s resultsSite) result(a reply) {
	name := a.r.PathValue("file")
	id, format, _ := strings.Cut(name, ".") // an id has no dot
	depth := results.Children
	if rest, all := strings.CutPrefix(format, "all."); all {
		format, depth = rest, results.Descendants
	}
	if format == "record" {
		depth = results.Full
	}
	referendum, isReferendum := s.m.ReferendumIndex(a.r.PathValue("referendum"))
	office, isOffice := s.m.OfficeIndex(id)
	if !isReferendum || !isOffice || s.m.IsTest(referendum) {
		a.notFound()
		return
	}
	district := s.m.Referenda[referendum].District
	if !s.m.Offices[office].Holds(referendum) {
		a.refuse(http.StatusNotFound, "error.outside", "name", s.m.NameIn(district, referendum))
		return
	}
	result, err := s.reader.Read(a.r.Context(), referendum, office, depth)
	switch file, isFile := downloads[format]; {
	case err != nil: // the reader has gone
	case name == id:
		shown := result.In(a.edition.Language)
		a.render("result.html", page{
			Title:   shown.Office.Name + ": " + shown.Referendum.Paragraphs()[0],
			Refresh: refreshFor(shown), Trail: s.trail(district, office), Data: shown,
		})
	case format == "json":
		a.sendJSON(func(body io.Writer) error { return results.WriteJSON(body, result) })
	case isFile:
		file.send(a, result.Referendum.ID+"-"+name, result)
	case format != "seal" && format != "record":
		a.notFound()
	case result.Seal == nil:
		a.fail(http.StatusNotFound, a.edition.Say("error.unsealed"), result.Office.Name+": "+result.In(a.edition.Language).News.Headline+".")
	case format == "record":
		a.render("record.html", a.edition.recordPage(s.m, result))
	default:
		a.attach(result.Referendum.ID + "-" + name)
		a.send(http.StatusOK, "application/octet-stream", func(body io.Writer) error {
			_, err := body.Write(result.Seal.Statement.Append(nil))
			return err
		})
	}
}

package web

import (
	"encoding/json"
	"fmt"
	"io"
	"mime"
	"net/http"
	"strings"

	"referendum/federation"
	"referendum/internal/web/results"
)

const (
	// unsealedRefresh is how often, in seconds, a page without a count is updated.
	unsealedRefresh = 10
	maxFound        = 50
)

type resultsSite struct {
	site
	reader *results.Reader
	places results.Gazetteer
}

// Results returns the results pages of the source's federation. docs/results.md
// lists their paths.
func Results(source results.Source) http.Handler {
	s := resultsSite{newSite(source.Manifest(), true), results.NewReader(source), results.NewGazetteer(source.Manifest())}
	mux := s.newMux()
	mux.HandleFunc("GET /{$}", s.index)
	mux.HandleFunc("GET /search", s.search)
	mux.HandleFunc("GET /{file}", s.everything)
	mux.HandleFunc("GET /{referendum}/{file}", s.result)
	return mux
}

func (s resultsSite) index(w http.ResponseWriter, r *http.Request) {
	all, err := s.reader.ReadEach(r.Context(), nil, results.District, results.Alone)
	if err != nil {
		return // the reader has gone
	}
	s.render(w, r, "index.html", page{Title: "Results", Refresh: refreshFor(all...), Data: all})
}

func refreshFor(shown ...*results.Result) int {
	for _, result := range shown {
		if o := result.Office; o.State == results.NotSealed || o.State == results.Unknown && o.Cause != results.NotArchived {
			return unsealedRefresh
		}
	}
	return 0
}

// A match is a place that a search found.
type match struct {
	Name      string
	Office    *federation.Office
	Trail     []*federation.Office
	Referenda []*federation.Referendum
}

func (s resultsSite) search(w http.ResponseWriter, r *http.Request) {
	query := strings.ToValidUTF8(r.URL.Query().Get("q"), "\ufffd")
	if len(query) > results.MaxQueryBytes {
		s.fail(w, r, http.StatusBadRequest, "That name is too long", "No place has a name as long as that. Try its first word.")
		return
	}
	found := s.places.Find(query)
	var data struct {
		Matches []match
		More    int
	}
	for _, entry := range found[:min(len(found), maxFound)] {
		m := match{Name: entry.Name, Office: &s.m.Offices[entry.Office], Trail: s.trail(s.m.Top, entry.Office)}
		for _, referendum := range m.Office.Referenda {
			m.Referenda = append(m.Referenda, &s.m.Referenda[referendum])
		}
		data.Matches = append(data.Matches, m)
	}
	data.More = len(found) - len(data.Matches)
	s.render(w, r, "search.html", page{Title: "Find a town", Query: query, Data: data})
}

// sheets are the writers of CSV, by the ending of the file's name.
var sheets = map[string]func(io.Writer, ...*results.Result) error{"csv": results.WriteCSV, "excel.csv": results.WriteSpreadsheet}

// everything serves every referendum at every office as one file.
func (s resultsSite) everything(w http.ResponseWriter, r *http.Request) {
	format, isAll := strings.CutPrefix(r.PathValue("file"), "all.")
	if !isAll || format != "json" && sheets[format] == nil {
		s.notFound(w, r)
		return
	}
	all, err := s.reader.ReadEach(r.Context(), nil, results.District, results.Descendants)
	switch {
	case err != nil: // the reader has gone
	case format == "json":
		s.sendJSON(w, func(body io.Writer) error { return json.NewEncoder(body).Encode(all) })
	default:
		s.sendSheet(w, "results.csv", format, all...)
	}
}

func (s resultsSite) result(w http.ResponseWriter, r *http.Request) {
	id, format, _ := strings.Cut(r.PathValue("file"), ".") // an id has no dot
	depth := results.Children
	if rest, all := strings.CutPrefix(format, "all."); all {
		format, depth = rest, results.Descendants
	}
	referendum, isReferendum := s.m.ReferendumIndex(r.PathValue("referendum"))
	office, isOffice := s.m.OfficeIndex(id)
	if !isReferendum || !isOffice {
		s.notFound(w, r)
		return
	}
	district := s.m.Referenda[referendum].District
	if !s.m.Offices[office].Holds(referendum) {
		s.fail(w, r, http.StatusNotFound, "This question has no count here",
			fmt.Sprintf("It is put only to the voters of %s.", s.m.Offices[district].FullName()))
		return
	}
	result, err := s.reader.Read(r.Context(), referendum, office, depth)
	switch {
	case err != nil: // the reader has gone
	case r.PathValue("file") == id:
		s.render(w, r, "result.html", page{
			Title:   result.Office.Name + ": " + result.Referendum.Paragraphs()[0],
			Refresh: refreshFor(result), Trail: s.trail(district, office), Data: result,
		})
	case format == "json":
		s.sendJSON(w, func(body io.Writer) error { return results.WriteJSON(body, result) })
	case sheets[format] != nil:
		s.sendSheet(w, result.Referendum.ID+"-"+id+".csv", format, result)
	case format == "seal" && result.Seal == nil:
		s.fail(w, r, http.StatusNotFound, "There is no signed count to download", result.Office.Name+": "+result.News.Headline+".")
	case format == "seal":
		s.send(w, http.StatusOK, "application/octet-stream", func(body io.Writer) error {
			_, err := body.Write(result.Seal.Statement.Append(nil))
			return err
		})
	default:
		s.notFound(w, r)
	}
}

func (s resultsSite) sendJSON(w http.ResponseWriter, write func(io.Writer) error) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	s.send(w, http.StatusOK, "application/json", write)
}

func (s resultsSite) sendSheet(w http.ResponseWriter, name, format string, all ...*results.Result) {
	w.Header().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": name}))
	s.send(w, http.StatusOK, "text/csv; charset=utf-8", func(body io.Writer) error { return sheets[format](body, all...) })
}

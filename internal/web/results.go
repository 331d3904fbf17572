package web

import (
	"io"
	"net/http"
	"strings"

	"referendum/api/remote"
	"referendum/internal/web/results"
)

// unsealedRefresh is how often, in seconds, a page without a count reloads.
const unsealedRefresh = 10

type resultsSite struct {
	site
	reader *results.Reader
}

// Results returns the results pages of the client's federation. docs/results.md
// lists their paths.
func Results(client *remote.Client) http.Handler {
	s := resultsSite{newSite(client.Manifest()), results.NewReader(client)}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", s.index)
	mux.HandleFunc("GET /{referendum}/{file}", s.result)
	return mux
}

func (s resultsSite) index(w http.ResponseWriter, r *http.Request) {
	all, err := s.reader.ReadEach(r.Context(), nil, results.District, results.Alone)
	if err != nil {
		return // the reader has gone
	}
	s.render(w, "index.html", page{Title: "Results", Home: "./", Refresh: refreshFor(all...), Data: all})
}

func refreshFor(shown ...*results.Result) int {
	for _, result := range shown {
		if state := result.Office.State; state == results.NotSealed || state == results.Unknown {
			return unsealedRefresh
		}
	}
	return 0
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
		http.Error(w, "The manifest has no such referendum or office.", http.StatusNotFound)
		return
	}
	result, err := s.reader.Read(r.Context(), referendum, office, depth)
	if err != nil {
		http.Error(w, err.Error(), http.StatusNotFound)
		return
	}
	switch {
	case r.PathValue("file") == id:
		s.render(w, "result.html", page{
			Title: result.Office.Name + ": " + result.Referendum.Question, Home: "../", Refresh: refreshFor(result),
			Trail: s.trail(s.m.Referenda[referendum].District, office), Data: result,
		})
	case format == "json":
		w.Header().Set("Access-Control-Allow-Origin", "*")
		s.send(w, "application/json", func(body io.Writer) error { return results.WriteJSON(body, result) })
	case format == "csv":
		s.send(w, "text/csv; charset=utf-8", func(body io.Writer) error { return results.WriteCSV(body, result) })
	case format == "seal" && result.Seal != nil:
		s.send(w, "application/octet-stream", func(body io.Writer) error {
			_, err := body.Write(result.Seal.Statement.Append(nil))
			return err
		})
	default:
		http.Error(w, "There is no such file, or no seal yet.", http.StatusNotFound)
	}
}

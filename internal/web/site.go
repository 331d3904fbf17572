package web

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"fmt"
	"html/template"
	"io"
	"net/http"
	"slices"
	"strings"

	"referendum/federation"
	"referendum/internal/base/figure"
	"referendum/internal/web/results"
)

var (
	//go:embed templates/*.html
	templateFiles embed.FS
	//go:embed templates/style.css
	style string
	//go:embed templates/live.js
	script string
)

// A site is what the results and the monitor share. It is made only when asked
// for, so that a replica, which is the same program, never parses a template.
type site struct {
	m          *federation.Manifest
	searchable bool
	templates  *template.Template
	policy     string
}

func newSite(m *federation.Manifest, searchable bool) site {
	const colours = 6 // in style.css
	return site{
		m: m, searchable: searchable,
		templates: template.Must(template.New("").Funcs(template.FuncMap{
			"style":   func() template.CSS { return template.CSS(style) },
			"script":  func() template.JS { return template.JS(script) },
			"count":   figure.Count,
			"moment":  figure.Moment,
			"firstOf": figure.FirstOf[results.Area],
			"colour":  func(option int) string { return fmt.Sprint("c", option%colours) },
			"length":  func(fraction float64) string { return fmt.Sprintf("%.2f%%", 100*fraction) },
			"ratio":   func(part, whole uint64) float64 { return float64(part) / float64(whole) },
		}).ParseFS(templateFiles, "templates/*.html")),
		policy: fmt.Sprintf("default-src 'none'; style-src %s; script-src %s; connect-src 'self'; form-action 'self'; "+
			"base-uri 'none'; frame-ancestors 'none'", hashSource(style), hashSource(script)),
	}
}

// hashSource lets a Content-Security-Policy allow exactly one inline text.
func hashSource(text string) string {
	hash := sha256.Sum256([]byte(text))
	return "'sha256-" + base64.StdEncoding.EncodeToString(hash[:]) + "'"
}

// newMux returns a mux that answers every unknown path with the error page.
func (s site) newMux() *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /", s.notFound)
	return mux
}

// A page is what every template gets.
type page struct {
	Title   string
	Trail   []*federation.Office // the offices above this page's, from the top
	Refresh int                  // seconds; zero for a page that will not change
	Query   string               // in the search field
	Data    any

	// These are the site's.
	Manifest   *federation.Manifest
	Home       string // the link to the site's root
	Searchable bool
}

// trail lists the ancestors of an office up to top, from there downward.
func (s site) trail(top, office int) (trail []*federation.Office) {
	for _, above := range slices.Backward(s.m.Ancestors(office)) {
		if s.m.Covers(top, above) {
			trail = append(trail, &s.m.Offices[above])
		}
	}
	return trail
}

func (s site) render(w http.ResponseWriter, r *http.Request, name string, p page) {
	s.renderAs(w, r, http.StatusOK, name, p)
}

func (s site) fail(w http.ResponseWriter, r *http.Request, status int, title, explanation string) {
	s.renderAs(w, r, status, "error.html", page{Title: title, Data: explanation})
}

func (s site) notFound(w http.ResponseWriter, r *http.Request) {
	s.fail(w, r, http.StatusNotFound, "There is no such page", "The address may be mistyped, or it may belong to another vote.")
}

func (s site) renderAs(w http.ResponseWriter, r *http.Request, status int, name string, p page) {
	depth := strings.Count(r.URL.EscapedPath(), "/") - 1
	p.Manifest, p.Searchable, p.Home = s.m, s.searchable, "./"+strings.Repeat("../", depth)
	s.send(w, status, "text/html; charset=utf-8", func(body io.Writer) error { return s.templates.ExecuteTemplate(body, name, p) })
}

// send answers with all that write makes or, if that fails, with none of it.
func (s site) send(w http.ResponseWriter, status int, contentType string, write func(io.Writer) error) {
	var body bytes.Buffer
	if err := write(&body); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	h := w.Header()
	h.Set("Content-Type", contentType)
	h.Set("Content-Security-Policy", s.policy)
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Referrer-Policy", "no-referrer")
	h.Set("Cache-Control", "max-age=1")
	w.WriteHeader(status)
	_, _ = body.WriteTo(w) // the reader has gone
}

package web

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"fmt"
	"html/template"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"referendum/federation"
	"referendum/internal/base/figure"
	"referendum/internal/web/ech"
	"referendum/internal/web/results"
	"referendum/internal/web/texts"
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
	inFolder   bool      // its pages become static files, so no link may need a server
	editions   []edition // in the order of their tags
	policy     string
}

// An edition is a site's templates in one language.
type edition struct {
	*texts.Language
	templates *template.Template
}

func newSite(m *federation.Manifest, searchable bool, languages map[string]texts.Texts) site {
	s := site{m: m, searchable: searchable, policy: fmt.Sprintf("default-src 'none'; style-src %s; script-src %s; connect-src 'self'; "+
		"form-action 'self'; base-uri 'none'", hashSource(style), hashSource(script))}
	if searchable {
		languages = maps.Clone(languages)
		texts.OfferWordings(languages, m)
	}
	for _, tag := range slices.Sorted(maps.Keys(languages)) {
		s.editions = append(s.editions, newEdition(m, texts.NewLanguage(languages, tag)))
	}
	return s
}

func newEdition(m *federation.Manifest, l *texts.Language) edition {
	const colours = 6 // in style.css
	return edition{l, template.Must(template.New("").Funcs(template.FuncMap{
		"style":    func() template.CSS { return template.CSS(style) },
		"script":   func() template.JS { return template.JS(script) },
		"say":      l.Say,
		"count":    l.Count,
		"decimals": l.Decimals,
		"moment":   func(t time.Time) string { return l.Moment(m.Local(t)) },
		"firstOf":  figure.FirstOf[results.Area],
		"colour":   func(option int) string { return fmt.Sprint("c", option%colours) },
		"length":   func(fraction float64) string { return fmt.Sprintf("%.2f%%", 100*fraction) },
		"ratio":    func(part, whole uint64) float64 { return float64(part) / float64(whole) },
	}).ParseFS(templateFiles, "templates/*.html"))}
}

// hashSource lets a Content-Security-Policy allow exactly one inline text.
func hashSource(text string) string {
	hash := sha256.Sum256([]byte(text))
	return "'sha256-" + base64.StdEncoding.EncodeToString(hash[:]) + "'"
}

// A reply is the answer to one request, in the reader's language.
type reply struct {
	site
	edition edition
	w       http.ResponseWriter
	r       *http.Request
}

// newMux returns a mux of the given handlers, which answers every other path with the error page.
func (s site) newMux(handlers map[string]func(reply)) *http.ServeMux {
	mux := http.NewServeMux()
	handlers["/"] = reply.notFound
	for path, handle := range handlers {
		mux.HandleFunc("GET "+path, func(w http.ResponseWriter, r *http.Request) { handle(reply{s, s.editionFor(w, r), w, r}) })
	}
	return mux
}

// A page is what every template gets.
type page struct {
	Title   string
	Trail   []*federation.Office // the offices above this page's, from the top
	Refresh int                  // seconds; zero for a page that will not change
	Query   string               // in the search field
	Cantons []*ech.Delivery      // those that it offers
	Data    any

	// These are the site's.
	Manifest   *federation.Manifest
	Home       string // the link to the site's root
	Searchable bool
	Language   *texts.Language
	Languages  []edition
	// These two are set only for a static file, which has no server to send its policy or to choose its language.
	Policy, Path string
}

// LinkIn returns the link to this page in a language.
func (p page) LinkIn(tag string) string {
	switch {
	case p.Path == "" && p.Query == "":
		return "?" + url.Values{languageName: {tag}}.Encode()
	case p.Path == "":
		return "?" + url.Values{languageName: {tag}, "q": {p.Query}}.Encode()
	}
	root := p.Home
	if p.Language.Tag != texts.Original {
		root += "../"
	}
	if tag != texts.Original {
		root += languageFolder + tag + "/"
	}
	return root + strings.TrimPrefix(p.Path, "/")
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

func (a reply) render(name string, p page) { a.renderAs(http.StatusOK, name, p) }

func (a reply) fail(status int, title, explanation string) {
	a.renderAs(status, "error.html", page{Title: title, Data: explanation})
}

// refuse fails with a text and its ".why".
func (a reply) refuse(status int, key string, pairs ...any) {
	a.fail(status, a.edition.Say(key), a.edition.Say(key+".why", pairs...))
}

func (a reply) notFound() { a.refuse(http.StatusNotFound, "error.page") }

func (a reply) renderAs(status int, name string, p page) {
	depth := strings.Count(a.r.URL.EscapedPath(), "/") - 1
	p.Manifest, p.Searchable, p.Home = a.m, a.searchable, "./"+strings.Repeat("../", depth)
	p.Language, p.Languages = a.edition.Language, a.editions
	if a.inFolder {
		p.Policy, p.Path = a.policy, a.r.URL.Path
	}
	a.send(status, "text/html; charset=utf-8", func(body io.Writer) error { return a.edition.templates.ExecuteTemplate(body, name, p) })
}

func (a reply) sendJSON(write func(io.Writer) error) {
	a.allowPrograms()
	a.send(http.StatusOK, "application/json", write)
}

func (a reply) allowPrograms() {
	if a.searchable { // results are for anyone's programs, and the monitor is not
		a.w.Header().Set("Access-Control-Allow-Origin", "*")
	}
}

// send answers with all that write makes or, if that fails, with none of it.
func (a reply) send(status int, contentType string, write func(io.Writer) error) {
	var body bytes.Buffer
	if err := write(&body); err != nil {
		http.Error(a.w, err.Error(), http.StatusInternalServerError)
		return
	}
	a.sendBytes(status, contentType, body.Bytes())
}

func (a reply) sendBytes(status int, contentType string, body []byte) {
	w := a.w
	h := w.Header()
	h.Set("Content-Type", contentType)
	h.Set("Content-Security-Policy", a.policy+"; frame-ancestors 'none'")
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Referrer-Policy", "no-referrer")
	h.Set("Cache-Control", "max-age=1")
	w.WriteHeader(status)
	_, _ = w.Write(body) // the reader has gone
}

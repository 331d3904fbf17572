// Package web serves the results pages and the monitor. Both are read-only,
// plain HTML with no script and nothing from elsewhere. Their links are
// relative, so they can be mounted under any path with http.StripPrefix.
package web

import (
	"bytes"
	"context"
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"errors"
	"fmt"
	"html/template"
	"io"
	"net"
	"net/http"
	"slices"
	"time"

	"golang.org/x/net/netutil"

	"referendum/federation"
	"referendum/internal/base/figure"
)

// The limits of Serve.
const (
	maxConnections = 4096
	maxHeaderBytes = 16 << 10
	readTimeout    = 10 * time.Second
	writeTimeout   = 90 * time.Second
	idleTimeout    = 15 * time.Second
)

// Serve answers plain HTTP requests until ctx ends, and then returns nil.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{
		Handler: handler, MaxHeaderBytes: maxHeaderBytes,
		ReadTimeout: readTimeout, WriteTimeout: writeTimeout, IdleTimeout: idleTimeout,
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(netutil.LimitListener(listener, maxConnections)); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

var (
	//go:embed templates/*.html
	templateFiles embed.FS
	//go:embed templates/style.css
	style string
)

// A site is what the results and the monitor share. It is made only when asked
// for, so that a replica, which is the same program, never parses a template.
type site struct {
	m         *federation.Manifest
	templates *template.Template
	policy    string
}

func newSite(m *federation.Manifest) site {
	styleHash := sha256.Sum256([]byte(style))
	return site{
		m: m,
		templates: template.Must(template.New("").Funcs(template.FuncMap{
			"style":   func() template.CSS { return template.CSS(style) },
			"count":   figure.Count,
			"percent": figure.Percent,
			"bars":    bars,
			"moment":  func(t time.Time) string { return t.UTC().Format("2 January 2006, 15:04:05 MST") },
		}).ParseFS(templateFiles, "templates/*.html")),
		policy: fmt.Sprintf("default-src 'none'; style-src 'sha256-%s'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'",
			base64.StdEncoding.EncodeToString(styleHash[:])),
	}
}

// A page is what every template gets.
type page struct {
	Manifest *federation.Manifest
	Title    string
	Home     string               // the link to the site's root
	Trail    []*federation.Office // the offices above this page's, from the top
	Refresh  int                  // seconds; zero for a page that will not change
	Data     any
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

func (s site) render(w http.ResponseWriter, name string, p page) {
	p.Manifest = s.m
	s.send(w, "text/html; charset=utf-8", func(body io.Writer) error { return s.templates.ExecuteTemplate(body, name, p) })
}

// send answers with all that write makes or, if that fails, with none of it.
func (s site) send(w http.ResponseWriter, contentType string, write func(io.Writer) error) {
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
	_, _ = body.WriteTo(w) // the reader has gone
}

// A bar is one option's part of the ballots, in percent of an SVG's width.
type bar struct {
	Option       int
	Colour       int
	Start, Width string
}

func bars(counts []uint64, ballots uint64) []bar {
	const colours = 6 // in style.css
	share := func(n uint64) string { return fmt.Sprintf("%.2f%%", 100*float64(n)/float64(max(ballots, 1))) }
	all := make([]bar, len(counts))
	var before uint64
	for option, n := range counts {
		all[option] = bar{option, option % colours, share(before), share(n)}
		before += n
	}
	return all
}

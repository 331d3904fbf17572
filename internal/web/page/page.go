// Package page serves the voting page: a few fixed files, the manifest, and
// package voter compiled to WebAssembly. The browser then talks to the replicas
// itself, so this server sees no code, token or ballot.
//
// No replica serves the page. An office that supplied its voters' program could
// have it report their choices.
package page

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"embed"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"path"
	"time"

	"golang.org/x/net/http/httpguts"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/web/texts"
)

//go:generate go run ./generate generated

//go:embed site texts generated
var embedded embed.FS

// Config says what a page is for.
type Config struct {
	Manifest *federation.Manifest
	// Texts may hold translations, named like de.json, that add to the built-in
	// ones or overrule them.
	Texts fs.FS
	// Bridge sends the browser's traffic through this server, so that replicas
	// need no certificate that browsers trust. The server then stands in for
	// every office, so it is only for a trial on one machine.
	Bridge bool
}

// settings are all that the page needs to ask for a code. The client and the
// manifest are far larger, and come while the voter types.
type settings struct {
	Name     string                 `json:"name"`
	Vote     string                 `json:"vote"` // the manifest's hash
	Bridge   bool                   `json:"bridge"`
	Download int                    `json:"download"` // the bytes of the client and the manifest
	Texts    map[string]texts.Texts `json:"texts"`
}

var contentTypes = map[string]string{
	".html": "text/html; charset=utf-8",
	".css":  "text/css; charset=utf-8",
	".js":   "text/javascript; charset=utf-8",
	".svg":  "image/svg+xml",
	".gz":   "application/gzip",
	"":      "application/octet-stream",
}

// retiredTexts spoke of gatherings. An organiser's translation for release 0.8.0 has them.
var retiredTexts = []string{
	"choose.gathering", "review.gathering", "review.submitLater", "gathering.title", "gathering.time", "gathering.remind",
	"reminder.title", "reminder.note", "wait.gathering", "wait.keptGathering", "wait.keptShared", "wait.forget",
}

// English returns the file that a translation starts from.
func English() []byte { return texts.English(embedded) }

// New returns the handler of the page. Its links are all relative.
func New(config Config) (http.Handler, error) {
	client, err := fs.Sub(embedded, "generated")
	if err != nil {
		return nil, err
	}
	return newHandler(config, client)
}

func newHandler(config Config, client fs.FS) (http.Handler, error) {
	files := map[string][]byte{"manifest": config.Manifest.Encode()}
	if err := readFiles(files, embedded, "site/*"); err != nil {
		return nil, err
	}
	if err := readFiles(files, client, "*"); err != nil {
		return nil, err
	}
	languages, err := texts.Read(embedded, config.Texts, retiredTexts...)
	if err != nil {
		return nil, err
	}
	texts.OfferWordings(languages, config.Manifest)
	s, err := json.Marshal(settings{
		Name: config.Manifest.Name, Vote: fmt.Sprintf("%x", config.Manifest.Hash), Bridge: config.Bridge,
		Download: len(files["client.wasm.gz"]) + len(files["manifest"]), Texts: languages,
	})
	if err != nil {
		return nil, err
	}
	files["settings.js"] = fmt.Appendf(nil, "export default %s;\n", s)
	mux := http.NewServeMux()
	mux.Handle("GET /{$}", serveFile("index.html", files["index.html"]))
	for name, content := range files {
		mux.Handle("GET /"+name, serveFile(name, content))
	}
	// A manifest has too many replicas to list them in a header.
	servers := "'self' https: wss:"
	if config.Bridge {
		servers = "'self'"
		mux.Handle("/bridge/{address}/{rest...}", newBridge(config.Manifest))
	}
	return guard(mux, servers), nil
}

// readFiles adds the files that match a pattern, by their base names.
func readFiles(files map[string][]byte, from fs.FS, pattern string) error {
	names, err := fs.Glob(from, pattern)
	if err != nil {
		return err
	}
	for _, name := range names {
		if files[path.Base(name)], err = fs.ReadFile(from, name); err != nil {
			return err
		}
	}
	return nil
}

// serveFile serves a file, compressed for the browsers that take that.
func serveFile(name string, content []byte) http.HandlerFunc {
	plain := serveBytes(name, content)
	if path.Ext(name) == ".gz" {
		return plain
	}
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	must.Get(packer.Write(content)) // a buffer takes everything
	must.Do(packer.Close())
	compressed := serveBytes(name, packed.Bytes())
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Vary", "Accept-Encoding")
		if !httpguts.HeaderValuesContainsToken(r.Header["Accept-Encoding"], "gzip") {
			plain(w, r)
			return
		}
		w.Header().Set("Content-Encoding", "gzip")
		compressed(w, r)
	}
}

func serveBytes(name string, content []byte) http.HandlerFunc {
	tag := fmt.Sprintf(`"%x"`, sha256.Sum256(content))
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", contentTypes[path.Ext(name)])
		w.Header().Set("Cache-Control", "no-cache")
		w.Header().Set("ETag", tag)
		http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(content))
	}
}

// guard lets the page run only its own scripts, make no markup out of strings,
// and connect only to the given servers.
func guard(next http.Handler, servers string) http.HandlerFunc {
	policy := "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; style-src 'self'; img-src 'self'; " +
		"connect-src " + servers + "; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; " +
		"require-trusted-types-for 'script'; trusted-types 'none'"
	return func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Content-Security-Policy", policy)
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cross-Origin-Opener-Policy", "same-origin")
		next.ServeHTTP(w, r)
	}
}

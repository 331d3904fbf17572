// Package page serves the voting page: a few fixed files, the manifest and its parts, and
// package voter compiled to WebAssembly. The browser then talks to the replicas
// itself, so this server sees no code, token or ballot.
//
// No replica serves the page. An office that supplied its voters' program could
// have it report their choices.
package page

import (
	"cmp"
	"crypto/sha256"
	"embed"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"referendum/federation"
	"referendum/internal/room"
	"referendum/internal/web/static"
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
	// InParts has each voter fetch only one office's part of the manifest, which saves two fifths of the download with 2,000 offices.
	// It is off by default, as that request shows the voter's town. Set it only if nobody can log requests. See journal/page-weight.md.
	InParts bool
}

// inParts reports whether each voter fetches only one office's part of the manifest.
func (c Config) inParts() bool { return c.InParts && c.Manifest.TakesVoters() }

// client returns the name of the client with which the page starts.
func (c Config) client() string {
	if c.inParts() {
		return "casting.client"
	}
	return "whole.client"
}

// settings are all that the page needs to ask for a code. The client is
// far larger, and comes while the voter types.
type settings struct {
	Name   string              `json:"name"`
	Vote   string              `json:"vote"` // the manifest's hash
	Bridge bool                `json:"bridge"`
	Client string              `json:"client"`
	Folder string              `json:"folder"` // of the manifest and its parts
	Sizes  map[string]int      `json:"sizes"`  // of each client with what it needs to start, uncompressed
	Keys   []string            `json:"keys"`   // of the texts, which would weigh 1.4 kB more if each language repeated them
	Texts  map[string][]string `json:"texts"`  // by language, in the order of the keys
}

// settingsModule gives each language's texts their keys back.
const settingsModule = `const settings = %s;
for (const [tag, texts] of Object.entries(settings.texts)) settings.texts[tag] = Object.fromEntries(texts.map((text, i) => [settings.keys[i], text]));
export default settings;
`

// inOrder lists the keys, and each language's texts. A language has either all of them or none.
func inOrder(languages map[string]texts.Texts) (keys []string, lists map[string][]string) {
	keys, lists = slices.Sorted(maps.Keys(languages[texts.Original])), map[string][]string{}
	for language, words := range languages {
		lists[language] = []string{}
		for _, key := range keys[:len(words)] {
			lists[language] = append(lists[language], words[key])
		}
	}
	return keys, lists
}

var contentTypes = map[string]string{
	".html":   "text/html; charset=utf-8",
	".css":    "text/css; charset=utf-8",
	".js":     "text/javascript; charset=utf-8",
	".json":   "application/json",
	".svg":    "image/svg+xml",
	".client": "application/octet-stream",
	"":        "application/octet-stream",
}

// retiredTexts spoke of gatherings. An organiser's translation for release 0.8.0 has them.
var retiredTexts = []string{
	"choose.gathering", "review.gathering", "review.submitLater", "gathering.title", "gathering.time", "gathering.remind",
	"reminder.title", "reminder.note", "wait.gathering", "wait.keptGathering", "wait.keptShared", "wait.forget",
}

// English returns the file that a translation starts from.
func English() []byte { return texts.English(embedded) }

// A Site is the page's files, and their handler. Its links are all relative.
type Site struct {
	http.Handler
	manifest *federation.Manifest
	inParts  bool
	files    map[string]*static.File // by path, but for the front
	index    string                  // without its count of amendments
	front    atomic.Pointer[front]
}

// New returns the page.
func New(config Config) (*Site, error) {
	client, err := fs.Sub(embedded, "generated")
	if err != nil {
		return nil, err
	}
	return newSite(config, client)
}

func newSite(config Config, client fs.FS) (*Site, error) {
	program, err := readProgram(config, client)
	if err != nil {
		return nil, err
	}
	s := &Site{manifest: config.Manifest, inParts: config.inParts(), files: map[string]*static.File{}}
	index, folder := string(program["index.html"]), "program/"+versionOf(program)+"/"
	delete(program, "index.html")
	for name, content := range program {
		s.add(folder+name, forGood, content)
	}
	s.index = strings.NewReplacer("PROGRAM/", folder, "CLIENT", config.client(), "POLICY", policyOf(config)).Replace(index)
	if err := s.addManifest(); err != nil {
		return nil, err
	}

	mux := http.NewServeMux()
	mux.HandleFunc("/", s.serveFile)
	mux.Handle("/"+room.FileName, &room.Billboard{Manifest: config.Manifest})
	if config.Bridge {
		mux.Handle("/bridge/{address}/{rest...}", newBridge(config.Manifest))
	}
	s.Handler = guard(mux, policyOf(config))
	return s, nil
}

// readProgram returns the scripts, the client and their settings, by name.
func readProgram(config Config, client fs.FS) (map[string][]byte, error) {
	files := map[string][]byte{}
	if err := readFiles(files, embedded, "site/*"); err != nil {
		return nil, err
	}
	if err := readFiles(files, client, "*"); err != nil {
		return nil, err
	}
	dropComments(files)
	languages, err := texts.Read(embedded, config.Texts, retiredTexts...)
	if err != nil {
		return nil, err
	}
	texts.OfferWordings(languages, config.Manifest)
	sizes := map[string]int{"whole.client": len(config.Manifest.Encode())}
	for file, content := range files {
		if name, compressed := strings.CutSuffix(file, ".br"); compressed {
			sizes[name] += static.FromBrotli(nil, content).Size()
		}
	}
	if files[checkTexts], err = json.Marshal(cutCheckTexts(languages)); err != nil {
		return nil, err
	}
	keys, lists := inOrder(languages)
	s, err := json.Marshal(settings{
		Name: config.Manifest.Name, Vote: fmt.Sprintf("%x", config.Manifest.Hash), Bridge: config.Bridge,
		Client: config.client(), Folder: folderOf(config.Manifest), Sizes: sizes, Keys: keys, Texts: lists,
	})
	files["settings.js"] = fmt.Appendf(nil, settingsModule, s)
	return files, err
}

// The screens for checking are fetched only by a voter who checks, so that nobody else waits for them.
const checkScreens, checkTexts = "check.js", "check.json"

// checkProblems are those that only a check can have.
var checkProblems = []string{"problem.checkCode", "problem.noCheckCodes", "problem.unchecked", "problem.locked", "problem.otherCode", "problem.notOwn"}

// cutCheckTexts takes the texts that only those screens use out of each language, and returns them.
func cutCheckTexts(languages map[string]texts.Texts) map[string]texts.Texts {
	cut := map[string]texts.Texts{}
	for language, words := range languages {
		cut[language] = texts.Texts{}
		for key, text := range words {
			if screen, _, _ := strings.Cut(key, "."); slices.Contains([]string{"check", "file", "second"}, screen) || slices.Contains(checkProblems, key) {
				cut[language][key] = text
				delete(words, key)
			}
		}
	}
	return cut
}

// versionOf names a program by its content. So caches may keep its files for good, and never mix two programs.
func versionOf(program map[string][]byte) string {
	hash := sha256.New()
	for _, name := range slices.Sorted(maps.Keys(program)) {
		fmt.Fprintf(hash, "%s %x\n", name, sha256.Sum256(program[name]))
	}
	return hex.EncodeToString(hash.Sum(nil)[:8])
}

// How long a cache may keep a file.
const (
	forGood    = "max-age=31536000, immutable"
	forASecond = "max-age=1"
)

func headerOf(name, lifetime string) http.Header {
	return http.Header{"Content-Type": {contentTypes[path.Ext(name)]}, "Cache-Control": {lifetime}}
}

func (s *Site) add(file, lifetime string, content []byte) {
	if name, compressed := strings.CutSuffix(file, ".br"); compressed {
		s.files[name] = static.FromBrotli(headerOf(name, lifetime), content)
	} else {
		s.files[name] = static.NewLasting(headerOf(name, lifetime), content)
	}
}

func folderOf(m *federation.Manifest) string { return "vote/" + hex.EncodeToString(m.Hash[:8]) + "/" }

func partsOf(m *federation.Manifest) string { return folderOf(m) + "parts/" }

// addManifest adds the whole, and a part under each id with which a code can start. They are mostly keys, so Brotli would gain little.
// The parts are there even if this page asks for none: one in parts may still be open, and takes a missing part for a foreign code.
func (s *Site) addManifest() error {
	m := s.manifest
	whole := m.Encode()
	s.files["manifest"] = static.New(headerOf("", forASecond), whole)
	s.files[folderOf(m)+"manifest"] = static.New(headerOf("", forGood), whole)
	if !m.TakesVoters() {
		return nil
	}
	parts, err := m.Parts()
	if err != nil {
		return err
	}
	for i, office := range m.Offices {
		if !office.Municipal() {
			continue
		}
		part := static.New(headerOf("", forGood), parts.Encode(i))
		s.files[partsOf(m)+federation.FoldID(office.ID)] = part
		for _, place := range office.Places {
			s.files[partsOf(m)+federation.FoldID(place.ID)] = part
		}
	}
	return nil
}

func (s *Site) serveFile(w http.ResponseWriter, r *http.Request) {
	file := s.file(cmp.Or(strings.TrimPrefix(r.URL.Path, "/"), indexName))
	if file == nil || r.Method != http.MethodGet && r.Method != http.MethodHead {
		http.NotFound(w, r)
		return
	}
	file.ServeHTTP(w, r)
}

// Write writes the page into a folder, for any web server. The files of an earlier page stay, since it may still be open somewhere.
func (s *Site) Write(dir string) error {
	for _, name := range append(slices.Collect(maps.Keys(s.files)), amendmentsName, indexName) { // the index comes last, so that all that it names is there
		if err := s.file(name).Write(filepath.Join(dir, filepath.FromSlash(name))); err != nil {
			return err
		}
	}
	return nil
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

// policyOf lets the page run only its own scripts, and make no markup out of strings.
func policyOf(config Config) string {
	servers := "'self' https: wss:" // a manifest has too many replicas to list them
	if config.Bridge {
		servers = "'self'"
	}
	return "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; style-src 'self'; img-src 'self'; " +
		"connect-src " + servers + "; base-uri 'none'; form-action 'none'; require-trusted-types-for 'script'; trusted-types 'none'"
}

// guard sends the policy with every file, and keeps other sites away from the page.
func guard(next http.Handler, policy string) http.HandlerFunc {
	policy += "; frame-ancestors 'none'"
	return func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Content-Security-Policy", policy)
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cross-Origin-Opener-Policy", "same-origin")
		next.ServeHTTP(w, r)
	}
}

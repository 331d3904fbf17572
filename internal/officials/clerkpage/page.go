// Package clerkpage is the page with which a town's clerks find residents, scan cards, cancel or replace letters and enter
// returns. It is served on the clerk's own machine. The packages clerk and canvass do its work, as they do the commands'.
// It holds no official's key: an official hands hers in with each signature.
package clerkpage

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"embed"
	"errors"
	"html/template"
	"net"
	"net/http"
	"path"
	"slices"
	"sync"
	"time"

	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/officials/canvass"
	"referendum/internal/officials/clerk"
	"referendum/internal/web/texts"
)

//go:embed texts static pages.html
var files embed.FS

var (
	templates = template.Must(template.ParseFS(files, "pages.html"))
	languages = readLanguages()
)

func readLanguages() (all []*texts.Language) {
	words := must.Get(texts.Read(files, nil))
	for _, tag := range []string{"en", "de", "fr", "it"} {
		all = append(all, texts.NewLanguage(words, tag))
	}
	return all
}

// Config says whose page it is.
type Config struct {
	Client  *remote.Client
	Office  int
	Books   []string      // the paths of the office's poll books
	Timeout time.Duration // for each question to an office
	Copies  canvass.Copies
	// Tray has the desk's key, which lies in KeyFile. Without one, the page scans no cards.
	Tray    *clerk.Tray
	KeyFile string
}

// A Page is one run of the clerks' page.
type Page struct {
	Config
	guard
	m        *federation.Manifest
	listener net.Listener
	scanner  *scanner // or nil
	signing  sync.Mutex

	mu        sync.Mutex
	directory *clerk.Directory
	answers   []answer // the latest few
}

// An answer is the page that a form has led to. The browser is sent on to fetch it, so that
// its history keeps no key or passphrase, and a reload sends no form a second time.
type answer struct {
	name string
	show func(*visit)
}

const answersKept = 64

// Open reads the poll books, and takes a free port that only this machine can reach. [Page.Serve] must follow.
func Open(ctx context.Context, c Config) (_ *Page, err error) {
	p := &Page{Config: c, m: c.Client.Manifest()}
	if p.directory, err = clerk.ReadDirectory(c.Books); err != nil {
		return nil, err
	}
	if p.listener, err = new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0"); err != nil {
		return nil, err
	}
	p.guard = newGuard(p.listener.Addr().String())
	if c.Tray != nil {
		p.scanner = newScanner(c.Tray, c.KeyFile)
	}
	return p, nil
}

// Serve runs until ctx ends, and then finishes the requests that it has in hand.
func (p *Page) Serve(ctx context.Context) error {
	server := &http.Server{Handler: p.protect(p.routes(ctx)), ReadHeaderTimeout: 10 * time.Second, ReadTimeout: time.Minute, IdleTimeout: time.Minute}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(p.listener) }()
	var err error
	select {
	case err = <-failed:
	case <-ctx.Done():
		err = server.Shutdown(context.WithoutCancel(ctx))
	}
	if p.scanner != nil {
		err = errors.Join(err, p.scanner.end())
	}
	return err
}

func (p *Page) routes(running context.Context) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /static/{file}", http.FileServerFS(files))
	mux.HandleFunc("GET /guard/{file}", serveGuard)
	mux.HandleFunc("GET /proof", p.prove)
	mux.HandleFunc("GET /running", func(w http.ResponseWriter, r *http.Request) { p.holdOpen(running, w, r) })
	mux.HandleFunc("GET /{$}", p.showEntrance)
	mux.HandleFunc("POST /{$}", p.enter)
	for pattern, handle := range map[string]func(*visit){
		"GET /{secret}/{language}/find":      (*visit).find,
		"GET /{secret}/{language}/resident":  func(v *visit) { v.showResident(nil) },
		"POST /{secret}/{language}/resident": (*visit).cancelLetter,
		"GET /{secret}/{language}/scan":      (*visit).showScans,
		"POST /{secret}/{language}/scan":     (*visit).scan,
		"GET /{secret}/{language}/returns":   (*visit).listReturns,
		"GET /{secret}/{language}/return":    func(v *visit) { v.showReturn(nil) },
		"POST /{secret}/{language}/return":   (*visit).enterReturn,
		"GET /{secret}/{language}/signature": (*visit).downloadSignature,
		"GET /{secret}/{language}/answer":    (*visit).showAnswer,
	} {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			language := languageOf(r.PathValue("language"))
			if !p.admits(r) || language == nil {
				http.Redirect(w, r, "/", http.StatusSeeOther)
				return
			}
			if r.Method == http.MethodPost {
				// What has been sent to an office is seen through, even if the tab is closed.
				r = r.WithContext(context.WithoutCancel(r.Context()))
			}
			v := &visit{Page: p, Language: language, w: w, r: r}
			if err := readForm(w, r); err != nil {
				v.show("", "plain", v.Say("problem.title"), nil, err)
				return
			}
			handle(v)
		})
	}
	return mux
}

func languageOf(tag string) *texts.Language {
	if i := slices.IndexFunc(languages, func(l *texts.Language) bool { return l.Tag == tag }); i >= 0 {
		return languages[i]
	}
	return nil
}

// maxForm has room for a key and a signature. All of it stays in memory, so that no key gets onto a disk.
const maxForm = 256 << 10

func readForm(w http.ResponseWriter, r *http.Request) error {
	r.Body = http.MaxBytesReader(w, r.Body, maxForm)
	err := r.ParseMultipartForm(2 * maxForm)
	if _, large := errors.AsType[*http.MaxBytesError](err); large {
		return mistake("problem.tooLarge")
	} else if errors.Is(err, http.ErrNotMultipart) {
		return nil
	}
	return err
}

// residents returns the poll books, with any newcomers whom officials have admitted since they were read.
func (p *Page) residents() (*clerk.Directory, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.directory.Outdated() {
		fresh, err := clerk.ReadDirectory(p.Books)
		if err != nil {
			return nil, err
		}
		p.directory = fresh
	}
	return p.directory, nil
}

// A visit is one request, in its reader's language.
type visit struct {
	*Page
	*texts.Language
	w http.ResponseWriter
	r *http.Request

	again string // the address that shows an answer once more in another language, if it has one
}

// A view is what a template of pages.html gets.
type view struct {
	*texts.Language
	Languages []*texts.Language
	Office    string
	Identity  string // the run's public key
	Again     string // where the links to other languages lead
	Section   string // the tab that is marked
	Here      string // the address of this page, or of the form that has led to it, within a language
	Title     string
	Problem   *problem
	Data      any
}

func (v *visit) render(section, name, title string, data any, err error) []byte {
	var html bytes.Buffer
	here := path.Base(v.r.URL.Path) + "?" + v.r.URL.Query().Encode()
	must.Do(templates.ExecuteTemplate(&html, name, view{v.Language, languages, v.m.Offices[v.Office].Name, v.identity(), cmp.Or(v.again, here), section, here, title, problemOf(err), data}))
	return html.Bytes()
}

// show answers with one of the templates, and with the problem at its top if err is not nil.
func (v *visit) show(section, name, title string, data any, err error) {
	_, _ = v.Write(v.render(section, name, title, data, err)) // the browser may have gone
}

// Write answers with a whole page.
func (v *visit) Write(html []byte) (int, error) {
	if v.r.Method != http.MethodPost {
		v.w.Header().Set("Content-Type", "text/html; charset=utf-8")
		return v.w.Write(html)
	}
	v.answer(func(v *visit) { _, _ = v.Write(html) }) // the browser may have gone
	return len(html), nil
}

// answer sends the browser on to fetch the answer to its form.
func (v *visit) answer(show func(*visit)) { v.redirect(v.keepAnswer(show)) }

// keepAnswer returns the address of an answer.
func (p *Page) keepAnswer(show func(*visit)) string {
	p.mu.Lock()
	defer p.mu.Unlock()
	name := rand.Text()
	p.answers = append(p.answers[max(len(p.answers)-answersKept, 0):], answer{name, show})
	return "answer?name=" + name
}

func (p *Page) forgetAnswers() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.answers = nil
}

func (v *visit) redirect(to string) { http.Redirect(v.w, v.r, to, http.StatusSeeOther) }

func (v *visit) showAnswer() {
	v.mu.Lock()
	answers := v.answers
	v.mu.Unlock()
	if i := slices.IndexFunc(answers, func(a answer) bool { return a.name == v.r.FormValue("name") }); i >= 0 {
		answers[i].show(v)
	} else {
		v.redirect("find")
	}
}

// question names one by its id and the start of its text.
func (v *visit) question(referendum int) string {
	const longest = 160
	r := &v.m.Referenda[referendum]
	text := []rune(r.Wording(v.Tag).Paragraphs()[0])
	if len(text) > longest {
		text = append(text[:longest], '…')
	}
	return r.ID + ": " + string(text)
}

// A line is one of a list of facts.
type line struct{ Label, Value string }

// A problem is what the clerk is told of an error. The page has words of its own for the usual
// causes. Any other is given as its detail, in the English of the commands.
type problem struct {
	Key    string
	Pairs  []any  // as for [texts.Language.Say]
	Field  string // of the form, if one is at fault
	Detail error
}

func mistake(key string, pairs ...any) *problem { return &problem{Key: key, Pairs: pairs} }

func (p *problem) Error() string { return p.Key }

func (p *problem) in(field string) *problem {
	p.Field = field
	return p
}

func problemOf(err error) *problem {
	if p, worded := errors.AsType[*problem](err); worded || err == nil {
		return p
	}
	return &problem{Key: "problem.other", Detail: err}
}

// Trouble words the problem.
func (v view) Trouble() string { return v.Say(v.Problem.Key, v.Problem.Pairs...) }

// Blames reports whether the problem lies in a field.
func (v view) Blames(field string) bool { return v.Problem != nil && v.Problem.Field == field }

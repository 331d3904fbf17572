package clerkpage

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"io"
	"net/http"
	"strings"

	"github.com/gobwas/ws"
	"golang.org/x/text/language"

	"referendum/internal/base/must"
	"referendum/internal/web/texts"
)

// A guard keeps out other web pages, and other users of the machine. Both can reach its port.
//
// The address that the command prints has no secret, since a terminal would pass that to the browser as an argument, which
// every user can read. The clerk types an access code instead, and is sent on to addresses that begin with a secret.
// A cookie would not do for that: a browser sends it to every port of the host, and so to any other user's server.
type guard struct {
	host   string
	code   string // 60 bits, which can be guessed only by asking, and only during this run
	secret string
	key    *ecdsa.PrivateKey // with which the page shows its tabs that it still has the port
}

const codeLength = 12

func newGuard(host string) guard {
	return guard{host, rand.Text()[:codeLength], rand.Text(), must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))}
}

func (g guard) identity() string { return hex.EncodeToString(must.Get(g.key.PublicKey.Bytes())) }

// prove signs a tab's challenge, in the form that a browser can verify.
func (g guard) prove(w http.ResponseWriter, r *http.Request) {
	digest := sha256.Sum256([]byte(r.FormValue("challenge")))
	first, second, err := ecdsa.Sign(rand.Reader, g.key, digest[:])
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	_, _ = w.Write(append(first.FillBytes(make([]byte, 32)), second.FillBytes(make([]byte, 32))...)) // the browser may have gone
}

// serveGuard serves the scripts of the service worker. The browser must keep them, since it would otherwise
// take their next version from whoever has the port by then. Their addresses name the run.
func serveGuard(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Cache-Control", "max-age=31536000, immutable")
	w.Header().Set("Service-Worker-Allowed", "/")
	http.ServeFileFS(w, r, files, "static/"+r.PathValue("file"))
}

// Address returns where the page is.
func (g guard) Address() string { return "http://" + g.host + "/" }

// Code returns the access code, in groups.
func (g guard) Code() string { return g.code[:4] + "-" + g.code[4:8] + "-" + g.code[8:] }

// asDrawn undoes the grouping, and takes the digits that a code never has for the letters that look like them.
var asDrawn = strings.NewReplacer("-", "", " ", "", "0", "O", "1", "I", "8", "B")

func same(given, secret string) bool {
	return subtle.ConstantTimeCompare([]byte(given), []byte(secret)) == 1
}

func (g guard) admits(r *http.Request) bool { return same(r.PathValue("secret"), g.secret) }

var headers = map[string]string{
	"Content-Security-Policy":      "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; form-action 'self'; frame-ancestors 'none'; base-uri 'none'",
	"Referrer-Policy":              "same-origin", // with no-referrer, a browser would hide the Origin of our own forms too
	"Cache-Control":                "no-store",
	"X-Content-Type-Options":       "nosniff",
	"Cross-Origin-Opener-Policy":   "same-origin",
	"Cross-Origin-Resource-Policy": "same-origin",
}

// protect refuses a request that names another host, as after a change of DNS, or that another page has caused.
// Only the entrance may be linked to, since it shows and does nothing.
func (g guard) protect(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for name, value := range headers {
			w.Header().Set(name, value)
		}
		site, reads := r.Header.Get("Sec-Fetch-Site"), r.Method == http.MethodGet || r.Method == http.MethodHead
		foreign := site != "" && site != "same-origin" && site != "none" && r.URL.Path != "/"
		if r.Host != g.host || foreign || !reads && r.Header.Get("Origin") != "http://"+g.host {
			http.Error(w, "Open "+g.Address()+" in a new tab.", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// holdOpen keeps a tab's WebSocket open while the page runs. Once that ends, another user of the machine can take the port, so
// the tab's script then asks for a proof, and without one leaves the port.
// A plain request would not do, since a browser allows a host only six.
func (g guard) holdOpen(running context.Context, w http.ResponseWriter, r *http.Request) {
	if r.Header.Get("Origin") != "http://"+g.host {
		http.NotFound(w, r)
		return
	}
	conn, _, _, err := ws.UpgradeHTTP(r, w)
	if conn == nil {
		return
	}
	defer conn.Close()
	if err == nil {
		defer context.AfterFunc(running, func() { _ = conn.Close() })()
		_, _ = io.CopyN(io.Discard, conn, 1) // a tab sends nothing but its goodbye
	}
}

// entranceLanguage takes the one that the reader has chosen, or else the browser's best.
func entranceLanguage(r *http.Request) *texts.Language {
	best := languageOf(r.URL.Query().Get("language"))
	tags, _, _ := language.ParseAcceptLanguage(r.Header.Get("Accept-Language")) // a bad header is no wish
	for _, tag := range tags {
		base, _ := tag.Base()
		best = cmp.Or(best, languageOf(base.String()))
	}
	return cmp.Or(best, languages[0])
}

func (g guard) showEntrance(w http.ResponseWriter, r *http.Request) {
	l := entranceLanguage(r)
	entrance := view{Language: l, Languages: languages, Identity: g.identity(), Title: l.Say("enter.title")}
	if r.Method == http.MethodPost {
		entrance.Problem = mistake("enter.wrong").in("code")
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	_ = templates.ExecuteTemplate(w, "entrance", entrance) // the browser may have gone
}

func (g guard) enter(w http.ResponseWriter, r *http.Request) {
	if readForm(w, r) != nil || !same(asDrawn.Replace(strings.ToUpper(r.PostFormValue("code"))), g.code) {
		g.showEntrance(w, r)
		return
	}
	http.Redirect(w, r, "/"+g.secret+"/"+entranceLanguage(r).Tag+"/find", http.StatusSeeOther)
}

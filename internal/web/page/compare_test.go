package page

import (
	"compress/gzip"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/web/nginxtest"
	"referendum/internal/web/static"
)

func compareAt(t *testing.T, own *Site, address string) error {
	return own.Compare(t.Context(), http.DefaultTransport, must.Get(ParseAddress(address)))
}

func compareWith(t *testing.T, own *Site, served http.HandlerFunc) error {
	server := httptest.NewServer(served)
	defer server.Close()
	return compareAt(t, own, server.URL)
}

func TestCompareFindsAFalsePage(t *testing.T) {
	t.Parallel()
	site := must.Get(New(Config{Manifest: federationtest.New(federationtest.Flat(1, 1)).Manifest, InParts: true}))
	type tamper func(http.ResponseWriter, *http.Request)
	truth := func(r *http.Request) []byte {
		answer := httptest.NewRecorder()
		site.ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, r.URL.Path, nil))
		return answer.Body.Bytes()
	}
	header := func(name, value string) tamper {
		return func(w http.ResponseWriter, r *http.Request) { w.Header().Set(name, value); must.Get(w.Write(truth(r))) }
	}
	status := func(code int) tamper { return func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(code) } }
	other := func(w http.ResponseWriter, r *http.Request) { must.Get(w.Write(append(truth(r), ';'))) }
	packed := func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Encoding", "zstd")
		must.Get(w.Write(must.Get(zstd.NewWriter(nil)).EncodeAll(truth(r), nil)))
	}
	endless := func(w http.ResponseWriter, _ *http.Request) {
		for err := error(nil); err == nil; {
			_, err = io.WriteString(w, strings.Repeat(" ", 1<<16))
		}
	}
	// Browsers stop after the first part, and so get only half of the file.
	inTwoParts := func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Encoding", "gzip")
		for part := range slices.Chunk(truth(r), len(truth(r))/2+1) {
			packer := gzip.NewWriter(w)
			must.Get(packer.Write(part))
			must.Do(packer.Close())
		}
	}
	negotiated := func(name, value string) tamper {
		return func(w http.ResponseWriter, r *http.Request) {
			if strings.Contains(r.Header.Get(name), value) {
				other(w, r)
			} else {
				site.ServeHTTP(w, r)
			}
		}
	}
	const differs, unknown = "differs", "did not come"
	for name, c := range map[string]struct {
		file, offer string
		tamper      tamper
		want        string
	}{
		"a cache that compresses in its own way":   {"/choose.js", "zstd", packed, ""},
		"another script":                           {"/choose.js", "", other, differs},
		"another script only for Brotli":           {"/choose.js", "br", other, differs},
		"another script only for browsers":         {"/choose.js", "gzip, deflate, br, zstd", other, differs},
		"another part of the manifest":             {"/parts/", "", other, differs},
		"a script without end":                     {"/choose.js", "", endless, differs},
		"a script that is missing":                 {"/choose.js", "", status(http.StatusNotFound), differs},
		"a redirect":                               {"/choose.js", "", status(http.StatusFound), differs},
		"a header that leads away":                 {"/", "", header("Refresh", "0; url=/elsewhere"), differs},
		"a header that adds a style sheet":         {"/", "", header("Link", "</swap.css>; rel=stylesheet"), differs},
		"another character set":                    {"/", "", header("Content-Type", "text/html; charset=iso-2022-jp"), differs},
		"a character set that only browsers see":   {"/", "", header("Content-Type", "text/html; charset=iso-2022-jp; charset*=utf-8''utf-8"), differs},
		"a style sheet that browsers ignore":       {"/style.css", "", header("Content-Type", "text/plain"), differs},
		"a script's older type":                    {"/choose.js", "", header("Content-Type", "application/javascript"), ""},
		"a style sheet in two parts":               {"/style.css", "gzip", inTwoParts, differs},
		"another page for all who ask for HTML":    {"/", "", negotiated("Accept", "text/html"), differs},
		"another page for all who name a language": {"/", "", negotiated("Accept-Language", "en"), differs},
		"another script for every browser":         {"/choose.js", "", negotiated("User-Agent", "Mozilla"), differs},
		"a server in trouble":                      {"/choose.js", "", status(http.StatusBadGateway), unknown},
	} {
		err := compareWith(t, site, func(w http.ResponseWriter, r *http.Request) {
			isFile := r.URL.Path == c.file || c.file != "/" && strings.Contains(r.URL.Path, c.file)
			if isFile && (c.offer == "" || c.offer == r.Header.Get("Accept-Encoding")) {
				c.tamper(w, r)
			} else {
				site.ServeHTTP(w, r)
			}
		})
		if (err == nil) != (c.want == "") || errors.Is(err, static.ErrDiffers) != (c.want == differs) || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %q", name, err, c.want)
		}
	}
}

// A letter can print the page's address without its last slash, or with the name of the index.
func TestCompareOpensTheVeryAddressThatVotersDo(t *testing.T) {
	t.Parallel()
	site := must.Get(New(Config{Manifest: federationtest.New(federationtest.Flat(1, 1)).Manifest}))
	mux := http.NewServeMux()
	for _, folder := range []string{"/honest", "/false", "/away"} {
		mux.Handle(folder+"/", http.StripPrefix(folder, site))
	}
	mux.HandleFunc("/false", func(w http.ResponseWriter, _ *http.Request) { must.Get(io.WriteString(w, "<p>Another page")) })
	mux.Handle("/away", http.RedirectHandler("/false", http.StatusFound))
	server := httptest.NewServer(mux)
	defer server.Close()
	for path, want := range map[string]error{"/honest": nil, "/honest/index.html": nil, "/false": static.ErrDiffers, "/away": static.ErrDiffers} {
		if err := compareAt(t, site, server.URL+path); !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", path, err, want)
		}
	}
}

func TestCompareAllowsMoreAmendmentsAndNoFewer(t *testing.T) {
	t.Parallel()
	f := federationtest.New(federationtest.Flat(1, 1))
	m := f.Manifest.Unamended()
	a, _ := f.Amendment(federation.ReplicaID{}, "moved.invalid:443")
	must.Do(m.Amend(m.EncodeAmendments(a)))
	amended, plain := must.Get(New(Config{Manifest: m})), must.Get(New(Config{Manifest: m.Unamended()}))
	if err := compareWith(t, plain, amended.ServeHTTP); err != nil {
		t.Errorf("a page with a true amendment that is new here: %v", err)
	}
	if err := compareWith(t, amended, plain.ServeHTTP); !errors.Is(err, static.ErrDiffers) || !strings.Contains(err.Error(), "lacks an amendment") {
		t.Errorf("a page that withholds an amendment: %v", err)
	}
	err := compareWith(t, amended, func(w http.ResponseWriter, r *http.Request) {
		map[bool]*Site{true: plain, false: amended}[r.URL.Path == "/"].ServeHTTP(w, r)
	})
	if !errors.Is(err, static.ErrDiffers) {
		t.Errorf("an index that tells browsers to fetch no amendment: %v", err)
	}
}

func TestCompareAcceptsThePageBehindNginx(t *testing.T) {
	t.Parallel()
	site, dir := must.Get(New(Config{Manifest: federationtest.New(federationtest.Flat(1, 1)).Manifest})), t.TempDir()
	origin := httptest.NewServer(site)
	defer origin.Close()
	must.Do(site.Write(dir))
	for _, address := range []string{nginxtest.Cache(t, origin.URL), nginxtest.Alias(t, "/vote/2031/", dir, "page.conf")} {
		if err := compareAt(t, site, address); err != nil {
			t.Errorf("%s: %v", address, err)
		}
	}
}

package web_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/html"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/internal/web"
	"referendum/record"
	"referendum/record/recordtest"
)

const hostile = `<script>alert("x")</script>`

// start serves a federation whose first referendum is sealed everywhere, but
// for an office that failed and one that is late.
func start(t testing.TB, f *federationtest.Federation, failed, late string) *publictest.Network {
	n, rng := publictest.Start(t, f), rand.New(rand.NewPCG(1, 1))
	n.RollUp(0, func(office int) record.Filling {
		switch o := &f.Manifest.Offices[office]; {
		case o.ID == failed:
			return recordtest.Failed(f, 0, office, hostile)
		case o.ID != late && o.Municipal():
			return recordtest.Sealed(f, 0, office, o.Electorate/3+rng.Uint64N(o.Electorate/8), o.Electorate/4+rng.Uint64N(o.Electorate/8), o.Electorate/40)
		}
		return record.Filling{}
	})
	return n
}

func closingIn(left time.Duration, spec federationtest.Spec) federationtest.Spec {
	closes := time.Now().Add(left).Truncate(time.Second)
	spec.Referenda = []federation.DraftReferendum{{ID: "federal", Opens: closes.Add(-12 * time.Hour), Closes: closes}}
	return spec
}

func hostileFederation() *federationtest.Federation {
	f := federationtest.New(closingIn(-time.Minute, federationtest.Tree(100, 2, 2)))
	m := f.Manifest
	m.Name, m.Referenda[0].Question, m.Referenda[0].Options[0] = hostile, hostile, hostile
	for i := range m.Offices {
		m.Offices[i].Name = hostile
	}
	return f
}

func get(handler http.Handler, path string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	handler.ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
	return w
}

// crawl mounts a site under a prefix, follows every link, and returns the
// bodies by path. No page may hold a script but its own, or a link that leaves the site.
func crawl(t *testing.T, site http.Handler) map[string]string {
	mounted, bodies := http.StripPrefix("/under", site), make(map[string]string)
	var visit func(at *url.URL)
	visit = func(at *url.URL) {
		path := strings.TrimPrefix(at.Path, "/under")
		if _, seen := bodies[path]; seen {
			return
		}
		w := get(mounted, at.Path)
		if bodies[path] = w.Body.String(); w.Code != http.StatusOK || at.Host != "" {
			t.Fatalf("%v: %d %s", at, w.Code, w.Body)
		}
		if !strings.HasPrefix(w.Header().Get("Content-Type"), "text/html") {
			return
		}
		scripts := 0
		for tokens := html.NewTokenizer(w.Body); tokens.Next() != html.ErrorToken; {
			token := tokens.Token()
			if token.Type == html.StartTagToken && token.Data == "script" {
				scripts++
			}
			for _, attribute := range token.Attr {
				if link, err := at.Parse(attribute.Val); attribute.Key == "href" && err == nil {
					visit(link)
				}
			}
		}
		if scripts != 1 {
			t.Fatalf("%v has %d scripts", at, scripts)
		}
	}
	visit(&url.URL{Path: "/under/"})
	return bodies
}

func wantText(t *testing.T, bodies map[string]string, path string, texts ...string) {
	t.Helper()
	for _, text := range texts {
		if !strings.Contains(bodies[path], text) {
			t.Errorf("%s lacks %q", path, text)
		}
	}
}

func TestEveryLevelHasAPageAndUsersTextStaysText(t *testing.T) {
	n := start(t, hostileFederation(), "O-0-0", "")
	bodies, seal := crawl(t, resultsOf(n)), n.Offices[0].Referenda[0].Seal
	wantText(t, bodies, "/", "Passed", html.EscapeString(hostile))
	wantText(t, bodies, "/federal/TOP", "Passed", "They could have changed the outcome", fmt.Sprintf("%x", seal.Hash[:]))
	wantText(t, bodies, "/federal/TOP.seal", string(seal.Statement.Append(nil)))
	wantText(t, bodies, "/federal/TOP.all.csv", "federal,O-1-1,")
	wantText(t, bodies, "/federal/O-0-0", "Recorded as failed")
	wantText(t, bodies, "/federal/O-1-1.json", `"state": "sealed"`)
	wantText(t, bodies, "/all.json", `"id":"O-1-1"`)
	if plain := bodies["/all.csv"]; !strings.HasPrefix(plain, "referendum,") || bodies["/all.excel.csv"] != "\ufeff"+plain || plain != bodies["/federal/TOP.all.csv"] {
		t.Errorf("for programs:\n%s\nfor Excel:\n%s", plain, bodies["/all.excel.csv"])
	}
}

func TestAPageWithoutASealShowsNoFigure(t *testing.T) {
	site := resultsOf(start(t, hostileFederation(), "", "O-0-0"))
	bodies := crawl(t, site)
	wantText(t, bodies, "/federal/TOP", "The total waits for", `href="O-0-0"`)
	for _, path := range []string{"/", "/federal/O-0-0"} {
		_, body, _ := strings.Cut(bodies[path], "<main")
		if !strings.Contains(body, "Voting has closed") || strings.Contains(body, "%") {
			t.Errorf("%s:%s", path, body)
		}
	}
	for _, path := range []string{"/federal/TOP.seal", "/federal/TOP.record", "/federal/TOP.", "/federal/TOP.all.", "/federal/NONE", "/none/TOP", "/federal", "/all.", "/a/b/c/"} {
		if w := get(site, path); w.Code != http.StatusNotFound || !strings.Contains(w.Body.String(), "Go to the first page") {
			t.Errorf("%s: %d %s", path, w.Code, w.Body)
		}
	}
}

func TestTheMonitorHasAPageForEveryOfficeAndNoChoice(t *testing.T) {
	f := hostileFederation()
	f.Manifest.Referenda[0].Options[0] = "an option"
	n := start(t, f, "", "")
	n.StopOffice(n.Office("O-1-0"))
	site := web.Monitor(t.Context(), n.Client(), 0, time.Hour)
	for strings.Contains(get(site, "/").Body.String(), "Asking the replicas") {
		time.Sleep(10 * time.Millisecond)
	}
	bodies := crawl(t, site)
	wantText(t, bodies, "/", "no replica answers")
	wantText(t, bodies, "/O-1-0", "does not answer")
	wantText(t, bodies, "/O-1.json", `"health":"down"`)
	for path, body := range bodies {
		if strings.Contains(body, "an option") {
			t.Errorf("%s names an option", path)
		}
	}
	if w := get(web.Monitor(t.Context(), n.Client(), n.Office("O-0"), time.Hour), "/O-1"); w.Code != http.StatusNotFound || len(bodies) != 15 {
		t.Errorf("%d pages, and %d for an office that is not watched", len(bodies), w.Code)
	}
}

func TestServeEndsWithItsContext(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer cancel()
		response, err := http.Get("http://" + listener.Addr().String())
		if err != nil {
			t.Error(err)
			return
		}
		defer response.Body.Close()
		if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusNotFound {
			t.Errorf("%d %s", response.StatusCode, body)
		}
	}()
	if err := web.Serve(ctx, listener, http.NotFoundHandler()); err != nil {
		t.Error(err)
	}
}

func TestATownsPageIsUpdatedUntilNoFailureAboveCanLeaveItOut(t *testing.T) {
	site := resultsOf(start(t, federationtest.New(closingIn(-time.Minute, federationtest.Tree(100, 2, 2))), "", "O-0-1"))
	for town, want := range map[string]bool{"O-0-0": true, "O-1-0": false} {
		if got := strings.Contains(get(site, "/federal/"+town).Body.String(), `data-refresh="10"`); got != want {
			t.Errorf("%s is updated every 10 s: %v", town, got)
		}
	}
}

func TestTimesAndDatesAreThoseOfTheVotesZone(t *testing.T) {
	spec, closes := federationtest.Tree(100, 2), time.Date(2031, 3, 29, 23, 30, 0, 0, time.UTC)
	spec.Referenda = []federation.DraftReferendum{{ID: "federal", Opens: closes.Add(-time.Hour), Closes: closes}}
	spec.Zone = must.Get(time.LoadLocation("Europe/Zurich"))
	site := resultsOf(publictest.Start(t, federationtest.New(spec)))
	for path, want := range map[string]string{"/": "30 March 2031, 00:30 CET", "/all.nist.json": "2031-03-30"} {
		if body := get(site, path).Body.String(); !strings.Contains(body, want) {
			t.Errorf("%s lacks %q:\n%s", path, want, body)
		}
	}
}

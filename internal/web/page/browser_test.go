package page

import (
	"context"
	"flag"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"referendum/api/remote"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/cores"
	"referendum/internal/lab/livetest"
	"referendum/internal/web/browsertest"
)

var (
	committed = flag.Bool("committed", false, "test the client in generated/, not one built from source")
	long      = flag.Bool("long", false, "try every interruption, obstacle and mishap, not one in three, and a stumble at each step")
)

// sample returns the cases to try.
func sample[T any](cases []T) (some []T) {
	for i, c := range cases {
		if *long || i%3 == 0 {
			some = append(some, c)
		}
	}
	return some
}

const markup = `<img src=x onerror=alert(1)><b>{option}</b>`

// The referenda of the test, by their index in the manifest.
const rail, park, odd = 0, 1, 2

// A polling is a running federation, its voting page and a browser.
type polling struct {
	*livetest.Federation
	*browser
	url    string
	client fs.FS
	// noes counts the votes that the page has called saved. Each says no to the railway.
	noes uint64
}

func startPolling(t *testing.T) *polling {
	browsertest.Find(t)
	t.Cleanup(cores.Take())
	f := livetest.Start(t,
		federation.DraftReferendum{
			ID: "rail", Question: "Shall the federation build the coastal railway?\n\nIt would run from Alderford to Cedar Bay.", Language: "en",
			Translations: []federation.Wording{
				{Language: "it", Question: "La federazione deve costruire la ferrovia costiera?", Options: []string{"sì", "no", "scheda bianca"}},
				{Language: "de", Question: "Soll der Bund die Küstenbahn bauen?", Options: []string{"ja", "nein", "leer"}},
			},
		},
		federation.DraftReferendum{ID: "park", Question: "Shall the old quarry become a park?"},
		federation.DraftReferendum{ID: "odd", Question: markup, Options: []string{markup, strings.Repeat("long", 40)}})
	s := &polling{Federation: f, browser: startBrowser(t, f.Certificate), client: buildClient(t)}
	site := httptest.NewTLSServer(must.Get(newHandler(Config{Manifest: f.Manifest}, s.client)))
	t.Cleanup(site.Close)
	s.url = site.URL
	return s
}

// TestBrowser takes voters through one vote, in the order of its subtests.
func TestBrowser(t *testing.T) {
	s := startPolling(t)
	f := s.Federation
	first, downloads := f.Resident(), t.TempDir()
	s.step(t, "a wrong clock", s.keepWrongTime)
	s.step(t, "a gathering passes at the review", s.missGathering)
	s.step(t, "a gathering", s.comeToGathering)
	stopNeighbours := f.KeepNeighbours()
	if !s.step(t, "by keyboard", func(t *testing.T) { s.voteByKeyboard(t, first, downloads) }) {
		return // every other subtest would wait as long to fail
	}
	for _, i := range sample(interruptions) {
		s.step(t, i.String(), func(t *testing.T) { s.interrupt(t, i) })
	}
	s.step(t, "a shared browser", func(t *testing.T) { s.shareBrowser(t, first.Code()) })
	s.step(t, "language, Back and double taps", s.fumble)
	s.step(t, "a used code on another device", func(t *testing.T) { s.useAgain(t, first.Code()) })
	s.step(t, "the profile after a vote", s.searchProfile)
	s.step(t, "a closed database", s.closeDatabase)
	s.step(t, "a failed download, then the bridge in Italian", s.voteThroughBridge)
	s.step(t, "Stop comes too late", s.stopTooLate)
	s.step(t, "other choices in a second tab", s.castTwice)
	s.step(t, "unsaved ticks", s.loseTicks)
	for _, o := range sample(obstacles) {
		s.step(t, o.name, func(t *testing.T) { s.pass(t, o) })
	}
	stopNeighbours()
	s.step(t, "Stop in a second tab", s.stopElsewhere)
	s.step(t, "waiting", s.waitForCompany)
	for _, m := range sample(s.mishaps()) {
		s.step(t, m.name, m.test)
	}
	s.step(t, "a question that needs another batch", s.voteInTwoBatches)
	tooLate := f.Resident().Code()
	t.Run("leaving before a batch", func(t *testing.T) { s.leaveWaiting(t, tooLate) })

	stranded, strandedTab := f.Resident().Code(), s.otherDevice(t)
	strandedTab.castAndHide(stranded)

	f.CloseVote()
	client := remote.NewClient(f.Manifest, remote.ClientConfig{})
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for referendum := range f.Manifest.Referenda {
		total := must.Get(client.WaitSeal(ctx, f.Manifest.Top, referendum))
		if referendum == rail && total.Counts[1] != s.noes {
			t.Errorf("the total has %d ballots from the browser, want %d", total.Counts[1], s.noes)
		}
		if referendum == park && total.NoAnswer != s.noes {
			t.Errorf("the total has %d ballots for no answer, want %d", total.NoAnswer, s.noes)
		}
	}
	t.Run("after the close", func(t *testing.T) { s.askAfterClose(t, first.Code(), tooLate) })
	t.Run("stranded behind a cleared screen", func(t *testing.T) { strandedTab.in(t).learnOfRefusal(stranded) })
	t.Run("a file of receipts", func(t *testing.T) { s.checkFile(t, first.Code(), downloads) })
	t.Run("traffic", s.checkTraffic)
	t.Run("from the voter's own office", s.refuseOwnOffice)
}

// step runs a subtest, which must see each of its votes in the shared browser to its end. Otherwise what
// it left would depend on when its tab was closed, and fail some later subtest.
func (s *polling) step(t *testing.T, name string, test func(*testing.T)) bool {
	return t.Run(name, func(t *testing.T) {
		t.Cleanup(func() { // after those that close its tabs
			p := s.newTab(t)
			defer p.close()
			p.do(chromedp.Navigate(s.url + "/icon.svg"))
			defer p.run("localStorage.clear()")
			p.until(`Object.entries(localStorage).every(([name, note]) => !name.startsWith("cast ") || JSON.parse(note).outcome)`)
		})
		test(t)
	})
}

func buildClient(t testing.TB) fs.FS {
	if *committed {
		return os.DirFS("generated")
	}
	dir := t.TempDir()
	if output, err := exec.Command("go", "run", "./generate", dir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return os.DirFS(dir)
}

func (p *tab) signIn(code string) {
	p.t.Helper()
	p.await("in the field", func() bool { // a browser drops input until a new page is painted
		p.click("#code")
		return evaluate[bool](p, `document.activeElement.id == "code"`)
	})
	p.press(code, kb.Enter)
}

func option(referendum, choice int) string {
	return fmt.Sprintf(`input[name="q%d"][value="%d"]`, referendum, choice)
}

func (p *tab) voteNo() {
	p.t.Helper()
	p.at("choose")
	p.click(option(rail, 1))
	p.click("#review")
	p.click("#cast")
}

// saved waits until the page says that a vote is saved, and counts it.
func (s *polling) saved(p *tab, heading string) {
	p.t.Helper()
	p.until(fmt.Sprintf(`[...document.querySelectorAll("h1, h2")].some(h => h.innerText == %q)`, heading))
	s.noes++
}

func (s *polling) voteThroughBridge(t *testing.T) {
	var broken atomic.Bool
	handler := must.Get(newHandler(Config{Manifest: s.Manifest, Bridge: true}, s.client))
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/client.wasm.gz" && broken.Load() {
			panic(http.ErrAbortHandler)
		}
		handler.ServeHTTP(w, r)
	}))
	defer site.Close()
	broken.Store(true)
	p := s.open(t, site.URL+"#it")
	p.says("Controlla la connessione")
	p.hides("TypeError")
	broken.Store(false)
	p.signIn(s.Resident().Code())
	p.voteNo()
	s.saved(p, "Il tuo voto è salvato")
	p.click("#check")
	p.says("non ha ancora sigillato")
}

// checkTraffic makes sure that only the voter's own office got a WebSocket, and
// that nobody outside the manifest and the page got anything.
func (s *polling) checkTraffic(t *testing.T) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, complaint := range s.complaints {
		t.Error(complaint)
	}
	sockets := 0
	for _, url := range s.requests {
		office := slices.IndexFunc(s.Manifest.Offices, func(o federation.Office) bool {
			return slices.ContainsFunc(o.Replicas, func(r federation.Replica) bool { return strings.Contains(url, r.Address+"/") })
		})
		socket := strings.HasPrefix(url, "wss:")
		if socket {
			sockets++
		}
		if socket && office != livetest.Home {
			t.Errorf("the browser opened %s", url)
		}
		bridged := strings.HasPrefix(url, "http://127.0.0.1:") || strings.HasPrefix(url, "ws://127.0.0.1:")
		if office < 0 && !strings.HasPrefix(url, s.url) && !bridged {
			t.Errorf("the browser asked for %s", url)
		}
	}
	if sockets == 0 {
		t.Error("no traffic was recorded")
	}
}

func (s *polling) refuseOwnOffice(t *testing.T) {
	spec := federationtest.Flat(1, 1)
	spec.Address = func(id federation.ReplicaID) string {
		return fmt.Sprintf("office%d.localhost:%d", id.Office, 1+id.Replica)
	}
	f := federationtest.New(spec)
	site := httptest.NewServer(must.Get(newHandler(Config{Manifest: f.Manifest}, s.client)))
	defer site.Close()
	for _, host := range []string{"office0.localhost", "office0.localhost."} {
		p := s.open(t, strings.Replace(site.URL, "127.0.0.1", host, 1))
		p.signIn(f.Credentials[0][0].Code())
		p.says("comes from your own office")
	}
}

// otherDevice opens the page in a browser that has stored nothing.
func (s *polling) otherDevice(t *testing.T) *tab {
	return startBrowser(t, s.Certificate).open(t, s.url)
}

func (p *tab) reload() {
	p.t.Helper()
	p.do(chromedp.Reload())
}

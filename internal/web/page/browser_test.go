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
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/fstest"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"referendum/api/remote"
	"referendum/audit"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/cores"
	"referendum/internal/lab/livetest"
	"referendum/internal/lab/long"
	"referendum/internal/web/browsertest"
)

var (
	committed  = flag.Bool("committed", false, "test the client in generated/, not one built from source")
	benchParts = flag.Bool("parts", false, "time the page in parts, not the default one")
)

// sample returns the cases to try: one in three, or all in the long tests.
func sample[T any](cases []T) (some []T) {
	for i, c := range cases {
		if long.Wanted() || i%3 == 0 {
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
	icon   string // the path of a file that runs no script
	client fs.FS
	// noes counts the votes that the page has called saved. Each says no to the railway.
	noes uint64
}

// A place starts a federation. A town keeps voters waiting for their batch, and a village has them lodge.
type place func(testing.TB, ...federation.DraftReferendum) *livetest.Federation

func town(t testing.TB, referenda ...federation.DraftReferendum) *livetest.Federation {
	f := livetest.StartLodging(t, referenda...)
	f.Bustle()
	return f
}

func village(t testing.TB, referenda ...federation.DraftReferendum) *livetest.Federation {
	return livetest.StartVillage(t, local(referenda)...)
}

// local makes every referendum a local one, so that no total waits for another office's seal.
func local(referenda []federation.DraftReferendum) []federation.DraftReferendum {
	for i := range referenda {
		referenda[i].District = "M0"
	}
	return referenda
}

func startPolling(t *testing.T, start place) *polling {
	f := start(t,
		federation.DraftReferendum{
			ID: "rail", Question: "Shall the federation build the coastal railway?\n\nIt would run from Alderford to Cedar Bay.", Language: "en",
			Translations: []federation.Wording{
				{Language: "it", Question: "La federazione deve costruire la ferrovia costiera?", Options: []string{"sì", "no", "scheda bianca"}},
				{Language: "de", Question: "Soll der Bund die Küstenbahn bauen?", Options: []string{"ja", "nein", "leer"}},
				{Language: "nl", Question: "Moet de federatie de kustspoorlijn aanleggen?", Options: []string{"ja", "nee", "blanco"}},
			},
		},
		federation.DraftReferendum{ID: "park", Question: "Shall the old quarry become a park?"},
		federation.DraftReferendum{ID: "odd", Question: markup, Options: []string{markup, strings.Repeat("long", 40)}})
	s := &polling{Federation: f, browser: startBrowser(t, f.Certificate), client: buildClient(t)}
	files := must.Get(newSite(Config{Manifest: f.Manifest}, s.client))
	site := httptest.NewTLSServer(files)
	t.Cleanup(site.Close)
	s.url, s.icon = site.URL, files.pathOf("icon.svg")
	return s
}

// A shard is some subtests that share a federation and a browser, in the order in which they need it.
type shard struct {
	name  string
	place place
	test  func(*polling, *testing.T)
}

// A shard's browser, replicas and neighbours use about half a core, and more in bursts. So four cores hold three shards.
var shardsRunning = make(chan struct{}, max(1, runtime.NumCPU()*3/4))

// runShards runs as many shards side by side as the machine has room for.
func runShards(t *testing.T, shards []shard) {
	browsertest.Find(t)
	t.Parallel()
	t.Cleanup(cores.Take())
	for _, shard := range shards {
		t.Run(shard.name, func(t *testing.T) {
			t.Parallel()
			shardsRunning <- struct{}{}
			t.Cleanup(func() { <-shardsRunning })
			shard.test(startPolling(t, shard.place), t)
		})
	}
}

// TestBrowser takes voters through several votes. Each ends with its total and its traffic checked.
func TestBrowser(t *testing.T) {
	shards := []shard{
		{"one voter to the total", town, (*polling).followOneVoter},
		{"waiting", town, (*polling).wait},
		{"interruptions and obstacles", town, (*polling).hinder},
		{"alone in a village", village, (*polling).voteAlone},
		{"cheating devices", village, (*polling).catchCheats},
		{"the same under manifest 6", villageUnderManifest6, (*polling).catchCheats},
		{"a second device", village, (*polling).checkOnASecondDevice},
		{"a floor and cancelled codes", village, (*polling).warnAndCancel},
		{"a withdrawn vote", village, (*polling).withdrawTheVote},
		{"what stays on the device", village, (*polling).keepCheckCodes},
		{"paper and late news", villageWithPaperPolls, (*polling).tellOfPaper},
		{"a later question", villageInTwoRounds, (*polling).checkALaterQuestion},
		{"a lying replica", village, (*polling).meetALiar},
		{"a test letter", livetest.StartTest, (*polling).tryATestLetter},
	}
	if long.Wanted() {
		shards = append(shards,
			shard{"a withdrawn vote that was saved", village, (*polling).withdrawASavedVote},
			shard{"a village moves", village, (*polling).followAmendments},
			shard{"a mute WebSocket", village, (*polling).hearNothing},
			shard{"tabs", town, (*polling).useTabs},
			shard{"a foreign resident", classedVillage, (*polling).voteAsAForeignResident},
			shard{"a village reaches its floor", village, (*polling).reachFloor},
			shard{"a village's news", village, (*polling).tellNews},
			shard{"a question that opens later", villageInTwoRounds, (*polling).voteOnSome},
			shard{"newer events overtake", villageWithAnotherDay, (*polling).overtake},
			shard{"paper after a missed floor", villageWithPaperPolls, (*polling).missFloorBeforePaperCloses},
			shard{"a village misses its floor", village, (*polling).missFloor})
	}
	for some := range slices.Chunk(sample(mishaps), 7) {
		shards = append(shards, shard{"mishaps", town, func(s *polling, t *testing.T) {
			for _, m := range some {
				s.step(t, m.name, func(t *testing.T) { m.test(s, t) })
			}
			s.closeAndCount(t)
		}})
	}
	if cap(shardsRunning) == 1 { // they would run one after the other, and take most of the ten minutes that the go command allows
		shards = sample(shards)
	}
	runShards(t, shards)
}

func (s *polling) followOneVoter(t *testing.T) {
	first, downloads := s.Resident(), t.TempDir()
	stopNeighbours := s.KeepNeighbours()
	if !s.step(t, "by keyboard", func(t *testing.T) { s.voteByKeyboard(t, first, downloads) }) {
		return // every other subtest would wait as long to fail
	}
	s.step(t, "a shared browser", func(t *testing.T) { s.shareBrowser(t, first.Code()) })
	s.step(t, "language, Back and double taps", s.fumble)
	s.step(t, "Forward with nothing chosen", s.goForwardWithNothing)
	s.step(t, "a used code on another device", func(t *testing.T) { s.useAgain(t, first.Code()) })
	s.step(t, "the profile after a vote", s.searchProfile)
	s.step(t, "a closed database", s.closeDatabase)
	s.step(t, "a failed download, then the bridge in Italian", s.voteThroughBridge)
	s.step(t, "voters of two offices", s.serveTwoOffices)
	s.step(t, "behind nginx", s.voteBehindNginx)
	s.step(t, "unsaved ticks", s.loseTicks)
	stopNeighbours()
	tooLate := s.Resident().Code()
	t.Run("leaving before a batch", func(t *testing.T) { s.leaveWaiting(t, tooLate) })

	s.closeAndCount(t)
	t.Run("after the close", func(t *testing.T) { s.askAfterClose(t, first.Code(), tooLate) })
	t.Run("a file of receipts", func(t *testing.T) { s.checkFile(t, first.Code(), downloads) })
	t.Run("traffic", s.checkTraffic)
	t.Run("wrong parts of the manifest", s.refuseWrongParts)
	t.Run("from the voter's own office", s.refuseOwnOffice)
}

func (s *polling) wait(t *testing.T) {
	s.step(t, "a wrong clock", s.keepWrongTime)
	s.step(t, "the page is opened again", s.reopen)
	s.step(t, "not waiting", s.hurry)
	s.step(t, "not waiting after a lost run", s.hurryAfterLostRun)
	s.step(t, "Stop in a second tab", s.stopElsewhere)
	s.step(t, "waiting", s.waitForCompany)
	s.step(t, "a question that needs another batch", s.voteInTwoBatches)
	cutOff, cutOffBrowser := s.Resident().Code(), s.newBrowser(t)
	s.loseRun(t, cutOffBrowser, cutOff).close()
	dawdler := s.dawdle(t)

	s.closeAndCount(t)
	t.Run("gave up after a lost run", func(t *testing.T) { cutOffBrowser.open(t, s.url).learnOfNoVote(cutOff) })
	t.Run("at the review over the close", func(t *testing.T) { dawdler.in(t).learnOfClose() })
}

func (s *polling) useTabs(t *testing.T) {
	s.step(t, "the phone is handed on", s.handOn)
	s.step(t, "Finish in another tab", s.finishElsewhere)
	stopNeighbours := s.KeepNeighbours()
	s.step(t, "Cast in another tab", s.castElsewhere)
	s.step(t, "Stop comes too late", s.stopTooLate)
	s.step(t, "other choices in a second tab", s.castTwice)
	stopNeighbours()
	s.step(t, "Stop, then Cast in another tab", s.castAfterStop)
	s.closeAndCount(t)
}

func (s *polling) hinder(t *testing.T) {
	stopNeighbours := s.KeepNeighbours()
	for _, i := range sample(interruptions) {
		s.step(t, i.String(), func(t *testing.T) { s.interrupt(t, i) })
	}
	for _, o := range sample(obstacles) {
		s.step(t, o.name, func(t *testing.T) { s.pass(t, o) })
	}
	stopNeighbours()
	s.closeAndCount(t)
}

// closeAndCount closes the vote. Its totals must pass an audit, and have just the votes that the page has called saved.
func (s *polling) closeAndCount(t *testing.T) {
	s.CloseVote()
	client := remote.NewClient(s.Manifest, remote.ClientConfig{})
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for referendum := range s.Manifest.Referenda {
		total, err := client.WaitSeal(ctx, s.Manifest.Referenda[referendum].District, referendum)
		if err != nil {
			t.Fatal(err)
		}
		if referendum == rail && total.Counts[1] != s.noes {
			t.Errorf("the total has %d ballots from the browser, want %d", total.Counts[1], s.noes)
		}
		if referendum == park && total.NoAnswer != s.noes {
			t.Errorf("the total has %d ballots for no answer, want %d", total.NoAnswer, s.noes)
		}
	}
	report := must.Get(audit.Run(ctx, client, audit.Options{Offices: func(office int) bool { return office == livetest.Home }}))
	if len(report.Findings) > 0 || len(report.Seals) != len(s.Manifest.Referenda) {
		t.Errorf("the audit passed %d seals, and found %v", len(report.Seals), report.Findings)
	}
	s.checkRequests(t)
}

// step runs a subtest, which must see each of its votes in the shared browser to its end. Otherwise what
// it left would depend on when its tab was closed, and fail some later subtest.
func (s *polling) step(t *testing.T, name string, test func(*testing.T)) bool {
	return t.Run(name, func(t *testing.T) {
		t.Cleanup(func() { // after those that close its tabs
			p := s.newTab(t)
			defer p.close()
			p.do(chromedp.Navigate(s.url + s.icon))
			defer p.run("localStorage.clear()")
			p.until(`Object.entries(localStorage).every(([name, note]) => !name.startsWith("cast ") || JSON.parse(note).outcome)`)
		})
		test(t)
	})
}

// builtClient builds the client once for all tests.
var builtClient = sync.OnceValues(func() (fs.FS, error) {
	dir := must.Get(os.MkdirTemp("", "client"))
	defer os.RemoveAll(dir)
	if output, err := exec.Command("go", "run", "./generate", "-quick", dir).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%w: %s", err, output)
	}
	files := fstest.MapFS{}
	for _, entry := range must.Get(os.ReadDir(dir)) {
		files[entry.Name()] = &fstest.MapFile{Data: must.Get(os.ReadFile(filepath.Join(dir, entry.Name())))}
	}
	return files, nil
})

func buildClient(t testing.TB) fs.FS {
	if *committed {
		return os.DirFS("generated")
	}
	client, err := builtClient()
	if err != nil {
		t.Fatal(err)
	}
	return client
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
	handler := must.Get(newSite(Config{Manifest: s.Manifest, Bridge: true}, s.client))
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == handler.pathOf("whole.client") && broken.Load() {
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

func (s *polling) checkTraffic(t *testing.T) {
	if s.checkRequests(t) == 0 {
		t.Error("no traffic was recorded")
	}
}

// checkRequests makes sure that only the voter's own office got a WebSocket, and
// that nobody outside the manifest and the page got anything.
func (s *polling) checkRequests(t *testing.T) (sockets int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, complaint := range s.complaints {
		t.Error(complaint)
	}
	for _, url := range s.requests {
		office := slices.IndexFunc(s.Manifest.Offices, func(o federation.Office) bool {
			return slices.ContainsFunc(o.Replicas, func(r federation.Replica) bool { return strings.Contains(url, r.Address+"/") })
		})
		for _, a := range s.Manifest.Amendments() {
			if strings.Contains(url, a.Address+"/") {
				office = a.Server.Office
			}
		}
		socket := strings.HasPrefix(url, "wss:")
		if socket {
			sockets++
		}
		if socket && office != livetest.Home {
			t.Errorf("the browser opened %s", url)
		}
		if strings.HasPrefix(url, s.url+"/") && strings.Contains(url, "/parts/") {
			t.Errorf("the page's server learns the voter's town from %s", url)
		}
		bridged := strings.HasPrefix(url, "http://127.0.0.1:") || strings.HasPrefix(url, "ws://127.0.0.1:")
		if office < 0 && !strings.HasPrefix(url, s.url) && !bridged {
			t.Errorf("the browser asked for %s", url)
		}
	}
	return sockets
}

func (s *polling) refuseOwnOffice(t *testing.T) {
	spec := federationtest.Flat(1, 1)
	spec.Address = func(id federation.ReplicaID) string {
		return fmt.Sprintf("office%d.localhost:%d", id.Office, 1+id.Replica)
	}
	f := federationtest.New(spec)
	site := httptest.NewServer(must.Get(newSite(Config{Manifest: f.Manifest}, s.client)))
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

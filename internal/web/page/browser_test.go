package page

import (
	"context"
	"flag"
	"fmt"
	"io/fs"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	cdpbrowser "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"referendum/api/remote"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/cores"
	"referendum/internal/lab/livetest"
	"referendum/protocol"
	"referendum/voter"
)

var committed = flag.Bool("committed", false, "test the client in generated/, not one built from source")

const markup = `<img src=x onerror=alert(1)><b>{option}</b>`

// A polling is a running federation, its voting page and a browser.
type polling struct {
	*livetest.Federation
	*browser
	url    string
	client fs.FS
}

// TestBrowser takes voters through one vote, in the order of its subtests.
func TestBrowser(t *testing.T) {
	findChromium(t)
	t.Cleanup(cores.Take())
	f := livetest.Start(t,
		federation.DraftReferendum{ID: "rail", Question: "Shall the federation build the coastal railway?"},
		federation.DraftReferendum{ID: "park", Question: "Shall the old quarry become a park?"},
		federation.DraftReferendum{ID: "odd", Question: markup, Options: []string{markup, strings.Repeat("long", 40)}})
	s := &polling{Federation: f, browser: startBrowser(t, f.Certificate), client: buildClient(t)}
	site := httptest.NewTLSServer(must.Get(newHandler(Config{Manifest: f.Manifest}, s.client)))
	defer site.Close()
	s.url = site.URL

	first, receipts := f.Resident().Code(), filepath.Join(t.TempDir(), "receipts.txt")
	stopNeighbours := f.KeepNeighbours()
	if !t.Run("by keyboard", func(t *testing.T) { s.voteByKeyboard(t, first, receipts) }) {
		return // every other subtest would wait as long to fail
	}
	closings := []closing{
		{protocol.KindJoin, true, false}, {protocol.KindCommit, true, false},
		{protocol.KindDeposit, false, false}, {protocol.KindDeposit, true, false},
		{protocol.KindVector, false, true}, {protocol.KindVector, true, true},
	}
	for _, c := range closings {
		t.Run(fmt.Sprintf("tab closed at kind %d sent %t", c.kind, c.sent), func(t *testing.T) { s.closeAndReturn(t, c) })
	}
	for _, sent := range []bool{false, true} {
		t.Run(fmt.Sprintf("tab closed at a later ballot sent %t", sent), func(t *testing.T) { s.closeAtLaterBallot(t, sent) })
	}
	t.Run("through the bridge in Italian", s.voteThroughBridge)
	stopNeighbours()
	t.Run("waiting", s.waitAlone)

	f.CloseVote()
	client := remote.NewClient(f.Manifest, remote.ClientConfig{})
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for referendum := range f.Manifest.Referenda {
		total := must.Get(client.WaitSeal(ctx, f.Manifest.Top, referendum))
		if want := uint64(len(closings) + 4); referendum == 0 && total.Counts[1] != want {
			t.Errorf("the total has %d ballots from the browser, want %d", total.Counts[1], want)
		}
	}
	t.Run("after the close", func(t *testing.T) { s.checkAfterClose(t, first, receipts) })
	t.Run("traffic", s.checkTraffic)
	t.Run("from the voter's own office", s.refuseOwnOffice)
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

func (s *polling) voteByKeyboard(t *testing.T, code, receipts string) {
	p := s.open(t, s.url)
	p.press(kb.Tab, strings.ToLower(code), "7", kb.Enter)
	p.says("That code is not right")
	p.press(kb.Backspace, kb.Enter)
	p.at("choose")
	p.says(markup)
	p.press(kb.Tab, kb.Enter)
	p.says("at least one question")
	p.press(kb.ArrowDown, kb.Tab, " ", kb.Enter)
	p.at("review")
	p.says("Your choice: no")
	p.says("Not answered")
	p.press(kb.Tab, kb.Enter)
	p.at("done")
	p.says("Your vote is saved")

	p.click("#more")
	p.at("choose")
	p.press(kb.Tab, " ", kb.Enter)
	p.says("Your choice: " + markup)
	p.press(kb.Tab, kb.Enter)
	p.at("done")

	must.Get(chromedp.CallBrowser(p.ctx, cdpbrowser.SetDownloadBehavior, cdpbrowser.SetDownloadBehaviorParams{
		Behavior: cdpbrowser.SetDownloadBehaviorBehaviorAllow, DownloadPath: filepath.Dir(receipts),
	}))
	p.press(kb.Tab, kb.Enter)
	p.await("downloaded", func() bool {
		file, _ := os.ReadFile(receipts)
		got, _ := voter.OpenReceipts(s.Manifest, file)
		return len(got) == 3
	})
	p.click("#check")
	p.says("has not sealed its count yet")
}

func (p *tab) signIn(code string) { p.press(kb.Tab, code, kb.Enter) }

func (p *tab) voteNo() {
	p.at("choose")
	p.click(`input[name="q-rail"][value="no"]`)
	p.click("#review")
	p.click("#cast")
}

// A closing is the moment at which a voter closes the tab.
type closing struct {
	kind    protocol.Kind
	sent    bool // just after that frame, or just before
	resumes bool // the wallet then remembers the choice
}

// stopAt stops the page dead at that moment, however long closing the tab takes.
func (p *tab) stopAt(c closing) {
	p.until(fmt.Sprintf(`((send) => WebSocket.prototype.send = function (frame) {
		if (!window.stopped && (frame[0] != %[1]d || %[2]t)) send.call(this, frame);
		if (frame[0] == %[1]d) window.stopped = IDBDatabase.prototype.transaction = () => ({objectStore: () => ({put() {}})});
	})(WebSocket.prototype.send)`, c.kind, c.sent))
}

func (s *polling) closeAndReturn(t *testing.T, c closing) {
	code := s.Resident().Code()
	p := s.open(t, s.url)
	p.stopAt(c)
	p.signIn(code)
	p.voteNo()
	p.until("window.stopped")
	p.close()

	p = s.open(t, s.url)
	p.signIn(code)
	if !c.resumes {
		p.voteNo()
	}
	p.says("Your vote is saved")
	p.says("Your choice: no")
}

// closeAtLaterBallot answers a question after the shuffle, so that its ballot is not deposited.
func (s *polling) closeAtLaterBallot(t *testing.T, sent bool) {
	code := s.Resident().Code()
	p := s.open(t, s.url)
	p.stopAt(closing{kind: protocol.KindEnvelope, sent: sent})
	p.signIn(code)
	p.voteNo()
	p.at("done")
	p.click("#more")
	p.at("choose")
	p.click(`input[name="q-park"][value="yes"]`)
	p.click("#review")
	p.click("#cast")
	p.until("window.stopped")
	p.close()

	p = s.open(t, s.url)
	p.signIn(code)
	p.says("Your vote is saved")
	p.says("Your choice: yes")
}

func (s *polling) voteThroughBridge(t *testing.T) {
	site := httptest.NewServer(must.Get(newHandler(Config{Manifest: s.Manifest, Bridge: true}, s.client)))
	defer site.Close()
	p := s.open(t, site.URL+"#it")
	p.signIn(s.Resident().Code())
	p.voteNo()
	p.says("Il tuo voto è salvato")
	p.click("#check")
	p.says("non ha ancora sigillato")
}

func (s *polling) waitAlone(t *testing.T) {
	code := s.Resident().Code()
	p := s.open(t, s.url)
	p.signIn(code)
	p.voteNo()
	p.says("Voters waiting: 1.")
	p.at("wait")

	other := s.open(t, s.url)
	other.signIn(code)
	other.voteNo()
	other.says("already voting in another tab")
}

func (s *polling) checkAfterClose(t *testing.T, code, receipts string) {
	p := s.open(t, s.url)
	p.signIn(code)
	p.click("#check")
	p.at("checked")
	p.until(`document.body.innerText.split("Counted in the total").length == 4`)

	p = s.open(t, s.url)
	p.click("#from-file")
	p.at("file")
	p.do(chromedp.SetUploadFiles(chromedp.CSS("#file"), []string{s.ManifestFile}))
	p.click("#check")
	p.says("does not hold valid receipts")
	p.do(chromedp.SetUploadFiles(chromedp.CSS("#file"), []string{receipts}))
	p.click("#check")
	p.says("Counted in the total")

	p = s.open(t, s.url)
	p.signIn(s.Resident().Code())
	p.voteNo()
	p.says("Not saved. Voting has closed.")
}

// checkTraffic makes sure that the voter's own office got only named legs, and
// that nobody outside the manifest and the page got anything.
func (s *polling) checkTraffic(t *testing.T) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, complaint := range s.complaints {
		t.Error(complaint)
	}
	joins := 0
	for _, url := range s.requests {
		office := slices.IndexFunc(s.Manifest.Offices, func(o federation.Office) bool {
			return slices.ContainsFunc(o.Replicas, func(r federation.Replica) bool { return strings.Contains(url, r.Address+"/") })
		})
		named := strings.HasSuffix(url, protocol.Named.Path())
		if named {
			joins++
		}
		if named != (office == livetest.Home) || office < 0 && !strings.HasPrefix(url, s.url) && !strings.HasPrefix(url, "http://127.0.0.1:") {
			t.Errorf("the browser asked for %s", url)
		}
	}
	if joins == 0 {
		t.Error("no traffic was recorded")
	}
}

func (s *polling) refuseOwnOffice(t *testing.T) {
	spec := federationtest.Flat(1, 1)
	spec.Address = func(id federation.ReplicaID) string {
		return fmt.Sprintf("office%d.test:%d", id.Office, 1+id.Replica)
	}
	f := federationtest.New(spec)
	site := httptest.NewTLSServer(must.Get(newHandler(Config{Manifest: f.Manifest}, s.client)))
	defer site.Close()
	p := s.open(t, strings.Replace(site.URL, "127.0.0.1", "office0.test", 1))
	p.signIn(f.Credentials[0][0].Code())
	p.says("comes from your own office")
}

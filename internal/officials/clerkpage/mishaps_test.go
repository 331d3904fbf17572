package clerkpage

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"

	cdppage "github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"referendum/internal/base/must"
	"referendum/internal/lab/livetest"
)

func TestAClerksMishapsInABrowser(t *testing.T) {
	h := newHall(t)
	h.replaceTheLetterOfAHeldBallot()
	h.Lodge(h.Manifest.Mixing.Floor)
	h.click("[href=scan]")
	h.scanDuringAWait()
	h.stopAScan()
	h.scanACopyDuringAWait()
	h.freezeTheTab()
	h.reloadAtAStranger()
}

func (h *hall) replaceTheLetterOfAHeldBallot() {
	h.LodgeAs(h.Credentials[livetest.Home][first], 0, nil)
	h.open("zoe")
	h.says("held", "Has cast a ballot online")
	h.click("#lost")
	for _, official := range [][2]string{{"deputy.key", ""}, {"chair.key", passphrase}} {
		h.submit("spare", "reserve-1")
		h.says("sign-held", "This withdraws the ballot")
		h.sign(official[0], official[1])
	}
	h.says("withdrawn", "reserve-1 is now good", "is withdrawn, and does not count", "vote again")
}

// scanDuringAWait reads a good card, and then that of an online voter before the first has its answer.
func (h *hall) scanDuringAWait() {
	h.page.scanner.mu.Lock()
	h.do(chromedp.KeyEvent(h.card(first+2) + kb.Enter + h.card(1) + kb.Enter))
	h.page.scanner.mu.Unlock()
	h.until(`!busy.textContent`)
	h.says("two-cards", "was scanned before the last one had its answer", "(0000102)", "(0000001)")
	if !h.holds(`verdict.className.includes("refuse")`) {
		h.Errorf("the verdict is not that of the last card:\n%s", h.text())
	}
}

func (h *hall) stopAScan() {
	h.page.scanner.mu.Lock()
	h.holds(`(plain => window.fetch = (address, options) => (window.posted ||= options?.method == "POST", plain(address, options)))(fetch)`)
	h.do(chromedp.KeyEvent(h.card(first+3) + kb.Enter))
	h.until("window.posted")
	h.holds("window.stop()")
	h.page.scanner.mu.Unlock()
	h.until(`!busy.textContent`)
	h.says("interrupted", "The page was interrupted")
	h.scanCard(h.card(first+4) + kb.Enter)
	if !h.holds(`verdict.innerText.includes("(0000104)") && broken.hidden && overlap.hidden`) {
		h.Errorf("a card is ignored after Stop:\n%s", h.text())
	}
}

// scanACopyDuringAWait reads two envelopes with the same card, of which only the first may go into the box.
func (h *hall) scanACopyDuringAWait() {
	h.page.scanner.mu.Lock()
	h.do(chromedp.KeyEvent(h.card(first+5) + kb.Enter + h.card(first+5) + kb.Enter))
	h.page.scanner.mu.Unlock()
	h.until(`!busy.textContent`)
	if !h.holds(`verdict.className.includes("refuse")`) {
		h.Errorf("the second card has no verdict of its own:\n%s", h.text())
	}
}

func (h *hall) freezeTheTab() {
	h.holds(`window.WebSocket = class extends WebSocket { constructor(url) { super(url); window.reopened = true; } }`)
	for _, state := range []cdppage.SetWebLifecycleStateState{"frozen", "active"} {
		must.Get(chromedp.Call(h.ctx, cdppage.SetWebLifecycleState, cdppage.SetWebLifecycleStateParams{State: state}))
	}
	if h.until("window.reopened || !stopped.hidden"); !h.holds("stopped.hidden && card") {
		h.Errorf("a tab that was frozen takes no card:\n%s", h.text())
	}
}

// reloadAtAStranger has another program take the port, and answer everything with a page of its own.
func (h *hall) reloadAtAStranger() {
	h.until("navigator.serviceWorker.controller")
	address := must.Get(chromedp.Run(h.ctx, chromedp.Evaluate[string]("location.href")))
	h.stop()
	var mu sync.Mutex
	var asked []string
	stranger := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		asked = append(asked, r.URL.Path)
		_, _ = io.WriteString(w, "<!doctype html><p>Give your key to a stranger") // the browser may have gone
	})}
	listener := must.Get(net.Listen("tcp", h.page.host))
	go func() { _ = stranger.Serve(listener) }() // it ends with an error
	defer stranger.Close()
	const settled = `!window.old && document.readyState == "complete" && (location.protocol != "http:" || document.body.innerText.includes("stranger"))`
	h.until(settled)
	h.says("left-the-port", "The program has stopped", "(0000104)")
	for _, way := range []struct {
		name string
		take func()
	}{
		{"a forced reload", func() { must.Get(chromedp.Call(h.ctx, cdppage.Reload, cdppage.ReloadParams{IgnoreCache: new(true)})) }},
		{"a tab that the browser brings back", func() { must.Get(chromedp.Call(h.ctx, cdppage.Navigate, cdppage.NavigateParams{URL: address})) }},
		{"Back", func() { h.holds("setTimeout(() => history.back())") }},
	} {
		h.holds("window.old = true")
		way.take()
		if h.until(settled); strings.Contains(h.text(), "stranger") {
			h.Fatalf("%s leads to the stranger's page", way.name)
		}
	}
	mu.Lock()
	defer mu.Unlock()
	if strings.Contains(fmt.Sprint(asked), "/guard/") {
		h.Errorf("the stranger could replace the service worker, since it was asked for %v", asked)
	}
}

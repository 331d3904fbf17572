package page

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/network"
	cdppage "github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"referendum/internal/base/must"
	"referendum/internal/web/browsertest"
)

var screenshots = flag.String("screenshots", "", "save a picture of each screen in this directory")

// patience is far longer than any loaded machine needs.
const patience = 2 * time.Minute

// A browser is one Chromium profile, and what its tabs have sent.
type browser struct {
	ctx  context.Context
	stop func()

	mu         sync.Mutex
	requests   []string // URLs, of WebSockets too
	uncached   int      // requests that tell caches to ask the origin
	complaints []string
}

// startBrowser starts a Chromium that trusts one certificate, and reaches only this machine.
func startBrowser(t testing.TB, trusted tls.Certificate, more ...chromedp.ExecAllocatorOption) *browser {
	key := sha256.Sum256(must.Get(x509.ParseCertificate(trusted.Certificate[0])).RawSubjectPublicKeyInfo)
	ctx, stop := browsertest.Start(t, append([]chromedp.ExecAllocatorOption{
		chromedp.Flag("host-resolver-rules", "MAP office0.localhost* 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"),
		chromedp.Flag("enable-features", "BackForwardCache,NetworkServiceInProcess"),
		chromedp.Flag("ignore-certificate-errors-spki-list", base64.StdEncoding.EncodeToString(key[:])),
	}, more...)...)
	return &browser{ctx: ctx, stop: stop}
}

func (b *browser) record(event any) {
	b.mu.Lock()
	defer b.mu.Unlock()
	var headers network.Headers
	switch e := event.(type) {
	case *network.EventRequestWillBeSent:
		b.requests = append(b.requests, e.Request.URL)
	case *network.EventWebSocketCreated:
		b.requests = append(b.requests, e.URL)
	case *network.EventRequestWillBeSentExtraInfo:
		headers = e.Headers
	case *network.EventWebSocketWillSendHandshakeRequest:
		headers = e.Request.Headers
	}
	for name := range headers {
		if strings.EqualFold(name, "cookie") || strings.EqualFold(name, "referer") {
			b.complaints = append(b.complaints, fmt.Sprint("a request had the headers ", headers))
		}
		if strings.EqualFold(name, "cache-control") {
			b.uncached++
		}
	}
}

// A tab is as wide as a small phone.
type tab struct {
	t     testing.TB
	ctx   context.Context
	close func()
}

func (b *browser) open(t testing.TB, url string) *tab {
	p := b.newTab(t)
	p.visit(url)
	return p
}

func (p *tab) visit(url string) {
	p.t.Helper()
	p.do(chromedp.Navigate(url))
	p.at("code")
	p.run(`addEventListener("keydown", () => window.takesInput = true, {once: true})`)
	p.await("taking input", func() bool { // a browser drops it until a new page is painted
		p.press(kb.Shift)
		return evaluate[bool](p, "window.takesInput === true")
	})
}

func (b *browser) newTab(t testing.TB) *tab {
	ctx, closeTab := chromedp.NewContext(b.ctx, chromedp.WithListener(b.record))
	ctx, cancel := context.WithTimeout(ctx, patience)
	p := &tab{t, ctx, func() { closeTab(); cancel() }}
	t.Cleanup(p.close)
	console := chromedp.Console(ctx)
	go func() {
		for message, err := range console {
			if err == nil && message.Source != "network" { // which reports each "not sealed yet"
				b.mu.Lock()
				b.complaints = append(b.complaints, message.Text)
				b.mu.Unlock()
			}
		}
	}()
	p.do(chromedp.EmulateViewport(360, 640))
	return p
}

func (p *tab) do(steps ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	if err := chromedp.Do(p.ctx, steps...); err != nil {
		p.t.Fatal(err)
	}
}

func evaluate[T any](p *tab, expression string) T {
	p.t.Helper()
	value, err := chromedp.Run(p.ctx, chromedp.Evaluate[T](expression))
	if err != nil {
		p.t.Fatalf("%s: %v", expression, err)
	}
	return value
}

func (p *tab) text() string {
	return evaluate[string](p, "document.body?.innerText ?? JSON.stringify(localStorage)")
}

func (p *tab) until(condition string) {
	p.t.Helper()
	p.await(condition, func() bool { return evaluate[bool](p, "Boolean("+condition+")") })
}

func (p *tab) await(what string, done func() bool) {
	p.t.Helper()
	for deadline := time.Now().Add(patience / 2); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			p.t.Fatalf("still not %s on this page:\n%s", what, p.text())
		}
	}
}

func (p *tab) says(words string) {
	p.t.Helper()
	p.until(fmt.Sprintf("document.body.innerText.includes(%q)", words))
}

// hides fails if any of the words are in the document, shown or not.
func (p *tab) hides(words ...string) {
	p.t.Helper()
	all := evaluate[string](p, `document.body.textContent + [...document.querySelectorAll("textarea")].map(field => field.value)`)
	for _, word := range words {
		if strings.Contains(all, word) {
			p.t.Errorf("the page still holds %q:\n%s", word, all)
		}
	}
}

func (p *tab) run(script string) { evaluate[bool](p, "{"+script+"}; true") }

// at waits for a screen, and checks what every screen owes to a phone and to a
// screen reader.
func (p *tab) at(screen string) {
	p.t.Helper()
	p.until(fmt.Sprintf(`document.querySelector("[data-name=%s]")`, screen))
	for fault, test := range map[string]string{
		"scrolls sideways":                 "document.documentElement.scrollWidth > innerWidth",
		"has not focused its heading":      `document.activeElement.tagName != "H1"`,
		"has a control without a name":     `[...document.querySelectorAll("input, textarea, button, a, progress")].some(c => !(c.labels?.[0]?.innerText || c.ariaLabel || c.textContent))`,
		"shows a key in place of a text":   `/\b(code|idle|hours|choose|review|wait|casting|done|question|leave|file|check|problem|about)\.[a-z]/.test(document.body.innerText)`,
		"has made markup of a user's text": `document.querySelector("img, b") != null`,
	} {
		if evaluate[bool](p, test) {
			p.t.Errorf("the screen %q %s", screen, fault)
		}
	}
	p.photograph(screen)
}

func (p *tab) photograph(name string) {
	if *screenshots != "" {
		p.run("delete document.body.dataset.settling")
		picture := must.Get(chromedp.Run(p.ctx, chromedp.FullScreenshot(100)))
		must.Do(os.WriteFile(filepath.Join(*screenshots, name+".png"), picture, 0o644))
	}
}

func (p *tab) press(keys ...string) {
	p.t.Helper()
	p.do(chromedp.KeyEvent(strings.Join(keys, "")))
}

// click taps a control, as if its screen had been there long enough to take a tap.
func (p *tab) click(selector string) {
	p.t.Helper()
	p.until(fmt.Sprintf("document.querySelector(%q) && delete document.body.dataset.settling", selector))
	p.tap(selector)
}

func (p *tab) tap(selector string) {
	p.t.Helper()
	centre := evaluate[[2]float64](p, fmt.Sprintf(`{
		const control = document.querySelector(%q);
		control.scrollIntoView({block: "center"});
		const {x, y, width, height} = control.getBoundingClientRect();
		[x + width / 2, y + height / 2]
	}`, selector))
	p.do(chromedp.MouseClickXY(centre[0], centre[1]))
}

func (p *tab) onEachLoad(script string) {
	must.Get(chromedp.Call(p.ctx, cdppage.AddScriptToEvaluateOnNewDocument, cdppage.AddScriptToEvaluateOnNewDocumentParams{Source: script}))
}

// imported returns the promise of one of the page's own modules.
func imported(name string) string {
	return fmt.Sprintf(`import(new URL(%q, document.querySelector("script").src))`, name)
}

const countPads = `caches.open("pads").then((cache) => cache.keys()).then((pads) => window.pads = pads.length)`

// keepsNothing waits until the browser holds no code, and no note of a vote but that it has just ended, and a check code that is on the screen.
func (p *tab) keepsNothing() {
	p.t.Helper()
	p.until(`[...Object.entries(sessionStorage), ...Object.entries(localStorage)].every(([name, note]) => name == "language" ||
		name.startsWith("check ") && !(name in localStorage) && document.body.innerText.includes(note) || name.startsWith("cast ") && JSON.parse(note).outcome)`)
	p.run("window.pads = undefined")
	p.await("rid of every pad", func() bool {
		p.run(countPads)
		return evaluate[bool](p, "window.pads === 0")
	})
}

// shiftClock returns a script that sets the device's clock wrong.
func shiftClock(by time.Duration) string {
	return fmt.Sprintf(`{
		const Right = Date, now = () => Right.now() + %d;
		window.Date = class extends Right {
			constructor(time = now()) { super(time); }
			static now = now;
		};
	}`, by.Milliseconds())
}

package page

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
)

// withheldClient is a script that keeps the client from the page until window.deliver is called.
const withheldClient = `{
	const plain = fetch, delivered = new Promise((resolve) => window.deliver = resolve);
	window.fetch = async (address, options) => (address.endsWith?.(".client") && await delivered, plain(address, options));
}`

// placeOf returns where a control is on the display, once the page has been drawn as it is now.
func (p *tab) placeOf(id string) string {
	p.t.Helper()
	p.run("window.drawn = false; requestAnimationFrame(() => requestAnimationFrame(() => window.drawn = true))")
	p.until("window.drawn")
	return evaluate[string](p, fmt.Sprintf("String(Object.values(document.getElementById(%q).getBoundingClientRect().toJSON()).map(Math.round))", id))
}

// keepsStill aims at a control, with the page scrolled to its end, and fails if something moves that.
func (p *tab) keepsStill(id, when string, happen func()) {
	p.t.Helper()
	p.placeOf(id)
	p.run("scrollTo(0, document.body.scrollHeight)")
	before := p.placeOf(id)
	happen()
	if after := p.placeOf(id); after != before {
		p.t.Errorf("#%s moves from %s to %s when %s", id, before, after, when)
	}
}

func (s *polling) keepStill(t *testing.T) {
	p := s.openFallible(t, s.newBrowser(t), withheldClient)
	p.run(`document.body.style.overflowAnchor = "none"`) // as in Safari, and at the top of any page
	p.keepsStill("from-file", "the client arrives", func() {
		p.run("deliver()")
		p.until(`about.textContent.includes("Fingerprint")`)
	})
	p.run(`referendumClient.vote = (code, shelf, report) => new Promise((resolve) => {
		window.report = (stage, binding) => report({stage, binding, count: 0, needed: 0, saved: 0, skew: 0});
		window.finish = () => resolve({questions: []});
	})`)
	p.signIn(s.Resident().Code())
	p.voteNo()
	p.at("wait")
	report := func(stage string, binding bool) func() {
		return func() {
			p.until(fmt.Sprintf(`(window.report?.(%q, %t), document.querySelector("[data-stage=%[1]s]"))`, stage, binding))
		}
	}
	report("queued", false)()
	p.says("That is enough for a batch")
	p.keepsStill("stop", "the status gets longer", report("blocked", false))
	p.keepsStill("leave", "Stop goes", report("lodging", true))
	p.click("#leave")
	p.says("Votes from this device that have no receipt: 1")
	p.keepsStill("from-file", "a hidden vote ends", func() { p.until(`(finish(), !pending.textContent)`) })
}

// A phone of 390 pixels at 200% has half as many in each direction.
func (s *polling) zoomIn(t *testing.T) {
	p := s.newBrowser(t).open(t, s.url)
	p.do(chromedp.EmulateViewport(195, 330))
	for language := range 4 {
		p.click(fmt.Sprintf("#languages button:nth-child(%d)", language+1))
		p.signIn("X")
		p.until("problem.textContent")
		if !evaluate[bool](p, "code.getBoundingClientRect().top >= 0 && problem.getBoundingClientRect().bottom <= innerHeight + 1") {
			t.Errorf("the code and its problem are not both in view: %s and %s", p.placeOf("code"), p.placeOf("problem"))
		}
		p.photograph(fmt.Sprint("zoomed-", language))
		if broken := evaluate[[]string](p, `{
			const heading = document.querySelector("h1").firstChild, range = new Range();
			[...heading.data.matchAll(/\p{L}+/gu)].filter((word) => {
				range.setStart(heading, word.index);
				range.setEnd(heading, word.index + word[0].length);
				return range.getClientRects().length > 1;
			}).map(String)
		}`); len(broken) > 0 {
			t.Errorf("the heading breaks inside %q", broken)
		}
	}
}

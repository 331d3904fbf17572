package page

import (
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/livetest"
	"referendum/record"
	"referendum/voter"
	"referendum/voter/native"
)

// checkOnASecondDevice has honest and false pages vote, and checks each vote in another browser. Every voter chooses no.
func (s *polling) checkOnASecondDevice(t *testing.T) {
	second := s.newBrowser(t)
	check := func(language, code, checkCode string) *tab {
		p := second.open(t, s.url)
		p.click("#language-" + language)
		p.click("#second")
		p.at("second")
		p.click("#code")
		p.press(code)
		p.click("#check-code")
		p.press(strings.ToLower(checkCode))
		p.click("#compare")
		return p
	}
	// vote returns the tab, and the check code on its screen. A false page has a script that changes the client's methods.
	vote := func(code, falsehood string) (*tab, string) {
		p := s.open(t, s.url)
		p.signIn(code)
		p.at("choose")
		p.run("const honest = {...referendumClient};" + falsehood)
		p.voteNo()
		p.at("done")
		p.says("Your choice: no")
		return p, evaluate[string](p, `document.querySelector(".check-code").textContent`)
	}

	ann := s.Resident().Code()
	p, annsCode := vote(ann, "")
	p.says(heldHeading)
	if fetched := evaluate[string](p, `performance.getEntriesByType("resource").map(({name}) => name).join()`); strings.Contains(fetched, "/check.js") {
		t.Errorf("a voter who does not check has fetched the screens for it: %s", fetched)
	}
	checker := check("en", ann, annsCode)
	checker.says("Your choice: no")
	checker.says("Held by your office")
	checker.hides("Warning", "Not voted")

	// The screen keeps the choice and the code while its voter looks, and the wallet does not.
	s.Bustle()
	p.says("Your vote is saved")
	p.says(annsCode)
	p.says("Your choice: no")
	p.photograph("check-code")
	p.awaitForgetting()
	p.reload()
	p.signIn(ann)
	p.says(annsCode)
	p.hides("Your choice")
	p.click("#leave")
	p.signIn(ann)
	p.says("Saved, with a receipt")
	p.says("erased your earlier choices")
	p.hides("Your choice", annsCode)

	// Each false page shows its voter just what an honest one would.
	const showNo = `referendumClient.vote = async (...args) => {
		const visit = await honest.vote(...args);
		visit.questions[0].result = {choice: 1, state: "saved", lodged: true};
		%s;
		return visit;
	};`
	const flip = `referendumClient.keep = (code, shelf, choices) => honest.keep(code, shelf, [[0, 0], ...choices.slice(1)]);`
	flipped, halved, swapped := s.Resident().Code(), s.Resident().Code(), s.Resident().Code()
	_, code := vote(flipped, flip+fmt.Sprintf(showNo, ""))
	checker = check("en", flipped, code)
	checker.says("Your choice: yes")
	checker.hides("Your choice: no")

	_, code = vote(halved, `referendumClient.keep = (code, shelf, choices) => honest.keep(code, shelf, choices.slice(1));`+fmt.Sprintf(showNo, ""))
	checker = check("en", halved, code)
	checker.says("Not voted. If your first device said")
	checker.hides("Your choice")

	_, code = vote(swapped, flip+fmt.Sprintf(showNo, fmt.Sprintf("visit.checkCodes = [%q]", annsCode)))
	checker = check("de", swapped, code)
	checker.click("#same-visit")
	checker.says("Achtung: Ein Stimmzettel passt nicht")
	checker.photograph("alarm")
	check("fr", ann, annsCode[1:]).says("Ce code de vérification est incorrect")

	s.CloseVote()
	client := remote.NewClient(s.Manifest, remote.ClientConfig{})
	defer client.Close()
	must.Get(client.WaitSeal(t.Context(), livetest.Home, rail))
	check("it", ann, annsCode).says("Sono queste le tue scelte?")
	checker = check("en", ann, annsCode)
	checker.says("Saved by your office")
	checker.click("#check")
	checker.says("Counted in the total")
	checker.says("Your choice: no")
	checker.until(`/quarry.*No answer.*Recorded apart/s.test(document.querySelectorAll("#screen section")[1].innerText)`)
	checker.hides("anybody")
}

// awaitForgetting waits until the wallet has forgotten the answers on the screen.
func (p *tab) awaitForgetting() {
	p.t.Helper()
	p.run(imported("booth.js") + `.then((module) => window.voter = () => module.booth)`)
	p.until("window.voter && voter().forgotten === voter().visit")
	p.run(`window.turnOver = false; navigator.locks.request(voter().visit.wallet, () => window.turnOver = true)`)
	p.until("window.turnOver")
}

// BenchmarkSecondDevice times a check of three lodged ballots on a device that is six times slower
// than this one, from the press to the verdicts. An alarm is the slowest, since it tries every ballot.
func BenchmarkSecondDevice(b *testing.B) {
	f := livetest.StartLodging(b, federation.DraftReferendum{ID: "rail"}, federation.DraftReferendum{ID: "park"}, federation.DraftReferendum{ID: "dam"})
	f.Bustle()
	site := httptest.NewTLSServer(must.Get(newSite(Config{Manifest: f.Manifest}, buildClient(b))))
	defer site.Close()
	who := f.Resident()
	config := must.Get(voter.NewConfig(f.Manifest, who))
	config.Choices, config.Lodge = voter.Choices{0: 1, 1: voter.NoAnswer, 2: 0}, true
	results := must.Get(voter.Vote(b.Context(), config, native.Transport{Manifest: f.Manifest}, new(voter.Memory), nil))
	times := medians{}
	for b.Loop() {
		for name, code := range map[string]record.CheckCode{"shown": voter.CheckCodes(f.Manifest, results)[0], "alarm": {}} {
			browser := startBrowser(b, f.Certificate)
			p := browser.open(b, site.URL)
			p.until("window.referendumClient")
			must.Get(chromedp.Call(p.ctx, emulation.SetCPUThrottlingRate, emulation.SetCPUThrottlingRateParams{Rate: 6}))
			p.run(fmt.Sprintf(`const began = performance.now();
				referendumClient.checkChoices(%q, %q).then(() => window.took = performance.now() - began)`, who.Code(), code.Text()))
			p.until("window.took")
			times.add(map[string]float64{name: evaluate[float64](p, "took")})
			browser.stop()
		}
	}
	times.report(b)
}

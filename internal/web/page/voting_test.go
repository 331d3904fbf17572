package page

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	cdpbrowser "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/voter"
)

// The subtests of TestBrowser in which a voter votes, looks at the result, and leaves.

func (s *polling) voteByKeyboard(t *testing.T, who federation.Credential, downloads string) {
	p := s.open(t, s.url)
	p.press(kb.Tab, strings.ToLower(who.Code()), "7", kb.Enter)
	p.says("That code is not right")
	p.until("code.scrollHeight <= code.clientHeight && code.scrollWidth <= code.clientWidth")
	p.photograph("mistyped")
	p.press(kb.Backspace, ". ", kb.Enter) // as a phone makes of two spaces
	p.at("choose")
	p.says(markup)
	p.says("It would run from Alderford")
	p.says("Last call")
	p.press(kb.Tab, kb.Enter)
	p.says("at least one question")
	p.press(kb.ArrowDown, kb.Tab, kb.Tab, " ", kb.Enter)
	p.at("review")
	p.says("Your choice: no")
	p.says("Your choice: " + markup)
	p.says("You cannot answer this question later")
	p.press(kb.Tab, kb.Enter)
	p.at("done")
	s.saved(p, "Your vote is saved")
	p.photograph("saved")
	p.says("No answer")
	p.hides("Answer the other questions", "without a batch")

	file := p.download("#download", downloads, "receipts-Test-Federation-*.txt")
	if _, err := voter.OpenReceipts(s.Manifest, file); !errors.Is(err, voter.ErrLocked) || !strings.HasPrefix(string(file), "These are one voter’s receipts") {
		t.Errorf("%v from the file\n%s", err, file)
	}
	config := must.Get(voter.NewConfig(s.Manifest, who))
	if receipts := must.Get(voter.OpenReceipts(s.Manifest, must.Get(config.UnlockReceipts(file)))); len(receipts) != 3 {
		t.Errorf("the file has %d receipts", len(receipts))
	}
	p.click("#check")
	p.says("has not sealed its count yet")
	p.keepsNothing()
}

func (p *tab) download(button, dir, pattern string) []byte {
	p.t.Helper()
	must.Get(chromedp.CallBrowser(p.ctx, cdpbrowser.SetDownloadBehavior, cdpbrowser.SetDownloadBehaviorParams{
		Behavior: cdpbrowser.SetDownloadBehaviorBehaviorAllow, DownloadPath: dir,
	}))
	p.click(button)
	var file []byte
	p.await("downloaded", func() bool {
		for _, name := range must.Get(filepath.Glob(filepath.Join(dir, pattern))) {
			file, _ = os.ReadFile(name)
		}
		return len(file) > 0
	})
	return file
}

// shareBrowser leaves a voter's result on the screen in each way, and comes as the next user.
func (s *polling) shareBrowser(t *testing.T, code string) {
	p := s.open(t, s.url)
	for name, leave := range map[string]func(){
		"another address, then Back": func() {
			p.run("window.cached = true")
			p.do(chromedp.Navigate(s.url + "/icon.svg"))
			p.run("history.back()")
			p.at("code")
			if !evaluate[bool](p, "window.cached === true") {
				t.Error("the page did not come from the back/forward cache")
			}
		},
		"the button": func() { p.click("#leave") },
		"Back":       func() { p.run("history.back()") },
		"idling": func() {
			p.run("const now = Date.now; Date.now = () => now() + 121000")
			p.says("nobody used it")
		},
	} {
		t.Log(name)
		p.signIn(code)
		p.says("Saved, with a receipt")
		p.hides("Your choice")
		leave()
		p.at("code")
		p.hides("Saved, with a receipt", code)
		p.run(`history.pushState("review", ""); history.pushState(null, ""); addEventListener("popstate", () => window.popped = true, {once: true}); window.popped = false; history.back()`)
		p.until("window.popped")
		p.at("code")
		p.hides("Saved, with a receipt", code)
	}
}

func (s *polling) fumble(t *testing.T) {
	code := s.Resident().Code()
	p := s.open(t, s.url)
	p.click("#code")
	p.press(code)
	p.click("#language-it")
	// Nor does the second half of a double tap on Continue tick an answer.
	p.run(`new MutationObserver(() => {
		const label = document.querySelector("label.option");
		window.tapped ??= label?.dispatchEvent(new MouseEvent("click", {detail: 1, bubbles: true, cancelable: true}));
	}).observe(document.body, {subtree: true, childList: true})`)
	p.click("#sign-in")
	p.says("ferrovia costiera")
	p.until(`window.tapped !== undefined && !document.querySelector(":checked")`)
	p.click(option(rail, 1))
	p.click("#language-de")
	p.says("Küstenbahn")
	p.click("#review")
	p.says("Ihre Auswahl: nein")
	p.click("#language-nl") // in which only the question is translated
	p.says("Your choice: nee")
	p.click("#language-en")
	p.says("Your choice: no")
	p.run("history.back()")
	p.at("choose")
	p.until(`document.querySelector('` + option(rail, 1) + `').checked`)
	for _, step := range []string{"back", "forward"} {
		p.run(`addEventListener("popstate", () => window.popped = true, {once: true}); window.popped = false; history.` + step + `()`)
		p.until("window.popped")
		p.at("code")
		p.hides(code)
	}
	p.signIn(code)
	p.at("choose")
	p.until(`!document.querySelector(":checked")`)
	p.click(option(rail, 1))

	// Wherever the layout puts Cast, the second half of a double tap does not press it.
	p.run(`review.click(); queueMicrotask(() => cast.dispatchEvent(new MouseEvent("click", {detail: 1})))`)
	p.until(`document.querySelector("body:not([data-settling]) #cast")`)
	p.at("review")
	p.do(chromedp.DoubleClick(chromedp.CSS("#cast")))
	s.saved(p, "Your vote is saved")
	p.hides("another tab")

	p.click("#language-it")
	p.close()
	p = s.open(t, s.url)
	p.says("Vota nel referendum")
	p.click("#language-en")
}

func (s *polling) goForwardWithNothing(t *testing.T) {
	p := s.open(t, s.url)
	p.signIn(s.Resident().Code())
	p.click(option(rail, 1))
	p.click("#review")
	p.click("#back")
	p.click(option(rail, -1))
	p.run(`addEventListener("popstate", () => window.popped = true); history.forward()`)
	p.until("window.popped")
	p.hides("Cast my ballots")
	p.says("at least one question")
	p.click(option(rail, 0))
	p.click("#review")
	p.says("Your choice: yes")
	p.click("#back")
	p.at("choose")
}

// dawdle leaves a voter at the review.
func (s *polling) dawdle(t *testing.T) *tab {
	p := s.otherDevice(t)
	p.until(`about.textContent.includes("Fingerprint")`)
	p.run(`const {signIn} = referendumClient;
		referendumClient.signIn = async (code) => window.visit = await signIn(code)`)
	p.signIn(s.Resident().Code())
	p.click(option(rail, 1))
	p.click("#review")
	p.at("review")
	return p
}

// learnOfClose lets the hours pass by which the test has moved the office's clock.
func (p *tab) learnOfClose() {
	p.run(`visit.skew = visit.questions[0].closes - Date.now()`)
	p.says("Voting has closed. You did not vote")
	p.hides("Cast my ballots")
}

func (s *polling) useAgain(t *testing.T, code string) {
	p := s.otherDevice(t)
	p.signIn(code)
	p.at("done")
	p.photograph("elsewhere")
	p.says("This code has already voted")
	p.says("That vote stands. If it was not yours, tell your office, Office M0")
	p.hides("Your choice")

	p.click("#leave")
	p.signIn(must.Get(federation.NewCredential("M0", strings.NewReader(strings.Repeat("x", 20)))).Code())
	p.says("not on the office’s roll")
}

func (s *polling) askAfterClose(t *testing.T, voted, tooLate string) {
	p := s.open(t, s.url)
	p.signIn(voted)
	p.says("Your vote is saved")
	p.click("#check")
	p.at("checked")
	p.until(`document.body.innerText.split("Counted in the total").length == 4`)
	p.says("unless you gave no answer")
	p.hides("Your choice")
	p.says(fmt.Sprintf("Counted apart as “No answer”: %d", s.noes))
	p.click("#leave")
	p.signIn(s.Resident().Code())
	p.says("Voting has closed. You did not vote")
	p.click("#leave")
	p.signIn(tooLate)
	p.says("Your vote did not get through, and is not counted")
	p.says("counts you among those whom it did not serve")
	p.keepsNothing()
	p.photograph("missed")

	p = s.otherDevice(t)
	p.signIn(voted)
	p.says("This code has already voted")
}

func (s *polling) checkFile(t *testing.T, code, downloads string) {
	p := s.open(t, s.url)
	p.click("#from-file")
	p.at("file")
	p.do(chromedp.SetUploadFiles(chromedp.CSS("#file"), []string{s.ManifestFile}))
	p.click("#check")
	p.says("does not hold valid receipts")
	p.do(chromedp.SetUploadFiles(chromedp.CSS("#file"), must.Get(filepath.Glob(downloads+"/*.txt"))))
	p.click("#check")
	p.says("That file is locked")
	p.signIn(s.Resident().Code())
	p.says("locked with another code")
	p.run(`code.value = ""`)
	p.signIn(code)
	p.says("Counted in the total")
	p.says("may be anybody’s")
	p.hides("Your choice")
}

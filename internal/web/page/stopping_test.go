package page

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"referendum/protocol"
)

// The subtests of TestBrowser in which a voter changes their mind, or loses the screen.

// cutAtAnswer is a script that lets nothing in after the first invitation, and nothing out after its
// answer, until window.cut is false. So a page that was late for its run does not learn that either.
var cutAtAnswer = fmt.Sprintf(`window.WebSocket = class extends WebSocket {
	constructor(url, offer) {
		super(url, window.cut ? "none" : offer);
		this.addEventListener("message", (event) => {
			if (this.invited && window.cut !== false) event.stopImmediatePropagation();
			this.invited ||= new Uint8Array(event.data)[0] == %d;
		});
	}
	send(frame) {
		super.send(frame);
		if (frame[0] == %d && (window.cut ??= true)) this.close();
	}
}`, protocol.KindInvitation, protocol.KindAnswer)

func (s *polling) stopTooLate(t *testing.T) {
	p := s.open(t, s.url)
	p.run(cutAtAnswer)
	p.signIn(s.Resident().Code())
	p.voteNo()
	p.until(`window.cut && document.querySelector("[data-stage=retrying]")`)
	p.says("it is too late to stop")
	p.until(`document.getElementById("stop").hidden`)
	p.photograph("binding")
	p.run(`document.getElementById("stop").click()`) // as when it is pressed just before it goes
	p.says("It was too late to stop")
	p.run("window.cut = false")
	s.saved(p, "Your vote is saved")
}

func (s *polling) stopElsewhere(t *testing.T) {
	code := s.Resident().Code()
	first := s.open(t, s.url)
	first.signIn(code)
	first.voteNo()
	first.until(`document.querySelector("[data-stage=queued]")`)
	second := s.open(t, s.url)
	second.run(unheard)
	second.signIn(code)
	second.until(`document.querySelector("[data-stage=queued]")`)
	second.click("#stop")
	second.says("Stopped. Nothing was cast.")
	first.says("This vote was stopped in another tab")
	first.says("You have not voted")
	first.keepsNothing()
}

// castTwice has two tabs at the review, with different choices.
func (s *polling) castTwice(t *testing.T) {
	code := s.Resident().Code()
	late := s.open(t, s.url)
	late.signIn(code)
	late.click(option(rail, 0))
	late.click("#review")
	early := s.open(t, s.url)
	early.run(unheard)
	early.signIn(code)
	early.voteNo()
	s.saved(early, "Your vote is saved")
	early.says("Your choice: no")
	early.awaitForgetting()
	early.close()
	late.click("#cast")
	late.says("The choices that count are those that were shown then")
	late.hides("Your choice:")
	late.photograph("overruled")
}

// loseTicks comes with an old letter's code in the address, and then idles and leaves before Cast.
func (s *polling) loseTicks(t *testing.T) {
	code := s.Resident().Code()
	p := s.open(t, s.url+"#code="+code)
	tick := func() {
		p.says("stays in this browser’s history")
		p.until(`!location.hash`)
		p.hides(code)
		p.signIn(code)
		p.click(option(rail, 1))
	}
	tick()
	p.run(shiftClock(100 * time.Second))
	p.says("You have not cast your ballots, and this screen will soon be cleared")
	p.photograph("idle")
	p.click(option(rail, 1))
	p.until(`!idle.textContent`)
	p.run(shiftClock(121 * time.Second))
	p.says("Nothing was cast")
	p.hides(code)

	p.run(`location.hash = "code=` + code + `"`)
	tick()
	if evaluate[bool](p, `dispatchEvent(new Event("beforeunload", {cancelable: true}))`) {
		t.Error("the browser would not ask before a reload")
	}
	p.run(`Event.prototype.preventDefault = () => {}`) // some browsers never ask
	p.do(chromedp.Reload())
	p.says("nothing was cast")
	p.hides(code)
}

func (p *tab) castAndHide(code string) {
	p.t.Helper()
	p.signIn(code)
	p.voteNo()
	p.until(`document.querySelector("[data-stage=queued]")`)
	p.click("#leave")
}

// in returns the tab for use in a subtest.
func (p *tab) in(t *testing.T) *tab { return &tab{t, p.ctx, p.close} }

// loseRun has a voter's connection end just before the answer, and stay down until window.cut is false.
func (s *polling) loseRun(t *testing.T, b *browser, code string) *tab {
	p := b.open(t, s.url)
	p.run(fmt.Sprintf(`window.WebSocket = class extends WebSocket {
		constructor(url, offer) { super(url, window.cut ? "none" : offer); }
		send(frame) {
			if (frame[0] == %d && (window.cut ??= true)) this.close();
			else super.send(frame);
		}
	}`, protocol.KindAnswer))
	defer s.KeepNeighbours()()
	p.signIn(code)
	p.voteNo()
	p.until(`window.cut && document.querySelector("[data-stage=retrying], [data-stage=blocked]")`)
	return p
}

func (s *polling) hurryAfterLostRun(t *testing.T) {
	p := s.loseRun(t, s.browser, s.Resident().Code())
	p.run("window.cut = false")
	// A busy machine may have made the voter late for that run, and the office then asks it to lodge.
	p.until(`document.querySelector("[data-name=done]") || window.hurry?.checkVisibility() && (hurry.click(), true)`)
	s.saved(p, "Your vote is saved")
}

func (p *tab) learnOfNoVote(code string) {
	p.signIn(code)
	p.at("done")
	p.hides("Too few")
	p.says("Your vote did not get through, and is not counted")
}

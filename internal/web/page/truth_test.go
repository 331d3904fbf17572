package page

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"referendum/internal/base/must"
	"referendum/internal/lab/livetest"
	"referendum/protocol"
	"referendum/record"
	"referendum/voter"
	"referendum/voter/native"
)

// The shards of TestBrowser that compare what the page says with what it keeps, and with what the office has.

const keepsChoices = "anybody with your letter can learn your choices from this browser"

// voteForCheckCode returns the check code of a vote.
func (p *tab) voteForCheckCode(code string) string {
	p.t.Helper()
	p.signIn(code)
	p.voteNo()
	p.at("done")
	return evaluate[string](p, `document.querySelector(".check-code").textContent`)
}

// checkVote is the check on a second device, which ends with Enter in the check code's field.
func (p *tab) checkVote(code, checkCode string) {
	p.t.Helper()
	p.visit(evaluate[string](p, "location.href"))
	p.click("#second")
	p.at("second")
	p.click("#code")
	p.press(code)
	p.click("#check-code")
	p.press(checkCode, kb.Enter)
}

func (s *polling) keepCheckCodes(t *testing.T) {
	t.Run("choices that stay are announced", func(t *testing.T) {
		p, code := s.otherDevice(t), s.Resident().Code()
		p.run(cutAfterLodging)
		p.signIn(code)
		p.voteNo()
		p.until("window.cut")
		p.says("If you leave this screen: Until you have entered your code again")
		p.reload()
		p.says("Vote 1 was handed in")
		p.says(keepsChoices)
		p.signIn(code)
		p.says("Your choice: no")
		p.awaitForgetting()
		p.click("#leave")
		p.hides(keepsChoices)
		p.signIn(code)
		p.at("done")
		p.hides("Your choice", "Your check code")
	})

	b, code := s.newBrowser(t), s.Resident().Code()
	p := b.open(t, s.url)
	checkCode := p.voteForCheckCode(code)
	t.Run("the check code is in view", func(t *testing.T) {
		if !evaluate[bool](p.in(t), `document.querySelector(".check-code").getBoundingClientRect().bottom < innerHeight`) {
			t.Error("it is below the fold")
		}
	})
	p.awaitForgetting()
	for _, loss := range []struct {
		name   string
		happen func(*tab)
	}{
		{"a reload", (*tab).reload},
		{"another tab", func(p *tab) {
			other := b.open(p.t, s.url)
			other.signIn("X")
			p.says("used in another tab")
			other.close()
		}},
		{"two idle minutes", func(p *tab) { p.run(shiftClock(121 * time.Second)) }},
	} {
		t.Run("it outlasts "+loss.name, func(t *testing.T) {
			p := p.in(t)
			loss.happen(p)
			p.says(keepsChoices)
			p.hides(checkCode)
			p.signIn(code)
			p.says(checkCode)
			p.hides("Your choice")
		})
	}
	t.Run("it outlasts the check of the count", func(t *testing.T) {
		p := p.in(t)
		p.click("#check")
		p.at("checked")
		p.says(checkCode)
		p.says("This browser cast this ballot")
		p.hides("anybody’s")
	})
	t.Run("a tab that was left for long loses it", func(t *testing.T) {
		p := p.in(t)
		p.run(shiftClock(-time.Hour)) // so it notes that it was left an hour ago
		p.reload()
		p.signIn(code)
		p.at("done")
		p.hides(checkCode)
	})
	t.Run("a withdrawal reaches a voter who stays", func(t *testing.T) {
		p := p.in(t)
		p.says(heldHeading)
		s.Withdraw()
		p.says("This vote has been withdrawn")
		p.hides("will be saved")
	})
}

func (s *polling) tellOfPaper(t *testing.T) {
	second := s.otherDevice(t)
	for _, cause := range []record.Cause{record.Paper, record.Other} {
		t.Run("a held ballot is cancelled as "+string(cause), func(t *testing.T) {
			p, who := s.open(t, s.url), s.Resident()
			p.voteForCheckCode(who.Code())
			p.click("#leave")
			s.Cancel(who, cause)
			p.signIn(who.Code())
			p.says("This code has been cancelled")
			p.hides("Your vote is not saved", "Cast your ballot")
		})
	}
	t.Run("after last call", func(t *testing.T) {
		p := s.open(t, s.url)
		p.until(`about.textContent.includes("Fingerprint")`)
		p.run(`const {signIn} = referendumClient;
			referendumClient.signIn = (code) => signIn(code).then((visit) => (visit.questions.forEach((q) => q.hours = "late"), visit))`)
		p.signIn(s.Resident().Code())
		p.says("Go to the questions")
		p.hides("too late")
	})
	p, held, absent := s.open(t, s.url), s.Resident(), s.Resident()
	checkCode := p.voteForCheckCode(held.Code())
	t.Run("a mistyped check code", func(t *testing.T) {
		p := second.in(t)
		p.do(chromedp.EmulateViewport(320, 400))
		p.checkVote(held.Code(), checkCode[1:])
		p.says("That check code is not right")
		if !evaluate[bool](p, `(top => top >= document.getElementById("check-code").getBoundingClientRect().bottom && top < innerHeight)(problem.getBoundingClientRect().top)`) {
			t.Error("the problem is not in view below the check code")
		}
	})

	s.CloseVote()
	const onPaper = "you can still vote on paper"
	t.Run("the floor is missed, and paper polls are open", func(t *testing.T) {
		p, second := p.in(t), second.in(t)
		p.says(onPaper)
		p.click("#check")
		p.at("checked")
		p.says("Not counted: too few people")
		p.says(onPaper)
		p.hides("check again after the close")
		second.checkVote(held.Code(), checkCode)
		second.says(onPaper)
		p.click("#leave")
		p.signIn(absent.Code())
		p.says(onPaper)
	})
	t.Run("a check after the close", func(t *testing.T) {
		p := second.in(t)
		p.checkVote(absent.Code(), checkCode)
		p.says("online voting has closed")
		p.hides("while you can")
	})
	t.Run("paper after the online close", func(t *testing.T) {
		p, second := p.in(t), second.in(t)
		s.HandOutPaper(held, rail)
		s.HandOutPaper(absent, rail)
		for _, code := range []string{held.Code(), absent.Code()} {
			p.click("#leave")
			p.signIn(code)
			p.says("This code has been cancelled")
			p.hides(onPaper)
		}
		second.checkVote(held.Code(), checkCode)
		second.says("Officials have cancelled this code")
		second.hides("Not voted", onPaper)
	})
}

func (s *polling) checkALaterQuestion(t *testing.T) {
	s.Lodge(s.Manifest.Mixing.Floor)
	p, second, ann, bob := s.open(t, s.url), s.otherDevice(t), s.Resident(), s.Resident()
	bobs := p.voteForCheckCode(bob.Code())
	p.click("#leave")
	p.voteForCheckCode(ann.Code())
	p.click("#leave")
	s.SetAhead(time.Hour + time.Minute)

	t.Run("paper for the later question alone", func(t *testing.T) {
		p := p.in(t)
		s.HandOutPaper(bob, odd)
		p.signIn(bob.Code())
		p.says("Your saved ballots count")
		p.hides("only that counts")
	})
	t.Run("the later check code alone", func(t *testing.T) {
		config := must.Get(voter.NewConfig(s.Manifest, ann))
		config.Choices, config.Lodge = voter.Choices{odd: 0}, true
		results := must.Get(voter.Vote(t.Context(), config, native.Transport{Manifest: s.Manifest}, new(voter.Memory), nil))
		p := second.in(t)
		p.checkVote(ann.Code(), voter.CheckCodes(s.Manifest, results)[0].Text())
		p.says("Your choice: <img")
		p.hides("Warning", "cheated")
		p.click("#other-visit")
		p.says("Are these your choices?")
		p.says("Not checked")
		p.hides("Warning", "cheated")
	})
	t.Run("a housemate's check code", func(t *testing.T) {
		p := second.in(t)
		p.checkVote(ann.Code(), bobs)
		p.says("Is this the right check code?")
		p.hides("Warning", "cheated", "Your choice")
	})
}

// meetALiar has the first replica that a page asks answer with the briefing of an unused code in an open vote.
func (s *polling) meetALiar(t *testing.T) {
	lie := protocol.Briefing{Manifest: s.Manifest.Hash, Clock: time.Now(), OnRoll: true, Open: s.Manifest.Offices[livetest.Home].Lanes()}
	p := s.otherDevice(t)
	enter := func(code, truth string) {
		t.Helper()
		p.visit(s.url)
		p.run(fmt.Sprintf(`window.WebSocket = class extends WebSocket {
			set onmessage(handle) {
				const lies = (window.liar ??= this.url) == this.url;
				super.onmessage = handle && ((event) => handle(lies ? {type: "message", data: Uint8Array.fromHex("%x").buffer} : event));
			}
		}`, lie.Frame()))
		p.signIn(code)
		p.says(truth)
	}
	used, cancelled, own := s.Resident(), s.Resident(), s.Resident().Code()
	s.Lodge(s.Manifest.Mixing.Floor)
	s.LodgeAs(used, 0, nil)
	s.Cancel(cancelled, record.Died)
	p.voteForCheckCode(own)
	enter(used.Code(), "This code has already voted")
	enter(cancelled.Code(), "This code has been cancelled")
	s.Withdraw()
	enter(s.Resident().Code(), "This vote has been withdrawn")
	enter(own, "This vote has been withdrawn")
}

// hearNothing is behind a proxy that passes requests and each WebSocket's handshake, and then no frame.
func (s *polling) hearNothing(t *testing.T) {
	p := s.open(t, s.url)
	p.run(`window.WebSocket = class extends WebSocket {
		constructor(url, offer) { super(url, window.passes ? offer : offer[0]); this.passes = window.passes; }
		send(frame) { if (this.passes) super.send(frame); }
		set onmessage(handle) { if (this.passes) super.onmessage = handle; }
	}`)
	p.signIn(s.Resident().Code())
	p.voteNo()
	p.says("try another network")
	p.run("window.passes = true")
	p.says(heldHeading)
}

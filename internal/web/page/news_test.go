package page

import (
	"fmt"
	"testing"
	"time"

	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/livetest"
	"referendum/record"
	"referendum/record/recordtest"
)

// The shards of TestBrowser in which what the browser has stored is not the whole truth.

func (s *polling) tellNews(t *testing.T) {
	s.step(t, "the page keeps still", s.keepStill)
	s.step(t, "a phone at 200%", s.zoomIn)
	s.step(t, "a review is cleared by another tab", s.loseReview)
	s.step(t, "withdrawn, on a full disk", func(t *testing.T) { s.learnOfWithdrawal(t, "window.full = true") })
	s.step(t, "withdrawn, while the wallet is taken", func(t *testing.T) {
		s.learnOfWithdrawal(t, "navigator.locks.request(wallet, () => new Promise(() => {})).catch(() => {})")
	})
	s.step(t, "withdrawn, with no final answer", func(t *testing.T) {
		p, code := s.holdAndWithdraw(t)
		p.run("referendumClient.collect = async () => false")
		p.signIn(code)
		p.at("done")
		p.hides(heldHeading, "need not come back")
	})
	s.step(t, "an outage is not shown to the page's server", s.hideOutage)
	hers, code := s.holdAndWithdraw(t)
	look := func(script string) func(*testing.T) {
		return func(t *testing.T) {
			p := hers.in(t)
			p.reload()
			p.run(script)
			p.signIn(code)
			p.at("done")
			if p.hides("was stopped", "did not get it"); !t.Failed() {
				p.says("Your ballot has been withdrawn")
			}
		}
	}
	t.Run("withdrawn", look(""))
	t.Run("withdrawn, and then out of reach", look(outOfReach))
	s.Lodge(s.Manifest.Mixing.Floor)
	s.step(t, "a second device after last call", s.finishOnSecondDevice)
	s.closeAndCount(t)
	t.Run("withdrawn, and then closed", look(""))
}

// holdAndWithdraw has officials cancel and reinstate a voter whose yes is held. The tab has her wallet's name in window.wallet.
func (s *polling) holdAndWithdraw(t *testing.T) (p *tab, code string) {
	p, who := s.openFallible(t, s.newBrowser(t)), s.Resident()
	p.until(`about.textContent.includes("Fingerprint")`)
	p.run(`const {signIn} = referendumClient;
		referendumClient.signIn = (code) => signIn(code).then((visit) => (window.wallet = visit.wallet, visit))`)
	p.signIn(who.Code())
	p.click(option(rail, 0))
	p.click("#review")
	p.click("#cast")
	p.says(heldHeading)
	p.click("#leave")

	client, key := remote.NewClient(s.Manifest, remote.ClientConfig{}), who.Key()
	defer client.Close()
	cancellation := must.Get(record.NewCancellation(s.Manifest, livetest.Home, record.Cancellation{Credential: key.Public(), Cause: record.Died}))
	cancellation = recordtest.Signed(s.Federation.Federation, cancellation)
	must.Do(client.Order(t.Context(), livetest.Home, cancellation))
	undoing := must.Get(record.NewReinstatement(s.Manifest, livetest.Home, record.Reinstatement{Credential: key.Public()}))
	must.Do(client.Order(t.Context(), livetest.Home, recordtest.Signed(s.Federation.Federation, undoing)))
	return p, who.Code()
}

// learnOfWithdrawal takes a script after which the office's answer cannot be stored.
func (s *polling) learnOfWithdrawal(t *testing.T, hindrance string) {
	p, code := s.holdAndWithdraw(t)
	p.run(hindrance)
	p.signIn(code)
	p.at("done")
	if p.hides(heldHeading, "need not come back"); t.Failed() {
		return
	}
	p.says("Your ballot has been withdrawn")
	p.click("#more")
	p.at("choose")
	p.run("window.full = false")
	p.voteNo()
	s.saved(p, heldHeading)
	p.says("Your choice: no")
}

func (s *polling) loseReview(t *testing.T) {
	first := s.open(t, s.url)
	first.signIn(s.Resident().Code())
	first.click(option(rail, 0))
	first.click("#review")
	first.at("review")
	second := s.open(t, s.url)
	second.signIn(s.Resident().Code())
	second.at("choose")
	first.says("used in another tab, so nothing was cast")
}

// finishOnSecondDevice has the office's word on the hours be that of a moment after last call.
func (s *polling) finishOnSecondDevice(t *testing.T) {
	p := s.otherDevice(t)
	p.until(`about.textContent.includes("Fingerprint")`)
	p.run(`const {signIn} = referendumClient;
		referendumClient.signIn = (code) => signIn(code).then((visit) => (visit.questions.forEach((q) => q.hours = "late"), visit))`)
	p.signIn(s.Resident().Code())
	p.says("Last call has passed")
	p.says("you can still finish here")
	p.click("#more")
	p.voteNo()
	s.saved(p, "Your vote is saved")
}

func villageInTwoRounds(t testing.TB, referenda ...federation.DraftReferendum) *livetest.Federation {
	referenda[odd].Opens = time.Now().Add(time.Hour).Truncate(time.Second)
	return village(t, referenda...)
}

func (s *polling) voteOnSome(t *testing.T) {
	t.Run("the others need a visit, and hide no receipt", func(t *testing.T) {
		p, code := s.otherDevice(t), s.Resident().Code()
		p.signIn(code)
		p.voteNo()
		p.says(heldHeading)
		p.hides("need not come back")
		p.until(`document.querySelector("#download")`)
		if !t.Failed() {
			p.says("needs another visit")
		}
		p.click("#leave")

		// Another of her ballots has left, and its office never answers.
		p.run(`const {signIn} = referendumClient;
			referendumClient.signIn = async (code) => ({...await signIn(code), unfinished: true, binding: true});
			referendumClient.vote = () => new Promise(() => {})`)
		p.signIn(code)
		p.at("wait")
		p.says("Download the confirmation")
		p.click("#check")
		p.says("Whether it counts is not known yet")
	})
	t.Run("late news of a held ballot ends no other vote", func(t *testing.T) {
		p := s.otherDevice(t)
		p.signIn(s.Resident().Code())
		p.voteNo()
		p.says(heldHeading)
		// The last question opens, and the office is slow with its news of the held ballot.
		p.run(`const {signIn, enquire} = referendumClient;
			referendumClient.enquire = (code) => enquire(code).then((visit) => (visit.questions.forEach((q) => q.held &&= Boolean(window.release)), visit));
			referendumClient.signIn = async (code) => {
				if (!window.release) await new Promise((resolve) => window.release = resolve);
				const visit = await signIn(code);
				visit.questions[2].hours = "open";
				setTimeout(() => window.answers++);
				return visit;
			}`)
		p.until("Boolean(window.release)")
		p.click("#again")
		p.click("#more")
		p.at("choose")
		p.run("window.answers = 0; release()")
		if p.until("answers == 2"); !evaluate[bool](p, `Boolean(document.querySelector("#review"))`) {
			t.Error("the voter is taken away from her other question")
		}
	})
	t.Run("a card outlasts the close", func(t *testing.T) {
		p := s.otherDevice(t)
		p.run(cutAfterLodging)
		p.signIn(s.Resident().Code())
		p.voteNo()
		p.until("window.cut")
		p.click("#leave")
		p.run("window.cut = false")
		p.says("is held until enough others have voted")
		// She has voted just before the close, which has now passed.
		leap := time.Until(s.Manifest.Referenda[rail].Closes) + time.Minute
		p.run(fmt.Sprintf(`for (const [name, note] of Object.entries(localStorage)) {
			if (name.startsWith("cast ")) localStorage[name] = JSON.stringify({...JSON.parse(note), ended: Date.now() + %d});
		}`, leap.Milliseconds()) + shiftClock(leap))
		p.onEachLoad(shiftClock(leap))
		p.reload()
		p.says("It does not count unless enough others voted")
		p.hides("is held until")
	})
}

package page

import (
	"testing"

	"referendum/record"
)

// The shards of TestBrowser in which a ballot will not count, or might not, and the page must say so in time.

// warnAndCancel has a village that is below its floor.
func (s *polling) warnAndCancel(t *testing.T) {
	onPaper, cancelled := s.Resident(), s.Resident()
	p := s.open(t, s.url)
	p.signIn(onPaper.Code())
	p.at("choose")
	p.says("Fewer than 20 people have voted online")
	p.click(option(rail, 1))
	p.click("#review")
	p.at("review")
	for _, c := range [][2]string{{"fr", "moins de 20 personnes"}, {"de", "weniger als 20 Personen"}, {"it", "meno di 20 persone"}, {"en", "Fewer than 20 people"}} {
		p.click("#language-" + c[0])
		p.says(c[1])
	}
	p.photograph("floor-warning")
	p.click("#cast")
	p.says(heldHeading)
	s.Cancel(onPaper, record.Paper)
	p.click("#check")
	p.says("Not counted: officials cancelled this code")
	p.hides("not known yet")

	s.Cancel(cancelled, record.Died)
	enterCancelledCodes := func() {
		for _, code := range []string{onPaper.Code(), cancelled.Code()} {
			p := s.otherDevice(t)
			p.run(noteScreens)
			p.signIn(code)
			p.says("This code has been cancelled")
			p.says("If you were given a new letter, use its code")
			p.hides("did not vote", "have not voted", "Go to the questions")
			if evaluate[bool](p, `"choose" in shown`) {
				t.Error("the questions were offered")
			}
			p.photograph("cancelled")
		}
	}
	enterCancelledCodes()

	s.Lodge(s.Manifest.Mixing.Floor)
	p = s.otherDevice(t)
	p.signIn(s.Resident().Code())
	p.at("choose")
	p.hides("Fewer than")
	p.click("#leave")
	s.closeAndCount(t)
	enterCancelledCodes()
}

// withdrawTheVote has officials do so when a voter has a saved ballot and two held ones, and another is about to cast.
func (s *polling) withdrawTheVote(t *testing.T) {
	for range s.Manifest.Mixing.Floor {
		s.LodgeAs(s.Resident(), 0, nil)
	}
	ann := s.Resident().Code()
	p := s.open(t, s.url)
	p.signIn(ann)
	p.voteNo()
	p.says("Saved, with a receipt")
	p.says("Held by your office")
	p.click("#leave")
	choosing := s.otherDevice(t)
	choosing.until(`about.textContent.includes("Fingerprint")`)
	choosing.run(`const {second} = referendumClient; referendumClient.second = () => second().finally(() => window.seconded = true)`)
	choosing.signIn(s.Resident().Code())
	choosing.at("choose")
	choosing.run(imported("booth.js") + `.then(({booth}) => window.seconded ||= !booth.visit.alone)`)
	choosing.until("window.seconded") // or else she would learn of the withdrawal before she casts
	s.Withdraw()

	learns := func(p *tab) {
		t.Helper()
		p.says("This vote has been withdrawn")
		p.says("you must vote again")
		p.hides("is saved", "Saved, with", "Held by", "stands", "cancelled this code", "did not vote", "Go to the questions", "Answer the other")
	}
	choosing.voteNo()
	learns(choosing)
	for _, code := range []string{ann, s.Resident().Code()} {
		elsewhere := s.otherDevice(t)
		elsewhere.signIn(code)
		learns(elsewhere)
	}
	p.reload()
	p.signIn(ann)
	learns(p)
	p.photograph("vote-withdrawn")
	p.click("#check")
	p.says("Officials withdrew the vote at Office M0")
	p.hides("not known yet", "has not sealed")
}

// withdrawASavedVote has a voter whose wallet leaves nothing to ask.
func (s *polling) withdrawASavedVote(t *testing.T) {
	s.Lodge(s.Manifest.Mixing.Floor)
	p, ann := s.open(t, s.url), s.Resident().Code()
	p.signIn(ann)
	p.voteNo()
	p.says("Your vote is saved")
	p.click("#leave")
	s.Withdraw()
	p.signIn(ann)
	p.says("This vote has been withdrawn")
	p.hides("is saved", "Saved, with")
}

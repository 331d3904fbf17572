package page

import (
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/voter"
	"referendum/voter/native"
)

// gathering waits until the office, at which nobody is voting, names its next batch.
func (s *polling) gathering(p *tab) (at time.Time) {
	config := must.Get(voter.NewConfig(s.Manifest, s.Resident()))
	p.await("given a time", func() bool {
		enquiry, _ := voter.Enquire(p.ctx, config, native.Transport{Manifest: s.Manifest})
		at = enquiry.Gathering
		return !at.IsZero()
	})
	return at
}

// comeToGathering casts two votes in a quiet office, closes the page, and opens it again.
func (s *polling) comeToGathering(t *testing.T) {
	own, guest := s.Resident(), s.Resident()
	p := s.open(t, s.url)
	at := s.gathering(p)
	p.castForGathering(own)
	p.photograph("gathering")
	if file := string(p.download("#remind", t.TempDir(), "vote.ics")); !strings.Contains(file, at.UTC().Format("DTSTART:20060102T150405Z")) {
		t.Errorf("the reminder is not for %v:\n%s", at, file)
	}
	p.click("#leave")
	p.castForGathering(guest)
	p.click("#forget")
	p.says("enter your code")
	p.close()

	p = s.newTab(t)
	p.onEachLoad(`navigator.wakeLock.request = async () => (window.awake = true, {release: async () => window.awake = false})`)
	p.visit(s.url)
	p.says("Have this page open at that time")
	p.photograph("reopened")
	p.hides("Your choice", own.Code())
	p.says("Votes from this device that have no receipt: 2")
	p.says("Vote 2 is waiting for its code")
	p.until("code.getBoundingClientRect().bottom < innerHeight")
	p.setClock(at.Add(-time.Hour))
	p.until("!window.awake")
	p.setClock(at.Add(-time.Minute))
	p.until("window.awake")

	defer s.KeepNeighbours()()
	s.saved(p, "Vote 1 is saved")
	p.until("!window.awake")
	p.says("Votes from this device that have no receipt: 1")
	p.says("Vote 2 is waiting for its code")
	p.photograph("one-of-two")
	p.signIn(guest.Code())
	s.saved(p, "Your vote is saved")
	p.keepsNothing()
}

func (p *tab) castForGathering(who federation.Credential) {
	p.t.Helper()
	p.signIn(who.Code())
	p.says("they vote together at set times")
	p.click(option(rail, 1))
	p.click("#review")
	p.says("Nothing is saved unless this page is open then")
	p.photograph("gathering-review")
	p.click("#cast")
	p.says("Your vote is not saved yet")
	p.until(`document.querySelector("[data-stage=queued]")?.innerText == "Have this page open at that time."`)
}

// setClock stops the page's clock at a time, as if the phone had slept until then.
func (p *tab) setClock(to time.Time) {
	p.run(`Date.now = () => Date.parse("` + to.Format(time.RFC3339) + `"); document.dispatchEvent(new Event("visibilitychange"))`)
}

package page

import (
	"fmt"
	"net/url"
	"slices"
	"testing"
	"time"

	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/livetest"
	"referendum/protocol"
	"referendum/record"
	"referendum/record/recordtest"
)

// The shards of TestBrowser in which a voter has no company, and lodges.

const heldHeading = "Your office holds your vote"

// voteAlone has a village's first voter and the one who completes its floor each cast with nobody
// else online, and never return. Then the leader and a holder die.
func (s *polling) voteAlone(t *testing.T) {
	s.castOnce(t, heldHeading)
	s.Lodge(s.Manifest.Mixing.Floor - 2)
	s.castOnce(t, "Your vote is saved")

	client := remote.NewClient(s.Manifest, remote.ClientConfig{})
	defer client.Close()
	leader := must.Get(client.Status(t.Context(), federation.ReplicaID{Office: livetest.Home})).Leader
	s.Kill(federation.ReplicaID{Office: livetest.Home, Replica: leader})
	holders := slices.DeleteFunc(s.Manifest.Holders(livetest.Home), func(office int) bool { return office == s.Manifest.Top })
	for replica := range s.Manifest.Offices[holders[0]].Replicas {
		s.Kill(federation.ReplicaID{Office: holders[0], Replica: replica})
	}
	s.closeAndCount(t)
}

// castOnce votes in a browser that is then ended for good. Its voter must never have been made to wait.
func (s *polling) castOnce(t *testing.T, answer string) {
	b := s.newBrowser(t)
	defer b.stop()
	p := s.openFallible(t, b, noteScreens+`addEventListener("click", () => window.pressed = performance.now(), true);
		new MutationObserver(() => window.waited ||= document.querySelector("[data-stage=queued]")).observe(document, {subtree: true, attributes: true})`)
	p.signIn(s.Resident().Code())
	p.voteNo()
	s.saved(p, answer)
	t.Logf("%q came %.0f ms after Cast", answer, evaluate[float64](p, "shown.done - pressed"))
	if evaluate[bool](p, "Boolean(window.waited)") {
		t.Error("the voter was put in line")
	}
}

func (s *polling) reachFloor(t *testing.T) {
	ann, bob, eve := s.Resident().Code(), s.Resident().Code(), s.Resident()
	s.step(t, "a household", func(t *testing.T) { s.lodgeTogether(t, ann, bob) })
	s.step(t, "paper in place of a held vote", func(t *testing.T) { s.takePaper(t, eve) })
	s.step(t, "held, on another device", func(t *testing.T) {
		p := s.otherDevice(t)
		p.signIn(ann)
		p.says("Your office already holds a vote of this code")
		p.hides("Your choice", "Go to the questions")
		p.photograph("held-elsewhere")
	})
	s.step(t, "Stop comes too late", s.stopAfterLodging)
	s.step(t, "the floor is reached while a voter looks", func(t *testing.T) {
		p := s.open(t, s.url)
		p.signIn(s.Resident().Code())
		p.voteNo()
		s.saved(p, heldHeading)
		s.Lodge(s.Manifest.Mixing.Floor - int(s.noes))
		p.says("Your vote is saved")
		p.photograph("lodged")
	})
	s.step(t, "a later visit", func(t *testing.T) {
		p := s.openFallible(t, s.browser)
		p.run(outOfReach)
		p.signIn(bob)
		p.says(heldHeading)
		p.says("Your choice: no")
		p.awaitForgetting()
		p.reload()
		p.signIn(bob)
		p.at("done")
		p.hides(heldHeading)
		p.says("Saved, with a receipt")
		p.hides("Your choice")
	})

	s.closeAndCount(t)
	t.Run("the count", func(t *testing.T) {
		if hers, his := s.checkCount(t, ann), s.checkCount(t, bob); len(hers) == 0 || !slices.Equal(hers, his) {
			t.Errorf("two voters of one batch asked for different things:\n%v\n%v", hers, his)
		}
		p := s.open(t, s.url)
		p.signIn(eve.Code())
		p.click("#check")
		p.says("Not counted: officials cancelled this code")
	})
}

// checkCount follows a lodged vote to the total, and returns all that the page asked the offices for.
func (s *polling) checkCount(t *testing.T, code string) (asked []string) {
	p := s.open(t, s.url)
	p.signIn(code)
	p.says("Your vote is saved")
	p.run(`const plain = fetch;
		window.asked = [];
		window.fetch = (address, options) => (asked.push(address), plain(address, options))`)
	p.click("#check")
	p.says("Counted in the total of Office M0")
	p.says("unless you gave no answer")
	p.photograph("lodged-counted")
	for _, address := range evaluate[[]string](p, "asked") {
		asked = append(asked, must.Get(url.Parse(address)).RequestURI())
	}
	slices.Sort(asked)
	return slices.Compact(asked)
}

// lodgeTogether has two vote on one phone. The page is reloaded just as the second's lodgements leave.
func (s *polling) lodgeTogether(t *testing.T, ann, bob string) {
	p := s.open(t, s.url)
	p.signIn(ann)
	p.voteNo()
	s.saved(p, heldHeading)
	p.at("done")
	for _, words := range []string{"You may leave now", "as soon as 20 people", "a paper ballot", "together they could", "Your choice: no"} {
		p.says(words)
	}
	p.hides("Saved, with a receipt")
	p.photograph("held")
	p.click("#language-it")
	p.says("una scheda di carta")
	p.photograph("held-it")
	p.click("#language-en")
	p.click("#check")
	p.says("Whether it counts is not known yet")
	p.click("#leave")

	p.run(cutAfterLodging)
	p.signIn(bob)
	p.voteNo()
	p.until("window.cut")
	p.reload()
	s.saved(p, "Vote 1 was handed in, and is held until enough others have voted")
	p.hides("Your choice", bob, "no receipt")
	p.photograph("held-card")
	p.keepsNothing()
}

// cutAfterLodging is a script that lets nothing in or out once lodgements have left, until window.cut is false.
var cutAfterLodging = fmt.Sprintf(`window.WebSocket = class extends WebSocket {
	constructor(url, offer) { super(url, window.cut ? "none" : offer); }
	send(frame) {
		super.send(frame);
		if (frame[0] == %d && (window.cut ??= true)) this.close();
	}
}`, protocol.KindLodgements)

func (s *polling) stopAfterLodging(t *testing.T) {
	p, code := s.open(t, s.url), s.Resident().Code()
	p.run(cutAfterLodging)
	p.signIn(code)
	p.voteNo()
	p.until("window.cut")
	p.says("it is too late to stop")
	p.close()

	p = s.open(t, s.url)
	p.run(cutAfterLodging + "; window.cut = true")
	p.signIn(code)
	p.says("it is too late to stop")
	p.run(`document.getElementById("stop").click()`)
	p.says("It was too late to stop")
	p.run("window.cut = false")
	s.saved(p, heldHeading)
}

func (s *polling) takePaper(t *testing.T, who federation.Credential) {
	p := s.open(t, s.url)
	p.signIn(who.Code())
	p.voteNo()
	p.says(heldHeading)
	p.click("#leave")

	client, key := remote.NewClient(s.Manifest, remote.ClientConfig{}), who.Key()
	defer client.Close()
	order := must.Get(record.NewCancellation(s.Manifest, livetest.Home, record.Cancellation{Credential: key.Public(), Cause: record.Paper}))
	order = recordtest.Signed(s.Federation.Federation, order)
	order.Dispatch.Open = s.Manifest.Offices[livetest.Home].Lanes()
	must.Do(client.Order(t.Context(), livetest.Home, order))
	p.signIn(who.Code())
	p.says("If you took a paper ballot, only that counts")
	p.hides(heldHeading, "Not every ballot", "Your choice", "Cast your ballot")
	p.photograph("paper")
}

func (s *polling) missFloor(t *testing.T) {
	code := s.Resident().Code()
	p := s.open(t, s.url)
	p.signIn(code)
	p.voteNo()
	p.says(heldHeading)
	p.click("#leave")
	hidden, hiddenTab := s.Resident().Code(), s.otherDevice(t)
	hiddenTab.run(cutAfterLodging)
	hiddenTab.signIn(hidden)
	hiddenTab.voteNo()
	hiddenTab.until(`window.cut && document.querySelector("[data-stage=retrying], [data-stage=blocked]")`)
	hiddenTab.click("#leave")
	s.Lodge(s.Manifest.Mixing.Floor - 3)
	offline, offlineTab := s.Resident().Code(), s.otherDevice(t)
	offlineTab.run(outOfReach)
	offlineTab.signIn(offline)
	offlineTab.voteNo()
	offlineTab.until(`document.querySelector("[data-stage=retrying], [data-stage=blocked]")`)

	s.closeAndCount(t)
	t.Run("kept out", func(t *testing.T) { s.leaveNotice(offlineTab.in(t), offline) })
	t.Run("behind a cleared screen", func(t *testing.T) {
		p := hiddenTab.in(t)
		p.run("window.cut = false")
		p.says("Vote 1 was not saved")
		p.reload()
		p.learnOfFloor(hidden)
	})
	t.Run("on another device", func(t *testing.T) { s.otherDevice(t).learnOfFloor(code) })
	t.Run("on a later visit", func(t *testing.T) {
		p := s.open(t, s.url)
		p.learnOfFloor(code)
		p.photograph("below-floor")
		p.click("#check")
		p.says("Not counted: too few people voted online at Office M0")
	})
}

func villageWithPaperPolls(t testing.TB, referenda ...federation.DraftReferendum) *livetest.Federation {
	referenda[rail].PaperCloses = time.Now().Add(72 * time.Hour).Truncate(time.Second)
	return village(t, referenda...)
}

func (s *polling) missFloorBeforePaperCloses(t *testing.T) {
	p, code := s.open(t, s.url), s.Resident().Code()
	p.signIn(code)
	p.voteNo()
	p.says(heldHeading)
	s.CloseVote()
	p.says("Too few people voted online")
	p.says("you can still vote on paper")
}

func (p *tab) learnOfFloor(code string) {
	p.t.Helper()
	p.signIn(code)
	p.says("Your vote is not saved")
	p.says("Too few people voted online")
	p.hides("paper ballot")
}

// leaveNotice takes a voter who has cast in time and reached no door. Her device's clock leaps as the office's has.
func (s *polling) leaveNotice(p *tab, code string) {
	q := &s.Manifest.Referenda[0]
	p.onEachLoad(fmt.Sprintf(`window.Date = class extends Date {
		constructor(...given) { super(...(given.length ? given : [Date.now() + %d])); }
	}`, q.Closes.Sub(q.Opens).Milliseconds()))
	p.reload()
	p.says("Vote 1 was not saved")
	p.signIn(code)
	p.says("Your vote did not get through, and is not counted")
	p.says("have recorded your notice")
	p.hides("Your choice", "Try again")
	p.photograph("kept-out")
}

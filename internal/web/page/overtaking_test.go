package page

import (
	"fmt"
	"testing"
	"time"

	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/lab/livetest"
	"referendum/protocol"
)

// The shard of TestBrowser in which something newer overtakes what the page was doing, or had stored.

func villageWithAnotherDay(t testing.TB, referenda ...federation.DraftReferendum) *livetest.Federation {
	referenda[odd].Closes = time.Now().Add(72 * time.Hour).Truncate(time.Second)
	return villageInTwoRounds(t, referenda...)
}

const unanswered = `document.querySelector("[data-stage=retrying], [data-stage=blocked]")`

func (s *polling) overtake(t *testing.T) {
	t.Run("a slow sign-in halts no vote", s.signInTwice)
	t.Run("a slow check replaces no screen", s.checkSlowly)
	t.Run("a new choice that has not left is not held", s.recastUnheard)
	t.Run("nothing is held at an office that runs another vote", s.meetAnotherVote)
	t.Run("a later vote hides no notice", s.voteAfterNotice)
}

// delay is a script that keeps back the next answer of one of the client's methods.
func delay(method string) string {
	return fmt.Sprintf(`const plain = referendumClient.%[1]s;
		referendumClient.%[1]s = async (...given) => {
			referendumClient.%[1]s = plain;
			const answer = await plain(...given);
			await new Promise((resolve) => window.release = resolve);
			setTimeout(() => window.released = true);
			return answer;
		}`, method)
}

// staysAt gives the page the answer that was kept back.
func (p *tab) staysAt(screen string) {
	p.t.Helper()
	p.run("release()")
	p.until("window.released")
	if now := evaluate[string](p, `document.getElementById("screen").dataset.name`); now != screen {
		p.t.Fatalf("a late answer has led from %q to %q", screen, now)
	}
}

func (s *polling) signInTwice(t *testing.T) {
	p, code := s.holdAndWithdraw(t)
	p.signIn(code)
	p.says("Your ballot has been withdrawn")
	p.run(delay("signIn"))
	p.click("#again")
	p.until("window.release")
	p.run("window.Plain = WebSocket;" + outOfReach)
	p.click("#more")
	p.voteNo()
	p.until(unanswered)
	p.staysAt("wait")
	p.run("window.WebSocket = Plain")
	p.says(heldHeading)
	p.says("Your choice: no")
}

func (s *polling) checkSlowly(t *testing.T) {
	p, code := s.holdAndWithdraw(t)
	p.signIn(code)
	p.at("done")
	p.run(delay("verify"))
	p.click("#check")
	p.until("window.release")
	p.click("#more")
	p.at("choose")
	p.staysAt("choose")
}

// recastUnheard has a full disk keep the news of a withdrawal from the wallet.
func (s *polling) recastUnheard(t *testing.T) {
	p, code := s.holdAndWithdraw(t)
	p.run("window.full = true")
	p.signIn(code)
	p.click("#more")
	p.at("choose")
	p.run("window.full = false; referendumClient.vote = () => new Promise(() => {})")
	p.voteNo()
	p.at("wait")
	p.onEachLoad("window.Plain = WebSocket;" + outOfReach)
	p.reload()
	p.signIn(code)
	p.until(`document.querySelector("[data-name=wait], [data-name=done]")`)
	if p.hides(heldHeading); t.Failed() {
		return
	}
	p.run("window.WebSocket = Plain")
	p.says(heldHeading)
	p.says("Your choice: no")
}

func (s *polling) meetAnotherVote(t *testing.T) {
	p, code := s.otherDevice(t), s.Resident().Code()
	p.signIn(code)
	p.voteNo()
	p.says(heldHeading)
	p.click("#leave")
	p.run(fmt.Sprintf(`const {get} = Object.getOwnPropertyDescriptor(MessageEvent.prototype, "data");
		Object.defineProperty(MessageEvent.prototype, "data", {get() {
			const data = get.call(this);
			if (data instanceof ArrayBuffer && new Uint8Array(data)[0] == %d) new Uint8Array(data).fill(0, 1, 33); // the manifest's hash
			return data;
		}})`, protocol.KindBriefing))
	p.signIn(code)
	p.at("done")
	if p.hides(heldHeading, "Held by your office", "need not come back", "needs another visit"); !t.Failed() {
		p.says("vote again with your new letter")
	}
}

func (s *polling) voteAfterNotice(t *testing.T) {
	p, code := s.otherDevice(t), s.Resident().Code()
	p.run(outOfReach)
	p.signIn(code)
	p.voteNo()
	p.until(unanswered)
	s.CloseVote()
	client := remote.NewClient(s.Manifest, remote.ClientConfig{})
	defer client.Close()
	for _, referendum := range []int{rail, park} {
		if _, err := client.WaitSeal(p.ctx, livetest.Home, referendum); err != nil {
			t.Fatal(err)
		}
	}
	s.leaveNotice(p, code)
	p.click("#more")
	p.click(option(odd, 0))
	p.click("#review")
	p.click("#cast")
	p.says("Held by your office")
	p.click("#leave")
	p.signIn(code)
	p.at("done")
	if p.hides("You did not vote"); !t.Failed() {
		p.says("have recorded your notice")
	}
}

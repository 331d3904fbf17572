package page

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"referendum/internal/lab/long"
	"referendum/protocol"
)

// steps is how many writes and frames take a vote from Cast to its end.
const steps = 10

// hasBallots is an expression for whether a frame carries ballots.
var hasBallots = fmt.Sprintf("[%d, %d].includes(frame[0])", protocol.KindAnswer, protocol.KindLodgements)

// A stumble is what happens at one of them.
type stumble struct {
	step int
	kind string // the tab dies "before" it or "after" it, or from then on the disk is "full"
	stop bool   // a third tab then presses Stop, if it is offered
}

func stumbles() (all []stumble) {
	random := rand.New(rand.NewPCG(1, 0))
	for step := range steps {
		for _, kind := range []string{"before", "after", "full"} {
			all = append(all, stumble{1 + step, kind, random.IntN(2) == 0})
		}
	}
	return all
}

func (s stumble) script() string {
	return fmt.Sprintf(`{
		let left = %d;
		const kind = %q, {transaction} = IDBDatabase.prototype, {send} = WebSocket.prototype;
		const passes = () => {
			const dead = window.dead;
			if (--left == 0) window[kind == "full" ? "full" : "dead"] = true;
			return !window.dead || (!dead && kind == "after");
		};
		window.writing = 0;
		IDBDatabase.prototype.transaction = function (table, mode, options) {
			if (mode == "readwrite" && !passes()) return {objectStore: () => ({get: () => ({}), put: () => ({})})};
			const started = transaction.call(this, table, mode, options);
			window.writing++;
			for (const end of ["complete", "abort"]) started.addEventListener(end, () => window.writing--);
			return started;
		};
		WebSocket.prototype.send = function (frame) {
			if (!passes()) return;
			window.answered ||= %s;
			send.call(this, frame);
		};
	}`, s.step, s.kind, hasBallots)
}

// TestAStumbleAtEachStep has a voter cast "yes" in a tab that stumbles, and then "no" in another.
func TestAStumbleAtEachStep(t *testing.T) {
	long.Only(t)
	var shards []shard
	for some := range slices.Chunk(stumbles(), 10) {
		each := func(s *polling, t *testing.T) {
			for _, stumble := range some {
				t.Run(fmt.Sprintf("%+v", stumble), func(t *testing.T) { s.stumble(t, stumble) })
			}
		}
		shards = append(shards,
			shard{fmt.Sprint("a run from step ", some[0].step), town, func(s *polling, t *testing.T) {
				defer s.KeepNeighbours()()
				each(s, t)
			}},
			shard{fmt.Sprint("a lodgement from step ", some[0].step), village, func(s *polling, t *testing.T) {
				s.Lodge(s.Manifest.Mixing.Floor)
				each(s, t)
			}})
	}
	runShards(t, shards)
}

func (s *polling) stumble(t *testing.T, at stumble) {
	const screenIs = `/^(%s)$/.test(document.getElementById("screen").dataset.name)`
	code, first, second := s.Resident().Code(), s.openFallible(t, s.browser, unheard), s.openFallible(t, s.browser, unheard)
	for choice, p := range []*tab{first, second} {
		p.signIn(code)
		p.click(option(rail, choice))
		p.click("#review")
		p.at("review")
	}
	first.run(at.script())
	first.click("#cast")
	first.until(`window.dead && !window.writing || document.getElementById("again") || ` + fmt.Sprintf(screenIs, "done"))
	first.run("hide(true)")
	dead, answered := evaluate[bool](first, "Boolean(window.dead)"), evaluate[bool](first, "Boolean(window.answered)")
	if dead {
		first.close()
	}

	withdrawn := false
	if at.stop {
		third := s.openFallible(t, s.browser, unheard, fmt.Sprintf(`const {send} = WebSocket.prototype;
			WebSocket.prototype.send = function (frame) { %s ? this.close() : send.call(this, frame); }`, hasBallots))
		third.signIn(code)
		third.until(fmt.Sprintf(screenIs, "choose|wait|done"))
		third.run(`document.getElementById("stop")?.click()`)
		third.until(`!document.querySelector("#stop[aria-busy]")`)
		withdrawn = strings.Contains(third.text(), "Nothing was cast")
		third.close()
	}

	second.click("#cast")
	second.until(fmt.Sprintf(screenIs, "wait|done"))
	if !dead {
		first.run("window.full = false; hide(false)")
	}
	second.says("Your vote is saved")
	overruled := strings.Contains(second.text(), "not the ones that you cast in this tab")
	last := strings.Contains(second.text(), "Your choice: no")
	if strings.Contains(second.text(), "those that were shown then") { // the first tab has shown them, and the wallet has forgotten them
		last = !dead && strings.Contains(first.text(), "Your choice: no")
		overruled = !last
	}
	second.reload()
	second.signIn(code)
	second.says("Download receipts")
	if last == overruled || !last && (withdrawn || !answered) {
		t.Errorf("an answer had left: %t, Stop said that nothing was cast: %t, and the voter was told that the first choice counts: %t\n%s",
			answered, withdrawn, overruled, second.text())
	}
}

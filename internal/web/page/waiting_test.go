package page

import (
	"fmt"
	"testing"

	"referendum/protocol"
)

// The subtests of TestBrowser in which something comes between Cast and the receipts.

// An interruption is the moment at which a page ends.
type interruption struct {
	kind   protocol.Kind
	sent   bool // just after that frame, or just before
	closed bool // the tab is closed, and not only reloaded
}

var interruptions = []interruption{
	{protocol.KindJoin, false, false}, {protocol.KindJoin, true, true},
	{protocol.KindAnswer, false, false}, {protocol.KindAnswer, true, false}, {protocol.KindAnswer, true, true},
}

func (i interruption) String() string {
	return fmt.Sprintf("interrupted at kind %d sent %t closed %t", i.kind, i.sent, i.closed)
}

func (s *polling) interrupt(t *testing.T, i interruption) {
	code := s.Resident().Code()
	p := s.open(t, s.url)
	// The page stops dead at that moment, however long reloading it takes.
	p.run(fmt.Sprintf(`
		const passes = (kind) => {
			const stopped = window.stopped;
			if (kind == %[1]d) window.stopped = true;
			if (kind == %[1]d) IDBDatabase.prototype.transaction = () => ({objectStore: () => ({get: () => ({})})});
			return !stopped && (kind != %[1]d || %[2]t);
		};
		window.WebSocket = class extends WebSocket {
			constructor(url, offer) {
				super(url, window.stopped ? "none" : offer);
				this.addEventListener("message", (event) => window.stopped && event.stopImmediatePropagation());
			}
			send(frame) { if (passes(frame[0])) super.send(frame); }
		}`, i.kind, i.sent))
	p.signIn(code)
	p.voteNo()
	p.until("window.stopped")
	p.says("Your vote is not saved yet")
	if i.closed {
		p.close()
		p = s.open(t, s.url)
		p.says("Vote 1 is waiting for its code")
		p.says("It may be saved")
	} else {
		p.reload()
		p.says("Vote 1 is saved")
		p.hides("Your choice", code)
		p.keepsNothing()
	}
	p.signIn(code)
	s.saved(p, "Your vote is saved")
	p.says("Your choice: no")
}

// outOfReach is a script after which no office takes the page's connections.
const outOfReach = `window.WebSocket = class extends WebSocket { constructor(url) { super(url, "none"); } }`

// closeDatabase does what iOS does to a page in the background, and fills the disk just as the receipts come.
func (s *polling) closeDatabase(t *testing.T) {
	p := s.newTab(t)
	p.onEachLoad(`{
		const {transaction} = IDBDatabase.prototype;
		IDBDatabase.prototype.transaction = function (...args) {
			if (window.full) throw new DOMException("full", "QuotaExceededError");
			const started = transaction.apply(this, args);
			this.close();
			return started;
		};
		navigator.storage.persist = async () => window.askedToPersist = true;
	}`)
	p.visit(s.url)
	p.until(`about.textContent.includes("Fingerprint")`)
	p.run(`const {vote} = referendumClient;
		referendumClient.vote = (code, shelf, report, ...rest) => vote(code, shelf, (progress) => {
			if (progress.stage == "issued") window.full ??= true;
			report(progress);
		}, ...rest)`)
	code := s.Resident().Code()
	p.signIn(code)
	p.voteNo()
	s.saved(p, "Your vote is saved")
	p.says("does not keep your receipts")
	p.until("window.askedToPersist")

	// From here on the screen has the only receipts within reach.
	p.run(outOfReach)
	p.click("#again")
	p.says("could not store data for this page")
	p.says("Download receipts")
	p.run("window.full = false")
	p.click("#again")
	p.until(`!document.querySelector("#again")`)
	p.says("Your vote is saved")
	p.says("Your choice: no")
	p.says("No answer")
	p.keepsNothing()
	p.onEachLoad(outOfReach)
	p.reload()
	p.signIn(code)
	p.says("Saved, with a receipt")
	p.hides("Your choice")
}

// waitForCompany has two voters of one household wait on one device, and a third give up.
func (s *polling) waitForCompany(t *testing.T) {
	ann, bob, eve := s.Resident().Code(), s.Resident().Code(), s.Resident().Code()
	p := s.open(t, s.url)
	p.signIn(eve)
	p.voteNo()
	p.until(`document.querySelector("[data-stage=queued]")`)
	p.click("#stop")
	p.at("choose")
	p.says("Stopped. Nothing was cast.")
	p.photograph("stopped")
	p.click("#leave")

	p.signIn(ann)
	p.voteNo()
	p.until(`document.querySelector("[data-stage=queued]")`)
	p.at("wait")
	p.click("#language-it")
	p.says("non è ancora salvato")
	p.click("#language-en")
	p.run("history.back()")
	p.says("Vote 1 is not saved yet")
	p.hides("Your choice", ann)
	p.photograph("household")
	p.signIn(bob)
	p.voteNo()
	p.says("yours is vote 2")

	other := s.open(t, s.url)
	other.run(unheard)
	other.signIn(bob)
	p.says("going on in another tab")
	other.close()
	p.until(`document.querySelector("[data-stage=queued]")`)

	defer s.KeepNeighbours()()
	s.saved(p, "Your vote is saved")
	s.saved(p, "Vote 1 is saved")
	p.click("#dismiss-1")
	p.hides("Vote 1")
	p.click("#leave")
	p.signIn(eve)
	p.at("choose")
}

// reopen has two votes wait: one in a tab that is reloaded, and one in a tab that is closed.
func (s *polling) reopen(t *testing.T) {
	own, guest := s.Resident().Code(), s.Resident().Code()
	p := s.open(t, s.url)
	p.castAndHide(own)
	closed := s.open(t, s.url)
	closed.castAndHide(guest)
	closed.close()

	p.onEachLoad(`navigator.wakeLock.request = async () => (window.awake = true, {release: async () => window.awake = false})`)
	p.reload()
	p.says("Voters waiting")
	p.photograph("reopened")
	p.hides("Your choice", own)
	p.says("Votes from this device that have no receipt: 2")
	p.says("Vote 2 is waiting for its code")
	p.until("code.getBoundingClientRect().bottom < innerHeight")
	p.until("window.awake")

	defer s.KeepNeighbours()()
	s.saved(p, "Vote 1 is saved")
	p.until("!window.awake")
	p.says("Votes from this device that have no receipt: 1")
	p.says("Vote 2 is waiting for its code")
	p.photograph("one-of-two")
	p.signIn(guest)
	s.saved(p, "Your vote is saved")
	p.keepsNothing()
}

// hurry has a voter lodge whom the office would keep waiting for hours.
func (s *polling) hurry(t *testing.T) {
	p := s.open(t, s.url)
	p.signIn(s.Resident().Code())
	p.voteNo()
	p.queued()
	p.says("together they could")
	p.photograph("queued")
	p.click("#hurry")
	s.saved(p, "Your vote is saved")
	p.says("You voted without a batch")
	p.says("Your choice: no")
	p.keepsNothing()
}

func (s *polling) voteInTwoBatches(t *testing.T) {
	stop := s.KeepNeighbours(odd)
	p := s.open(t, s.url)
	p.signIn(s.Resident().Code())
	p.voteNo()
	p.says("Ballots saved so far: 2.")
	stop()
	defer s.KeepNeighbours()()
	s.saved(p, "Your vote is saved")
}

func (s *polling) leaveWaiting(t *testing.T, code string) {
	p := s.open(t, s.url)
	p.signIn(code)
	p.voteNo()
	p.until(`document.querySelector("[data-stage=queued]")`)
}

package clerkpage

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"referendum/api/remote"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/cores"
	"referendum/internal/lab/livetest"
	"referendum/internal/officials/clerk"
	"referendum/internal/officials/setup"
	"referendum/internal/web/browsertest"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/sig"
)

var screenshots = flag.String("screenshots", "", "save a picture of each screen in this directory")

const (
	voters, spares = 200, 3
	// Residents from this place on vote on paper, or lose their letters. Neighbours take those before it.
	first      = 100
	passphrase = "correct horse battery"
	markup     = `<img src=x onerror=alert(1)><b>Eve`
)

// A hall is a running town, with its clerk's files and browser.
type hall struct {
	*livetest.Federation
	*testing.T
	ctx    context.Context
	dir    string
	client *remote.Client
	page   *Page
	stop   func()
}

func newHall(t *testing.T) *hall {
	browser, _ := browsertest.Start(t)
	t.Cleanup(cores.Take())
	spec := federationtest.Flat(voters, 1, 1)
	spec.Offices[livetest.Home].Reserve = spares
	f := livetest.StartAmong(t, spec, federation.DraftReferendum{
		ID: "rail", Question: "Shall the coastal railway be built?", PaperCloses: time.Now().Add(48 * time.Hour),
	})
	ctx, cancel := context.WithTimeout(browser, 10*time.Minute)
	t.Cleanup(cancel)
	h := &hall{Federation: f, T: t, ctx: ctx, dir: t.TempDir(), client: remote.NewClient(f.Manifest, remote.ClientConfig{Official: true})}
	t.Cleanup(h.client.Close)
	book := []byte("id,name,key,card,waiver\n")
	for place, credential := range f.Credentials[livetest.Home] {
		id, name := fmt.Sprintf("%07d", place), fmt.Sprint([]string{"Anna", "Jürg", "Léa"}[place%3], " ", []string{"Rossi", "Favre", "Caduff", "Keller"}[place%4])
		switch {
		case place >= voters:
			id, name = fmt.Sprint("reserve-", place-voters+1), ""
		case place == first:
			name = "Zoë Müller"
		case place == first+1:
			name = markup
		}
		key, waiver := credential.LockedWaiver()
		book = fmt.Appendf(book, "%s,%s,%x,%s,W%s\n", id, name, key[:], federation.CardHash(credential.Card()), must.Get(waiver.MarshalText()))
	}
	must.Do(os.WriteFile(h.file("deskbook.csv"), book, 0o600))
	desk := recordtest.NewDesk(f.Federation, livetest.Home, 0)
	must.Do(h.client.Order(t.Context(), livetest.Home, desk.Delegation()))
	h.writeKey("desk.key", desk.Key, "")
	h.writeKey("chair.key", f.Officials[f.Manifest.Top][0], passphrase)
	// The deputy has succeeded another official, and has no appointment beside her key.
	officials := f.Officials[f.Manifest.Top]
	board := federationtest.Succeed(f.Manifest.FirstBoard(f.Manifest.Top), 1, federationtest.Successor(0), officials[0], officials[2])
	must.Do(h.client.TellBoard(t.Context(), livetest.Home, must.Get(h.client.Succeed(t.Context(), board))))
	h.writeKey("deputy.key", federationtest.Successor(0), "")
	h.writeKey("former.key", officials[1], "")
	h.do(chromedp.EmulateViewport(1000, 700))
	h.start()
	return h
}

func (h *hall) file(name string) string { return filepath.Join(h.dir, name) }

func (h *hall) writeKey(name string, key sig.PrivateKey, passphrase string) {
	must.Do(os.WriteFile(h.file(name), nil, 0o600))
	must.Do(setup.SetPassphrase(h.file(name), key, passphrase))
}

// offThePort holds once a tab has noticed that its program has stopped.
const offThePort = `location.protocol == "blob:" && document.readyState == "complete"`

// start starts the page, or starts it again, and enters it.
func (h *hall) start() {
	if h.stop != nil {
		h.stop()
		h.until(offThePort)
	}
	books := []string{h.file("deskbook.csv")}
	h.page, h.stop = serve(h.T, Config{Client: h.client, Books: books, Timeout: time.Minute, KeyFile: h.file("desk.key"), Tray: &clerk.Tray{
		Client: h.client, Key: must.Get(setup.ReadKey(h.file("desk.key"))), Lanes: h.Manifest.Offices[livetest.Home].QuestionLanes(), Timeout: time.Minute, Books: books,
	}})
	h.leave(func() { h.do(chromedp.Navigate(h.page.Address())) })
	h.says("entrance", "Access code")
	h.enter(h.page.Code() + kb.Enter)
}

func (h *hall) do(steps ...chromedp.Action[chromedp.Void]) {
	h.Helper()
	if err := chromedp.Do(h.ctx, steps...); err != nil {
		h.Fatal(err)
	}
}

// holds is false while the browser is between two pages.
func (h *hall) holds(condition string) bool {
	value, _ := chromedp.Run(h.ctx, chromedp.Evaluate[bool]("Boolean("+condition+")"))
	return value
}

func (h *hall) text() string {
	return must.Get(chromedp.Run(h.ctx, chromedp.Evaluate[string]("document.body.innerText")))
}

// leave does something that leads to another page, and waits until that takes input.
func (h *hall) leave(act func()) {
	h.Helper()
	h.holds("window.old = true")
	act()
	const ready = `!window.old && document.readyState == "complete" && (addEventListener("keydown", () => window.takesInput = true), window.takesInput)`
	for until := time.Now().Add(2 * time.Minute); !h.holds(ready); time.Sleep(10 * time.Millisecond) {
		if _ = chromedp.Do(h.ctx, chromedp.KeyEvent(kb.Shift)); time.Now().After(until) { // a browser drops keys until a new page is painted
			h.Fatalf("no page follows this one:\n%s", h.text())
		}
	}
}

// enter presses keys wherever the focus is, as a scanner does.
func (h *hall) enter(keys string) {
	h.Helper()
	h.leave(func() { _ = chromedp.Do(h.ctx, chromedp.KeyEvent(keys)) }) // the last may meet the next page
}

// scanCard presses keys as a scanner does, and waits until the page has its answers.
func (h *hall) scanCard(keys string) {
	h.Helper()
	h.do(chromedp.KeyEvent(keys))
	h.until(`!busy.textContent`)
}

func (h *hall) until(condition string) {
	h.Helper()
	for until := time.Now().Add(2 * time.Minute); !h.holds(condition); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(until) {
			h.Fatalf("still not %s:\n%s", condition, h.text())
		}
	}
}

func (h *hall) click(selector string) {
	h.Helper()
	h.leave(func() {
		if !h.holds(fmt.Sprintf("(control => control && setTimeout(() => control.click()))(document.querySelector(%q))", selector)) {
			h.Fatalf("there is no %s in:\n%s", selector, h.text())
		}
	})
}

// submit fills in inputs, given each one's id and value, and sends their form.
func (h *hall) submit(pairs ...string) {
	h.Helper()
	for i := 0; i < len(pairs); i += 2 {
		if !h.holds(fmt.Sprintf("(input => (input.value = %q, input.checked = true))(document.getElementById(%q))", pairs[i+1], pairs[i])) {
			h.Fatalf("there is no input %s in:\n%s", pairs[i], h.text())
		}
	}
	h.click("#next, #sign, .row button")
}

func (h *hall) choose(input, file string) { h.do(chromedp.SetUploadFiles("#"+input, []string{file})) }

func (h *hall) sign(key, passphrase string) {
	h.Helper()
	h.choose("key", h.file(key))
	h.submit("passphrase", passphrase)
}

// says checks a screen for some words, and for what every screen owes to its reader.
func (h *hall) says(screen string, words ...string) {
	h.Helper()
	for _, want := range words {
		if !strings.Contains(h.text(), want) {
			h.Fatalf("the screen %s lacks %q:\n%s", screen, want, h.text())
		}
	}
	for fault, test := range map[string]string{
		"scrolls sideways":                 "document.documentElement.scrollWidth > innerWidth",
		"has a control without a name":     `[...document.querySelectorAll("input:not([type=hidden]), button, a")].some(c => !(c.labels?.[0]?.textContent || c.textContent))`,
		"has made markup of a user's text": `document.querySelector("img, b")`,
		"has an unfilled placeholder":      `/[{]\w+[}]|Zgotmpl/.test(document.documentElement.outerHTML)`,
		"holds a passphrase":               fmt.Sprintf("document.documentElement.outerHTML.includes(%q)", passphrase[:7]),
	} {
		if h.holds(test) {
			h.Errorf("the screen %s %s", screen, fault)
		}
	}
	if *screenshots != "" {
		must.Do(os.WriteFile(filepath.Join(*screenshots, screen+".png"), must.Get(chromedp.Run(h.ctx, chromedp.FullScreenshot(100))), 0o644))
	}
}

func (h *hall) card(place int) string { return h.Credentials[livetest.Home][place].Card() }

func (h *hall) open(query string) {
	h.Helper()
	h.click("[href=find]")
	h.enter(query + kb.Enter)
	h.click("td a")
}

func TestAClerksDayInABrowser(t *testing.T) {
	h := newHall(t)
	h.Lodge(h.Manifest.Mixing.Floor)
	h.findResidents()
	h.replaceALetter()
	h.learnOfAnInterruptedReplacement()
	h.scanCards()
	h.makeAReturn()
}

func TestAPaperBallotIsHandedOutOnce(t *testing.T) {
	h := newHall(t)
	signFirst := func(place int, cause string) {
		h.open(fmt.Sprint(place))
		h.click("#" + cause)
		h.click("#next")
		h.sign("deputy.key", "")
		h.says(cause+"-waiting", "One official has signed", "Has not voted")
		h.click("#next")
	}
	signFirst(first, "paper")
	h.sign("chair.key", passphrase)
	h.says("paper", "Zoë Müller", "coastal railway", "Hand it out")
	h.click("a[lang=it]")
	if h.says("paper-it", "Zoë Müller"); !h.holds(`document.documentElement.lang == "it" && ballots`) {
		h.Error("the list of ballots is lost with the language")
	}
	h.click("a[lang=en]")
	h.says("paper", "Hand it out")
	h.leave(func() { h.do(chromedp.Reload()) })
	if h.says("paper-again", "Votes on paper"); h.holds(`document.querySelector("#ballots, #next")`) {
		h.Error("a reload leads to a second ballot")
	}

	// The second signature is sent, and the program stops before the browser has fetched the answer.
	signFirst(first+2, "paper")
	h.choose("key", h.file("chair.key"))
	h.leave(func() {
		h.holds(fmt.Sprintf(`passphrase.value = %q, fetch(sign.form.action, {method: "POST", body: new FormData(sign.form), redirect: "manual"}).then(() => location = "find")`, passphrase))
	})
	h.start()
	h.open(fmt.Sprint(first + 2))
	h.says("untold", "Votes on paper", "has not shown its outcome")
	h.click("#next")
	h.says("paper-learnt", "Hand it out")
	h.leave(func() { h.do(chromedp.Reload()) })
	if h.holds(`document.querySelector("#ballots, #next")`) {
		h.Error("a reload leads to a second ballot")
	}
	if h.open(fmt.Sprint(first + 2)); h.holds(`document.querySelector("#next, .offers")`) {
		h.Error("an outcome that was shown is offered again")
	}

	signFirst(first+3, "died")
	h.sign("chair.key", passphrase)
	h.says("died", "The death is recorded")
	if h.open(fmt.Sprint(first + 3)); h.holds(`document.querySelector("#next, .offers")`) {
		h.Error("one who has died is offered a vote")
	}
	h.says("dead", "cancelled (death)")

	// Whoever takes the port next must get no key from a tab that was left open.
	signFirst(first+4, "paper")
	h.stop()
	if h.until(offThePort); h.holds(`document.querySelector("form, a[href]")`) {
		h.Fatal("a tab still leads to the port of a page that has stopped")
	}
	h.says("stopped", "The program has stopped")
}

func (h *hall) findResidents() {
	h.enter("ros" + kb.Enter)
	h.says("find", "49 residents found")
	h.submit("q", "a")
	h.says("many", "Only 50 are shown")
	h.enter("2" + kb.Enter)
	h.enter("5" + kb.Enter)
	h.says("second-search", "1 resident found", "0000005")
	for _, query := range []string{"zoemuller", "Zoe Mül ler"} {
		h.submit("q", query)
		h.says("joined-or-apart", "1 resident found", "Zoë Müller")
	}
	h.submit("q", markup)
	h.says("markup", "1 resident found", markup)
	h.click("td a")
	h.says("markup", markup, "Has not voted")
	h.open("1")
	h.says("voted", "Has voted online")
	if h.holds(`document.querySelector("#spare, .offers")`) {
		h.Error("one who has voted is offered another letter, or a paper ballot")
	}
	h.leave(func() { h.holds(`location += "&cause=died"`) })
	h.leave(func() { // as from a form that was opened before she voted
		h.holds(`document.body.appendChild(Object.assign(document.createElement("form"), {method: "post"})).requestSubmit()`)
	})
	h.says("hopeless", "has voted online in a question that is still open. Nobody needs to sign")
	const worker = `navigator.serviceWorker.controller.scriptURL`
	h.holds(`sessionStorage.worker = ` + worker)
	for language, words := range map[string]string{"de": "Hat online abgestimmt", "fr": "A voté en ligne", "it": "Ha votato online"} {
		h.click("a[lang=" + language + "]")
		h.says("voted-"+language, words)
	}
	if !h.holds(`sessionStorage.worker == ` + worker) {
		h.Error("a change of language has replaced the service worker, which can hang the tab")
	}
	h.holds(`sessionStorage.clear()`)
	h.click("a[lang=en]")
}

func (h *hall) replaceALetter() {
	h.open("mueller zoe")
	h.click("#lost")
	h.submit("spare", "0000007")
	h.says("no-spare", "is not a spare letter")
	h.submit("spare", "reserve-1")
	h.says("sign-lost", "Zoë Müller", "First of two signatures")
	h.sign("deskbook.csv", "")
	h.says("no-key", "not a secret key")
	for _, key := range []string{"desk.key", "former.key"} {
		h.sign(key, "")
		h.says("no-official", "not one of the officials")
	}
	h.sign("chair.key", passphrase+"!")
	h.says("wrong-passphrase", "The passphrase is wrong")
	h.sign("chair.key", passphrase)
	h.says("waiting", "One official has signed", "Has not voted")
	h.submit("spare", "reserve-2")
	h.says("other-spare", "signed for another spare letter")
	h.submit("spare", "reserve-1")
	h.sign("chair.key", passphrase)
	h.says("same-official", "The second must be another")
	h.sign("deputy.key", "")
	h.says("replaced", "reserve-1 is now good")
	h.leave(func() { h.do(chromedp.Reload()) })
	h.says("replaced", "reserve-1 is now good")
	h.open(h.card(voters))
	h.says("by-the-spare", "Zoë Müller")
	h.click("[href=find]")
	h.enter(h.card(voters+2) + kb.Enter)
	h.says("unissued-spare", "spare letter reserve-3")
	h.open("zoe")
	h.click("#lost")
	h.says("was-replaced", "replaced with reserve-1")
	h.submit("spare", "reserve-1")
	h.says("earlier", "issued to this resident earlier")
	h.open(fmt.Sprint(first + 2))
	h.click("#lost")
	h.submit("spare", "reserve-1")
	h.says("issued", "issued already")
}

// learnOfAnInterruptedReplacement has an order take effect, whose sender is cut off before it can say so.
func (h *hall) learnOfAnInterruptedReplacement() {
	book, sent := must.Get(clerk.ReadPollBook(h.file("deskbook.csv"))), must.Get(clerk.OpenSent(h.ctx, h.file("deskbook.csv.sent"), func() {}))
	canceller := clerk.Canceller{Client: h.client, Sent: sent, Timeout: time.Minute}
	all := must.Get(canceller.Prepare(h.ctx, book.Rows[voters-1:voters], clerk.Ground{Cause: record.Lost, Spare: book.Rows[voters+1]}, true))
	officials := h.Officials[h.Manifest.Top]
	must.Do(setup.SignDocuments(h.Manifest, setup.Signers{Keys: []sig.PrivateKey{officials[0], officials[2]}}, "", &all[0].Order.Document))
	must.Do(errors.Join(canceller.Send(h.ctx, all), all[0].Err, sent.Close()))
	h.open(fmt.Sprint(voters - 1))
	h.submit("spare", "reserve-2")
	h.says("learnt", "reserve-2 is now good")
}

// scanCards registers 40 residents.
func (h *hall) scanCards() {
	h.click("[href=scan]")
	scan := func(screen, keys, verdict, why string) {
		h.Helper()
		h.scanCard(keys)
		if h.says(screen, why); !h.holds(fmt.Sprintf(`document.querySelector("#verdict.%s")?.innerText.includes(%q)`, verdict, why)) {
			h.Fatalf("the verdict of %s is not %s:\n%s", screen, verdict, h.text())
		}
	}
	scan("lost-card", h.card(first)+kb.Enter, "refuse", "reported lost")
	scan("online", h.card(1)+kb.Enter, "refuse", "has voted online")
	scan("unreadable", "<b>C12"+kb.Enter, "unknown", "unreadable")
	scan("spare", h.card(voters)+kb.Tab, "accept", "reserve-1")
	h.holds("document.activeElement.blur()")
	scan("markup", h.card(first+1)+kb.Enter+kb.Enter, "accept", markup)
	scan("second-card", h.card(first+1)+kb.Enter, "refuse", "second card")
	scan("accept", h.card(first+2)+kb.Enter, "accept", "Put the ballots into the box")
	if h.do(chromedp.KeyEvent("C")); h.holds(`document.getElementById("verdict")`) {
		h.Error("the last verdict stands while the next card is read")
	}

	// A form that comes twice is one scan. If its answer is never shown, the card stays in doubt for the next session.
	for range 2 {
		ask(h.T, h.page, "POST", h.page.secret+"/en/scan", "card="+h.card(first+3)) //nolint:bodyclose // ask has closed it
	}
	h.stop()
	if counts := h.page.scanner.counts; counts[clerk.Accept] != 4 || counts[clerk.Refuse] != 3 {
		h.Errorf("the verdicts are %v", counts)
	}
	h.start()
	h.click("[href=scan]")
	scan("repeat", h.card(first+3)+kb.Enter, "repeat", "before an interruption")
	scan("second-card", h.card(first+2)+kb.Enter, "refuse", "has accepted the first")
	for place := first + 4; place < first+40; place++ {
		scan("accept", h.card(place)+kb.Enter, "accept", "These ballots count")
	}
}

func (h *hall) makeAReturn() {
	count := func(received, yes, no string, more ...string) {
		h.Helper()
		h.submit(append([]string{"received", received, "option-0", yes, "option-1", no, "option-2", "1", "invalid", "2"}, more...)...)
	}
	h.click("[href=returns]")
	h.says("returns", "Voting has not closed")
	h.click("td a")
	count("40", "12", "25")
	h.says("too-early", "until all polls")
	h.SetAhead(49 * time.Hour)
	must.Get(h.client.WaitSeal(h.ctx, h.Manifest.Top, 0))

	count("40", "twelve", "25")
	h.says("no-number", "“yes” must be a whole number")
	count("40", "12", "")
	h.says("missing", "no figure for “no”")
	count("40", "12", "52")
	h.says("wrong-sum", "add up to 67, but there are 40")
	count("41", "13", "25")
	h.says("too-many", "41 ballots were received, and 40 residents")
	count("10", "2", "5")
	h.says("too-few", "could show how somebody voted")
	count("10", "", "", "option-2", "", "invalid", "", "unopened", "10")
	h.says("sign-unopened", "First of two", "Ballots left unopened")
	h.click("#back")
	if !h.holds(`received.value == "10" && unopened.value == "10"`) {
		h.Error("the figures are lost when an official does not sign")
	}
	for _, slip := range [][]string{
		{"leaves all of its ballots unopened, or none", "unopened", "9"},
		{"must be an id from the list of offices", "unopened", "", "counted_with", "Nowhere"},
		{"has 40 residents registered for paper, and not 39", "counted_with", "", "registered", "39"},
	} {
		count("40", "12", "25", slip[1:]...)
		if h.says("slip", slip[0]); h.holds(`document.querySelector(".detail")`) {
			h.Errorf("a slip gets the words of the commands:\n%s", h.text())
		}
	}
	h.holds(`registered.value = ""`)
	count("40", "25", "12") // in the wrong order
	h.says("sign-return", "First of two")
	h.holds(`sessionStorage.form = document.querySelector("#sign").form.outerHTML`)
	h.sign("deputy.key", "")
	h.leave(func() { h.holds("history.back()") })
	if h.holds(`document.getElementById("sign")`) {
		h.Error("Back shows the first entry")
	}
	h.holds(`document.querySelector("main").innerHTML = sessionStorage.form`) // as if it were still open in another tab
	h.sign("chair.key", passphrase)
	h.says("second-entry", "One official has signed")
	h.start() // the signature outlasts the page
	h.click("[href=returns]")
	h.says("returns-waiting", "Waits for a second official")
	h.click("td a")
	if h.says("second-entry", "One official has signed"); h.holds(`[...document.querySelectorAll("[inputmode]")].some(input => input.value)`) {
		h.Error("the second official is shown the first one's figures")
	}
	count("40", "12", "25")
	h.says("differs", "differs from the first")
	h.click("[name=discard]")
	count("40", "12", "25")
	h.sign("chair.key", passphrase)
	count("40", "12", "25")
	h.says("second-signature", "agrees with the first")
	h.sign("deputy.key", "")
	h.says("filed", "Return number 1 is filed", "has it")
	h.checkDistrict(1, 12, 25)

	// A recount, whose first signature is taken to another computer.
	h.click(".button")
	h.says("returns-filed", "Return number 1 is filed")
	h.click("td a")
	count("40", "13", "24")
	h.says("needs-recount", "mark this as a recount")
	recount := []string{"recount", "on", "miscounted", "1", "reason", markup}
	count("40", "13", "24", recount...)
	h.sign("deputy.key", "")
	if !h.holds(fmt.Sprintf("reason.value == %q", markup)) {
		h.Error("the second official is not given the reason")
	}
	count("40", "12", "25", recount...)
	h.says("earlier-figures", "Your entry differs")
	count("40", "13", "24", "miscounted", "25")
	h.says("other-miscount", "Your entry differs")
	_, signature := ask(h.T, h.page, "GET", h.page.secret+"/en/signature?name="+subject{}.name(), "") //nolint:bodyclose // ask has closed it
	must.Do(os.WriteFile(h.file("brought"), []byte(signature), 0o600))
	h.click("[name=discard]")
	h.choose("brought", h.file("brought"))
	count("40", "12", "25", recount...)
	h.says("brought-differs", "Your entry differs", "The file that you chose is kept")
	count("40", "13", "42", recount...)
	h.says("brought-slip", "add up to", "The file that you chose is kept")
	count("40", "13", "24", recount...)
	h.says("sign-recount", "agrees with the first", markup)
	h.sign("chair.key", passphrase)
	h.says("recounted", "Return number 2 is filed")
	h.checkDistrict(2, 13, 24)

	// The first computer still has its signature.
	for _, next := range []func(){
		func() { h.click("[href=returns]"); h.says("finished-elsewhere", "Return number 2 is filed") },
		func() { h.click("td a") },
		func() { count("40", "14", "23", recount...); h.says("next-recount", "First of two") },
	} {
		must.Do(os.WriteFile(h.page.signatureFile(subject{}.name()), []byte(signature), 0o600))
		if next(); h.holds(`document.getElementById("waiting")`) {
			h.Error("a return that is filed is said to wait")
		}
	}
}

func (h *hall) checkDistrict(returns int, yes, no uint64) {
	h.Helper()
	all := must.Get(h.client.Book(h.ctx, h.Manifest.Top, 0, nil)).Returns(record.Town{Office: livetest.Home})
	if want := (record.PaperCount{Options: []uint64{yes, no, 1}, Invalid: 2}); len(all) != returns || fmt.Sprint(*all[returns-1].Count) != fmt.Sprint(want) {
		h.Errorf("the district has %d returns, and the last is not %v", len(all), want)
	}
}

package web_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"referendum/api"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/internal/shutting"
	"referendum/internal/web"
	"referendum/record"
	rt "referendum/record/recordtest"
	"referendum/sig"
)

// lacks checks a page that [tab.shows] has waited for.
func (p tab) lacks(words ...string) {
	p.t.Helper()
	for _, w := range words {
		p.until(fmt.Sprintf("!document.body.innerText.includes(%q)", w))
	}
}

// breaksNoHeading checks that no word in the head of a table runs over two lines, and that no column is out of sight for that.
func (p tab) breaksNoHeading() {
	p.t.Helper()
	p.until(`[...document.querySelectorAll("thead th")].every(({firstChild: text}) => [...text.data.matchAll(/[^\s-]+/g)].every((word) => {
		const range = new Range();
		range.setStart(text, word.index), range.setEnd(text, word.index + word[0].length);
		return range.getClientRects().length <= 1;
	}))`)
	p.until(`[...document.querySelectorAll(".scroll")].every((table) => table.scrollWidth <= table.clientWidth)`)
}

// paperEvening has two provinces of two towns each, whose paper polls have just closed, an hour after the online ones.
func paperEvening(t *testing.T) *publictest.Network {
	spec := closingIn(-61*time.Minute, federationtest.Tree(200, 2, 2))
	spec.Referenda[0].PaperCloses, spec.Zone = spec.Referenda[0].Closes.Add(time.Hour), must.Get(time.LoadLocation("Asia/Tokyo"))
	for i := range spec.Offices {
		if spec.Offices[i].Voters > 0 {
			spec.Offices[i].Reserve = 10
		}
	}
	return publictest.Start(t, federationtest.New(spec))
}

func says(n *publictest.Network, office string, said api.ReferendumStatus) {
	o := n.Offices[n.Office(office)]
	said.ID = "federal"
	o.Change(func() { o.Standing = []api.ReferendumStatus{said} })
}

// O-0-0 was down around its close. O-0-1 held five ballots below the floor, and one of their voters has taken paper. O-1-1 has failed.
func TestAResultOfATroubledEveningInABrowser(t *testing.T) {
	t.Parallel()
	n := paperEvening(t)
	f, m, closes := n.Federation, n.Manifest, n.Manifest.Referenda[0].Closes
	interrupted, _ := rt.FilledBox(f, n.Office("O-0-0"), 0, 60)
	interrupted.Recall(record.Evening{Interruptions: []record.Interruption{{Cause: shutting.Down, From: closes.Add(-65 * time.Second), To: closes}}})
	interrupted.Close(closes.Add(10*time.Minute), true)
	village := record.NewBox(m, n.Office("O-0-1"), 0)
	for place := range 5 {
		village.Held(rt.Request(f, n.Office("O-0-1"), place))
	}
	village.Void(func(key sig.PublicKey) bool { return key == rt.Request(f, n.Office("O-0-1"), 0).Credential })
	calm, _ := rt.FilledBox(f, n.Office("O-1-0"), 0, 60)
	for town, box := range map[string]*record.Box{"O-0-0": interrupted, "O-0-1": village, "O-1-0": calm} {
		n.SealLog(box.Seal())
		says(n, town, api.ReferendumStatus{Phase: api.Sealed, KeptOut: &api.KeptOutStatus{}})
	}
	says(n, "O-1-0", api.ReferendumStatus{Phase: api.Sealed, KeptOut: &api.KeptOutStatus{}, Desk: &api.DeskStatus{Late: record.Amended{Paper: 137}}})
	for _, id := range []string{"O-0", "O-1", "TOP"} {
		n.SealParent(n.Office(id), 0)
	}
	p, s := openTab(t), newStage(t, resultsOf(n))
	for _, form := range []string{"", ".record"} {
		p.do(chromedp.Navigate(s.url + "federal/TOP" + form))
		p.shows("troubled", "Voting was interrupted around the deadline in: Office O-0-0", "Not served\n4", "On paper\n137", "a failed town may also have given out its spare letters")
		p.lacks("Could not count\n0", "at most may have been kept out")
	}
	p.shows("troubled-record", "The paper polls close on")

	guest, host := rt.Uncounted(f, "O-0-1", 1, "O-0-0"), rt.PaperCount(f, "O-0-0", 22, 10, 0)
	host.Count.Invalid, host.Received, host.Registered = 3, 35, 35
	n.File(rt.Returned(f, guest))
	n.File(rt.Returned(f, rt.Hosting(host, guest)))
	s.set(resultsOf(n))
	p.do(chromedp.Navigate(s.url + "federal/O-0"))
	p.shows("returns", "Ballots of neighbours: 1. For no option: 0 blank, 3 invalid, 0 contested.\n\t1\t34\t22\t10\t0")
	for _, language := range []string{"de", "fr", "it"} {
		p.do(chromedp.Click(chromedp.CSS("a[lang=" + language + "]")))
		p.until(fmt.Sprintf("document.documentElement.lang === %q", language))
		p.shows("returns-" + language)
		p.breaksNoHeading()
	}
	p.do(chromedp.Navigate(s.url + "federal/TOP?lang=it"))
	p.shows("italian-towns", "comuni: 2 su 2")

	n.StopOffice(n.Office("O-0-0"))
	n.StopOffice(n.Office("O-0"))
	s.set(resultsOf(n))
	p.do(chromedp.Navigate(s.url + "federal/O-0-0?lang=en"))
	p.shows("silent-town", "The seal of the office above has its online ballots", "On paper\t22\t10")
	p.lacks("may have been extended")
}

func TestACertifiedVoteWithoutPaperAwaitsNoTownInABrowser(t *testing.T) {
	t.Parallel()
	n := start(t, federationtest.New(closingIn(-time.Minute, federationtest.Tree(100, 2, 3))), "", "")
	top := n.Offices[n.Manifest.Top].Referenda[0]
	n.File(rt.Certified(n.Federation, must.Get(record.NewBook(n.Manifest, n.Manifest.Top, 0).Certify(top.Seal, ""))))
	p, s := openTab(t), newStage(t, resultsOf(n))
	p.do(chromedp.Navigate(s.url + "federal/TOP"))
	p.shows("certified", "(certified)")
	p.lacks("0 of 6")
}

func TestTheWaitForACountInABrowser(t *testing.T) {
	t.Parallel()
	n, later := paperEvening(t), time.Now().Add(3*time.Hour)
	n.RollUp(0, func(int) record.Filling { return record.Filling{} })
	for _, town := range []string{"O-0-0", "O-0-1", "O-1-0", "O-1-1"} {
		says(n, town, api.ReferendumStatus{Phase: api.Closed, Embargoed: true, OnPaper: new(uint64(40))})
	}
	says(n, "O-0", api.ReferendumStatus{Phase: api.Closed, WaitsFor: []string{"O-0-0", "O-0-1"}})
	says(n, "TOP", api.ReferendumStatus{Phase: api.Closed, PaperCloses: later}) // in the other province
	p, s, hour := openTab(t), newStage(t, resultsOf(n)), n.Manifest.Local(later).Format("15:04:05 MST")
	p.do(chromedp.Navigate(s.url + "federal/O-0-1"))
	p.shows("later-count", hour)
	s.set(web.Monitor(t.Context(), n.Client(), n.Office("O-0"), time.Second))
	p.do(chromedp.Navigate(s.url))
	p.shows("monitor-waits", hour)
	p.lacks("referendum return", "UTC")

	says(n, "O-0", api.ReferendumStatus{Phase: api.Closed, MayBeOpen: []string{"O-0-0"}})
	says(n, "TOP", api.ReferendumStatus{Phase: api.Closed, MayBeOpen: []string{"O-0"}})
	n.StopOffice(n.Office("O-0-0"))
	s.set(resultsOf(n))
	p.do(chromedp.Navigate(s.url + "federal/TOP"))
	p.shows("waits", "The total waits for:\n\nOffice O-0-0")
	p.until(`document.querySelectorAll("#waits li").length === 1`)
}

func TestATownThatIsDownAtTheDeadlineInABrowser(t *testing.T) {
	t.Parallel()
	n := valley(t, time.Now().Truncate(time.Second), "O-3")
	n.StopOffice(n.Office("O-3"))
	p, s := openTab(t), newStage(t, web.Monitor(t.Context(), n.Client(), 0, time.Second))
	p.do(chromedp.Navigate(s.url))
	p.shows("monitor-deadline", "Dun-sur-Aire: Start its replicas", "referendum extend")
}

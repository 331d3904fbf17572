package web_test

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/internal/web"
	"referendum/internal/web/browsertest"
	"referendum/internal/web/results"
	"referendum/record"
	"referendum/record/recordtest"
)

var screenshots = flag.String("screenshots", "", "save a picture of each page in this directory")

// A tab is as large as a small phone, in a zone that is 5¾ hours ahead of UTC.
type tab struct {
	t   *testing.T
	ctx context.Context
}

func openTab(t *testing.T) tab {
	browser, _ := browsertest.Start(t, chromedp.Env("TZ=Asia/Kathmandu"))
	ctx, cancel := context.WithTimeout(browser, 3*time.Minute)
	t.Cleanup(cancel)
	p := tab{t, ctx}
	p.do(chromedp.EmulateViewport(360, 640))
	return p
}

func (p tab) do(steps ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	if err := chromedp.Do(p.ctx, steps...); err != nil {
		p.t.Fatal(err)
	}
}

// until waits for a condition, which may not be testable while a page loads.
func (p tab) until(condition string) {
	p.t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		holds, err := chromedp.Run(p.ctx, chromedp.Evaluate[bool]("Boolean("+condition+")"))
		if holds {
			return
		}
		if time.Now().After(deadline) {
			text, _ := chromedp.Run(p.ctx, chromedp.Evaluate[string]("document.body.innerText"))
			p.t.Fatalf("still not %s (%v) on this page:\n%s", condition, err, text)
		}
	}
}

// shows waits for words, on a page that fits the phone.
func (p tab) shows(picture string, words ...string) {
	p.t.Helper()
	for _, w := range words {
		p.until(fmt.Sprintf("document.body.innerText.includes(%q)", w))
	}
	p.until("document.documentElement.scrollWidth <= innerWidth")
	if *screenshots == "" {
		return
	}
	for _, size := range [][2]int64{{1100, 800}, {360, 640}} {
		p.do(chromedp.EmulateViewport(size[0], size[1]))
		name := filepath.Join(*screenshots, fmt.Sprintf("%s-%d.png", picture, size[0]))
		must.Do(os.WriteFile(name, must.Get(chromedp.Run(p.ctx, chromedp.FullScreenshot(100))), 0o644))
	}
}

// A stage serves one site after another at the same address, under a prefix.
type stage struct {
	site atomic.Pointer[http.Handler]
	url  string
}

func newStage(t *testing.T, first http.Handler) *stage {
	s := new(stage)
	s.set(first)
	server := httptest.NewServer(http.StripPrefix("/under", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		(*s.site.Load()).ServeHTTP(w, r)
	})))
	t.Cleanup(server.Close)
	s.url = server.URL + "/under/"
	return s
}

func (s *stage) set(site http.Handler) { s.site.Store(&site) }

// valley serves a vote on two questions in eight towns. Once it has closed, one
// town is recorded as failed and the others have sealed, but for any that is late.
func valley(t *testing.T, closes time.Time, late string) *publictest.Network {
	names := []string{"The Valley", "Aumont", "Bréval", "Castelmörth", "Dun-sur-Aire", "Eastholm", "Forlì Vecchia", "Gießbach", "Highwater"}
	spec := federationtest.Tree(400, len(names)-1)
	spec.Offices[2].Places = []federation.Place{{ID: "ISLE", Name: "Île Verte", Voters: 28}}
	spec.Referenda = []federation.DraftReferendum{{
		ID: "rail", Question: "Shall the valley railway be reopened?\n\nThe line would run hourly, and be paid for over twenty years.", Language: "en",
		Translations: []federation.Wording{{Language: "es", Question: "¿Debe reabrirse el ferrocarril?", Options: []string{"sí", "no", "en blanco"}}},
	}, {
		ID: "park", Question: "Shall the old quarry become a park?", Rule: federation.Rule{Quorum: federation.AtLeastPercent(50), Blank: []int{2}},
	}}
	for i := range spec.Referenda {
		spec.Referenda[i].Opens, spec.Referenda[i].Closes = closes.Add(-12*time.Hour), closes
	}
	f := federationtest.New(spec)
	for i, name := range names {
		f.Manifest.Name, f.Manifest.Offices[i].Name = "Valley referenda", name
	}
	n := publictest.Start(t, f)
	for referendum, counts := range [][]uint64{{120, 95, 6}, {95, 22, 3}} {
		n.RollUp(referendum, func(office int) record.Filling {
			switch id, vary := f.Manifest.Offices[office].ID, uint64(office*37%50); {
			case id == "TOP" || id == late || time.Now().Before(closes):
				return record.Filling{}
			case id == "O-7":
				return recordtest.Failed(f, referendum, office, "Flooded; all three machines are lost")
			default:
				return recordtest.SealedTally(f, referendum, office, record.Tally{
					Counts: []uint64{counts[0] + vary, counts[1], counts[2]}, NoAnswer: vary / 4, NotServed: uint64(office / 7 * 29),
				})
			}
		})
	}
	return n
}

func resultsOf(n *publictest.Network) http.Handler {
	return web.Results(results.Live(n.Client()), must.Get(results.ReadTexts(nil)))
}

func TestABrowserKeepsTheTimesInTheZoneOfTheVote(t *testing.T) {
	t.Parallel()
	spec, closes := federationtest.Flat(100), time.Date(2021, 3, 29, 23, 30, 0, 0, time.UTC)
	spec.Referenda = []federation.DraftReferendum{{ID: "rail", Opens: closes.Add(-time.Hour), Closes: closes}}
	spec.Zone = must.Get(time.LoadLocation("Asia/Tokyo"))
	f := federationtest.New(spec)
	n := publictest.Start(t, f)
	n.RollUp(0, func(office int) record.Filling {
		return [...]record.Filling{recordtest.Sealed(f, 0, 0, 30, 10, 0), {}}[office]
	})
	p, s := openTab(t), newStage(t, resultsOf(n))
	p.do(chromedp.Navigate(s.url + "rail/TOP.record"))
	p.shows("record", "30 March 2021, 08:30 JST")
}

func TestTheResultsInABrowser(t *testing.T) {
	t.Parallel()
	now := time.Now().Truncate(time.Minute)
	p, s := openTab(t), newStage(t, resultsOf(valley(t, now.Add(time.Hour), "")))
	local := now.Add(time.Hour).In(time.FixedZone("", (5*60+45)*60)).Format("3:04")
	p.do(chromedp.Navigate(s.url))
	p.shows("open", "Voting is open", local, "GMT+5:45")

	p.do(chromedp.Navigate(s.url + "no/such/page"))
	p.shows("error", "There is no such page")
	p.do(chromedp.Click(chromedp.CSS("input")), chromedp.KeyEvent("ile ver\r"))
	p.shows("search", "Île Verte", "the figures are those of Bréval + Île Verte")
	p.do(chromedp.Click(chromedp.CSS(".card a")))
	p.shows("town", "Bréval + Île Verte", "Voting is open", "paid for over twenty years")

	s.set(resultsOf(valley(t, now.Add(-time.Minute), "O-3")))
	p.do(chromedp.Navigate(s.url + "rail/TOP"))
	p.shows("waiting", "Voting has closed", "The total waits for:\n\nDun-sur-Aire")
	p.until(`window.link = document.querySelector("#offices a[href=O-5]"), link.focus(), link.scrollIntoView({block: "center"}), window.before = link.getBoundingClientRect().top, scrollY > 0`)
	p.until(`delete Map.groupBy && delete Object.groupBy && delete AbortSignal.timeout`) // as in an older browser
	s.set(resultsOf(valley(t, now.Add(-time.Minute), "")))
	p.until(`document.body.innerText.includes("Passed")`)
	p.until(`document.activeElement === link && Math.abs(link.getBoundingClientRect().top - before) < 1`)
	p.until(`document.querySelector("main").dataset.refresh === "30"`)
	p.shows("sealed", "29 voters who asked in time", "They could have changed the outcome")

	p.do(chromedp.Navigate(s.url))
	p.shows("index", "Not passed: too few people voted")
	p.do(chromedp.Navigate(s.url + "park/TOP"))
	p.shows("quorum", "So it makes no difference")
	p.do(chromedp.Click(chromedp.CSS(`a[href$=".record"]`)))
	p.shows("record", "Record of the result", "Flooded")

	p.do(chromedp.Navigate(s.url), chromedp.Click(chromedp.CSS(`a[lang=it]`)))
	p.shows("italian-index", "Non approvato")
	p.do(chromedp.Click(chromedp.CSS(`.card a`))) // which names no language
	p.shows("italian", "Approvato", "Aventi diritto", "3.200")
	p.do(chromedp.Click(chromedp.CSS(`a[lang=es]`)))
	p.shows("spanish", "español", "Debe reabrirse", "for “sí”")
}

func TestTheMonitorInABrowser(t *testing.T) {
	t.Parallel()
	n := valley(t, time.Now().Truncate(time.Minute).Add(time.Hour), "")
	site := web.Monitor(t.Context(), n.Client(), 0, time.Second)
	p, s := openTab(t), newStage(t, site)
	p.do(chromedp.Navigate(s.url))
	p.shows("monitor", "Voting goes on", "Nothing needs to be done")
	p.until(`window.table = document.getElementById("offices"), table.focus(), table.scrollLeft = 60, table.scrollLeft == 60`)

	n.StopOffice(n.Office("O-3"))
	p.until(`document.body.innerText.includes("Voting has stopped at 1 of 8")`)
	p.until(`document.activeElement === table && table.scrollLeft == 60 && scrollY > 0`)
	p.shows("monitor-down", "Dun-sur-Aire: Start its replicas")

	s.set(http.NotFoundHandler())
	p.until(`document.body.innerText.includes("may be out of date")`)
	s.set(site)
	p.until(`!document.body.innerText.includes("may be out of date")`)
}

func TestFocusStaysWithItsOfficeInAListThatChanges(t *testing.T) {
	t.Parallel()
	closes := time.Now().Truncate(time.Minute).Add(time.Hour)
	monitorWithout := func(offices ...string) http.Handler {
		n := valley(t, closes, "")
		for _, id := range offices {
			n.StopOffice(n.Office(id))
		}
		site := web.Monitor(t.Context(), n.Client(), 0, time.Second)
		for strings.Contains(get(site, "/").Body.String(), "Asking the replicas") {
			time.Sleep(10 * time.Millisecond)
		}
		return site
	}
	p, s := openTab(t), newStage(t, monitorWithout("O-3", "O-5"))
	p.do(chromedp.Navigate(s.url))
	for _, list := range []string{"#verdict", "#attention"} {
		link := fmt.Sprintf(`document.querySelector("%s a[href=O-5]")`, list)
		p.until("!" + link + ".focus()")
		for _, down := range [][]string{{"O-1", "O-3", "O-5"}, {"O-5"}, {"O-5", "O-6"}} {
			s.set(monitorWithout(down...))
			p.until(fmt.Sprintf(`document.body.innerText.includes("stopped at %d of") && document.activeElement === %s`, len(down), link))
		}
	}
}

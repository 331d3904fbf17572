package page

import (
	"fmt"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/livetest"
)

// medians gathers times in milliseconds, by name.
type medians map[string][]float64

func (m medians) add(times map[string]float64) {
	for name, ms := range times {
		m[name] = append(m[name], ms)
	}
}

func (m medians) report(b *testing.B) {
	b.ReportMetric(0, "ns/op")
	for name, all := range m {
		slices.Sort(all)
		b.ReportMetric(all[len(all)/2], name+"-ms")
		b.Logf("%s: %.1f to %.1f ms", name, all[0], all[len(all)-1])
	}
}

// noteScreens records when each screen is first shown.
const noteScreens = `window.shown = {};
	new MutationObserver(() => shown[document.getElementById("screen")?.dataset.name] ??= performance.now())
		.observe(document, {subtree: true, attributes: true});`

// BenchmarkLoad times a first visit to a vote of 1,953 offices: until the code can be typed, and until a voter who
// pastes it has the questions. That voter then casts at once, and the benchmark times the answer of the office.
func BenchmarkLoad(b *testing.B) {
	f := livetest.StartAmong(b, lanvale(), federation.DraftReferendum{ID: "rail"}, federation.DraftReferendum{ID: "park"})
	f.Lodge(f.Manifest.Mixing.Floor)
	site := httptest.NewUnstartedServer(must.Get(New(Config{Manifest: f.Manifest, InParts: *benchParts})))
	site.EnableHTTP2 = true
	site.StartTLS()
	defer site.Close()
	for _, line := range []struct{ mbit, latency float64 }{{4, 100}, {0.4, 400}} {
		b.Run(fmt.Sprint(line.mbit, "_Mbit"), func(b *testing.B) {
			times := medians{}
			for b.Loop() {
				browser := startBrowser(b, f.Certificate)
				p := browser.newTab(b)
				p.onEachLoad(noteScreens)
				must.Get(chromedp.Call(p.ctx, network.EmulateNetworkConditionsByRule, network.EmulateNetworkConditionsByRuleParams{
					MatchedNetworkConditions: []*network.Conditions{{Latency: line.latency, DownloadThroughput: line.mbit * 1e6 / 8, UploadThroughput: line.mbit * 1e6 / 32}},
				}))
				p.visit(site.URL)
				p.signIn(f.Resident().Code())
				p.await("loaded", func() bool { return evaluate[bool](p, `!(document.getElementById("loaded")?.position < 0.5)`) })
				p.voteNo()
				p.says("Your vote is saved")
				times.add(evaluate[map[string]float64](p, "({typing: shown.code, questions: shown.choose, saved: shown.done})"))
				browser.stop()
			}
			times.report(b)
		})
	}
}

// lanvale has 1,800 municipal offices under 140, 12 and one. The first has a village's roll.
func lanvale() (spec federationtest.Spec) {
	sizes := []int{1, 12, 140, 1800}
	for level := len(sizes) - 1; level > 0; level-- {
		for i := range sizes[level] {
			spec.Offices = append(spec.Offices, federationtest.Office{
				ID: fmt.Sprint("L", level, "N", i), Parent: fmt.Sprint("L", level-1, "N", i%sizes[level-1]), Voters: 1,
			})
		}
	}
	spec.Offices = append(spec.Offices, federationtest.Office{ID: "L0N0"})
	spec.Offices[livetest.Home].Voters = 300
	return spec
}

package page

import (
	"fmt"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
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

// BenchmarkLoad times a first visit at 4 Mbit/s with 100 ms for each request: until the
// code can be typed, and until the client is ready, which it shows by refusing a mistyped code.
func BenchmarkLoad(b *testing.B) {
	client := buildClient(b)
	for _, spec := range []federationtest.Spec{federationtest.Flat(1, 1), lanvale()} {
		handler := must.Get(newHandler(Config{Manifest: federationtest.New(spec).Manifest}, client))
		b.Run(fmt.Sprint(len(spec.Offices), "_offices"), func(b *testing.B) {
			site := httptest.NewUnstartedServer(handler)
			site.EnableHTTP2 = true
			site.StartTLS()
			defer site.Close()
			times := medians{}
			for b.Loop() {
				browser := startBrowser(b, site.TLS.Certificates[0])
				p := browser.newTab(b)
				p.onEachLoad(noteScreens)
				must.Get(chromedp.Call(p.ctx, network.EmulateNetworkConditionsByRule, network.EmulateNetworkConditionsByRuleParams{
					MatchedNetworkConditions: []*network.Conditions{{Latency: 100, DownloadThroughput: 4e6 / 8, UploadThroughput: 1e6 / 8}},
				}))
				p.visit(site.URL)
				p.signIn("X")
				p.says("That code is not right")
				times.add(evaluate[map[string]float64](p, "({typing: shown.code, client: performance.now()})"))
				browser.stop()
			}
			times.report(b)
		})
	}
}

// lanvale has 1,800 municipal offices under 140, 12 and one.
func lanvale() federationtest.Spec {
	spec := federationtest.Spec{Offices: []federationtest.Office{{ID: "L0N0"}}}
	sizes := []int{1, 12, 140, 1800}
	for level := 1; level < len(sizes); level++ {
		for i := range sizes[level] {
			spec.Offices = append(spec.Offices, federationtest.Office{
				ID: fmt.Sprint("L", level, "N", i), Parent: fmt.Sprint("L", level-1, "N", i%sizes[level-1]), Voters: 1,
			})
		}
	}
	return spec
}

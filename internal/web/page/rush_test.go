package page

import (
	"bufio"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/performance"
	"github.com/chromedp/chromedp"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/rehearsal/hazard"
	"referendum/internal/lab/rehearsal/plan"
	"referendum/internal/lab/rehearsal/report"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/protocol"
)

// The rush of BenchmarkRush: one office, two questions, and browsers that are all alike.
const (
	rushSeconds   = 60
	rushRoundTrip = 100 * time.Millisecond
	rushOffices   = "id,parent,name,electorate\nTOP,,Top,\nV,TOP,V,\nQ,TOP,Q,\nA,V,A,150000\nX,Q,X,300\nY,Q,Y,300\nZ,Q,Z,300\n"
	rushScenario  = `{"seed": 1, "offices": "offices.csv", "arrivals": [[0, 300], [%[1]d, 300]], "referenda": [
		{"id": "rail", "district": "V", "options": {"yes": 0.5, "no": 0.48, "blank": 0.02}, "closes_s": %[2]d},
		{"id": "park", "district": "V", "options": {"yes": 0.5, "no": 0.48, "blank": 0.02}, "closes_s": %[2]d}],
		"links_ms": {"office": 4, "federation": 20}, "auditors": {"proofs": 10, "concurrency": 1},
		"voters": {"rtt_ms": [%[3]d, %[3]d], "dropout": 0, "browsers": 1, "slowdown": [%[4]d, %[4]d]}}`
	// quick is how long a quick voter stays at each of the code, the questions and the review.
	quick = time.Second
)

// noteSteps records when each kind of frame first comes and goes, and how long the page is
// deaf at a stretch between the questions and Cast.
const noteSteps = `window.came = {}; window.went = {}; window.frozen = 0;
	addEventListener("click", () => came.click = performance.now(), true);
	window.WebSocket = class extends WebSocket {
		constructor(...args) {
			super(...args);
			this.addEventListener("message", ({data}) => came[new Uint8Array(data)[0]] ??= came.last = performance.now());
		}
		send(frame) {
			super.send(frame);
			went[frame[0]] ??= performance.now();
			window.join ??= [...frame];
		}
	};
	(function listen(last) {
		const now = performance.now();
		if (last > shown.choose) frozen = Math.max(frozen, now - last - 5);
		if (!shown.wait) setTimeout(listen, 5, now);
	})(0);`

// BenchmarkRush has the real page vote among a rehearsal's simulated browsers, each time in a
// new Chromium, with their round trip and their slowdown. It reports each side's time from
// Cast to "saved", and the page's steps, which the simulated ones take from the slowdown of 1.
func BenchmarkRush(b *testing.B) {
	program, client := filepath.Join(b.TempDir(), "referendum"), buildClient(b)
	if output, err := exec.Command("go", "build", "-o", program, "referendum/cmd/referendum").CombinedOutput(); err != nil {
		b.Fatalf("%v: %s", err, output)
	}
	for _, slowdown := range []int{1, 6} {
		b.Run(fmt.Sprint("slowdown_", slowdown), func(b *testing.B) {
			r := startRush(b, program, slowdown)
			site := httptest.NewTLSServer(must.Get(newSite(Config{Manifest: r.manifest}, client)))
			defer site.Close()
			times, opens := medians{}, r.manifest.Referenda[0].Opens
			time.Sleep(time.Until(opens.Add(2 * time.Second)))
			for time.Since(opens) < (rushSeconds-10)*time.Second {
				times.add(r.vote(b, site, slowdown))
			}
			times.report(b)
			b.ReportMetric(float64(len(times["saved"])), "votes")
			b.ReportMetric(1000*r.finish().Wait.P50, "simulated-ms")
		})
	}
}

type rush struct {
	manifest *federation.Manifest
	office   *federation.Office
	detours  string // rules that take Chromium to each replica over a far link
	arrivals []scenario.Arrival
	resident int
	finish   func() report.Report
}

func startRush(b *testing.B, program string, slowdown int) *rush {
	dir := b.TempDir()
	in := func(name string) string { return filepath.Join(dir, name) }
	must.Do(os.WriteFile(in("offices.csv"), []byte(rushOffices), 0o600))
	must.Do(os.WriteFile(in("rush.json"), fmt.Appendf(nil, rushScenario, rushSeconds, rushSeconds+8, rushRoundTrip.Milliseconds(), slowdown), 0o600))
	rehearsal := exec.CommandContext(b.Context(), program, "rehearse", in("rush.json"), "--dir", in("run"), "--report", in("report.json"))
	news := bufio.NewScanner(must.Get(rehearsal.StderrPipe()))
	must.Do(rehearsal.Start())
	for news.Scan() && !strings.HasPrefix(news.Text(), "Voting is open") {
	}
	r := &rush{finish: func() (whole report.Report) {
		_ = rehearsal.Wait() // its checker objects to the ballots of voters that it does not know
		must.Do(json.Unmarshal(must.Get(os.ReadFile(in("report.json"))), &whole))
		return whole
	}}
	r.manifest = must.Get(federation.ParseManifest(must.Get(os.ReadFile(in("run/manifest")))))
	office := slices.IndexFunc(r.manifest.Offices, func(o federation.Office) bool { return o.ID == "A" })
	r.office, r.arrivals = &r.manifest.Offices[office], must.Get(must.Get(scenario.Read(in("rush.json"))).Load()).Schedule()[office]
	var rules []string
	for _, replica := range r.office.Replicas {
		rules = append(rules, "MAP "+replica.Address+" "+detour(b, replica.Address))
	}
	r.detours = strings.Join(append(rules, "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"), ", ")
	return r
}

// detour returns an address that leads to another over a far link.
func detour(b *testing.B, address string) string {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	b.Cleanup(func() { _ = listener.Close() })
	pass := func(to, from net.Conn) {
		_, _ = io.Copy(to, from)
		_ = to.Close()
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go func() {
				far, err := hazard.DialFar(b.Context(), "tcp", address, rushRoundTrip)
				if err != nil {
					_ = near.Close()
					return
				}
				go pass(far, near)
				pass(near, far)
			}()
		}
	}()
	return listener.Addr().String()
}

func (r *rush) vote(b *testing.B, site *httptest.Server, slowdown int) map[string]float64 {
	for r.resident++; slices.ContainsFunc(r.arrivals, func(a scenario.Arrival) bool { return a.Resident == r.resident }); {
		r.resident++
	}
	browser := startBrowser(b, must.Get(tls.X509KeyPair(plan.BrowserPEM(), plan.BrowserPEM())),
		chromedp.Flag("host-resolver-rules", r.detours), chromedp.Flag("ignore-certificate-errors", true))
	defer browser.stop()
	p := browser.newTab(b)
	p.onEachLoad(noteScreens + noteSteps)
	p.visit(site.URL)
	p.click("#code")
	p.press(plan.Credential(r.office.ID, r.resident).Code())
	p.until(`about.textContent.includes("Fingerprint")`)
	time.Sleep(quick)
	must.Get(chromedp.Call(p.ctx, emulation.SetCPUThrottlingRate, emulation.SetCPUThrottlingRateParams{Rate: float64(slowdown)}))
	must.Get(chromedp.Call(p.ctx, performance.Enable, performance.EnableParams{}))
	p.click("#sign-in")
	p.until("shown.choose")
	time.Sleep(quick)
	p.click(option(0, 0))
	p.click(option(1, 0))
	p.click("#review")
	time.Sleep(quick)
	before := p.scriptTime()
	p.click("#cast")
	time.Sleep(quick) // so that nothing looks at the page while it votes
	p.until("shown.done")
	p.says("Your vote is saved")
	times := evaluate[map[string]float64](p, fmt.Sprintf(
		`({join: went[%d] - came.click, answer: went[%d] - came[%d], receipt: shown.done - came.last, saved: shown.done - came.click, frozen})`,
		protocol.KindJoin, protocol.KindAnswer, protocol.KindInvitation))
	var frame []byte
	for _, n := range evaluate[[]int](p, "join") {
		frame = append(frame, byte(n))
	}
	times["before"], times["declared"] = before, 1000*must.Get(protocol.ParseJoin(frame[1:])).Work.Seconds()
	return times
}

// scriptTime returns the milliseconds that scripts have run since metrics were enabled.
func (p *tab) scriptTime() float64 {
	metrics := must.Get(chromedp.Call(p.ctx, performance.GetMetrics, cdp.Empty{})).Metrics
	return 1000 * metrics[slices.IndexFunc(metrics, func(m *performance.Metric) bool { return m.Name == "ScriptDuration" })].Value
}

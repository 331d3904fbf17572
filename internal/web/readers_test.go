//go:build linux

package web_test

import (
	"flag"
	"net"
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/web"
	"referendum/internal/web/visitors"
)

var readers = flag.Int("readers", 50_000, "the open pages of BenchmarkOpenPages")

// BenchmarkOpenPages has readers open the results within 10 s, while the total waits for one town, and update them
// twice. Half watch the country, a quarter the first page, and a quarter any office. The replicas' CPU counts as the server's.
func BenchmarkOpenPages(b *testing.B) {
	n, listener := start(b, lanvale(), "M0900", "M1800"), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	site := resultsOf(n)
	plan := visitors.Plan{Visitors: *readers, Over: 10 * time.Second, Rounds: 3}
	for _, office := range n.Manifest.Offices {
		get(site, "/federal/"+office.ID) // it has had readers before the close, and so has its connections to the offices
		plan.Pages = append(plan.Pages, []string{"/federal/LV"}, []string{"/"}, []string{"/federal/LV"}, []string{"/federal/" + office.ID})
	}
	visitors.Measure(b, plan, func() string {
		go func() { must.Do(web.Serve(b.Context(), listener, site)) }()
		return "http://" + listener.Addr().String()
	})
}

package web_test

import (
	"encoding/csv"
	"net/http"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"referendum/api/remote"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/officials/monitor"
	"referendum/internal/server/public/publictest"
	"referendum/internal/web"
	"referendum/internal/web/results"
)

// lanvale has the 1,953 offices of scenarios/lanvale.csv, with their names and
// electorates, just after the close. No page reads a roll, so the rolls behind
// the electorates are small.
func lanvale() *federationtest.Federation {
	file := must.Get(os.Open("../../scenarios/lanvale.csv"))
	defer file.Close()
	rows := must.Get(csv.NewReader(file).ReadAll())[1:] // id, parent, name, electorate
	var spec federationtest.Spec
	for _, row := range rows {
		spec.Offices = append(spec.Offices, federationtest.Office{ID: row[0], Parent: row[1], Voters: 40})
	}
	f := federationtest.New(closingIn(-time.Minute, spec))
	for i, row := range rows {
		if f.Draft.Offices[i].Name = row[2]; row[3] != "" {
			f.Draft.Offices[i].RollSize = must.Get(strconv.Atoi(row[3]))
		}
	}
	f.Manifest = must.Get(federation.ParseManifest(must.Get(f.Draft.Freeze(f.Organiser))))
	return f
}

// timePages times each page as the first that a new server gives, and as a later one.
func timePages(b *testing.B, n *publictest.Network, stage string, pages ...[2]string) {
	for _, page := range pages {
		serve := func(b *testing.B, site http.Handler) {
			w := get(site, page[1])
			if b.ReportMetric(float64(w.Body.Len())/1000, "kB"); w.Code != http.StatusOK || strings.Contains(w.Body.String(), "be reached") {
				b.Fatal(w.Code, w.Body)
			}
		}
		b.Run(stage+"/"+page[0]+"/first", func(b *testing.B) {
			for range b.N {
				b.StopTimer()
				client := remote.NewClient(n.Manifest, remote.ClientConfig{Dial: n.Dial})
				site := web.Results(results.Live(client), must.Get(results.ReadTexts(nil)))
				b.StartTimer()
				serve(b, site)
				client.Close()
			}
		})
		b.Run(stage+"/"+page[0]+"/later", func(b *testing.B) {
			site := resultsOf(n)
			serve(b, site)
			for b.Loop() {
				serve(b, site)
			}
		})
	}
}

// Every replica is a TLS server on loopback, in this process, so this needs
// about 10,000 open files.
func BenchmarkResults(b *testing.B) {
	country, town := [2]string{"country", "/federal/LV"}, [2]string{"town", "/federal/M1800"}
	b.Run("sealed", func(b *testing.B) {
		timePages(b, start(b, lanvale(), "M0900", ""), "well", country, town,
			[2]string{"search", "/search?q=muni+18"}, [2]string{"csv", "/all.csv"}, [2]string{"json", "/all.json"})
	})
	b.Run("waiting", func(b *testing.B) {
		n := start(b, lanvale(), "M0900", "M1800")
		timePages(b, n, "well", country)
		for office := range n.Offices {
			n.Wrap(federation.ReplicaID{Office: office}, func(http.Handler) http.Handler {
				return http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
			})
		}
		timePages(b, n, "a silent replica in every office", country, town)
	})
}

func BenchmarkMonitor(b *testing.B) {
	client := start(b, lanvale(), "M0900", "M1800").Client()
	b.Run("round", func(b *testing.B) {
		for b.Loop() {
			must.Get(monitor.Poll(b.Context(), remote.AtOnce{Client: client}, 0, nil))
		}
	})
	site := web.Monitor(b.Context(), client, 0, time.Hour)
	for strings.Contains(get(site, "/").Body.String(), "Asking the replicas") {
		time.Sleep(10 * time.Millisecond)
	}
	b.Run("page", func(b *testing.B) {
		size := 0
		for b.Loop() {
			size = get(site, "/").Body.Len()
		}
		b.ReportMetric(float64(size)/1000, "kB")
	})
}

// BenchmarkFolder writes the static results while the total waits for one town, and then renews them.
func BenchmarkFolder(b *testing.B) {
	source, languages := results.Live(start(b, lanvale(), "M0900", "M1800").Client()), must.Get(results.ReadTexts(nil))
	folder, began := web.NewFolder(b.TempDir(), source, languages), time.Now()
	must.Do(folder.Renew(b.Context()))
	first := time.Since(began)
	for b.Loop() {
		must.Do(folder.Renew(b.Context()))
	}
	b.ReportMetric(first.Seconds(), "first-s")
}

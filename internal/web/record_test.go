package web_test

import (
	"encoding/csv"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/record"
	"referendum/record/recordtest"
)

// eventful serves a sealed vote with real logs. O-0-0 was extended twice, with more than
// a bundle of other orders between, and left a voter unserved. O-1-1 has failed.
func eventful(t *testing.T) *publictest.Network {
	f := federationtest.New(closingIn(-3*time.Hour, federationtest.Tree(400, 2, 2)))
	n, m := publictest.Start(t, f), f.Manifest
	for _, id := range []string{"O-0-0", "O-0-1", "O-1-0"} {
		office, closes := n.Office(id), m.Referenda[0].Closes
		box, _ := recordtest.FilledBox(f, office, 0, 60)
		extend := func(reason string) {
			closes = closes.Add(time.Hour)
			box.Order(recordtest.Signed(f, must.Get(record.NewExtension(m, office, record.Extension{Closes: closes, Reason: reason}))))
		}
		if id == "O-0-0" {
			extend("A power cut")
			for place := range 260 {
				paper := record.Cancellation{Credential: recordtest.Request(f, office, place).Credential, Cause: record.Paper}
				box.Order(recordtest.Signed(f, must.Get(record.NewCancellation(m, office, paper))))
			}
			extend(hostile)
			box.NotServed(recordtest.Request(f, office, 399))
		}
		box.Close(closes, id != "O-0-1")
		n.SealLog(box.Seal())
	}
	for _, id := range []string{"O-0", "O-1", "TOP"} {
		n.SealParent(n.Office(id), 0)
	}
	return n
}

func TestARecordHasAllThatIsToBeCertified(t *testing.T) {
	n := eventful(t)
	bodies, seal := crawl(t, resultsOf(n)), n.Offices[0].Referenda[0].Seal
	if name := get(resultsOf(n), "/federal/TOP.seal").Header().Get("Content-Disposition"); !strings.Contains(name, "federal-TOP.seal") {
		t.Errorf("the seal is saved as %q", name)
	}
	until := n.Manifest.Referenda[0].Closes.Add(2 * time.Hour).UTC().Format(time.RFC3339)
	wantText(t, bodies, "/federal/O-0-0", "Voting was extended here until", until, "A power cut", "<dt>On paper</dt><dd>260 ")
	wantText(t, bodies, "/federal/O-0-0.json", `"extended_until": "`+until, `"paper": 260`)
	wantText(t, bodies, "/federal/TOP", "260 on paper", fmt.Sprintf("<dt>Could not count</dt><dd>%d ", seal.Uncounted))
	wantText(t, bodies, "/all.csv", fmt.Sprintf(",%d,260,,,%d,%d,,,,,,false,,,0,0,0,0,0,0,false,0,,0,0,0\r\n", seal.Uncounted, seal.Counts[0], seal.Ballots()))
	n.File(recordtest.Returned(n.Federation, recordtest.PaperCount(n.Federation, "O-0-0", 200, 60, 0))) // without which there is no outcome to sign
	bodies = crawl(t, resultsOf(n))
	wantText(t, bodies, "/federal/TOP.record", "We certify", fmt.Sprintf("%x", seal.Hash[:]), "Office O-1-1 (O-1-1)</th><td>400</td>", "flooded",
		"A power cut", until, "(O-0-0)</th><td>1</td><td>–</td>", fmt.Sprintf("(O-0-1)</th><td>0</td><td>%d</td>", seal.Uncounted))
	if strings.Contains(bodies["/federal/O-0-1"], "extended") {
		t.Error("a town that closed on time speaks of an extension")
	}

	n.StopOffice(n.Office("O-1-0")) // whose seal says that it closed on time
	if page := get(resultsOf(n), "/federal/TOP.record").Body.String(); page != bodies["/federal/TOP.record"] {
		t.Error(page)
	}
	n.StopOffice(n.Office("O-0-0"))
	if page := get(resultsOf(n), "/federal/TOP.record").Body.String(); !strings.Contains(page, "incomplete") || strings.Contains(page, "We certify") {
		t.Error(page)
	}
}

func TestEveryDownloadHasItsOwnName(t *testing.T) {
	site, seen := resultsOf(start(t, hostileFederation(), "", "")), map[string]bool{"": true}
	for _, file := range []string{"/all", "/federal/TOP", "/federal/TOP.all"} {
		for _, ending := range []string{".csv", ".excel.csv", ".nist.json"} {
			name := get(site, file+ending).Header().Get("Content-Disposition")
			if seen[name] {
				t.Errorf("%s%s comes as %q", file, ending, name)
			}
			seen[name] = true
		}
	}
}

func TestEveryPageIsTranslated(t *testing.T) {
	for _, n := range []*publictest.Network{eventful(t), valley(t, time.Now().Add(time.Hour), ""), valley(t, time.Now().Add(-time.Minute), "O-3")} {
		site := resultsOf(n)
		italian := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r.Header.Set("Accept-Language", "nl, it-CH;q=0.9, en;q=0.8")
			site.ServeHTTP(w, r)
		})
		for path, body := range crawl(t, italian) {
			_, shown, isPage := strings.Cut(body, "<body>")
			english := slices.IndexFunc([]string{"The ", "Voting", "voters", "ballots", "Turnout", "Download", "{"}, func(word string) bool {
				return strings.Contains(strings.NewReplacer("The Valley", "", "The line would", "").Replace(shown), word)
			})
			if isPage && (english >= 0 || !strings.Contains(body, `<html lang="it"`)) {
				t.Errorf("%s has English word number %d:\n%s", path, english, shown)
			}
		}
	}
}

// The whole country, with one town that failed. Every replica is a TLS server, so
// this needs about 10,000 open files.
func TestTheResultsOf1953Offices(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts 5,859 servers")
	}
	n := start(t, lanvale(), "M0900", "")
	n.StopOffice(n.Manifest.Offices[n.Office("M0001")].Parent)
	site := resultsOf(n)
	rows := must.Get(csv.NewReader(get(site, "/all.csv").Body).ReadAll())[1:]
	offices, counts, children := map[string]bool{}, map[[2]string]uint64{}, map[[2]string]uint64{}
	for _, row := range rows {
		office, parent, state, option := row[1], row[3], row[4], row[7]
		if offices[office] = true; state == "sealed" {
			counts[[2]string{office, option}] = must.Get(strconv.ParseUint(row[8], 10, 64))
			children[[2]string{parent, option}] += counts[[2]string{office, option}]
		} else if office != "M0900" || state != "failed" {
			t.Fatalf("%q", row)
		}
	}
	for at, sum := range children {
		if at[0] != "" && counts[at] != sum {
			t.Errorf("%v is %d, and its children add up to %d", at, counts[at], sum)
		}
	}
	if seal := n.Offices[n.Manifest.Top].Referenda[0].Seal; len(offices) != 1953 || counts[[2]string{"LV", "yes"}] != seal.Counts[0] {
		t.Errorf("%d offices, and %d for yes", len(offices), counts[[2]string{"LV", "yes"}])
	}
	for path, want := range map[string]string{
		"/": "Passed", "/federal/LV": "Passed", "/federal/M0001": "A majority", "/search?q=muni": "Type more", "/federal/LV.record": "(M0900)",
	} {
		if page := get(site, path).Body.String(); !strings.Contains(page, want) || len(page) > 40_000 {
			t.Errorf("%s lacks %q, or has %d bytes", path, want, len(page))
		}
	}
}

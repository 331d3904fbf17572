package audit_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"

	"strings"
	"sync"
	"testing"

	"referendum/api/remote"
	"referendum/audit"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
)

// wrapOffice cuts the connection of each request to an office that allow refuses.
func wrapOffice(n *publictest.Network, office int, allow func(*http.Request) bool) {
	for i := range n.Manifest.Offices[office].Replicas {
		n.Wrap(federation.ReplicaID{Office: office, Replica: i}, func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if !allow(r) {
					panic(http.ErrAbortHandler)
				}
				next.ServeHTTP(w, r)
			})
		})
	}
}

// fetchesInOneAttempt is 0 unless a list can grow. Each of three replicas is asked for it, and one is then copied.
func fetchesInOneAttempt(path string) int {
	if path == "/v1/status" { // which is never copied
		return 3
	}
	for _, list := range []string{"/v1/verdicts", "/v1/officials", "/signed", "/paper", "/kept-out", "/held-pools/"} {
		if strings.Contains(path, list) {
			return 3 + 1
		}
	}
	return 0
}

func TestDownloadResumesAfterACutAtAnyPoint(t *testing.T) {
	n := finishedVote(t, townRuns()...)
	var mu sync.Mutex
	left, served := 0, map[string]int{}
	wrapOffice(n, town, func(r *http.Request) bool {
		mu.Lock()
		defer mu.Unlock()
		if left--; left >= 0 {
			served[r.URL.Path]++
		}
		return left >= 0
	})

	dir := filepath.Join(t.TempDir(), "archive")
	for allowed := 1; ; allowed++ {
		mu.Lock()
		left = allowed
		mu.Unlock()
		report := must.Get(audit.Download(t.Context(), n.Client(), dir, audit.Options{}))
		mu.Lock()
		for path, times := range served {
			if most := fetchesInOneAttempt(path); most > 0 {
				if delete(served, path); times > most {
					t.Errorf("%s was fetched %d times in one attempt", path, times)
				}
			}
		}
		mu.Unlock()
		partial := recount(t, must.Get(audit.OpenArchive(dir)))
		if report.Wrong() || partial.Wrong() || (len(report.Findings) == 0) != (len(partial.Findings) == 0) {
			t.Fatalf("the download found %v, and its audit %v", report.Findings, partial.Findings)
		}
		if len(report.Findings) == 0 {
			break
		}
	}
	for path, times := range served {
		if times > 1 && !strings.Contains(path, "/tile/") { // tiles come in pairs
			t.Errorf("%s was fetched %d times", path, times)
		}
	}
}

func TestDownloadMendsDamageAndFollowsGrowingLists(t *testing.T) {
	n := finishedVote(t, townRuns()[0])
	verdicts := n.Offices[village].Judged
	n.Offices[village].Change(func() { n.Offices[village].Judged = nil })
	dir := download(t, n.Client())
	n.Offices[village].Change(func() { n.Offices[village].Judged = verdicts })
	if err := os.Truncate(filepath.Join(dir, "offices", "TOWN", "roll"), 100); err != nil {
		t.Fatal(err)
	}
	wantFindings(t, recount(t, must.Get(audit.OpenArchive(dir))), "altered: office TOWN: roll:")

	n.StopOffice(province) // whose part is kept, though it may be old by now
	wantFindings(t, must.Get(audit.Download(t.Context(), n.Client(), dir, audit.Options{})), "unreachable: office "+n.Manifest.Offices[province].ID+": unreachable: no majority")
	report := recount(t, must.Get(audit.OpenArchive(dir)))
	if wantFindings(t, report); report.Blames != 1 {
		t.Errorf("the archive has %d blames, want 1", report.Blames)
	}
}

func TestDownloadLeavesOtherDirectoriesAlone(t *testing.T) {
	n := finishedVote(t)
	occupied := t.TempDir()
	if err := os.WriteFile(filepath.Join(occupied, "notes"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	other := remote.NewClient(federationtest.New(federationtest.Flat(30, 30)).Manifest, remote.ClientConfig{Dial: n.Dial})
	future := download(t, n.Client())
	if err := os.WriteFile(filepath.Join(future, "format"), []byte("referendum archive 2\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for dir, want := range map[string]string{occupied: "not an archive", download(t, n.Client()): "another vote", future: "this program reads"} {
		if _, err := audit.Download(t.Context(), other, dir, audit.Options{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAFailedWriteIsNoOfficesFault(t *testing.T) {
	n := finishedVote(t)
	dir := download(t, n.Client())
	office := filepath.Join(dir, "offices", "TOWN")
	if err := errors.Join(os.RemoveAll(office), os.WriteFile(office, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	if report, err := audit.Download(t.Context(), n.Client(), dir, audit.Options{}); err == nil || !strings.Contains(err.Error(), "writing the archive") {
		t.Errorf("got %v, %v", report, err)
	}
}

// The layout is a published format: docs/auditors.md describes it.
func TestArchiveLayout(t *testing.T) {
	files := load(t, download(t, finishedVote(t, townRuns()...).Client()))
	verdict, _ := jammedRun(testFederation())
	for _, name := range []string{
		"format", "manifest",
		"offices/TOP/referenda/federal/seal", "offices/TOP/referenda/federal/slots", "offices/TOP/referenda/federal/conflicts",
		"offices/TOWN/roll", "offices/TOWN/verdicts", "offices/TOWN/transcripts/" + townRuns()[0].Result.Run.String(),
		"offices/TOWN/referenda/local/seal", "offices/TOWN/referenda/local/checkpoint",
		"offices/TOWN/referenda/local/tile/0/000", "offices/TOWN/referenda/local/tile/1/000.p/1",
		"offices/TOWN/referenda/local/tile/entries/000", "offices/TOWN/referenda/local/tile/entries/001.p/30",
		"offices/VILLAGE/blame/" + verdict.Run.String(),
	} {
		if files[name] == nil {
			t.Errorf("the archive has no %s", name)
		}
	}
}

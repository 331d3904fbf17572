package web_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/web"
	"referendum/internal/web/results"
	rt "referendum/record/recordtest"
)

// The recounts swap two towns' figures, so the first page stays as it was.
func TestAFolderRenewsTheDownloadsOfAnUnchangedPage(t *testing.T) {
	t.Parallel()
	n, dir := start(t, federationtest.New(closingIn(-time.Minute, federationtest.Tree(400, 2))), "", ""), t.TempDir()
	f, top := n.Federation, n.Offices[0].Referenda[0]
	count := func(revision int, first, second uint64) {
		n.File(rt.Returned(f, rt.Revised(rt.PaperCount(f, "O-0", first, 40-first, 0), revision)))
		n.File(rt.Returned(f, rt.Revised(rt.PaperCount(f, "O-1", second, 40-second, 0), revision)))
		n.File(rt.Certified(f, must.Get(top.Book.Certify(top.Seal, ""))))
	}
	folder := web.NewFolder(dir, &lateNotices{Source: results.Live(n.Client())}, must.Get(results.ReadTexts(nil)))
	renewed := func() string {
		must.Do(folder.Renew(t.Context()))
		return string(must.Get(os.ReadFile(filepath.Join(dir, "all.csv"))))
	}
	count(1, 35, 10)
	old := renewed()
	count(2, 10, 35)
	for began := time.Now(); renewed() == old; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatalf("all.csv still has\n%s", old)
		}
	}
}

func TestAPageWithAnOutcomeGoesOnBeingUpdated(t *testing.T) {
	t.Parallel()
	site := resultsOf(start(t, federationtest.New(closingIn(-time.Minute, federationtest.Tree(100, 2))), "", ""))
	for _, path := range []string{"/", "/federal/TOP"} {
		if page := get(site, path).Body.String(); !strings.Contains(page, "Passed") || !strings.Contains(page, `data-refresh="`) {
			t.Errorf("%s would miss a later return:\n%s", path, page)
		}
	}
}

func TestAFolderShowsAReturnAfterTheOutcomeInItsNextPass(t *testing.T) {
	t.Parallel()
	n, dir := start(t, federationtest.New(closingIn(-time.Minute, federationtest.Tree(400, 2))), "", ""), t.TempDir()
	folder := web.NewFolder(dir, results.Live(n.Client()), must.Get(results.ReadTexts(nil)))
	must.Do(folder.Renew(t.Context()))
	n.File(rt.Returned(n.Federation, rt.PaperCount(n.Federation, "O-0", 0, 200, 0)))
	time.Sleep(1100 * time.Millisecond) // for which an office's answer is reused
	must.Do(folder.Renew(t.Context()))
	if page := string(must.Get(os.ReadFile(filepath.Join(dir, "index.html")))); strings.Contains(page, "Passed") {
		t.Errorf("the first page still has\n%s", page)
	}
}

func TestAFolderKeepsNoRecordOfTheVoteThatItsOwnReplaces(t *testing.T) {
	t.Parallel()
	f, dir := federationtest.New(closingIn(-time.Minute, federationtest.Tree(400, 2))), t.TempDir()
	for _, late := range []string{"", "O-0"} {
		must.Do(web.NewFolder(dir, results.Live(start(t, f, "", late).Client()), must.Get(results.ReadTexts(nil))).Renew(t.Context()))
		if _, err := os.Stat(filepath.Join(dir, "federal", "TOP.record")); (err == nil) != (late == "") {
			t.Errorf("while %q has no seal, the record: %v", late, err)
		}
	}
}

package web_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/internal/web"
	"referendum/internal/web/nginxtest"
	"referendum/internal/web/results"
	"referendum/record"
	"referendum/record/recordtest"
)

func fetch(url string, header http.Header) (status int, _ http.Header, body string) {
	request := must.Get(http.NewRequest(http.MethodGet, url, nil))
	request.Header = header
	response, err := http.DefaultClient.Do(request)
	must.Do(err)
	defer response.Body.Close()
	return response.StatusCode, response.Header, string(must.Get(io.ReadAll(response.Body)))
}

func TestTheResultsBehindNginx(t *testing.T) {
	t.Parallel()
	n, dir := valley(t, time.Now().Truncate(time.Minute).Add(-time.Minute), ""), t.TempDir()
	origin := httptest.NewServer(resultsOf(n))
	defer origin.Close()
	sites := []string{nginxtest.Cache(t, origin.URL), nginxtest.Files(t, dir, "results.conf")}
	must.Do(web.NewFolder(dir, results.Live(n.Client()), must.Get(results.ReadTexts(nil))).Renew(t.Context()))
	p, files := openTab(t), crawl(t, origin.Config.Handler)
	for _, site := range sites {
		for path, want := range files {
			if site == sites[1] && strings.HasSuffix(path, ".nist.json") && path != "/all.nist.json" {
				continue // static pages do not offer it
			}
			status, header, got := fetch(site+path, nil)
			wantType := get(origin.Config.Handler, path).Header().Get("Content-Type")
			if status != http.StatusOK || header.Get("Content-Type") != wantType || strings.HasSuffix(path, ".seal") && got != want {
				t.Errorf("%s%s: %d, with %v", site, path, status, header)
			}
		}
		p.do(chromedp.Navigate(site + "/rail/TOP"))
		p.until(`document.body.innerText.includes("Passed") && !document.querySelector("a[lang=it]").click()`)
		p.until(`document.body.innerText.includes("Aventi diritto") && !document.querySelector("a.home").click()`)
		p.until(`document.body.innerText.includes("Non approvato") && !document.querySelector(".languages a[lang=en]").click()`)
		p.until(`document.body.innerText.includes("Not passed") && document.body.innerText.includes("español")`) // which the script has named
	}
}

func TestACacheGivesEachReaderTheirLanguage(t *testing.T) {
	t.Parallel()
	origin := httptest.NewServer(resultsOf(valley(t, time.Now().Truncate(time.Minute).Add(time.Hour), "")))
	defer origin.Close()
	cache := nginxtest.Cache(t, origin.URL)
	for range 2 {
		for _, reader := range []struct{ query, accepted, cookie, want string }{
			{"", "en", "", "en"}, {"", "it", "", "it"}, {"", "en", "lang=it", "it"}, {"?in=it", "en", "lang=en", "it"}, {"?in=en", "it", "", "en"},
		} {
			_, h, body := fetch(cache+"/"+reader.query, http.Header{"Accept-Language": {reader.accepted}, "Cookie": {reader.cookie}})
			if !strings.Contains(body, `<html lang="`+reader.want) {
				t.Errorf("%+v got %.60s", reader, body)
			}
			if reader.query != "" && (strings.Contains(h.Get("Vary"), "Cookie") || h.Get("Set-Cookie") != "") {
				t.Errorf("the updates of open pages cannot share a copy: %v", h)
			}
		}
	}
}

// Every waiting voter looks at one file, so the load on its server must not grow with the voters when that server is slow.
func TestACacheLetsOneRequestThroughWhileItRenewsAFile(t *testing.T) {
	t.Parallel()
	var asked atomic.Int32
	renewing, renewed := make(chan struct{}), make(chan struct{})
	origin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if asked.Add(1) == 2 {
			close(renewing)
			<-renewed
		}
		w.Header().Set("Cache-Control", "max-age=1")
	}))
	defer origin.Close()
	file := nginxtest.Cache(t, origin.URL) + "/turns"
	var reader sync.WaitGroup
	reader.Go(func() {
		for ; asked.Load() < 2; time.Sleep(100 * time.Millisecond) {
			fetch(file, nil)
		}
	})
	<-renewing
	for range 20 {
		fetch(file, nil)
	}
	if asked.Load() != 2 {
		t.Errorf("%d of 20 requests reached the server meanwhile", asked.Load()-2)
	}
	close(renewed)
	reader.Wait()
}

func TestAFolderFollowsTheCount(t *testing.T) {
	t.Parallel()
	f, dir := federationtest.New(closingIn(-time.Minute, federationtest.Tree(100, 2))), t.TempDir()
	n := publictest.Start(t, f)
	sealAllBut := func(late string) {
		n.RollUp(0, func(office int) record.Filling {
			if o := &f.Manifest.Offices[office]; !o.Municipal() || o.ID == late {
				return record.Filling{}
			}
			return recordtest.Sealed(f, 0, office, 40, 30, 0)
		})
	}
	sealAllBut("O-1")
	folder := web.NewFolder(dir, results.Live(n.Client()), must.Get(results.ReadTexts(nil)))
	read := func(name string) string {
		return string(must.Get(os.ReadFile(filepath.Join(dir, "federal", name))))
	}
	if must.Do(folder.Renew(t.Context())); !strings.Contains(read("TOP"), "The total waits for") {
		t.Fatal("the folder does not wait for the late town")
	}
	sealAllBut("")
	for began := time.Now(); !strings.Contains(read("O-1"), "O-1.seal"); must.Do(folder.Renew(t.Context())) {
		if time.Sleep(200 * time.Millisecond); time.Since(began) > time.Minute {
			t.Fatalf("the page still says:\n%s", read("O-1"))
		}
	}
	if got := read("O-1.seal"); got != string(n.Offices[n.Office("O-1")].Referenda[0].Seal.Statement.Append(nil)) {
		t.Errorf("the page offers the seal %q", got)
	}
}

// A lateNotices is a source whose towns each have so many notices.
type lateNotices struct {
	results.Source
	count atomic.Uint64
}

func (s *lateNotices) Notices(context.Context, int) map[int]results.Notices {
	return map[int]results.Notices{0: {Count: s.count.Load()}}
}

func TestAFolderShowsNoticesThatComeAfterTheTotal(t *testing.T) {
	t.Parallel()
	n, dir := start(t, federationtest.New(closingIn(-time.Minute, federationtest.Tree(100, 2))), "", ""), t.TempDir()
	source := &lateNotices{Source: results.Live(n.Client())}
	folder := web.NewFolder(dir, source, must.Get(results.ReadTexts(nil)))
	must.Do(folder.Renew(t.Context()))
	source.count.Store(7)
	total := func() string { return string(must.Get(os.ReadFile(filepath.Join(dir, "federal", "TOP")))) }
	for began := time.Now(); !strings.Contains(total(), "14 voters say"); must.Do(folder.Renew(t.Context())) {
		if time.Sleep(10 * time.Millisecond); time.Since(began) > time.Minute {
			t.Fatalf("the page still says:\n%s", total())
		}
	}
}

package page

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"referendum/internal/base/must"
	"referendum/internal/web/nginxtest"
)

// voteBehindNginx has one voter get the page through a cache, and one from static files.
func (s *polling) voteBehindNginx(t *testing.T) {
	site, dir := must.Get(newSite(Config{Manifest: s.Manifest}, s.client)), t.TempDir()
	origin := httptest.NewServer(site)
	defer origin.Close()
	must.Do(site.Write(dir))
	checkHeadersUnderAPrefix(t, dir, site.pathOf("casting.client")[1:])
	for _, url := range []string{nginxtest.Cache(t, origin.URL), nginxtest.Files(t, dir, "page.conf")} {
		for _, encoding := range []string{"br", "gzip"} {
			request := must.Get(http.NewRequest(http.MethodHead, url+site.pathOf("casting.client"), nil))
			request.Header.Set("Accept-Encoding", "gzip, "+encoding)
			response, err := http.DefaultClient.Do(request)
			must.Do(err)
			if response.Body.Close(); response.Header.Get("Content-Encoding") != encoding {
				t.Errorf("a browser that takes %s gets %v", encoding, response.Header)
			}
		}
		p := s.open(t, url+"/")
		p.signIn(s.Resident().Code())
		p.voteNo()
		s.saved(p, "Your vote is saved")
		p.close()
	}
}

// checkHeadersUnderAPrefix asks as a cache does, under a prefix that looks like one of the page's own folders.
func checkHeadersUnderAPrefix(t *testing.T, dir, client string) {
	url := nginxtest.Alias(t, "/vote/2031/", dir, "page.conf")
	for _, c := range []struct{ path, encoding, keep string }{
		{"", "gzip", "max-age=1"},
		{client, "gzip", "max-age=315360000"},
		{client, "br", "max-age=315360000"},
		{client, "gzip, br;q=0", "max-age=315360000"},
	} {
		request := must.Get(http.NewRequest(http.MethodHead, url+c.path, nil))
		request.Header = http.Header{"Accept-Encoding": {c.encoding}, "Via": {"1.1 cache"}}
		response, err := http.DefaultClient.Do(request)
		must.Do(err)
		response.Body.Close()
		if h := response.Header; response.StatusCode != http.StatusOK || h.Get("Content-Encoding") != strings.Split(c.encoding, ",")[0] || h.Get("Cache-Control") != c.keep {
			t.Errorf("%+v gets %s with %v", c, response.Status, h)
		}
	}
}

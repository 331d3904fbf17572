package page

import (
	"net/http"
	"net/http/httptest"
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

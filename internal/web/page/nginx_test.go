package page

import (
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
		p := s.open(t, url+"/")
		p.signIn(s.Resident().Code())
		p.voteNo()
		s.saved(p, "Your vote is saved")
		p.close()
	}
}

package page

import (
	"crypto/rand"
	"net/http"
	"net/http/httptest"
	"path"
	"sync/atomic"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
)

// refuseWrongParts has the page's server give anything but the voter's part, and then that.
func (s *polling) refuseWrongParts(t *testing.T) {
	var given atomic.Pointer[[]byte]
	files, parts := must.Get(newSite(Config{Manifest: s.Manifest, InParts: true}, s.client)), must.Get(s.Manifest.Parts())
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if part := given.Load(); part != nil && path.Base(r.URL.Path) == "M0" {
			_, _ = w.Write(*part)
			return
		}
		files.ServeHTTP(w, r)
	}))
	defer site.Close()
	forged := parts.Encode(0)
	forged[len(forged)/4]++
	ofOtherVote := must.Get(federationtest.New(federationtest.Flat(1, 1)).Manifest.Parts()).Encode(0)

	p := s.open(t, site.URL)
	p.signIn(must.Get(federation.NewCredential("NOWHERE", rand.Reader)).Code())
	p.says("is not for this vote")
	for _, part := range [][]byte{forged, ofOtherVote, parts.Encode(1)} {
		given.Store(&part)
		p.visit(site.URL)
		p.signIn(s.Resident().Code())
		p.says("could not be downloaded")
	}
	given.Store(nil)
	p.click("#sign-in")
	p.says("coastal railway")
}

// serveTwoOffices has a page read one part after another. The first holds the second voter's office too, but not all that it trusts.
func (s *polling) serveTwoOffices(t *testing.T) {
	site := httptest.NewTLSServer(must.Get(newSite(Config{Manifest: s.Manifest, InParts: true}, s.client)))
	t.Cleanup(site.Close)
	p := s.newBrowser(t).open(t, site.URL)
	p.signIn(s.Credentials[1][0].Code())
	p.at("choose")
	p.click("#leave")
	p.signIn(s.Resident().Code())
	p.voteNo()
	s.saved(p, "Your vote is saved")
	p.until(`performance.getEntriesByType("resource").filter(({name}) => name.includes("/parts/")).length == 2`)
	p.click("#check")
	p.says("has not sealed its count yet")
}

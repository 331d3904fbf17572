package page

import (
	"net/http/httptest"
	"testing"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/livetest"
	"referendum/internal/web/browsertest"
)

func TestAGroupIsShownAsOneItem(t *testing.T) {
	browsertest.Find(t)
	spec := federationtest.WithGroup(federationtest.Flat(300, 1))
	questions := spec.Referenda
	spec.Referenda = nil
	f := livetest.StartAmong(t, spec, questions...)
	site := httptest.NewTLSServer(must.Get(newSite(Config{Manifest: f.Manifest}, buildClient(t))))
	t.Cleanup(site.Close)
	p := startBrowser(t, f.Certificate).open(t, site.URL)
	p.signIn(f.Resident().Code())
	p.at("choose")
	p.says("The next three questions belong together")
	p.says("2 of 3: the counter-proposal")
	p.click(option(2, 1))
	p.click("#review")
	p.at("review")
	p.says("3 of 3: the tie-break")
}

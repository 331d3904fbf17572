package page

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/livetest"
)

// lookedOutOfTurn is true if a page has asked for amendments more often than every open page does.
const lookedOutOfTurn = `performance.getEntriesByType("resource").filter(({name}) => name.endsWith("/amendments")).length > performance.now() / 15000`

// hideOutage has a voter reach no replica of her office, which anybody can know to be down.
func (s *polling) hideOutage(t *testing.T) {
	p := s.otherDevice(t)
	p.run(outOfReach)
	p.signIn(s.Resident().Code())
	p.voteNo()
	p.until(`document.querySelector("[data-stage=retrying], [data-stage=blocked]")`)
	if evaluate[bool](p, lookedOutOfTurn) {
		t.Error("the page has shown its server that its office is out of reach")
	}
}

// followAmendments moves the replicas of a village one by one, while pages are open.
func (s *polling) followAmendments(t *testing.T) {
	ofPage := s.Manifest.Unamended()
	site := httptest.NewServer(must.Get(newSite(Config{Manifest: ofPage}, s.client)))
	defer site.Close()
	s.Lodge(s.Manifest.Mixing.Floor)
	first, second := s.open(t, site.URL), s.newBrowser(t).open(t, site.URL)
	for _, p := range []*tab{first, second} {
		p.signIn(s.Resident().Code())
		p.at("choose")
	}

	s.Move(federation.ReplicaID{Office: livetest.Home, Replica: 1})
	s.Move(federation.ReplicaID{Office: livetest.Home, Replica: 2})
	first.voteNo()
	if s.saved(first, "Your vote is saved"); evaluate[bool](first, lookedOutOfTurn) {
		t.Error("a page that reaches its office has asked its own server for amendments out of turn")
	}

	s.Move(federation.ReplicaID{Office: livetest.Home, Replica: 0})
	must.Do(ofPage.Amend(ofPage.EncodeAmendments(s.Manifest.Amendments()...)))
	second.voteNo()
	s.saved(second, "Your vote is saved")

	second.visit(site.URL)
	second.signIn(s.Resident().Code())
	second.voteNo()
	s.saved(second, "Your vote is saved")
	s.closeAndCount(t)
}

func TestThePageHasTheAmendmentsThatItsManifestLearns(t *testing.T) {
	t.Parallel()
	f, dir := federationtest.New(federationtest.Flat(1, 1)), t.TempDir()
	m := f.Manifest
	site := must.Get(New(Config{Manifest: m}))
	index := func() string {
		answer := httptest.NewRecorder()
		site.ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil))
		return answer.Body.String()
	}
	before := index()
	a, _ := f.Amendment(federation.ReplicaID{}, "moved.invalid:443")
	must.Do(m.Amend(m.EncodeAmendments(a)))
	if !strings.Contains(before, `"amendments" content="0"`) || !strings.Contains(index(), `"amendments" content="1"`) {
		t.Error("the index does not count the amendments")
	}
	must.Do(site.Write(dir))
	reader := m.Unamended()
	if must.Do(reader.Amend(must.Get(os.ReadFile(filepath.Join(dir, amendmentsName))))); !reader.Knows(a) {
		t.Error("the static page lacks the amendment")
	}
}

package page

import (
	"crypto/rand"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/fstest"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
)

var manifest = federationtest.New(federationtest.Flat(1, 1)).Manifest

func get(h http.Handler, path string, encodings ...string) *httptest.ResponseRecorder {
	response, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, path, nil)
	request.Header.Set("Accept-Encoding", strings.Join(encodings, ", "))
	h.ServeHTTP(response, request)
	return response
}

// pathOf returns the path of the file with some name.
func (s *Site) pathOf(name string) string {
	for path := range s.files {
		if strings.HasSuffix("/"+path, "/"+name) {
			return "/" + path
		}
	}
	return "/missing/" + name
}

func TestAnotherProgramHasOtherPaths(t *testing.T) {
	texts := fstest.MapFS{"de.json": {Data: []byte(`{"again": "Noch einmal"}`)}}
	first, same, other := must.Get(New(Config{Manifest: manifest})), must.Get(New(Config{Manifest: manifest})), must.Get(New(Config{Manifest: manifest, Texts: texts}))
	if path := first.pathOf("app.js"); get(same, path).Code != http.StatusOK || get(other, path).Code != http.StatusNotFound {
		t.Errorf("the paths are %s, %s and %s", path, same.pathOf("app.js"), other.pathOf("app.js"))
	}
}

// beforeCast returns the paths that a voter of some office fetches, the page itself first.
func (s *Site) beforeCast(office string) []string {
	paths := []string{"/", "/" + folderOf(s.manifest) + "manifest"}
	if part := folderOf(s.manifest) + "parts/" + office; strings.Contains(s.index, "casting.client") {
		paths[1] = "/" + part
	}
	for path := range s.files {
		onDemand := strings.HasSuffix(path, ".client") || strings.HasSuffix(path, "/"+checkScreens) || strings.HasSuffix(path, "/"+checkTexts)
		if strings.HasPrefix(path, "program/") && (!onDemand || strings.Contains(s.index, path)) {
			paths = append(paths, "/"+path)
		}
	}
	return paths
}

// At 0.4 Mbit/s the bytes of a page in parts take 17 s, and the round trips take the rest of 20 s.
func TestAllThatAVoterFetchesBeforeCastIsSmall(t *testing.T) {
	t.Parallel()
	m := federationtest.New(lanvale()).Manifest
	for inParts, limit := range map[bool]int{true: 850_000, false: 1_500_000} {
		config := Config{Manifest: m, InParts: inParts}
		site, total := must.Get(New(config)), 0
		for _, path := range site.beforeCast("L3N0") {
			total += get(site, path, "br", "gzip").Body.Len()
		}
		if t.Log(total, "bytes with", config.client()); total > limit || get(site, site.pathOf(config.client())).Code != http.StatusOK {
			t.Errorf("the page takes %d bytes, and the limit is %d with %s; is that generated?", total, limit, config.client())
		}
	}
}

func TestEveryCodeHasThePartOfItsOffice(t *testing.T) {
	spec := federationtest.Flat(40, 40)
	spec.Offices[1].Places = []federation.Place{{ID: "Is-le", Name: "The Isle", Voters: 10}}
	m := federationtest.New(spec).Manifest
	site, whole := must.Get(New(Config{Manifest: m, InParts: true})), must.Get(New(Config{Manifest: m}))
	for id, office := range map[string]int{"M0": 0, "M1": 1, "Is-le": 1} {
		path := "/" + folderOf(m) + "parts/" + must.Get(federation.NewCredential(id, rand.Reader)).Issuer()
		if part, err := federation.ParsePart(get(site, path).Body.Bytes(), m.Hash); err != nil || part.Office != office {
			t.Errorf("%s: %+v, %v", id, part, err)
		}
		if get(whole, path).Body.String() != get(site, path).Body.String() {
			t.Errorf("a page that was open before a restart with the whole manifest does not get %s", path)
		}
	}
	if !strings.Contains(get(whole, whole.pathOf("settings.js")).Body.String(), `"client":"whole.client"`) {
		t.Error("a page with the whole manifest starts a client that asks for parts")
	}
}

func TestFiles(t *testing.T) {
	h := must.Get(newSite(Config{Manifest: manifest}, buildClient(t)))
	for _, path := range []string{"/", h.pathOf("app.js"), h.pathOf("wasm_exec.js"), h.pathOf("casting.client"), "/manifest", h.pathOf("settings.js")} {
		response := get(h, path, "gzip")
		header := response.Header()
		if response.Code != http.StatusOK || response.Body.Len() == 0 || response.Body.Len() > 3_000_000 {
			t.Errorf("%s: status %d, %d bytes", path, response.Code, response.Body.Len())
		}
		if policy := header.Get("Content-Security-Policy"); !strings.HasPrefix(policy, "default-src 'none'") ||
			strings.Contains(policy, "'unsafe-") || header.Get("Referrer-Policy") != "no-referrer" || header.Get("Set-Cookie") != "" {
			t.Errorf("%s has the header %v", path, header)
		}
	}
	if code := get(h, "/bridge/"+manifest.Offices[0].Replicas[0].Address+"/v1/status").Code; code != http.StatusNotFound {
		t.Errorf("a page without a bridge answered %d there", code)
	}
}

func TestATranslationForTheLastReleaseIsTaken(t *testing.T) {
	old := fstest.MapFS{"de.json": {Data: []byte(`{"gathering.time": "um {time}", "again": "Noch einmal"}`)}}
	site := must.Get(New(Config{Manifest: manifest, Texts: old}))
	settings := get(site, site.pathOf("settings.js")).Body.String()
	if !strings.Contains(settings, "Noch einmal") || strings.Contains(settings, "gathering") {
		t.Errorf("got %s", settings)
	}
}

func TestBridgeReachesOnlyReplicas(t *testing.T) {
	stranger := httptest.NewUnstartedServer(nil)
	stranger.Config.ConnState = func(net.Conn, http.ConnState) { t.Error("the bridge dialled a stranger") }
	stranger.StartTLS()
	defer stranger.Close()
	h := must.Get(New(Config{Manifest: manifest, Bridge: true}))
	if code := get(h, "/bridge/"+stranger.Listener.Addr().String()+"/v1/status").Code; code != http.StatusBadGateway {
		t.Errorf("got status %d", code)
	}
}

package page

import (
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/fstest"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
)

var manifest = federationtest.New(federationtest.Flat(1, 1)).Manifest

func get(h http.Handler, path string) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	h.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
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

func TestFiles(t *testing.T) {
	h := must.Get(New(Config{Manifest: manifest}))
	for _, path := range []string{"/", h.pathOf("app.js"), h.pathOf("wasm_exec.js"), h.pathOf("client.wasm.gz"), "/manifest", h.pathOf("settings.js")} {
		response := get(h, path)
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

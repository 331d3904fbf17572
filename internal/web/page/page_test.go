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

func TestFiles(t *testing.T) {
	h := must.Get(New(Config{Manifest: manifest}))
	for _, path := range []string{"/", "/app.js", "/wasm_exec.js", "/client.wasm.gz", "/manifest", "/settings.js"} {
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
	settings := get(must.Get(New(Config{Manifest: manifest, Texts: old})), "/settings.js").Body.String()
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

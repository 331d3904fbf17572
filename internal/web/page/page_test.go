package page

import (
	"encoding/json"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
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

func TestBuiltInTranslationsAreWhole(t *testing.T) {
	files := map[string][]byte{}
	must.Do(readFiles(files, embedded, "texts/*"))
	keys := func(file []byte) []string {
		var all texts
		must.Do(json.Unmarshal(file, &all))
		return slices.Sorted(maps.Keys(all))
	}
	for name, file := range files {
		if !slices.Equal(keys(file), keys(English())) {
			t.Errorf("%s has other keys than en.json", name)
		}
	}
}

func TestOperatorsTranslations(t *testing.T) {
	read := func(name, content string) (map[string]texts, error) {
		return readTexts(fstest.MapFS{name: {Data: []byte(content)}})
	}
	languages := must.Get(read("pt-BR.json", `{"review.choice": "Sua escolha: {option}"}`))
	if got := languages["pt-BR"]; got["review.choice"] != "Sua escolha: {option}" || got["leave"] != languages["en"]["leave"] {
		t.Errorf("got %v", got)
	}
	for _, bad := range [][2]string{
		{"de.json", `{"review.choice": "Ihre Wahl"}`}, {"de.json", `{"reviews": "x"}`}, {"de.json", `{"leave": ""}`},
		{"de.json", `[`}, {"German.json", `{}`}, {"de.txt", `{}`},
	} {
		if _, err := read(bad[0], bad[1]); err == nil {
			t.Errorf("%s was accepted", bad)
		}
	}
}

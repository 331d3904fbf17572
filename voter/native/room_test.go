package native

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"referendum/federation/federationtest"
)

func TestNoLookAtTheWaitingRoomShowsATown(t *testing.T) {
	host := httptest.NewServer(http.NotFoundHandler())
	defer host.Close()
	for other, looks := range map[string]bool{host.URL + "/turns": true, host.URL + "/other/turns": false, "": false} {
		spec := federationtest.Flat(40, 40)
		spec.WaitingRoom = host.URL + "/turns"
		m := federationtest.New(spec).Manifest
		m.Offices[1].WaitingRoom = other
		if got := Room(t.Context(), m) != nil; got != looks {
			t.Errorf("if another town's room is %q, it looks: %t", other, got)
		}
	}
}

func TestTheRoomIsReachedThroughAProxyWithAnyLogin(t *testing.T) {
	logins := make(chan string, 1)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Set("Authorization", r.Header.Get("Proxy-Authorization"))
		name, password, _ := r.BasicAuth()
		select {
		case logins <- name + " " + password:
		default:
		}
		w.WriteHeader(http.StatusBadGateway)
	}))
	defer proxy.Close()
	t.Setenv("NO_PROXY", "elsewhere.invalid")
	t.Setenv("HTTPS_PROXY", `http://TOWN\anna:Winter#1@`+proxy.Listener.Addr().String())
	spec := federationtest.Flat(40)
	spec.WaitingRoom = "https://vote.invalid/turns"
	_, err := Room(t.Context(), federationtest.New(spec).Manifest).Fetch(t.Context())
	if err == nil || !strings.Contains(err.Error(), "Bad Gateway") {
		t.Fatalf("the proxy was not reached: %v", err)
	}
	if got := <-logins; got != `TOWN\anna Winter#1` {
		t.Errorf("the proxy got the login %q", got)
	}
}

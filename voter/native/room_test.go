package native

import (
	"net/http"
	"net/http/httptest"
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

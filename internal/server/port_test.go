package server

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/server/admission"
	"referendum/internal/server/admission/gate"
)

func TestAReplicaListensEverywhereIfCallsMayComeInElsewhere(t *testing.T) {
	translated := netip.MustParseAddr("192.0.2.9")
	isLocal := func(address netip.Addr) bool { return address != translated }
	hosts := map[string]string{"own.example": "127.0.1.1", "own6.example": "::1", "public.example": "192.0.2.7", "localhost": "127.0.0.1", "other.example": translated.String()}
	lookUp := func(_ context.Context, host string) ([]netip.Addr, error) {
		if host == "cloud.example" {
			return []netip.Addr{translated, netip.MustParseAddr("2001:db8::7")}, nil
		}
		if host == "both.example" {
			return []netip.Addr{netip.MustParseAddr("192.0.2.7"), netip.MustParseAddr("2001:db8::7")}, nil
		}
		return []netip.Addr{netip.MustParseAddr(hosts[host])}, nil
	}
	for own, want := range map[string]string{
		"own.example:443":    ":443",
		"own6.example:443":   ":443",
		"public.example:443": "192.0.2.7:443",
		"both.example:443":   "192.0.2.7:443 [2001:db8::7]:443",
		"cloud.example:443":  ":443",
		"other.example:443":  "192.0.2.9:443",
		"localhost:443":      "localhost:443",
		"127.0.0.1:443":      "127.0.0.1:443",
	} {
		if got := strings.Join(listenAddresses(t.Context(), own, lookUp, isLocal), " "); got != want {
			t.Errorf("%s listens on %s, want %s", own, got, want)
		}
	}
}

func TestAReplicaListensOnEachAddressThatItsMachineHas(t *testing.T) {
	const foreign = "192.0.2.7:0"
	log := slog.New(slog.DiscardHandler)
	if _, err := openSockets(t.Context(), []string{foreign}, log); err == nil {
		t.Error("it started with no address")
	}
	sockets := must.Get(openSockets(t.Context(), []string{foreign, "127.0.0.1:0", "127.0.0.1:0"}, log))
	if _, err := openSockets(t.Context(), []string{"127.0.0.1:0", sockets[1].Addr().String()}, log); err == nil {
		t.Error("a second copy started")
	}
	port := gate.New(sockets, gate.Config{})
	for _, socket := range sockets {
		caller := must.Get(net.Dial("tcp", socket.Addr().String()))
		conn := must.Get(port.Accept())
		if conn.LocalAddr().String() != socket.Addr().String() {
			t.Errorf("a call to %v came in at %v", socket.Addr(), conn.LocalAddr())
		}
		must.Do(errors.Join(caller.Close(), conn.Close()))
	}
	must.Do(port.Close())
	if _, err := port.Accept(); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a closed port gave %v", err)
	}
}

func TestAReplicaListensOnAnAddressThatItsNameComesToHave(t *testing.T) {
	var logged lockedBuffer
	s := &server{admission: new(admission.Control), turns: &turns{log: slog.New(slog.NewJSONHandler(&logged, nil))}}
	s.admission.Gate = gate.New(must.Get(openSockets(t.Context(), []string{"127.0.0.1:0"}, s.turns.log)), gate.Config{Grows: true})
	defer s.admission.Gate.Close()
	s.moves = func(context.Context) []string {
		return []string{s.admission.Gate.Addr().String(), "192.0.2.7:0", "127.0.0.1:0"}
	}
	ticks := make(chan time.Time)
	go s.followName(t.Context(), ticks)
	ticks <- time.Time{}
	eventually(t, "it says so", func() bool { return logged.String() != "" })
	var line struct{ Address string }
	must.Do(json.Unmarshal([]byte(logged.String()), &line))
	caller, conn := must.Get(net.Dial("tcp", line.Address)), must.Get(s.admission.Gate.Accept())
	if line.Address == s.admission.Gate.Addr().String() || conn.LocalAddr().String() != line.Address {
		t.Errorf("a call to %v came in at %v", line.Address, conn.LocalAddr())
	}
	must.Do(errors.Join(caller.Close(), conn.Close()))
}

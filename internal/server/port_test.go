package server

import (
	"context"
	"net/netip"
	"testing"
)

func TestAReplicaWhoseNameResolvesToLoopbackOrToSeveralAddressesListensEverywhere(t *testing.T) {
	hosts := map[string]string{"own.example": "127.0.1.1", "own6.example": "::1", "public.example": "192.0.2.7", "localhost": "127.0.0.1"}
	lookUp := func(_ context.Context, host string) ([]netip.Addr, error) {
		if host == "both.example" {
			return []netip.Addr{netip.MustParseAddr("192.0.2.7"), netip.MustParseAddr("2001:db8::7")}, nil
		}
		return []netip.Addr{netip.MustParseAddr(hosts[host])}, nil
	}
	for own, want := range map[string]string{
		"own.example:443":    ":443",
		"own6.example:443":   ":443",
		"public.example:443": "192.0.2.7:443",
		"both.example:443":   ":443",
		"localhost:443":      "localhost:443",
		"127.0.0.1:443":      "127.0.0.1:443",
	} {
		if got := listenAddress(t.Context(), own, lookUp); got != want {
			t.Errorf("%s listens on %s, want %s", own, got, want)
		}
	}
}

package preflight

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"syscall"
	"testing"
)

func TestAServerMustAnswerAtEachOfItsAddresses(t *testing.T) {
	m, _ := serveSites(t, func(string) site { return site{host: "127.0.0.1"} })
	own, another := m.Offices[0].Replicas[1].Address, m.Offices[0].Replicas[2].Address
	m.Offices[0].Replicas[1].Address = "north.example:443"
	// No call leaves this machine: each invented address stands for a server on loopback, or for an error.
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		switch host, _, _ := net.SplitHostPort(address); host {
		case "127.0.0.1":
		case "192.0.2.1", "2001:db8::1":
			address = own
		case "192.0.2.2":
			address = another
		case "2001:db8::4", "192.0.2.4":
			return nil, syscall.ENETUNREACH
		default:
			return nil, syscall.ECONNREFUSED
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	for addresses, want := range map[string]string{
		"2001:db8::1 192.0.2.1": "[] []",
		"2001:db8::1 192.0.2.3": "M0/1 does not answer at its address 192.0.2.3",
		"2001:db8::1 192.0.2.4": "M0/1 does not answer at its address 192.0.2.4",
		"192.0.2.1 192.0.2.2":   "M0/1 does not answer at its address 192.0.2.2",
		"2001:db8::3 192.0.2.1": "M0/1 does not answer at its address 2001:db8::3",
		"2001:db8::1":           "has no IPv4 address",
		"2001:db8::4 192.0.2.1": "[] [M0/1 was not checked at 2001:db8::4",
	} {
		lookUp := func(_ context.Context, host string) (found []netip.Addr, _ error) {
			for address := range strings.FieldsSeq(strings.Replace(host, "north.example", addresses, 1)) {
				found = append(found, netip.MustParseAddr(address))
			}
			return found, nil
		}
		if got := fmt.Sprint(AddressCheck{lookUp, dial}.Run(t.Context(), m, []int{0})); !strings.Contains(got, want) {
			t.Errorf("%s: got %s, want %s", addresses, got, want)
		}
	}
}

// NO_PROXY lists names, and the check dials their numeric addresses.
func TestAServerThatIsExemptFromTheProxyIsCalledDirectly(t *testing.T) {
	proxy := httptest.NewServer(http.NotFoundHandler())
	defer proxy.Close()
	t.Setenv("HTTPS_PROXY", proxy.URL)
	t.Setenv("NO_PROXY", "north.example")
	m, _ := serveSites(t, func(string) site { return site{host: "127.0.0.1"} })
	server := &m.Offices[0].Replicas[1]
	server.Address = strings.Replace(server.Address, "127.0.0.1", "north.example", 1)
	// Linux takes this address for loopback, and the rules of proxies do not.
	lookUp := func(context.Context, string) ([]netip.Addr, error) { return []netip.Addr{netip.IPv4Unspecified()}, nil }
	if problems, _ := (AddressCheck{LookUp: lookUp}).Run(t.Context(), m, []int{0}); len(problems) > 0 {
		t.Error(problems)
	}
}

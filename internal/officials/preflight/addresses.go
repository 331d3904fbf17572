package preflight

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"syscall"

	"referendum/federation"
	"referendum/internal/transport"
)

// An AddressCheck calls a server at each of its addresses. Every other check is content with
// the first that answers, but a voter's network may reach only one of the others.
type AddressCheck struct {
	LookUp func(ctx context.Context, host string) ([]netip.Addr, error)
	// Dial is by default direct. A proxy is chosen or not by a server's name, and only its numeric addresses are dialled here.
	Dial transport.DialFunc
}

// A call is how one address answered.
type call struct {
	address netip.Addr
	err     error
}

// Run checks the servers that the voters of some offices reach. The warnings name the
// IPv6 addresses to which this machine has no route. Voters' devices fall back from those to IPv4.
func (a AddressCheck) Run(ctx context.Context, m *federation.Manifest, offices []int) (problems []Problem, warnings []string) {
	if a.Dial == nil {
		a.Dial = new(net.Dialer).DialContext
	}
	calls := inParallel(reachedByVoters(m, offices), func(id federation.ReplicaID) []call { return a.callEach(ctx, m.Replica(id)) })
	c := &check{m: m}
	for _, id := range slices.SortedFunc(maps.Keys(calls), compareIDs) {
		for _, call := range calls[id] {
			switch {
			case call.address.Is6() && hasNoRoute(call.err):
				warnings = append(warnings, fmt.Sprintf("%s was not checked at %v: run this on a machine with IPv6 too", m.ReplicaName(id), call.address))
			case call.err != nil:
				c.report(Network, id, "does not answer at its address %v: %v", call.address, call.err)
			}
		}
		forEveryone := func(c call) bool { return c.address.Is4() || c.address.IsLoopback() || c.address.IsPrivate() }
		if len(calls[id]) > 0 && !slices.ContainsFunc(calls[id], forEveryone) {
			c.report(Network, id, "at %s has no IPv4 address, and many voters have no IPv6", m.Replica(id).Address)
		}
	}
	return c.problems, warnings
}

func hasNoRoute(err error) bool {
	return errors.Is(err, syscall.ENETUNREACH) || errors.Is(err, syscall.EADDRNOTAVAIL) || errors.Is(err, syscall.EAFNOSUPPORT)
}

func (a AddressCheck) callEach(ctx context.Context, server federation.Replica) (calls []call) {
	if proxy, _ := transport.ProxyFor(server.Address); proxy != nil { // which chooses the address itself
		return nil
	}
	host, port, _ := net.SplitHostPort(server.Address) // the manifest has checked it
	found, _ := a.LookUp(ctx, host)                    // a name without addresses fails the check of the keys
	for _, address := range found {
		calls = append(calls, call{address, a.call(ctx, server, net.JoinHostPort(address.String(), port))})
	}
	return calls
}

// call succeeds if whoever answers at an address has the server's key.
func (a AddressCheck) call(ctx context.Context, server federation.Replica, address string) error {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	plain, err := a.Dial.DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	conn := transport.Client(plain, server.Address, transport.ClientTLS(server.Key))
	defer conn.Close()
	return conn.HandshakeContext(ctx)
}

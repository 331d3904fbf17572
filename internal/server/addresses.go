package server

import (
	"context"
	"net"
	"net/netip"
	"slices"
)

// listenAddresses returns where a replica listens, given its address in the manifest.
// That is on the addresses of its name, or on every interface if calls may come in elsewhere:
//
//   - Many machines resolve their own name to loopback, where nobody else could reach them.
//   - A machine that has only some of its name's addresses may get the others' calls through NAT,
//     as a cloud's machine has its own IPv6 address and a translated one for IPv4.
//
// A machine that has none of them may be the wrong one, so listening fails there.
func listenAddresses(ctx context.Context, own string, lookUp func(ctx context.Context, host string) ([]netip.Addr, error), isLocal func(netip.Addr) bool) (addresses []string) {
	if !isName(own) {
		return []string{own}
	}
	host, port, _ := net.SplitHostPort(own)
	found, _ := lookUp(ctx, host)
	if len(found) == 0 {
		return []string{own} // listening reports the failure
	}
	lacking := slices.DeleteFunc(slices.Clone(found), isLocal)
	hasOnlySome := len(lacking) > 0 && len(lacking) < len(found)
	if hasOnlySome || slices.ContainsFunc(found, netip.Addr.IsLoopback) {
		return []string{net.JoinHostPort("", port)}
	}
	for _, address := range found {
		if address := net.JoinHostPort(address.String(), port); !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// isLocal reports whether this machine has an address, by whether a socket can be bound to it.
func isLocal(address netip.Addr) bool {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(address, 0)))
	return err == nil && socket.Close() == nil
}

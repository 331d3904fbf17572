package federation

import (
	"net/netip"
	"slices"
	"strings"
)

// Host returns the host of the replica's address, in one spelling.
func (r Replica) Host() string {
	return FoldHost(r.Address[:max(strings.LastIndexByte(r.Address, ':'), 0)])
}

// FoldHost gives all spellings of a host's name or IP address the same one.
func FoldHost(host string) string {
	host = strings.Trim(host, "[]")
	if address, err := netip.ParseAddr(host); err == nil {
		return address.Unmap().String()
	}
	return strings.TrimSuffix(strings.ToLower(host), ".")
}

// IsLoopback reports whether a folded host is the name that every machine has for itself.
func IsLoopback(host string) bool {
	address, err := netip.ParseAddr(host)
	return host == "localhost" || strings.HasSuffix(host, ".localhost") || err == nil && address.IsLoopback()
}

// RunsOn reports whether a replica of the office is on a host, as [Replica.Host] spells it.
func (o *Office) RunsOn(host string) bool {
	return slices.ContainsFunc(o.Replicas, func(r Replica) bool { return r.Host() == host })
}

// numberHosts returns a number for the host of each replica of each office, which is the same for all on one host.
func numberHosts(offices []Office) [][]int {
	numbers, hosts := map[string]int{}, make([][]int, len(offices))
	for i := range offices {
		for _, replica := range offices[i].Replicas {
			host := replica.Host()
			if numbers[host] == 0 {
				numbers[host] = len(numbers) + 1
			}
			hosts[i] = append(hosts[i], numbers[host])
		}
	}
	return hosts
}

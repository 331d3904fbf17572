package preflight

import (
	"fmt"
	"slices"
	"strings"

	"referendum/federation"
)

// SharedHosts says where one of some offices has a host in common with its relays or its holders.
// Whoever runs that host has both sides of a secret that the two are to keep from each other.
//
// It goes by the manifest's names, and passes over a practice on this machine's own addresses.
func SharedHosts(m *federation.Manifest, offices []int) (warnings []string) {
	for _, i := range offices {
		office := &m.Offices[i]
		if !office.Municipal() {
			continue
		}
		var holders []federation.ReplicaID
		for _, holder := range m.Holders(i) {
			for replica := range m.Offices[holder].Replicas {
				holders = append(holders, federation.ReplicaID{Office: holder, Replica: replica})
			}
		}
		if hosts := hostsInCommon(m, office, office.Relays); hosts != "" {
			warnings = append(warnings, fmt.Sprintf("%s and one of its relays both run on %s: whoever controls that can tell whose each ballot is", office.ID, hosts))
		}
		if hosts := hostsInCommon(m, office, holders); hosts != "" {
			warnings = append(warnings, fmt.Sprintf("%s and a holder of its keys both run on %s: whoever controls that can decrypt its ballots", office.ID, hosts))
		}
	}
	return warnings
}

func hostsInCommon(m *federation.Manifest, office *federation.Office, others []federation.ReplicaID) string {
	var hosts []string
	for _, id := range others {
		if other := m.Offices[id.Office].Replicas[id.Replica]; office.RunsOn(other.Host()) && !federation.IsLoopback(other.Host()) {
			hosts = append(hosts, other.Host())
		}
	}
	slices.Sort(hosts)
	return strings.Join(slices.Compact(hosts), ", ")
}

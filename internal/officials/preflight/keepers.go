package preflight

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"referendum/federation"
)

// mostShared is how many keepers on shared hosts are named. With few hosts there are thousands, which would bury every other warning.
const mostShared = 10

// UnfitKeepers says where one of some offices has keepers that could fail with it or with each other,
// or a holder that is much smaller than itself. `freeze` chooses such keepers only for lack of others.
func UnfitKeepers(m *federation.Manifest, offices []int) (warnings []string) {
	var shared []string
	for _, i := range offices {
		office := &m.Offices[i]
		for position, k := range office.Keepers {
			keeper := &m.Offices[k]
			if m.HoldsFor(k, i) && !keeper.CanCarry(office) {
				warnings = append(warnings, fmt.Sprintf("%s is a holder for the %d voters of %s, for lack of a larger office: give it the cores and the line of a town of that size, and %s of disk",
					keeper.ID, office.Electorate, office.ID, Size(m.Room(k))))
			}
			// SharedHosts has graver words for a holder.
			if hosts := hostsInCommon(m, office, replicas(m, k)); hosts != "" && !m.HoldsFor(k, i) {
				shared = append(shared, fmt.Sprintf("%s and its keeper %s both run on %s: one fault there strikes its log and a copy", office.ID, keeper.ID, hosts))
			}
			var earlier []federation.ReplicaID
			for _, other := range office.Keepers[:position] {
				earlier = append(earlier, replicas(m, other)...)
			}
			if hosts := hostsInCommon(m, keeper, earlier); hosts != "" {
				shared = append(shared, fmt.Sprintf("%s and another keeper of %s both run on %s: one fault there strikes two copies", keeper.ID, office.ID, hosts))
			}
		}
	}
	if more := len(shared) - mostShared; more > 0 {
		shared = append(shared[:mostShared], fmt.Sprintf("%d more keepers share a host with the office that they keep, or with another of its keepers", more))
	}
	return append(warnings, shared...)
}

// Size spells a number of bytes for people.
func Size(bytes int64) string { return humanize.Bytes(uint64(max(bytes, 0))) }

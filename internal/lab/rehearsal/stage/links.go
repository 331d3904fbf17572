package stage

import (
	"context"
	"errors"
	"net/netip"

	"referendum/federation"
	"referendum/internal/lab/rehearsal/narrow"
)

// limitPackets puts the scenario's limits on the replicas' links. It returns the address from which each such replica must dial.
func (s *Stage) limitPackets(ctx context.Context) (map[federation.ReplicaID]netip.Addr, error) {
	if len(s.Scenario.Packets) == 0 {
		return nil, nil
	}
	if s.Cluster != nil {
		return nil, errors.New("packets_per_s is for a rehearsal on one machine")
	}
	sources := map[federation.ReplicaID]netip.Addr{}
	s.Narrow = nil
	for _, id := range s.Plan.Replicas(s.Machine) {
		if limit := s.Scenario.Packets[s.Scenario.Offices[id.Office].ID]; limit > 0 {
			sources[id] = narrow.Source(len(s.Narrow))
			port := netip.MustParseAddrPort(s.Manifest.Replica(id).Address).Port() // a lone machine goes by a loopback address
			s.Narrow = append(s.Narrow, narrow.Link{Name: s.Manifest.ReplicaName(id), Port: port, Source: sources[id], PerSecond: limit})
		}
	}
	return sources, narrow.Limit(ctx, s.Narrow)
}

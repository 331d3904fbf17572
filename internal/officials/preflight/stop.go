package preflight

import (
	"context"
	"fmt"
	"slices"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/base/pause"
)

const (
	// stopPause lies between two rounds of questions of AwaitStop.
	stopPause = 250 * time.Millisecond
	// settleSeconds is how long the last replica must have been back. By then the voters whom it sent on have been served.
	settleSeconds = 5
)

// A stop is some servers that an operator wants to stop together, and how all are that it would touch.
type stop struct {
	m       *federation.Manifest
	leaving map[federation.ReplicaID]bool
	answers map[federation.ReplicaID]api.Reading
}

// Stop returns what speaks against stopping some servers at the same time. If that is nothing,
// every office can go on without them, and they can catch up from their peers when they are back.
func Stop(ctx context.Context, m *federation.Manifest, leaving []federation.ReplicaID, ask api.Ask) (objections []string) {
	s := &stop{m: m, leaving: map[federation.ReplicaID]bool{}}
	for _, id := range leaving {
		s.leaving[id] = true
	}
	var touched []int
	for office := range m.Offices {
		if s.anyLeaves(servers(m, office)) || slices.ContainsFunc(needs(m, office), func(n need) bool { return s.leaving[n.id] }) {
			touched = append(touched, office)
		}
	}
	s.answers = askAll(ctx, involved(m, touched), ask)
	for _, office := range touched {
		objections = slices.Concat(objections, s.forPeers(office), s.forKeepers(office), s.forRelays(office))
	}
	return objections
}

// AwaitStop repeats [Stop] until nothing speaks against it, or the patience has run out.
func AwaitStop(ctx context.Context, m *federation.Manifest, leaving []federation.ReplicaID, ask api.Ask, patience time.Duration) ([]string, error) {
	deadline := time.Now().Add(patience)
	Stop(ctx, m, leaving, ask) // has the replicas try their links, of which a first status may have old news
	if err := pause.For(ctx, linkPause); err != nil {
		return nil, err
	}
	for {
		objections := Stop(ctx, m, leaving, ask)
		if len(objections) == 0 || time.Now().After(deadline) || pause.For(ctx, stopPause) != nil {
			return objections, ctx.Err()
		}
	}
}

// AwaitStopOf is [AwaitStop] for the servers and hosts that have some names, and also returns those servers.
// It begins again if the answers have brought an amendment, which may have moved a server to such a host.
func AwaitStopOf(ctx context.Context, m *federation.Manifest, names []string, ask api.Ask, patience time.Duration) ([]federation.ReplicaID, []string, error) {
	for deadline := time.Now().Add(patience); ; {
		known := m.AmendmentsDigest()
		var leaving []federation.ReplicaID
		for _, name := range names {
			named, err := findServers(m, name)
			if err != nil {
				return nil, nil, err
			}
			leaving = append(leaving, named...)
		}
		objections, err := AwaitStop(ctx, m, leaving, ask, time.Until(deadline))
		if err != nil || m.AmendmentsDigest() == known {
			return leaving, objections, err
		}
	}
}

// findServers returns the server that has a name, or all on the host of that name.
func findServers(m *federation.Manifest, name string) (found []federation.ReplicaID, _ error) {
	host := federation.Replica{Address: name + ":"}.Host()
	for office := range m.Offices {
		for server := range m.Offices[office].Servers() {
			if id := (federation.ReplicaID{Office: office, Replica: server}); m.ReplicaName(id) == name || m.Replica(id).Host() == host {
				found = append(found, id)
			}
		}
	}
	if found == nil {
		return nil, fmt.Errorf("the manifest has no server %q, and none on a host of that name", name)
	}
	return found, nil
}

func (s *stop) anyLeaves(ids []federation.ReplicaID) bool {
	return slices.ContainsFunc(ids, func(id federation.ReplicaID) bool { return s.leaving[id] })
}

func (s *stop) remains(id federation.ReplicaID) bool {
	return !s.leaving[id] && s.answers[id].Err == nil
}

// cuts returns how many of a group of servers a replica does not reach, besides those that are known to be gone.
// A status does not say which they are, so each may be one that is needed.
func (s *stop) cuts(reach api.Reach, group []federation.ReplicaID, leftOut []string) int {
	cuts := reach.Total - reach.Reachable
	for _, id := range group {
		if s.answers[id].Err != nil || s.isAmong(leftOut, id) {
			cuts--
		}
	}
	return max(cuts, 0)
}

func (s *stop) isAmong(names []string, id federation.ReplicaID) bool {
	return slices.Contains(names, s.m.ReplicaName(id)) || slices.Contains(names, s.m.Offices[id.Office].ID)
}

// cutsToKeeper is cuts for the group in which a replica's status counts one of its keeper offices.
func (s *stop) cutsToKeeper(id federation.ReplicaID, keeper int, leftOut []string) int {
	reach, offices := s.answers[id].Keepers, s.m.OtherKeepers(id.Office)
	switch {
	case keeper == s.m.Offices[id.Office].Parent:
		reach, offices = s.answers[id].Parent, []int{keeper}
	case s.m.HoldsFor(keeper, id.Office):
		reach, offices = s.answers[id].Holders, s.m.Holders(id.Office)
	}
	var group []federation.ReplicaID
	for _, office := range offices {
		group = append(group, replicas(s.m, office)...)
	}
	return s.cuts(reach, group, leftOut)
}

func (s *stop) remaining(ids []federation.ReplicaID) []federation.ReplicaID {
	return slices.DeleteFunc(slices.Clone(ids), func(id federation.ReplicaID) bool { return !s.remains(id) })
}

// forPeers asks for all other replicas, and not only for a majority. One that starts
// while a peer is missing deposes the leader, and has to read the keepers.
func (s *stop) forPeers(office int) (objections []string) {
	o, all := &s.m.Offices[office], replicas(s.m, office)
	if !s.anyLeaves(all) {
		return nil
	}
	staying := slices.DeleteFunc(slices.Clone(all), func(id federation.ReplicaID) bool { return s.leaving[id] })
	if len(staying) < o.Majority() {
		return []string{fmt.Sprintf("%s would be left with %d of its %d replicas", o.ID, len(staying), len(o.Replicas))}
	}
	for _, id := range staying {
		switch a, name := s.answers[id], s.m.ReplicaName(id); {
		case a.Err != nil:
			objections = append(objections, fmt.Sprintf("%s does not answer: %v", name, a.Err))
		case !a.Ready:
			objections = append(objections, name+" "+trouble(a.Status))
		case a.Leader < 0:
			objections = append(objections, name+" knows of no leader")
		case a.UptimeS < settleSeconds:
			objections = append(objections, name+" has only just started")
		case s.cuts(a.Peers, all, nil) > 0:
			objections = append(objections, fmt.Sprintf("%s reaches %d of its %d peers", name, a.Peers.Reachable, a.Peers.Total))
		}
	}
	return objections
}

// forKeepers asks for a majority of each keeper office that is not left out. That lets an entry count
// whether or not the office lacks a replica. A keeper that has come back helps only once it has been taken back,
// and one that raises an alarm may be storing nothing. Any replica that stays may come to lead, so each must reach such a majority.
func (s *stop) forKeepers(office int) (objections []string) {
	if !s.anyLeaves(replicas(s.m, office)) && !s.anyLeaves(s.m.KeeperReplicas(office)) {
		return nil
	}
	leftOut := s.furthest(office).LeftOut
	for _, k := range s.m.Offices[office].Keepers {
		keeper := &s.m.Offices[k]
		if slices.Contains(leftOut, keeper.ID) {
			continue
		}
		counted := slices.DeleteFunc(s.remaining(replicas(s.m, k)), func(id federation.ReplicaID) bool {
			return s.answers[id].Alarm != "" || s.isAmong(leftOut, id)
		})
		if len(counted) < keeper.Majority() {
			objections = append(objections, fmt.Sprintf("%s could count on only %d of the %d replicas of its keeper %s",
				s.m.Offices[office].ID, len(counted), len(keeper.Replicas), keeper.ID))
			continue
		}
		for _, id := range s.remaining(replicas(s.m, office)) {
			if reached := len(counted) - s.cutsToKeeper(id, k, leftOut); reached < keeper.Majority() {
				objections = append(objections, fmt.Sprintf("%s lacks links, and might reach only %d of the %d replicas of its keeper %s",
					s.m.ReplicaName(id), max(reached, 0), len(keeper.Replicas), keeper.ID))
			}
		}
	}
	return objections
}

// furthest returns the status of the office's replica that has applied the most.
func (s *stop) furthest(office int) (status api.Status) {
	for _, id := range replicas(s.m, office) {
		if a := s.answers[id]; a.Err == nil && a.Applied > status.Applied {
			status = a.Status
		}
	}
	return status
}

func (s *stop) forRelays(office int) []string {
	o, own := &s.m.Offices[office], replicas(s.m, office)
	relays := len(s.remaining(o.Relays))
	reachesOne := func(id federation.ReplicaID) bool { return s.cuts(s.answers[id].Relays, o.Relays, nil) < relays }
	if (s.anyLeaves(o.Relays) || s.anyLeaves(own) && relays > 0) && !slices.ContainsFunc(s.remaining(own), reachesOne) {
		return []string{o.ID + " would be left without a relay"}
	}
	return nil
}

package voter

import (
	"math/rand/v2"
	"slices"

	"referendum/federation"
	"referendum/internal/timing"
	"referendum/protocol"
)

// What a follower and a leader spend on every voter of their office, as parts of what a door spends on one of its own.
const followerLoad, leaderLoad = 0.2, 0.4

// large reports whether an office's voters spread over its doors.
func large(office *federation.Office) bool { return protocol.Breadth(office).Large }

// newDialer returns a dialer with one voter's order of the office's doors. The one that has
// the voter's open connection, if any, is among them.
func newDialer(m *federation.Manifest, office int, draw func() uint64, open *openConn) dialer {
	d, o := dialer{replicas: replicasOf(m, office), dialAt: never}, &m.Offices[office]
	if d.office = protocol.Breadth(o); !d.office.Large {
		return d
	}
	seed := draw()
	if d.spread(seed); len(o.Doors) == 0 {
		return d
	}
	// Added doors come before the replicas, which must not get all the voters of one that has
	// failed. Only a few are tried, since it is the replicas for which a close waits.
	random := rand.New(rand.NewPCG(seed, 1))
	first := federation.ReplicaID{Office: office, Replica: firstDoor(o, random.Float64())}
	if open != nil {
		first = open.to
	}
	order, added := []federation.ReplicaID{first}, 0
	if m.IsDoor(first) {
		added++
	}
	for _, door := range random.Perm(len(o.Doors)) {
		if id := (federation.ReplicaID{Office: office, Replica: len(o.Replicas) + door}); id != first && added < timing.DoorsTried {
			order, added = append(order, id), added+1
		}
	}
	replicas := slices.Concat(d.replicas[1:], d.replicas[:1]) // replica 0 usually leads
	replicas = slices.DeleteFunc(replicas, func(id federation.ReplicaID) bool { return id == first })
	d.replicas, d.next = slices.Concat(order, replicas), 0
	return d
}

// firstDoor turns a number from 0 to 1 into a server, so that all are about equally busy.
func firstDoor(office *federation.Office, luck float64) int {
	followers, doors := float64(len(office.Replicas)-1), float64(len(office.Doors))
	level := min((1+followers*followerLoad+leaderLoad)/(doors+followers+1), (1+followers*followerLoad)/(doors+followers), 1/doors)
	for server := range len(office.Replicas) + len(office.Doors) {
		share := level
		if server == 0 {
			share -= leaderLoad
		} else if server < len(office.Replicas) {
			share -= followerLoad
		}
		if luck -= max(share, 0); luck < 0 {
			return server
		}
	}
	return len(office.Replicas) // by rounding
}

package relay

import (
	"slices"
	"time"

	"referendum/protocol"
)

// avoidFor is how long a replica that failed to answer is passed over, unless
// it is heard from sooner.
const avoidFor = 5 * time.Second

// An office is what the relay knows of an office that it works for.
type office struct {
	index    int
	large    bool
	contact  int // the replica last heard from
	turn     int // counts bundles, which a large office's followers share
	replicas []standing

	queries  []parcel  // proof queries that wait for their bundle
	spareKey *spareKey // nil until it is needed
}

// A standing says when a replica last spoke, and until when it is avoided.
type standing struct{ heard, avoided time.Duration }

// office returns nil unless the manifest makes this replica a relay of the
// office, whose index may come from outside.
func (r *Relay) office(index int) *office {
	o := r.offices[index]
	if o == nil && r.manifest.HasOffice(index) {
		if entry := &r.manifest.Offices[index]; slices.Contains(entry.Relays, r.self) {
			o = &office{index: index, large: entry.Electorate >= protocol.LargeOffice, replicas: make([]standing, len(entry.Replicas))}
			o.turn = r.random.IntN(len(o.replicas))
			r.offices[index] = o
		}
	}
	return o
}

func (o *office) heard(replica int, now time.Duration) {
	o.contact, o.replicas[replica] = replica, standing{heard: now}
}

func (o *office) avoid(replica int, now time.Duration) { o.replicas[replica].avoided = now + avoidFor }

// pick returns the first replica from the given one on, round the ring, that is
// not being avoided. If all are, it returns the given one.
func (o *office) pick(from int, now time.Duration) int {
	n := len(o.replicas)
	for i := range n {
		if replica := (from + i) % n; o.replicas[replica].avoided <= now {
			return replica
		}
	}
	return from % n
}

// pickForBundle returns the replica that opens a new bundle. The one that told of the
// run most likely leads, and in a large office has enough to do.
func (o *office) pickForBundle(told int, now time.Duration) int {
	if !o.large {
		return o.pick(told, now)
	}
	if o.turn = o.pick(o.turn+1, now); o.turn == told {
		o.turn = o.pick(o.turn+1, now)
	}
	return o.turn
}

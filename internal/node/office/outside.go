package office

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/timing"
)

// outside implements line.Outside. Any message from another office is a sign of life.
type outside struct {
	host         host.Host
	contacts     []federation.ReplicaID
	last         federation.ReplicaID // to be heard
	heard, asked time.Duration
}

func newOutside(h host.Host, m *federation.Manifest, office int) *outside {
	o := &outside{host: h, heard: h.Now() - time.Hour, asked: h.Now() - time.Hour}
	ids := slices.Concat(m.Witnesses(office), m.Offices[office].Relays)
	if parent := m.Offices[office].Parent; parent >= 0 {
		for replica := range m.Offices[parent].Replicas {
			ids = append(ids, federation.ReplicaID{Office: parent, Replica: replica})
		}
	}
	for _, id := range ids {
		if id.Office != office && !slices.Contains(o.contacts, id) {
			o.contacts = append(o.contacts, id)
		}
	}
	return o
}

func (o *outside) hear(from federation.ReplicaID) { o.last, o.heard = from, o.host.Now() }

// Call pings whoever spoke last, and everyone if that one has left a ping unanswered.
func (o *outside) Call() time.Duration {
	now := o.host.Now()
	if len(o.contacts) == 0 {
		return now
	}
	if now-max(o.heard, o.asked) >= timing.Heartbeat {
		to := o.contacts
		if o.heard > o.asked {
			to = []federation.ReplicaID{o.last}
		}
		for _, id := range to {
			o.host.Send(id, host.KindPresence, []byte{ping})
		}
		o.asked = now
	}
	return o.heard
}

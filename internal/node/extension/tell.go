package extension

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/record"
	"referendum/wire"
)

// A message of host.KindExtension has a version and a topic.
const (
	version     = 1
	topicNotice = 1 // a notice follows
	topicLogged = 2 // the answer, once the log has it: u32 referendum, u64 closing time in Unix seconds
)

// tellEvery paces a notice that has had no answer.
const tellEvery = 250 * time.Millisecond

// audience returns the offices that this one tells. Each parent tells the next.
func (l *Ledger) audience(referendum int) (offices []int) {
	m, self := l.Manifest, l.Self.Office
	if m.Offices[self].Municipal() {
		offices = m.Holders(self)
	}
	if parent := m.Offices[self].Parent; m.Referenda[referendum].District != self && !slices.Contains(offices, parent) {
		offices = append(offices, parent)
	}
	return offices
}

// untold returns the replicas of an office that have not answered, unless a majority has.
func (l *Ledger) untold(office, referendum int) (replicas []federation.ReplicaID) {
	o := &l.Manifest.Offices[office]
	for i := range o.Replicas {
		if id := (federation.ReplicaID{Office: office, Replica: i}); !l.told[referendum][id] {
			replicas = append(replicas, id)
		}
	}
	if len(o.Replicas)-len(replicas) >= o.Majority() {
		return nil
	}
	return replicas
}

// tell sends the latest notices until they are answered, or their time has passed.
func (l *Ledger) tell() {
	if !l.ready || l.telling || len(l.latest) == 0 {
		return
	}
	for _, referendum := range l.Manifest.Offices[l.Self.Office].Referenda {
		n := l.latest[referendum]
		if n.Order == nil || !l.Host.Wall().Before(n.Order.Extend.Closes) {
			continue
		}
		message := n.Append([]byte{version, topicNotice})
		for _, office := range l.audience(referendum) {
			for _, id := range l.untold(office, referendum) {
				l.telling = true
				l.Host.Send(id, host.KindExtension, message)
			}
		}
	}
	if l.telling {
		l.Host.After(tellEvery, func() {
			l.telling = false
			l.tell()
		})
	}
}

// Peer takes a message of host.KindExtension.
func (l *Ledger) Peer(from federation.ReplicaID, body []byte) {
	r := wire.NewReader(body)
	r.Version(version)
	switch r.U8() {
	case topicNotice:
		n, err := record.OpenNotice(l.Manifest, r.Rest())
		if err != nil {
			l.Host.Log().Warn("refused a notice of an extension", "from", l.Manifest.ReplicaName(from), "error", err)
		} else if e := n.Order.Extend; l.ready && !l.offer(n) {
			l.Host.Send(from, host.KindExtension, wire.AppendU64(wire.AppendU32([]byte{version, topicLogged}, e.Referendum), uint64(e.Closes.Unix())))
		}
	case topicLogged:
		referendum, closes := r.U32(), int64(r.U64())
		if last := l.Latest(referendum); r.Done() == nil && last != nil && last.Extend.Closes.Unix() == closes {
			l.told[referendum][from] = true
		}
	}
}

package extension

import (
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/record"
	"referendum/wire"
)

// A message of host.KindExtension has a version and a topic.
const (
	version = 2

	topicNotice = 1 // a notice follows
	topicLogged = 2 // the answer, once the log has it: a subject, u64 closing time in Unix seconds, u8 whether it came too late
	topicEnd    = 3 // u32 town, and a declaration of its failure, or of that of an office above it
	topicEnded  = 4 // the answer, once no extension can follow: a subject
)

func (s subject) append(b []byte) []byte {
	return wire.AppendU32(wire.AppendU32(b, s.office), s.referendum)
}

func readSubject(r *wire.Reader) subject { return subject{r.U32(), r.U32()} }

// send also reaches this replica itself, since a parent may be a holder.
func (l *Ledger) send(to federation.ReplicaID, message []byte) {
	if to == l.Self {
		l.Host.After(0, func() { l.Peer(to, message) })
		return
	}
	l.Host.Send(to, host.KindExtension, message)
}

func (l *Ledger) sendToOffice(office int, message []byte) {
	for i := range l.Manifest.Offices[office].Replicas {
		l.send(federation.ReplicaID{Office: office, Replica: i}, message)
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
		} else if l.ready && !l.offer(n) {
			l.send(from, l.loggedMessage(n))
		}
	case topicLogged:
		if s, closes, late := readSubject(r), time.Unix(int64(r.U64()), 0), r.Bool(); r.Done() == nil {
			l.takeLogged(from, s, closes, late)
		}
	case topicEnd:
		l.askedToEnd(from, append([]byte{EndMark}, r.Rest()...))
	case topicEnded:
		if s := readSubject(r); r.Done() == nil {
			l.takeEnded(from, s)
		}
	}
}

// voices are the replicas that have said one thing.
type voices map[federation.ReplicaID]bool

// missing returns the replicas of an office that have not said it, unless a majority has.
func (v voices) missing(m *federation.Manifest, office int) (replicas []federation.ReplicaID) {
	o := &m.Offices[office]
	for i := range o.Replicas {
		if id := (federation.ReplicaID{Office: office, Replica: i}); !v[id] {
			replicas = append(replicas, id)
		}
	}
	if len(o.Replicas)-len(replicas) >= o.Majority() {
		return nil
	}
	return replicas
}

// split returns those of a town's holders whose majority has said it, and the others.
func (v voices) split(m *federation.Manifest, town int) (saying, others []int) {
	for _, holder := range m.Holders(town) {
		if v.missing(m, holder) == nil {
			saying = append(saying, holder)
		} else {
			others = append(others, holder)
		}
	}
	return saying, others
}

// ask sends a message to whoever is missing in some offices, and reports whether anybody is.
func (l *Ledger) ask(offices []int, heard voices, message []byte) (sent bool) {
	for _, office := range offices {
		for _, id := range heard.missing(l.Manifest, office) {
			l.send(id, message)
			sent = true
		}
	}
	return sent
}

package extension

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/node/outbox"
	"referendum/record"
	"referendum/sig"
	"referendum/wire"
)

// A message of host.KindExtension has a version and a topic. An answer that goes into a clearance ends with its sender's signature of the rest.
const (
	version = 3

	topicIntent       = 1 // an announcement follows, of an order that the town has yet to carry out
	topicLogged       = 2 // the answer, once the log has it: a subject, u64 closing time in Unix seconds, u8 standing
	topicEnd          = 3 // u64 the closing time that the asker knows, u32 town, and a declaration of its failure, or of that of an office above it
	topicEnded        = 4 // the answer, once no extension can follow: a subject
	topicAnnouncement = 5 // an announcement follows, of an order that the town has carried out
	topicNoted        = 6 // the answer, once the log has it: a subject, u64 closing time in Unix seconds, u8 1 if it was for paper alone
	topicFetch        = 7 // a subject, whose latest announcement is wanted

	topicAtWork  = 8  // a subject, whose office has been declared as failed
	topicWorking = 9  // the answer, if it has a leader: the subject, and its signed report if its polls have closed
	topicAsking  = 10 // another office's answer, that it has the question: the subject
	topicDown    = 13 // a keeper's, if each of the office's replicas has refused it: the subject

	topicCleared = 11 // within a town: the clearance of an extension
	topicAppeal  = 12 // like topicIntent, to the offices above the town. They answer with topicLogged
)

const purposeAnswer sig.Purpose = "closing time"

func loggedAnswer(s subject, closes time.Time, is standing) []byte {
	return wire.AppendU8(wire.AppendU64(s.append([]byte{version, topicLogged}), uint64(closes.Unix())), int(is))
}

func endedAnswer(s subject) []byte { return s.append([]byte{version, topicEnded}) }

func (l *Ledger) signed(answer []byte) []byte {
	signature := l.Signer.Sign(purposeAnswer, answer)
	return append(answer, signature[:]...)
}

// readSignature reads the end of an answer, and reports whether all of it is well formed and truly signed.
func (l *Ledger) readSignature(r *wire.Reader, from federation.ReplicaID, message []byte) (signature sig.Signature, valid bool) {
	r.Fill(signature[:])
	if r.Done() != nil {
		return signature, false
	}
	s := federation.Statement{
		Office: from.Office, Body: message[:len(message)-len(signature)],
		Signatures: []federation.ReplicaSignature{{Replica: from.Replica, Signature: signature}},
	}
	return signature, l.Manifest.CheckSigned(purposeAnswer, s, nil) == nil
}

func (s subject) append(b []byte) []byte {
	return wire.AppendU32(wire.AppendU32(b, s.office), s.referendum)
}

func townOf(n record.Announcement) subject { return subject{n.Office, n.Order.Extend.Referendum} }

func readSubject(r *wire.Reader) subject { return subject{r.U32(), r.U32()} }

func (l *Ledger) exists(s subject) bool {
	return l.Manifest.HasOffice(s.office) && l.Manifest.Offices[s.office].Holds(s.referendum)
}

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
	withAnnouncement := func(take func(federation.ReplicaID, record.Announcement)) {
		if n, err := record.OpenAnnouncement(l.Manifest, r.Rest()); err != nil {
			l.Host.Log().Warn("refused an announcement of an extension", "from", l.Manifest.ReplicaName(from), "error", err)
		} else {
			take(from, n)
		}
	}
	withSubject := func(take func(federation.ReplicaID, subject)) {
		if s := readSubject(r); r.Done() == nil && l.exists(s) {
			take(from, s)
		}
	}
	switch r.U8() {
	case topicIntent:
		withAnnouncement(l.takeIntent)
	case topicAppeal:
		withAnnouncement(l.takeAppeal)
	case topicLogged:
		s, closes, is := readSubject(r), time.Unix(int64(r.U64()), 0), standing(r.U8())
		if signature, valid := l.readSignature(r, from, body); valid {
			l.takeLogged(from, signature, s, closes, is)
		}
	case topicCleared:
		if c, _, err := Detach(r.Rest()); err == nil && from.Office == l.Self.Office && len(c) <= len(l.Manifest.Recorders(from.Office))+federation.MaxDepth {
			l.takeCleared(c)
		}
	case topicEnd:
		known := time.Unix(int64(r.U64()), 0)
		l.askedToEnd(from, known, append([]byte{EndMark}, r.Rest()...))
	case topicEnded:
		s := readSubject(r)
		if signature, valid := l.readSignature(r, from, body); valid {
			l.takeEnded(from, signature, s)
		}
	case topicAnnouncement:
		withAnnouncement(l.takeAnnouncement)
	case topicNoted:
		if s, closes, paper := readSubject(r), time.Unix(int64(r.U64()), 0), r.Bool(); r.Done() == nil {
			l.takeNoted(from, s, closes, paper)
		}
	case topicFetch:
		withSubject(l.show)
	case topicAtWork:
		withSubject(l.askedIfAtWork)
	case topicWorking:
		if s, report := readSubject(r), federation.ReadSignatures(r); r.Done() == nil && l.exists(s) {
			l.takeWorking(from, s, report)
		}
	case topicAsking:
		withSubject(l.takeAsking)
	case topicDown:
		withSubject(l.takeDown)
	}
}

// voices are the replicas that have said one thing, with their signatures of it.
type voices map[federation.ReplicaID]sig.Signature

// majority returns the signatures of just a majority of an office's replicas, or nil if fewer have said it.
func (v voices) majority(m *federation.Manifest, office int) (signatures []federation.ReplicaSignature) {
	o := &m.Offices[office]
	for i := range o.Replicas {
		if signature, said := v[federation.ReplicaID{Office: office, Replica: i}]; said {
			signatures = append(signatures, federation.ReplicaSignature{Replica: i, Signature: signature})
		}
		if len(signatures) == o.Majority() {
			return signatures
		}
	}
	return nil
}

// holders returns those of a town's holders whose majority has said it.
func (v voices) holders(m *federation.Manifest, town int) []int {
	return slices.DeleteFunc(slices.Clone(m.Recorders(town)), func(holder int) bool { return v.majority(m, holder) == nil })
}

// ask sends a message to whoever is missing in those of some offices that lack a majority, and reports whether anybody is.
func (l *Ledger) ask(offices []int, heard voices, message []byte) (sent bool) {
	missing := outbox.Missing(l.Manifest, heard, offices...)
	for _, id := range missing {
		l.send(id, message)
	}
	return len(missing) > 0
}

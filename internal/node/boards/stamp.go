package boards

import (
	"maps"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/merkle"
	"referendum/record"
	"referendum/wire"
)

// Before a leader proposes a document, it has a keeper office stamp it, as record/stamp.go explains. That needs nobody
// whom the entry would not need. Documents of one board go in one batch at a time, so that they cannot fill a thin line.
//
// The request also does the work of a poll. A keeper that knows of a later replacement sends its board, and
// if the signers' own office is a keeper, it has as long to answer as in a poll.

// A stamping has the documents of one board of officials that have lately been asked for.
type stamping struct {
	wanted []*wanted // oldest first
	open   *round    // or nil
}

// A wanted is one document. It keeps its stamp while its sender asks again, so that each repeat leads to the same entry.
type wanted struct {
	leaf  merkle.Hash
	asked time.Duration
	stamp []byte
	then  func()
}

// A round is one batch that waits for the majority of any keeper office.
type round struct {
	batch     record.StampBatch
	documents []*wanted
	tree      *merkle.Tree
	due, sent time.Duration                         // the first is when the signers' office is no longer waited for
	heard     map[int][]federation.ReplicaSignature // by keeper office
	signed    *federation.Statement                 // by the first majority, or nil
	whole     int                                   // the replicas of the signers' office that have signed from a whole log
}

// Stamp returns the document as this office may log it. If that takes a stamp which it does not have
// yet, it asks the keepers, reports false, and calls a function once the stamp has come.
func (l *Ledger) Stamp(d *record.Document, then func()) (_ record.Document, ready bool) {
	if !d.NeedsStamp(l.m, l.self.Office) {
		return *d, true
	}
	l.forgetStamps()
	if l.stampings[d.Signers] == nil {
		l.stampings[d.Signers] = &stamping{}
	}
	s, leaf, now := l.stampings[d.Signers], d.StampLeaf(), l.Host.Now()
	i := slices.IndexFunc(s.wanted, func(w *wanted) bool { return w.leaf == leaf })
	if i < 0 {
		i, s.wanted = len(s.wanted), append(s.wanted, &wanted{leaf: leaf})
	}
	w := s.wanted[i]
	if w.asked = now; w.stamp != nil {
		return d.WithStamp(w.stamp), true
	}
	w.then = then
	switch {
	case s.open == nil || s.open.batch.Replacements != len(l.Of(d.Signers).Successions):
		l.beginRound(d.Signers)
	case s.open.signed == nil && now >= s.open.sent+pollAgain:
		l.sendRound(s.open)
		l.probe()
	}
	return record.Document{}, false
}

// CheckStamp makes sure that a document has any stamp that it needs. One that states a replacement
// which this log lacks is refused, since an audit could later find that it names a signer's.
func (l *Ledger) CheckStamp(d *record.Document) error {
	if !d.NeedsStamp(l.m, l.self.Office) {
		return nil
	}
	stated, err := d.Stamped(l.m, l.self.Office, l.Memo)
	if err == nil && stated > len(l.Of(d.Signers).Successions) {
		return federation.ErrUnheardOf
	}
	return err
}

func (l *Ledger) forgetStamps() {
	now := l.Host.Now()
	maps.DeleteFunc(l.stampings, func(_ int, s *stamping) bool {
		s.wanted = slices.DeleteFunc(s.wanted, func(w *wanted) bool { return now >= w.asked+askLasts })
		return len(s.wanted) == 0
	})
}

// beginRound takes the place of any open one. It leaves none open if every document has its stamp.
func (l *Ledger) beginRound(signers int) {
	s, next := l.stampings[signers], &round{heard: map[int][]federation.ReplicaSignature{}}
	var leaves []merkle.Hash
	for _, w := range s.wanted {
		if w.stamp == nil && len(leaves) < record.MaxStamped {
			next.documents, leaves = append(next.documents, w), append(leaves, w.leaf)
		}
	}
	if s.open = nil; len(leaves) == 0 {
		return
	}
	s.open, next.tree = next, merkle.New(leaves)
	next.batch = record.StampBatch{
		Taker: l.self.Office, Signers: signers, Replacements: len(l.Of(signers).Successions), Size: len(leaves), Root: next.tree.Root(),
	}
	if slices.Contains(l.m.Offices[l.self.Office].Keepers, signers) {
		next.due = l.Host.Now() + signersDue
		l.Host.After(signersDue, func() { l.endRound(next) })
	}
	l.sendRound(next)
}

func (l *Ledger) sendRound(r *round) {
	r.sent = l.Host.Now()
	message := append(head(kindStampRequest), r.batch.Encode()...)
	for _, id := range l.m.KeeperReplicas(l.self.Office) {
		l.Host.Send(id, host.KindBoards, message)
	}
}

// takeStampRequest answers in any state, as a keeper stores entries in any. If it
// knows of more replacements than the batch states, it sends their board instead.
func (l *Ledger) takeStampRequest(from federation.ReplicaID, body []byte) {
	batch, err := record.ParseStampBatch(body)
	if err != nil || batch.Taker != from.Office || !l.m.HasOffice(batch.Signers) {
		return
	}
	switch k := l.boards[batch.Signers]; {
	case len(l.latest(batch.Signers).Successions) <= batch.Replacements:
		signed := l.Cosign.Signer.Statement(record.PurposeStamp, body).Append(head(kindStamp))
		l.Host.Send(from, host.KindBoards, wire.AppendBool(signed, l.hasCaughtUp()))
	case k != nil && k.isSigned():
		l.Host.Send(from, host.KindBoards, k.message())
	}
}

func (l *Ledger) takeStamp(from federation.ReplicaID, r *wire.Reader) {
	one, isWhole := federation.ReadStatement(r), r.Bool()
	batch, err := record.ParseStampBatch(one.Body)
	s := l.stampings[batch.Signers]
	if err != nil || r.Done() != nil || s == nil || s.open == nil || s.open.batch != batch {
		return
	}
	open := s.open
	isTheSenders := func(signature federation.ReplicaSignature) bool { return signature.Replica == from.Replica }
	if one.Office != from.Office || !slices.Contains(l.m.Offices[l.self.Office].Keepers, from.Office) ||
		len(one.Signatures) != 1 || !isTheSenders(one.Signatures[0]) || slices.ContainsFunc(open.heard[from.Office], isTheSenders) ||
		l.m.CheckSigned(record.PurposeStamp, one, l.Memo) != nil {
		return
	}
	open.heard[from.Office] = append(open.heard[from.Office], one.Signatures[0])
	if one.Signatures = open.heard[from.Office]; open.signed == nil && len(one.Signatures) >= l.m.Offices[from.Office].Majority() {
		open.signed = &one
	}
	if isWhole && from.Office == batch.Signers {
		open.whole++
	}
	l.endRound(open)
}

// endRound hands out the stamps of a round that is still open, unless it must wait for more answers.
func (l *Ledger) endRound(r *round) {
	s, now := l.stampings[r.batch.Signers], l.Host.Now()
	if s == nil || s.open != r || r.signed == nil || now < r.due && r.whole < l.m.Offices[r.batch.Signers].Majority() {
		return
	}
	for i, w := range r.documents {
		w.stamp = record.EncodeStamp(*r.signed, r.tree, i)
	}
	l.beginRound(r.batch.Signers)
	for _, w := range r.documents {
		if now < w.asked+askLasts {
			w.then()
		}
	}
}

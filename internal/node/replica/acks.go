package replica

import (
	"cmp"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"referendum/federation"
	"referendum/internal/node/disklog"
	"referendum/internal/node/witness"
	"referendum/sig"
)

// A vote or an acknowledgement carries the signature of a [witness.SignedAck], in
// the field that Raft leaves to its user.

// checkedAcks saves checking a signature again, as when nine witnesses answer with the same note.
var checkedAcks = sig.NewMemo(512)

func checkerOf(m *federation.Manifest, office int) witness.Checker {
	return witness.Checker{Manifest: m, Office: office, Memo: checkedAcks}
}

func (r *Replica) checker() witness.Checker { return checkerOf(r.signer.Manifest(), r.id.Office) }

// An ownAck is the last that this process signed. A follower acknowledges one
// entry several times.
type ownAck struct {
	at          disklog.Position
	incarnation uint64
	signed      witness.SignedAck
}

// A heardAck is one that a candidate or a leader has been given.
type heardAck struct {
	witness.SignedAck
	checked bool
}

func agrees(m *pb.Message) bool {
	return !m.GetReject() && (m.GetType() == pb.MsgVoteResp || m.GetType() == pb.MsgAppResp)
}

func (r *Replica) signAck(at disklog.Position, incarnation uint64) witness.SignedAck {
	if r.lastAck.at != at || r.lastAck.incarnation != incarnation {
		r.lastAck = ownAck{at, incarnation, witness.SignAck(r.signer, at, incarnation)}
	}
	return r.lastAck.signed
}

// attachAck signs a message to a peer, if it is a vote or acknowledges an entry of its own term.
func (r *Replica) attachAck(to int, m *pb.Message) {
	at := disklog.Position{Term: m.GetTerm(), Index: m.GetIndex()}
	if agrees(m) && (m.GetType() == pb.MsgVoteResp || r.log.History().Holds(at)) {
		ack := r.signAck(at, r.peers[to].incarnation)
		m.Context = ack.Signature[:]
	}
}

// takeAck keeps the signature in a vote or acknowledgement of the consent's term. It is
// checked only when a note needs it, which the slowest follower's seldom does.
func (t *consent) takeAck(from int, m *pb.Message) {
	goesFurther := t.acks[from] == nil || m.GetIndex() > t.acks[from].Index
	if len(m.GetContext()) > 0 && goesFurther {
		t.acks[from] = &heardAck{SignedAck: witness.SignedAck{Replica: from, Index: m.GetIndex(), Signature: sig.Signature(m.GetContext())}}
	}
}

// noteMajority tells the witnesses how far a majority has signed, if that is
// news. This replica itself signs for the given index.
func (r *Replica) noteMajority(own uint64) {
	t, self := &r.consent, r.id.Replica
	t.acks[self] = &heardAck{SignedAck: witness.SignedAck{Replica: self, Index: own}, checked: true}
	acks := slices.DeleteFunc(slices.Clone(t.acks), func(a *heardAck) bool { return a == nil })
	if len(acks) < r.majority() {
		return
	}
	slices.SortStableFunc(acks, func(a, b *heardAck) int { return cmp.Compare(b.Index, a.Index) })
	acks = acks[:r.majority()]
	n := witness.Note{Position: disklog.Position{Term: t.term, Index: acks[len(acks)-1].Index}, Incarnation: r.incarnation, Signers: len(acks)}
	if n.Compare(r.panel.told.Position) <= 0 {
		return
	}
	if !n.IsClaim() && !r.log.History().Holds(n.Position) { // a note names only an entry of its own term
		return
	}
	slices.SortFunc(acks, func(a, b *heardAck) int { return a.Replica - b.Replica })
	for i, ack := range acks {
		if !ack.checked && r.checker().CheckAck(ack.SignedAck, t.term, r.incarnation) != nil {
			t.acks[ack.Replica] = nil // the others may still be a majority
			r.noteMajority(own)
			return
		}
		ack.checked = true
		n.Acks[i] = ack.SignedAck
		if ack.Replica == self {
			n.Acks[i] = r.signAck(disklog.Position{Term: t.term, Index: own}, r.incarnation)
		}
	}
	r.tellWitnesses(n)
}

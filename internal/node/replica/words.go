package replica

import (
	"cmp"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"referendum/internal/node/disklog"
	"referendum/sig"
)

// A vote or an acknowledgement carries the signature of its sender's word, in
// the field that Raft leaves to its user.

// A given word is the last that this process signed. A follower acknowledges one
// entry several times.
type given struct {
	disklog.Position
	life uint64
	word
}

func agrees(m *pb.Message) bool {
	return !m.GetReject() && (m.GetType() == pb.MsgVoteResp || m.GetType() == pb.MsgAppResp)
}

func (r *Replica) giveWord(at disklog.Position, life uint64) word {
	if g := &r.given; g.Position != at || g.life != life {
		signature := r.signer.Sign(purposeWord, wordBody(at, life))
		*g = given{at, life, word{replica: r.id.Replica, index: at.Index, signature: signature}}
	}
	return r.given.word
}

// attachWord signs a message to a peer, if it is a vote or acknowledges an entry of its own term.
func (r *Replica) attachWord(to int, m *pb.Message) {
	at := disklog.Position{Term: m.GetTerm(), Index: m.GetIndex()}
	if agrees(m) && (m.GetType() == pb.MsgVoteResp || r.log.History().Holds(at)) {
		w := r.giveWord(at, r.peers[to].life)
		m.Context = w.signature[:]
	}
}

// takeWord keeps the word in a vote or acknowledgement of the consent's term. It is
// checked only when a note needs it, which the slowest follower's seldom does.
func (t *consent) takeWord(from int, m *pb.Message) {
	if len(m.GetContext()) > 0 && (t.words[from] == nil || m.GetIndex() > t.words[from].index) {
		t.words[from] = &heardWord{word: word{replica: from, index: m.GetIndex(), signature: sig.Signature(m.GetContext())}}
	}
}

type heardWord struct {
	word
	checked bool
}

// noteMajority tells the witnesses how far a majority has given its word, if that is
// news. This replica's own word is for the given index.
func (r *Replica) noteMajority(own uint64) {
	t, self := &r.consent, r.id.Replica
	t.words[self] = &heardWord{word: word{replica: self, index: own}, checked: true}
	words := slices.DeleteFunc(slices.Clone(t.words), func(w *heardWord) bool { return w == nil })
	if len(words) < r.majority() {
		return
	}
	slices.SortStableFunc(words, func(a, b *heardWord) int { return cmp.Compare(b.index, a.index) })
	words = words[:r.majority()]
	n := note{Position: disklog.Position{Term: t.term, Index: words[len(words)-1].index}, life: r.life, signers: len(words)}
	if n.Compare(r.panel.told.Position) <= 0 || n.Index > 0 && !r.log.History().Holds(n.Position) {
		return
	}
	slices.SortFunc(words, func(a, b *heardWord) int { return a.replica - b.replica })
	for i, w := range words {
		if !r.believe(w) {
			t.words[w.replica] = nil
			r.noteMajority(own)
			return
		}
		if n.words[i] = w.word; w.replica == self {
			n.words[i] = r.giveWord(disklog.Position{Term: t.term, Index: own}, r.life)
		}
	}
	r.tellWitnesses(n)
}

func (r *Replica) believe(w *heardWord) bool {
	if !w.checked {
		w.checked = w.check(r.signer.Manifest(), purposeWord, r.id.Office, r.consent.term, r.life) == nil
	}
	return w.checked
}

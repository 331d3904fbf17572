package replica

import (
	"bytes"

	pb "go.etcd.io/raft/v3/raftpb"

	"referendum/internal/node/chain"
	"referendum/internal/node/disklog"
	"referendum/internal/node/keeping"
	"referendum/wire"
)

// A follower takes nothing on its leader's word. So a leader fills the field that Raft leaves to its user. An append has
// the hash of the entry that it follows. Behind that, and in a heartbeat, is the last certificate, if the follower may lack it.

func isFromLeader(m *pb.Message) bool {
	return m.GetType() == pb.MsgApp || m.GetType() == pb.MsgHeartbeat
}

// follows returns the position of the entry that an append follows.
func follows(m *pb.Message) disklog.Position {
	return disklog.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}
}

// bringsNoEntry reports whether an append is empty, and follows the entry that its receiver has last acknowledged.
func (r *Replica) bringsNoEntry(to int, m *pb.Message) bool {
	isEmptyAppend := m.GetType() == pb.MsgApp && len(m.GetEntries()) == 0 && m.GetTerm() == r.consent.term
	return isEmptyAppend && m.GetIndex() == r.consent.synced[to]
}

// asksForWhatIsPutOff reports whether Raft sends an append only because it has not heard of the acknowledgement of
// an unhurried entry. It does that at each heartbeat. For any other entry the append goes, since it may show up a fork.
func (r *Replica) asksForWhatIsPutOff(to int, m *pb.Message) bool {
	return r.bringsNoEntry(to, m) && r.consent.keptIndex >= r.panel.told.Index && r.noteCanWait()
}

// bringsOnlyCommit reports whether an append has nothing for a follower but the news that more of its entries count.
// Its answer would repeat the last one. So it is sent as a heartbeat that names an index, which gets none.
func (r *Replica) bringsOnlyCommit(to int, m *pb.Message) bool {
	return r.bringsNoEntry(to, m) && m.GetCommit() > r.consent.notified[to]
}

// unwanted marks the answer to such a heartbeat. Raft copies the context into it.
var unwanted = []byte("unwanted")

func isUnwanted(m *pb.Message) bool {
	return m.GetType() == pb.MsgHeartbeatResp && bytes.Equal(m.GetContext(), unwanted)
}

// attachProof completes a leader's message. It reports false for an append whose entries a successor has replaced meanwhile.
func (r *Replica) attachProof(to int, m *pb.Message) bool {
	m.Context = nil
	if m.GetType() == pb.MsgApp {
		prev := r.log.head(m.GetIndex())
		if prev.Position != follows(m) {
			return false
		}
		m.Context = prev.Hash[:]
	}
	if min(m.GetCommit(), r.certified.Head.Index) > r.peers[to].applied {
		m.Context = r.certified.Append(m.Context)
	}
	return true
}

// isImpostor reports whether a peer acts as the leader of a term whose mandate is another's.
func (r *Replica) isImpostor(from int, m *pb.Message) bool {
	leader, known := r.log.leaders.Of(m.GetTerm())
	return isFromLeader(m) && known && from != leader
}

// follow gives Raft as much of a leader's message as is proven.
func (r *Replica) follow(from int, m *pb.Message) error {
	in, prev := wire.NewReader(m.GetContext()), chain.Head{Position: follows(m)}
	if m.Context = nil; m.GetTerm() < r.role().term {
		return r.node.Step(m) // it only answers, which the sender must hear
	}
	if m.GetType() == pb.MsgApp {
		in.Fill(prev.Hash[:])
	}
	var c keeping.Certificate
	if in.Len() > 0 {
		c = keeping.ReadCertificate(in)
	}
	if err := in.Done(); err != nil {
		return err
	}
	r.handleReady() // so that the log has all that Raft has
	r.takeCertificate(from, c)
	m.Commit = new(min(m.GetCommit(), r.countedIndex()))
	if m.GetType() == pb.MsgApp {
		r.takeAppend(from, prev, m)
	} else {
		r.takeHeartbeat(m)
	}
	if r.catchUpWithCertificate() {
		r.stepHeartbeat(m, r.countedIndex())
	}
	return nil
}

func (r *Replica) takeHeartbeat(m *pb.Message) {
	if m.GetIndex() > 0 {
		m.Context = unwanted
	}
	must(r.node.Step(m))
}

// stepHeartbeat tells Raft that the sender of a message leads, and how far the log counts.
func (r *Replica) stepHeartbeat(m *pb.Message, commit uint64) {
	must(r.node.Step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: m.From, To: m.To, Term: m.Term, Commit: &commit}))
}

func (r *Replica) takeAppend(from int, prev chain.Head, m *pb.Message) {
	b := &r.branch
	answer := &pb.Message{Type: pb.MsgAppResp.Enum(), From: m.To, To: m.From, Term: m.Term, Index: m.Index}
	hasItsTerm := r.log.History().Last().Term == m.GetTerm()
	switch {
	case b.term == m.GetTerm() && b.sender != from:
		// One of the two is an impostor. The other counts on entries that must now be dropped.
		r.moveToTerm(m.GetTerm() + 1)
		*b = branch{}
		return
	case b.term == m.GetTerm() && b.leadsThrough(r.log, prev):
		// The leader has been told that these entries have come, so not even a late message may drop them.
	case r.log.has(prev):
		*b = branch{sender: from, term: m.GetTerm(), base: prev.Index}
	case r.log.head(prev.Index).Position != prev.Position:
		m.Entries = nil
		must(r.node.Step(m)) // Raft refuses it, and says where to try next
		return
	case hasItsTerm:
		r.depose(from, m.GetTerm())
		return
	case prev.Index <= r.countedIndex():
		r.noteLie(from, errRewrite)
		return
	default:
		// An earlier leader gave the two replicas different entries for one position, which Raft cannot see.
		answer.Reject, answer.RejectHint = new(true), new(r.countedIndex())
		r.deliver(answer)
		return
	}
	switch err := r.grow(b, m.GetEntries()); {
	case err != nil:
		r.noteLie(from, err)
	case !b.mustWait(r.log):
		r.stepBranch(b, m)
	case hasItsTerm:
		r.depose(from, m.GetTerm())
	default:
		// This asks for more, and promises nothing: only entries of the leader's own term are signed for.
		answer.Index = new(b.end(r.log).Index)
		r.deliver(answer)
		return
	}
	*b = branch{}
}

// stepBranch gives Raft an append, with the whole branch in place of its entries.
func (r *Replica) stepBranch(b *branch, m *pb.Message) {
	if len(b.entries) > 0 {
		m.LogTerm, m.Index = new(r.log.History().Term(b.base)), new(b.base)
		if first := disklog.PositionOf(b.entries[0]); r.log.History().Holds(first) {
			// Raft would take this entry for the one that it has. So that is first replaced by one that never reaches the disk.
			m.Entries = []*pb.Entry{disklog.NewEntry(disklog.Position{Term: m.GetTerm(), Index: first.Index}, nil)}
			must(r.node.Step(m))
		}
		m.Entries = b.entries
	}
	must(r.node.Step(m))
}

package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"referendum/internal/timing"
)

// A consent stands between Raft and the votes and acknowledgements of one term.
//
// Raft is content with a majority. That is not enough here, because one of that
// majority may die and another come back on an old disk. So Raft hears of a
// majority only once the knowledge would outlive that: every replica has
// agreed, or a quorum of witnesses has synced a note of it. The witnesses are told
// in either case, which is how a restore of the whole office is noticed, but an
// office whose replicas all keep up never waits for them.
type consent struct {
	term   uint64
	votes  []*pb.Message // for this replica, by voter
	words  []*heardWord  // by replica: the furthest
	synced []uint64      // by replica: the index that it has acknowledged
	shown  []uint64      // by replica: the index that Raft has heard of
	firm   uint64        // the index up to which Raft may hear
	firmAt time.Duration // when that last grew, or had no way to go

	noteDue   time.Duration // the next note, if it can wait
	noteAsked bool          // a timer will give it a turn
}

// step gives Raft a message, or the part of it that Raft may act on yet.
func (r *Replica) step(m *pb.Message) error {
	now, from := r.role(), replicaOf(m.GetFrom())
	switch counts := m.GetTerm() == now.term && agrees(m); {
	case counts && m.GetType() == pb.MsgVoteResp && now.state == raft.StateCandidate:
		t := r.consentOf(now.term)
		t.takeWord(from, m)
		t.votes[from] = m
		return nil
	case counts && m.GetType() == pb.MsgAppResp && now.state == raft.StateLeader:
		t := r.consentOf(now.term)
		t.takeWord(from, m)
		t.synced[from] = max(t.synced[from], m.GetIndex())
		// Even an old index is news to Raft, if it is looking for where the logs agree.
		return r.acknowledge(from, min(m.GetIndex(), t.firm))
	}
	return r.node.Step(m)
}

func (r *Replica) consentOf(term uint64) *consent {
	if n := len(r.peers); r.consent.term != term {
		// Raft commits no entry by its acknowledgements that is older than the term.
		r.consent = consent{
			noteDue: r.host.Now() - timing.NoteBurst*timing.NoteGap,
			term:    term, firm: r.log.history.last().index,
			votes: make([]*pb.Message, n), words: make([]*heardWord, n), synced: make([]uint64, n), shown: make([]uint64, n),
		}
	}
	return &r.consent
}

func (r *Replica) acknowledge(from int, index uint64) error {
	t := &r.consent
	t.shown[from] = max(t.shown[from], index)
	return r.node.Step(r.appendResponse(from, t.term, index))
}

func (r *Replica) appendResponse(from int, term, index uint64) *pb.Message {
	return &pb.Message{Type: pb.MsgAppResp.Enum(), From: new(raftID(from)), To: new(raftID(r.id.Replica)), Term: &term, Index: &index}
}

// moveToTerm makes Raft a follower in a term, if that is later than its own. Any
// response from such a term does that.
func (r *Replica) moveToTerm(term uint64) {
	if term > r.role().term {
		must(r.node.Step(r.appendResponse(r.id.Replica, term, 0)))
	}
}

// settleTally tells the witnesses what a majority has agreed to, and Raft what has
// become firm.
func (r *Replica) settleTally() {
	if r.node == nil || r.noticeRestore() {
		return
	}
	switch now := r.role(); {
	case r.panel.term > now.term:
		r.moveToTerm(r.panel.term)
	case r.consent.term != now.term:
	case now.state == raft.StateCandidate:
		r.settleVotes()
	case now.state == raft.StateLeader:
		r.settleEntries()
	}
}

// settleVotes claims the term only with a majority, or two candidates could split
// the witnesses so that neither leads.
func (r *Replica) settleVotes() {
	t := &r.consent
	votes := slices.DeleteFunc(slices.Clone(t.votes), func(m *pb.Message) bool { return m == nil })
	if len(votes) < r.majority() || t.votes[r.id.Replica] == nil || r.lacksWitnessed() {
		return
	}
	r.noteMajority(0)
	if len(votes) == len(r.peers) || r.panel.held().term == t.term {
		for _, m := range votes {
			must(r.node.Step(m))
		}
	}
}

// lacksWitnessed reports whether a witness knows of a log that went further than
// this one. It need not hold that very entry: one of a later term rules it out.
func (r *Replica) lacksWitnessed() bool { return r.log.history.last().compare(r.panel.floor) < 0 }

func (r *Replica) settleEntries() {
	t := &r.consent
	r.noteMajority(r.inTerm(t.synced[r.id.Replica]))
	firm := max(t.firm, slices.Min(t.synced))
	if held := r.panel.held(); held.term == t.term {
		firm = max(firm, held.index)
	}
	if firm > t.firm || firm >= r.panel.told.index {
		t.firm, t.firmAt = firm, r.host.Now()
	}
	for from, index := range t.synced {
		if index = min(index, t.firm); index > t.shown[from] {
			must(r.acknowledge(from, index))
		}
	}
}

// inTerm returns an index if its entry is of the consent's term, and otherwise 0.
func (r *Replica) inTerm(index uint64) uint64 {
	if r.log.history.term(index) != r.consent.term {
		return 0
	}
	return index
}

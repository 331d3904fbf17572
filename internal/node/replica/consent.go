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
// Raft is content with a majority. That is not enough here: the whole majority may be put
// back on old disks, or one of it while another is away. So Raft hears of a majority only
// once the witnesses hold a note of it. See quorum.go for how many of them.
//
// Two notes may be written to different witnesses, so it is the replicas' logs that carry
// one leader's entries to the next. But a voter that missed a peer at its start is unsure:
// it may have lost an entry that only that peer has. An election that depends on one is a fence.
// It counts once enough witnesses hold its claim to read them, so that no earlier leader can write
// again, and none of them knows of a log that went further. A later candidate that has no
// entry from beyond the fence may have its votes from processes that are gone, and must read them too.
type consent struct {
	term      uint64
	votes     []*pb.Message // for this replica, by voter
	sure      set           // the voters that were
	plain     bool          // a majority of sure voters came before the claim
	claimedAt time.Duration
	fence     bool         // the claim is one
	words     []*heardWord // by replica: the furthest
	synced    []uint64     // by replica: the index that it has acknowledged
	shown     []uint64     // by replica: the index that Raft has heard of
	firm      uint64       // the index up to which Raft may hear
}

// step gives Raft a message, or the part of it that Raft may act on yet.
func (r *Replica) step(m *pb.Message) error {
	now, from := r.role(), replicaOf(m.GetFrom())
	switch counts := m.GetTerm() == now.term && agrees(m); {
	case counts && m.GetType() == pb.MsgVoteResp && now.state == raft.StateCandidate:
		t := r.consentOf(now.term)
		t.takeWord(from, m)
		t.votes[from], t.sure = m, t.sure.with(from, r.isSure(from))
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
			term: term, firm: r.log.History().Last().Index,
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
	r.checkWord()
	switch now := r.role(); {
	case r.panel.term > now.term:
		r.moveToTerm(r.panel.term)
	case r.consent.term != now.term:
	case now.state == raft.StateCandidate:
		r.settleVotes()
	case now.state == raft.StateLeader:
		r.settleEntries()
		r.settleLists()
	}
}

// settleVotes claims the term only with a majority, or two candidates could split
// the witnesses so that neither leads.
func (r *Replica) settleVotes() {
	if !r.hasMajority() {
		return
	}
	t := &r.consent
	votes := t.granted()
	if r.panel.told.Term != t.term {
		unanimous := len(votes) == len(r.peers)
		// A fence that cannot be finished would keep out every later candidate too.
		canFence := r.canRead(r.panel.depthFor(unanimous)) || len(r.log.lists) == 0
		t.plain = t.sure.len() >= r.majority()
		t.fence = !t.plain && canFence
		if !t.plain && !t.fence && !unanimous {
			return
		}
		t.claimedAt = r.host.Now()
		r.noteMajority(0)
	}
	if r.isElected() {
		for _, m := range votes {
			must(r.node.Step(m))
		}
	}
}

func (r *Replica) holdsClaim(s panelist) bool { return s.holds.Term == r.consent.term }

// isElected reports whether a majority's votes count.
func (r *Replica) isElected() bool {
	t, p := &r.consent, &r.panel
	unanimous := !slices.Contains(t.votes, nil)
	d, roster := p.depthFor(unanimous), r.log.lists.roster()
	switch {
	case !r.written(r.holdsClaim, d):
		return unanimous && r.excused()
	case p.read(r.holdsClaim, roster, d):
		// These witnesses know of every entry that has counted, and none has named one that this log lacks.
		return true
	case unanimous && r.vouchedFor():
		// An official has ruled out the restore that a reading would show.
		return true
	case r.isBehindFence():
		// The votes, even all of them, may be from processes whose disks were put back. Their successors
		// may have saved entries beyond the fence, which only a reading is certain to show.
		return false
	case unanimous:
		// A sure voter holds all that has counted. If there is none, the claim must reach those whom a start after an orderly stop asks.
		return t.sure != 0 || p.wide(r.holdsClaim, roster.both.offices)
	}
	// A majority of sure voters shares a replica with each majority that has synced an entry.
	return t.plain
}

// isBehindFence reports whether this log ends before the last term whose claim was a fence.
func (r *Replica) isBehindFence() bool { return r.panel.fence > r.log.History().Last().Term }

// hasMajority reports whether this replica stands, a majority with itself has voted for it, and no witness knows of a longer log.
func (r *Replica) hasMajority() bool {
	t, now := &r.consent, r.role()
	if now.state != raft.StateCandidate || t.term != now.term {
		return false
	}
	return len(t.granted()) >= r.majority() && t.votes[r.id.Replica] != nil && !r.lacksWitnessed()
}

// granted returns the votes that have come.
func (t *consent) granted() []*pb.Message {
	return slices.DeleteFunc(slices.Clone(t.votes), func(m *pb.Message) bool { return m == nil })
}

// isClaiming reports whether this replica has a majority's votes, and waits only for witnesses.
func (r *Replica) isClaiming() bool {
	now := r.role()
	return now.state == raft.StateCandidate && r.panel.told.Term == now.term && !r.lacksWitnessed()
}

func (r *Replica) isSure(replica int) bool {
	if replica != r.id.Replica {
		return r.peers[replica].sure
	}
	return r.recovery == nil && r.appliedTerm >= r.sureFrom && !r.doubtful && (!r.early || r.applied > 0)
}

// vouchedFor reports whether a running replica of the office has an official's word.
func (r *Replica) vouchedFor() bool {
	return r.vouched || slices.ContainsFunc(r.peers, func(p peer) bool { return p.vouched })
}

// checkWord ends an official's word, which was for witnesses that are gone, once they can be read and written again.
// Until there is a leader, peers may still need it to start.
func (r *Replica) checkWord() {
	if r.vouched && r.election.role.leader != NoLeader {
		r.callWitnesses(timing.PeerDoubt)
		r.vouched = !r.canRead(shallow) || !r.written(r.hasAnsweredLately, shallow)
	}
}

// excused reports whether what all replicas have agreed to counts without witnesses.
func (r *Replica) excused() bool { return r.vouchedFor() && !r.written(r.inReach, shallow) }

// lacksWitnessed reports whether a witness knows of a log that went further than
// this one. It need not hold that very entry: one of a later term rules it out.
func (r *Replica) lacksWitnessed() bool { return r.log.History().Last().Compare(r.panel.floor) < 0 }

func (r *Replica) settleEntries() {
	t := &r.consent
	// Most turns are a voter's, and find that every entry has its note, and that every note has counted.
	if r.panel.told.Position != r.log.History().Last() && !r.noteCanWait() {
		r.noteMajority(r.inTerm(t.synced[r.id.Replica]))
	}
	all := slices.Min(t.synced)
	if r.excused() {
		t.firm = max(t.firm, all)
	}
	if r.panel.told.Index > t.firm {
		if all > t.firm {
			t.firm = max(t.firm, min(all, r.held(shallow)))
		}
		t.firm = max(t.firm, r.held(r.panel.depthFor(false)))
	}
	for from, index := range t.synced {
		if index = min(index, t.firm); index > t.shown[from] {
			must(r.acknowledge(from, index))
		}
	}
}

// inTerm returns an index if its entry is of the consent's term, and otherwise 0.
func (r *Replica) inTerm(index uint64) uint64 {
	if r.log.History().Term(index) != r.consent.term {
		return 0
	}
	return index
}

package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"referendum/internal/base/smallset"
	"referendum/internal/node/keeping"
	"referendum/sig"
	"referendum/wire"
)

// takeVote keeps the signed vote in a message to this candidate, and reports whether it is true.
func (r *Replica) takeVote(from int, m *pb.Message) bool {
	t := &r.consent
	if from == r.id.Replica {
		t.signedVotes = append(t.signedVotes, keeping.SignVote(r.signer, t.term, from, r.log.end(), r.lie.rival))
		return true
	}
	in := wire.NewReader(m.GetContext())
	in.Fill(make([]byte, len(sig.Signature{}))) // that of the acknowledgement
	vote := keeping.ReadVote(in)
	if in.Done() != nil || vote.Replica != from || r.checker().CheckVote(vote, t.term, r.id.Replica) != nil {
		return false
	}
	if log := r.log.view(); vote.End.Term == log.End.Term && !log.Covers(vote.End) {
		r.noteFork()
	}
	t.signedVotes = append(t.signedVotes, vote)
	return true
}

// makeMandate returns the first entry of this candidate's term, or nil while it cannot show its followers that it is elected.
func (r *Replica) makeMandate() []byte {
	t, log := &r.consent, r.log.view()
	reporters := r.panel.those(func(s *panelist) bool { return s.report.Term == t.term })
	m := keeping.Mandate{Leader: r.id.Replica, Votes: t.signedVotes, Waiver: keeping.Waiver{Offices: r.waived()}, AcceptsLoss: r.owesLossMark}
	needed, ok := r.fewestReports(reporters, func(keepers smallset.Set) bool {
		m.Reports = r.reportsOf(keepers)
		return r.judge().Suffices(m, log, t.term)
	})
	if !ok {
		return nil
	}
	if m.Reports = r.reportsOf(needed); m.Waiver.Offices != 0 {
		m.Waiver = r.waivers.got // it may waive more, which this candidate has not relied on
	}
	return m.Entry()
}

// fillInMandate puts the mandate into the empty entry with which Raft begins a term, before that is stored or sent.
// Raft tells entries apart by their positions, and never reads their data.
func (r *Replica) fillInMandate(m *pb.Message) {
	for _, e := range m.GetEntries() {
		if len(e.GetData()) == 0 && e.GetTerm() == r.consent.term {
			e.Data = r.consent.mandate
		}
	}
}

package replica

import (
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"referendum/internal/node/chain"
	"referendum/internal/node/keeping"
)

// A liar can give two replicas different entries of one term, and deposit each chain with other keepers. At most one of the chains
// counts, and it may be the shorter. So replicas that know of a fork stop comparing their logs by length. They vote for each
// other in turn, until one gets a mandate. Nothing here bears on safety: a false word of a fork can only prolong an election.

// lieAlarm is how long a replica reports that a peer has shown it a false log.
const lieAlarm = time.Hour

var errFork = errors.New("it has other entries for the same term")

// A lie is the last false log that a peer has shown this replica.
type lie struct {
	text  string
	until time.Duration // the end of the alarm
	rival chain.Head    // see [keeping.Vote]
}

func (r *Replica) noteLie(from int, err error) {
	text := fmt.Sprintf("a replica of this office has lied. The log of replica %d was refused here: %v. "+
		"Keep every disk. If the other replicas name the same one, or it led the office, switch it off and replace it", from, err)
	if text != r.lie.text {
		r.host.Log().Error(text)
	}
	r.lie.text, r.lie.until = text, r.host.Now()+lieAlarm
}

// isForked reports whether the log ends in a term of which there is another chain.
func (r *Replica) isForked() bool {
	return r.panel.horizon.Forked > 0 && r.panel.horizon.Forked == r.log.History().Last().Term
}

func (r *Replica) noteFork() { r.panel.horizon.Forked = r.log.History().Last().Term }

// depose ends a term in which this replica has been sent two chains. Only the mandate of a later term can settle which one stays.
func (r *Replica) depose(leader int, term uint64) {
	r.noteLie(leader, errFork)
	r.peers[leader].repute.caughtUntil = r.lie.until
	r.noteFork()
	r.moveToTerm(term + 1)
}

// lookForRival finds out whether a keeper's note is for another chain of the log's last term.
func (r *Replica) lookForRival(n keeping.Note) {
	history := r.log.History()
	conflicts := n.Term == history.Last().Term && history.Holds(n.Position) && !n.IsUnchained() && !r.log.has(n.Head)
	if conflicts && n.Head != r.lie.rival && r.checker().CheckNote(n) == nil {
		r.lie.rival = n.Head
		r.noteFork()
	}
}

func asksForVote(m *pb.Message) bool {
	return m.GetType() == pb.MsgPreVote || m.GetType() == pb.MsgVote
}

// tellOfFork marks a candidate's request. Only the longer of two logs can see that they part.
func (r *Replica) tellOfFork(m *pb.Message) {
	if asksForVote(m) && r.isForked() {
		m.Context = []byte{1}
	}
}

// hearOfFork takes that mark, and keeps Raft from refusing a candidate whose chain of a forked term is shorter.
func (r *Replica) hearOfFork(m *pb.Message) {
	last := r.log.History().Last()
	if !asksForVote(m) || m.GetLogTerm() != last.Term {
		return
	}
	if len(m.GetContext()) > 0 {
		r.noteFork()
	}
	if r.isForked() {
		m.Index = &last.Index
	}
}

// giveOtherChainATurn ends the candidacy of a forked log that gets no mandate, and reports whether it has.
func (r *Replica) giveOtherChainATurn() bool {
	now := r.host.Now()
	if !r.isForked() || now-r.consent.claimedAt < overdue {
		return false
	}
	r.handover.holdUntil = now + 2*overdue*time.Duration(len(r.peers)-1)
	r.moveToTerm(r.role().term + 1)
	return true
}

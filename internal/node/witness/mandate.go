package witness

import (
	"fmt"

	"referendum/federation"
	"referendum/internal/base/smallset"
	"referendum/internal/node/chain"
	"referendum/sig"
	"referendum/wire"
)

const (
	purposeVote sig.Purpose = "leader vote"
	mandateMark             = 0xfe // the first byte of a mandate
)

// A Vote is a replica's signed word that it has voted for a candidate, and where its own log then ended.
type Vote struct {
	Replica   int
	End       chain.Head
	Signature sig.Signature
}

func voteBody(term uint64, candidate int, end chain.Head) []byte {
	return end.Append(wire.AppendU8(wire.AppendU64(nil, term), candidate))
}

// SignVote signs a vote.
func SignVote(voter *federation.Signer, term uint64, candidate int, end chain.Head) Vote {
	return Vote{Replica: voter.ID().Replica, End: end, Signature: voter.Sign(purposeVote, voteBody(term, candidate, end))}
}

// CheckVote returns an error unless the vote was signed for that term and candidate.
func (c Checker) CheckVote(v Vote, term uint64, candidate int) error {
	return c.checkReplica(purposeVote, v.Replica, voteBody(term, candidate, v.End), v.Signature)
}

// AppendVote appends the encoding.
func AppendVote(b []byte, v Vote) []byte {
	return append(v.End.Append(wire.AppendU8(b, v.Replica)), v.Signature[:]...)
}

// ReadVote is the inverse of [AppendVote].
func ReadVote(in *wire.Reader) Vote {
	v := Vote{Replica: in.U8(), End: chain.ReadHead(in)}
	in.Fill(v.Signature[:])
	return v
}

// A Mandate is the first entry of a term. It shows that the entries before it include all that has counted
// in earlier terms, and all that ever will.
//
// A voter cannot tell whether a longer log extends its own. So each voter and keeper signs where its own
// log ends, and whoever gets the leader's log checks that it covers those ends.
type Mandate struct {
	Leader  int
	Votes   []Vote
	Reports []KeeperReport
}

func isMandate(data []byte) bool { return len(data) > 1 && data[0] == mandateMark }

// Entry returns the data of the entry.
func (m Mandate) Entry() []byte {
	return appendReports(wire.AppendList(wire.AppendU8([]byte{mandateMark}, m.Leader), m.Votes, AppendVote), m.Reports)
}

func readMandate(in *wire.Reader) Mandate {
	return Mandate{Leader: in.U8(), Votes: wire.ReadList(in, federation.MaxReplicas, ReadVote), Reports: readReports(in)}
}

// Backs reports whether a keeper's report is for a claim to the term that is to follow a log.
func (r Report) Backs(log Log, term uint64) bool { return r.Term == term && log.Covers(r.Head) }

// IsMandate reports whether some true votes, and the keepers that back the claim, let a term follow a log.
func (j Judge) IsMandate(log Log, votes []Vote, backers smallset.Set) bool {
	var covered, forked smallset.Set
	for _, v := range votes {
		if log.Covers(v.End) {
			covered = covered.With(v.Replica, true)
		} else if v.End.Term == log.End.Term {
			forked = forked.With(v.Replica, true)
		}
	}
	rule, majority := j.Panel.RuleFor(log.Lists), majorityOf(j.replicas())
	switch {
	case covered.Len() == j.replicas():
		// Whatever has counted is in an honest replica's log.
		return true
	case !rule.IsWritten(backers, Deep):
		// An entry may have counted on the strict path, with only the liar among these voters.
		return false
	case covered.Len() >= majority:
		// An honest voter has all that has counted on the light path.
		return true
	case (covered | forked).Len() < majority:
		return false
	default:
		// Some voters have another chain of the log's last term, so somebody has lied. If that term's leader is
		// honest, keepers hold what has counted on the light path, and a reading meets them. If it is the
		// liar, every honest replica has that, and one of them is among the other covered voters.
		lastLeader, known := log.Leaders.Of(log.End.Term)
		return known && rule.IsRead(backers, Shallow) && covered.With(lastLeader, true).Len() >= majority
	}
}

func (j Judge) checkMandate(log Log, term uint64, m Mandate) error {
	for _, v := range m.Votes {
		if err := j.CheckVote(v, term, m.Leader); err != nil {
			return err
		}
	}
	backers, err := j.checkReports(m.Reports, func(report Report) bool { return report.Backs(log, term) })
	if err == nil && !j.IsMandate(log, m.Votes, backers) {
		return fmt.Errorf("the election of term %d: %w", term, ErrUnproven)
	}
	return err
}

package keeping

import (
	"fmt"
	"slices"

	"referendum/federation"
	"referendum/internal/base/smallset"
	"referendum/internal/node/chain"
	"referendum/sig"
	"referendum/wire"
)

const purposeVote sig.Purpose = "leader vote"

// mandateMark is the first byte of a mandate.
const mandateMark = 0xfe

// A Vote is a replica's signed word that it has voted for a candidate, and where its own log then ended.
type Vote struct {
	Replica int
	End     chain.Head
	// Rival, unless it is zero, is a head that a majority has signed, and that has the position of another entry in the voter's log.
	Rival chain.Head
	// IsEarly says that release 0.11.0 or an earlier one has signed it. Later ones sign one more byte, so nobody can pass their votes off as early.
	IsEarly   bool
	Signature sig.Signature
}

// laterBit is set beside the replica's number in a vote that is not early.
const laterBit = 0x80

func (v Vote) body(term uint64, candidate int) []byte {
	b := v.Rival.Append(v.End.Append(wire.AppendU8(wire.AppendU64(nil, term), candidate)))
	if v.IsEarly {
		return b
	}
	return append(b, laterBit)
}

// SignVote signs a vote.
func SignVote(voter *federation.Signer, term uint64, candidate int, end, rival chain.Head) Vote {
	v := Vote{Replica: voter.ID().Replica, End: end, Rival: rival}
	v.Signature = voter.Sign(purposeVote, v.body(term, candidate))
	return v
}

// CheckVote returns an error unless the vote was signed for that term and candidate.
func (c Checker) CheckVote(v Vote, term uint64, candidate int) error {
	return c.checkReplica(purposeVote, v.Replica, v.body(term, candidate), v.Signature)
}

// AppendVote appends the encoding.
func AppendVote(b []byte, v Vote) []byte {
	if !v.IsEarly {
		v.Replica |= laterBit
	}
	return append(v.Rival.Append(v.End.Append(wire.AppendU8(b, v.Replica))), v.Signature[:]...)
}

// ReadVote is the inverse of [AppendVote].
func ReadVote(in *wire.Reader) Vote {
	v := Vote{Replica: in.U8(), End: chain.ReadHead(in), Rival: chain.ReadHead(in)}
	v.Replica, v.IsEarly = v.Replica&^laterBit, v.Replica&laterBit == 0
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
	// Waiver lets the votes of all replicas do without the reports of some keepers.
	Waiver Waiver
	// AcceptsLoss says that the office has started by an order that may have dropped entries.
	AcceptsLoss bool
}

// lossMark is the last byte of a mandate that accepts a loss.
const lossMark = 1

func isMandate(data []byte) bool { return len(data) > 1 && data[0] == mandateMark }

// isEarly reports whether all its votes are. An honest replica is among the voters, so a liar cannot make a mandate early.
func (m Mandate) isEarly() bool {
	return !slices.ContainsFunc(m.Votes, func(v Vote) bool { return !v.IsEarly })
}

// Entry returns the data of the entry.
func (m Mandate) Entry() []byte {
	b := appendReports(wire.AppendList(wire.AppendU8([]byte{mandateMark}, m.Leader), m.Votes, AppendVote), m.Reports)
	if m.Waiver.Offices != 0 {
		b = m.Waiver.Append(b)
	}
	if m.AcceptsLoss {
		b = append(b, lossMark)
	}
	return b
}

func readMandate(in *wire.Reader) Mandate {
	m := Mandate{Leader: in.U8(), Votes: wire.ReadList(in, federation.MaxReplicas, ReadVote), Reports: readReports(in)}
	if in.Len() > 1 {
		m.Waiver = ReadWaiver(in)
	}
	if m.AcceptsLoss = in.Len() > 0; m.AcceptsLoss && in.U8() != lossMark {
		in.Fail("a mandate ends in an unknown mark")
	}
	return m
}

// AcceptsLoss reports whether an entry is a mandate with [Mandate.AcceptsLoss].
func AcceptsLoss(data []byte) bool {
	return isMandate(data) && readMandate(wire.NewReader(data[1:])).AcceptsLoss
}

// backs reports whether a keeper's report is for a claim to the term that is to follow a log.
func (r Report) backs(log Log, term uint64) bool { return r.Term == term && log.Covers(r.Head) }

// Suffices reports whether a mandate lets a term follow a log, if its signatures are true.
func (j Judge) Suffices(m Mandate, log Log, term uint64) bool {
	var backers smallset.Set
	var noted uint64 // the last entry of the log's last term that a keeper has, and so a majority has signed
	for _, report := range m.Reports {
		if !report.backs(log, term) {
			continue
		}
		if backers = backers.With(report.Keeper, true); report.Head.Term == log.End.Term {
			noted = max(noted, report.Head.Index)
		}
	}
	voters := sortVoters(m.Votes, log, noted)
	majority := majorityOf(j.replicas())
	isUnanimous := voters.covered.Len() == j.replicas()
	isDeep := func(list Absence, holders smallset.Set) bool { return j.Panel.isWrittenBy(list, holders, Deep) }
	isMissed := func(list Absence, holders smallset.Set) bool {
		return j.Panel.isWeighty(list, holders) && (!isUnanimous || !j.Panel.certifiesBy(list, ^holders, m.Waiver.Offices))
	}
	switch {
	case (!m.isEarly() || !j.mayLackReports(m.Waiver, term, m.Leader)) && leavesQuorum(m.Reports, log, term, isMissed):
		// An entry may have counted that the honest voters have lost with their disks.
		return false
	case isUnanimous:
		// Whatever has counted is in an honest replica's log.
		return true
	case leavesQuorum(m.Reports, log, term, isDeep):
		// An entry may have counted on the strict path, with only the liar among these voters.
		return false
	case (voters.covered | voters.outsigned).Len() >= majority:
		// An honest voter has all that has counted on the light path.
		return true
	case (voters.covered | voters.outsigned | voters.forked).Len() < majority:
		return false
	default:
		// Somebody has lied in the log's last term. If that term's leader is honest, keepers hold what has counted on the light
		// path, and a reading meets them. If it is the liar, any other replica is honest and has that.
		lastLeader, known := log.Leaders.Of(log.End.Term)
		return known && j.Panel.meetsEveryNote(log.Lists.LeftOut(), backers, Shallow) && voters.covered.With(lastLeader, false) != 0
	}
}

// sortedVoters says how the voters' logs stand to a candidate's.
type sortedVoters struct {
	covered smallset.Set
	// outsigned have another chain of its last term, where a majority has signed the candidate's. An honest replica signed that
	// as well as all that has counted on the light path, and only one chain. So the two chains part after those entries.
	outsigned smallset.Set
	// forked have a chain of its last term that it lacks, and no more is known.
	forked smallset.Set
}

func sortVoters(votes []Vote, log Log, noted uint64) (voters sortedVoters) {
	for _, v := range votes {
		voter := smallset.Set(0).With(v.Replica, true)
		switch {
		case log.Covers(v.End):
			voters.covered |= voter
		case v.End.Term != log.End.Term:
		case v.End.Index <= noted, v.Rival.Term == log.End.Term && log.has(v.Rival):
			voters.outsigned |= voter
		default:
			voters.forked |= voter
		}
	}
	return voters
}

// leavesQuorum reports whether the keepers that do not back a claim could have made an entry count that its log lacks.
// That asks less of the backers than being a deep quorum. If a liar has split the keepers between two chains, one side passes.
//
// A chain with the log's last list needs a quorum by that list, and any other chain one by the list before.
func leavesQuorum(reports []KeeperReport, log Log, term uint64, isQuorum func(Absence, smallset.Set) bool) bool {
	list := log.Lists.Last().Index
	mayHaveList, mayLackList := ^smallset.Set(0), ^smallset.Set(0)
	for _, r := range reports {
		if r.Term != term {
			continue
		}
		backs, isSampled := r.backs(log, term), r.Sample.Index == list
		if backs || r.Head.Index < list || isSampled && !log.has(r.Sample) {
			mayHaveList = mayHaveList.With(r.Keeper, false)
		}
		if backs || isSampled && log.has(r.Sample) {
			mayLackList = mayLackList.With(r.Keeper, false)
		}
	}
	leftOut := log.Lists.LeftOut()
	return isQuorum(leftOut.Last, mayHaveList) || isQuorum(leftOut.Before, mayLackList)
}

func (j Judge) checkMandate(log Log, term uint64, m Mandate) error {
	for _, v := range m.Votes {
		if err := j.CheckVote(v, term, m.Leader); err != nil {
			return err
		}
	}
	if m.Waiver.Offices != 0 && !j.IsWaiver(m.Waiver, ClaimOf(term), m.Leader) {
		return fmt.Errorf("the order of term %d: %w", term, ErrUnproven)
	}
	_, err := j.checkReports(m.Reports, func(report Report) bool { return report.Term == term })
	if err == nil && !j.Suffices(m, log, term) {
		return fmt.Errorf("the election of term %d: %w", term, ErrUnproven)
	}
	return err
}

package ballotbox

import (
	"crypto/sha256"
	"errors"
	"slices"

	"referendum/federation"
	"referendum/internal/node/municipal/queue"
	"referendum/internal/node/replica"
	"referendum/merkle"
	"referendum/record"
	"referendum/shuffle"
	"referendum/wire"
)

// A ruling is a claim whose proof has been checked. It is the effect of a
// claim's entry.
type ruling struct {
	outcome    record.Outcome
	transcript merkle.Hash
	voters     []int // places on the roll, of the members issued or the cheats named
}

func (u *ruling) effect() []byte {
	b := append(wire.AppendBytes(head(kindRun, 0), u.outcome.Encode()), u.transcript[:]...)
	return wire.AppendList(b, u.voters, wire.AppendU32)
}

func readRuling(r *wire.Reader) (u ruling, err error) {
	outcome := r.Bytes(maxField)
	r.Fill(u.transcript[:])
	u.voters = wire.ReadList(r, federation.MaxBatch, (*wire.Reader).U32)
	u.outcome, err = record.ParseOutcome(outcome)
	return u, errors.Join(r.Done(), err)
}

// Outcome returns what the log says of a run, if anything yet.
//
// A run applies only in an entry of its own term. So once a later term has
// begun, a run without tokens or a verdict will never get them, and is void.
func (b *Box) Outcome(run shuffle.RunID) (record.Outcome, bool) {
	end, over := b.runs[run], run.Term() < b.term
	if end != nil && (end.Kind != record.Blame || !over) {
		return end.Outcome, true
	}
	return record.Outcome{Run: run, Kind: record.Void}, over
}

// Entry returns the index of the entry that gave a run an outcome of this kind.
func (b *Box) Entry(run shuffle.RunID, kind record.Kind) (uint64, bool) {
	if end := b.runs[run]; end != nil && end.Kind == kind {
		return end.index, true
	}
	return 0, false
}

// TrustIssue spares the leader from checking a transcript that it has just
// checked and decoded. Only that leader writes entries of the run's term, so
// the claim that Judge meets is this one.
func (b *Box) TrustIssue(c Claim, result shuffle.Result) { b.trusted[c.Run] = issue(c, result) }

// TrustVerdict is TrustIssue for the evidence of a jammed run.
func (b *Box) TrustVerdict(c Claim, v shuffle.Verdict) { b.trusted[c.Run] = b.verdict(c, v) }

func issue(c Claim, result shuffle.Result) *ruling {
	return &ruling{
		outcome: record.Outcome{
			Run: result.Run, Kind: record.Issued, Hold: c.Hold,
			Members: result.Members, Lanes: result.Lanes, Polynomials: result.Polynomials,
		},
		transcript: record.HashTranscript(c.Proof),
		voters:     result.Voters,
	}
}

func (b *Box) verdict(c Claim, v shuffle.Verdict) *ruling {
	u := &ruling{outcome: record.Outcome{Run: v.Run, Kind: record.Verdict, Evidence: sha256.Sum256(c.Proof), Cheats: v.Cheats}}
	for _, cheat := range v.Cheats {
		if voter, onRoll := b.roll.Index(cheat.Credential); onRoll {
			u.voters = append(u.voters, voter)
		}
	}
	return u
}

// judgeRun gives a run its next outcome. A claim that does not hold, and so has
// no ruling, voids it.
func (b *Box) judgeRun(e replica.Entry, u *ruling) []byte {
	c, err := ParseClaim(e.Data)
	end := b.runs[c.Run]
	inTurn := end == nil && c.Kind != record.Verdict || end != nil && end.Kind == record.Blame && c.Kind == record.Verdict
	if err != nil || c.Run.Term() != e.Term || !inTurn {
		return nil
	}
	if u == nil || u.outcome.Run != c.Run || c.Kind == record.Issued && !b.mayIssue(u) {
		u = &ruling{outcome: record.Outcome{Run: c.Run, Kind: record.Void}}
	}
	return u.effect()
}

// mayIssue reports whether every lane is open and every member still entitled.
func (b *Box) mayIssue(u *ruling) bool {
	lanes, held := b.lanesOf(u.outcome.Lanes)
	return held && lanes&b.closed == 0 &&
		!slices.ContainsFunc(u.voters, func(voter int) bool { return b.spent[voter]&lanes != 0 })
}

func (b *Box) lanesOf(referenda []int) (lanes queue.Lanes, held bool) {
	for _, referendum := range referenda {
		lane, found := b.lane(referendum)
		if !found {
			return 0, false
		}
		lanes |= 1 << lane
	}
	return lanes, true
}

// applyRun records an outcome. For Issued it spends the entitlements and stores
// the polynomials in one step.
func (b *Box) applyRun(index uint64, r *wire.Reader) *record.Outcome {
	u, err := readRuling(r)
	if err != nil {
		panic("ballotbox: an effect that Judge cannot have made: " + err.Error())
	}
	end := &ending{u.outcome, index}
	b.runs[end.Run] = end
	delete(b.trusted, end.Run)
	switch end.Kind {
	case record.Issued:
		b.spend(&u)
	case record.Verdict:
		b.blames = append(b.blames, u.outcome)
		for _, voter := range u.voters {
			b.cheats[voter] = true
		}
	case record.Void, record.Blame:
	}
	return &end.Outcome
}

func (b *Box) spend(u *ruling) {
	b.issued++
	lanes, _ := b.lanesOf(u.outcome.Lanes)
	for _, voter := range u.voters {
		if b.spent[voter] == 0 {
			b.served++
		}
		b.spent[voter] |= lanes
	}
	for i, box := range queue.Pick(lanes, b.lanes) {
		box.Issue(record.Batch{Run: u.outcome.Run, Transcript: u.transcript, Polynomial: u.outcome.Polynomials[i]})
	}
}

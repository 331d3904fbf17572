package ballotbox

import (
	"slices"

	"referendum/federation"
	"referendum/internal/node/replica"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

// A finding is what cryptography says of one entry. That does not depend on the
// state, so it can be worked out before the entry's turn.
type finding struct {
	claim  *Claim  // unless it has nothing to prove, or the leader trusts it
	ruling *ruling // of a claim whose proof holds

	ballots []*record.Ballot // of a bundle, less the forged and the surely spent
}

// waryFor is how many examinations after a false signature check each entry by
// itself. One forgery sends its whole batch through the slow check, so a forger
// would otherwise slow down other people's entries too.
const waryFor = 256

// Examine returns work that checks the proofs and signatures of the entries that
// are next to be judged, or nil if they have none. The work may run outside any
// turn, and must have ended before Judge or Examine is called.
//
// It only saves time: signatures cost less the more are checked together, and
// Judge finds the same without it.
func (b *Box) Examine(entries []replica.Entry) (work func()) {
	var open []*finding
	for _, e := range entries {
		f := b.question(e.Data)
		if b.findings[e.Index] = f; f.claim != nil || len(f.ballots) > 0 {
			open = append(open, f)
		}
	}
	if open == nil {
		return nil
	}
	return func() {
		together := len(open)
		if b.wary > 0 {
			b.wary, together = b.wary-1, 1
		}
		for findings := range slices.Chunk(open, together) {
			b.settle(findings)
		}
	}
}

// finding returns an entry's finding, once.
func (b *Box) finding(e replica.Entry) *finding {
	if b.findings[e.Index] == nil {
		if work := b.Examine([]replica.Entry{e}); work != nil {
			work()
		}
	}
	defer delete(b.findings, e.Index)
	return b.findings[e.Index]
}

// question returns a finding that holds all that an entry has to prove. It leaves
// out only ballots that no later state can take.
func (b *Box) question(entry []byte) *finding {
	if casts := CastsOf(entry); len(casts) > 0 {
		f := &finding{ballots: make([]*record.Ballot, 0, len(casts))}
		for i := range casts {
			ballot := &casts[i].Ballot
			if lane, held := b.lane(ballot.Referendum); held && !b.closed.Has(lane) && !b.lanes[lane].Used(ballot) {
				f.ballots = append(f.ballots, ballot)
			}
		}
		return f
	}
	switch c, err := ParseClaim(entry); {
	case err != nil:
		return &finding{}
	case c.Kind == record.Void || c.Kind == record.Blame:
		return &finding{ruling: &ruling{outcome: record.Outcome{Run: c.Run, Kind: c.Kind}}}
	case b.trusted[c.Run] != nil && b.trusted[c.Run].outcome.Kind == c.Kind:
		return &finding{ruling: b.trusted[c.Run]}
	default:
		return &finding{claim: &c}
	}
}

// settle checks some findings, with all their signatures in one batch.
func (b *Box) settle(findings []*finding) {
	var batch sig.Batch
	var signers []signer // of each signature in the batch
	for _, f := range findings {
		if f.claim != nil {
			f.ruling = b.checkClaim(*f.claim, &batch)
			signers = append(signers, slices.Repeat([]signer{{finding: f}}, batch.Len()-len(signers))...)
		}
		for i, ballot := range f.ballots {
			if ballot.CheckSignature(b.manifest, &batch) != nil {
				f.ballots[i] = nil
			} else if batch.Len() > len(signers) {
				signers = append(signers, signer{f, i})
			}
		}
	}
	for _, forged := range batch.Verify() {
		s := signers[forged]
		if s.ruling, b.wary = nil, waryFor; s.claim == nil {
			s.ballots[s.ballot] = nil
		}
	}
	for _, f := range findings {
		f.ballots = slices.DeleteFunc(f.ballots, func(ballot *record.Ballot) bool { return ballot == nil })
	}
}

// A signer is a member of a finding's claim, or else one of its ballots.
type signer struct {
	*finding
	ballot int
}

// checkClaim returns nil if a claim's proof is false. A ruling stands only if the
// signatures that it has left in the batch are true.
func (b *Box) checkClaim(c Claim, batch *sig.Batch) *ruling {
	if c.Kind == record.Verdict {
		if v, err := shuffle.Blame(b.manifest, c.Proof); err == nil && v.Office == b.office {
			return b.verdict(c, v)
		}
	} else if t, err := shuffle.ParseTranscript(c.Proof); err == nil && c.Kind == record.Issued {
		if result, err := t.CheckWith(batch, b.manifest, b.office, b.roll); err == nil && b.hasSpare(c, result.Members) {
			return issue(c, result)
		}
	}
	return nil
}

// hasSpare keeps a leader from spending entitlements on a run whose ballots no relay
// holds. The logs of a vote of the first version may have runs without a spare.
func (b *Box) hasSpare(c Claim, members shuffle.Places) bool {
	if b.manifest.Version == federation.FirstVersion {
		return true
	}
	_, err := protocol.CheckSpare(b.manifest, b.office, c.Run, members, c.Spare)
	return err == nil
}

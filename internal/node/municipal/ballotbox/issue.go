package ballotbox

import (
	"slices"

	"referendum/federation"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// opened is what a held run's spare holds, given its key.
type opened struct {
	lie   bool          // not the members' envelopes
	casts []record.Cast // the valid ones, at most one for each token
}

// IssueEntry returns the entry that issues a held run, given the key that fits its
// spare. It is costly, and may run outside any turn.
func (b *Box) IssueEntry(h *Hold, key sig.Cipher) []byte {
	var ciphers []sig.Cipher
	lanes, _ := h.Spare.Open(key) // if the spare is false, the key alone shows that
	for _, envelope := range slices.Concat(lanes...) {
		ciphers = append(ciphers, b.gateway.CipherOf(envelope[:]))
	}
	return issueEntry(h.Spare.Run, key, ciphers)
}

// checkIssue derives a run's ballots from its spare. It returns nil if the key is
// not the spare's. A leader cannot leave a ballot out: where the cipher that it
// gives does not open an envelope, this replica works out the right one.
func (b *Box) checkIssue(h *Hold, r *wire.Reader) *opened {
	key, ciphers := readCipher(r), wire.ReadList(r, federation.MaxLanes*federation.MaxBatch, readCipher)
	if r.Done() != nil || !h.Spare.Fits(key) {
		return nil
	}
	lanes, err := h.Spare.Open(key)
	if err != nil {
		return &opened{lie: true}
	}
	var casts []record.Cast
	for i, referendum := range b.own().ReferendaOf(h.Spare.Lanes) {
		for j := range lanes[i] {
			var given sig.Cipher
			if len(ciphers) > 0 {
				given, ciphers = ciphers[0], ciphers[1:]
			}
			envelope := &lanes[i][j]
			cast, ok := record.OpenEnvelope(h.Spare.Run, referendum, envelope, given)
			if !ok {
				cast, ok = record.OpenEnvelope(h.Spare.Run, referendum, envelope, b.gateway.CipherOf(envelope[:]))
			}
			if ok && h.polynomials[i].IsRoot(cast.Tag()) {
				casts = append(casts, cast)
			}
		}
	}
	seen := make(map[shuffle.Tag]bool, len(casts))
	return &opened{casts: slices.DeleteFunc(b.wellSigned(casts), func(c record.Cast) bool {
		tag := c.Tag()
		repeated := seen[tag]
		seen[tag] = true
		return repeated
	})}
}

// wellSigned returns the casts whose token signed one of their referendum's choices.
func (b *Box) wellSigned(casts []record.Cast) (kept []record.Cast) {
	var batch sig.Batch
	var signers []int // of each signature in the batch, its position among the kept
	for i := range casts {
		if c := &casts[i]; c.CheckChoice(b.manifest, b.office) == nil && c.CheckSignature(b.manifest, &batch) == nil {
			if batch.Len() > len(signers) {
				signers = append(signers, len(kept))
			}
			kept = append(kept, *c)
		}
	}
	for _, forged := range slices.Backward(batch.Verify()) {
		kept = slices.Delete(kept, signers[forged], signers[forged]+1)
	}
	return kept
}

func (b *Box) judgeIssue(run shuffle.RunID, f *finding) []byte {
	h := b.Hold(run)
	switch {
	case h == nil || f.opened == nil:
		return nil
	case f.opened.lie:
		return head(kindUnopened, run, 0)
	}
	casts := slices.DeleteFunc(f.opened.casts, func(c record.Cast) bool { return h.Lanes&b.own().LanesOf(c.Referendum) == 0 })
	bundle := record.NewBundle(run, h.Lanes, casts)
	effect := bundle.Append(head(kindIssue, run, len(casts)*record.CastSize+512))
	for i := range casts {
		effect = casts[i].Ballot.Append(effect)
	}
	return effect
}

// applyIssue spends a run's entitlements, issues its tokens and saves its ballots, in one step.
func (b *Box) applyIssue(id shuffle.RunID, r *wire.Reader) {
	h, run := b.Hold(id), b.runs[id]
	for i, lane := range slices.Collect(h.Spare.Lanes.All()) {
		if h.Lanes.Has(lane) {
			b.lanes[lane].Issue(record.Batch{Run: id, Transcript: h.transcript, Polynomial: h.polynomials[i]})
		}
	}
	b.settle(h, h.Lanes, true)
	b.issued++
	run.Stage, run.Bundle = Issued, record.ReadBundle(r)
	b.addBallots(r)
}

func (b *Box) addBallots(r *wire.Reader) {
	for r.Len() >= record.BallotSize {
		ballot := record.ReadBallot(r)
		lane, _ := b.lane(ballot.Referendum)
		b.lanes[lane].Add(&ballot)
	}
}

package ballotbox

import (
	"slices"

	"referendum/record"
	"referendum/sig"
	"referendum/wire"
)

// This file reads the plain ballots of votes under a manifest of version 3 or earlier.

// wellSigned returns the ballots whose token signed one of their referendum's choices.
func (b *Box) wellSigned(ballots []record.Ballot) (kept []record.Ballot) {
	var batch sig.Batch
	var signers []int // of each signature in the batch, its position among the kept
	for i := range ballots {
		if c := &ballots[i]; c.CheckForm(b.manifest, b.office) == nil && c.CheckSignature(b.manifest, &batch) == nil {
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

// addPlain saves the ballots that fill the rest of an effect.
func (b *Box) addPlain(r *wire.Reader) {
	for r.Len() > 0 {
		ballot := record.ReadBallot(r)
		lane, _ := b.lane(ballot.Referendum)
		b.lanes[lane].AddPlain(&ballot)
	}
}

package ballotbox

import (
	"slices"
	"testing"

	"referendum/internal/base/must"
	"referendum/lodging"
	"referendum/record"
)

func transcriptOf(c Cut) *lodging.Transcript {
	f, keys := poolTown(), poolKeys()
	lane, holders := keys.Lane(c.Lane), must.Get(keys.HoldersLodgingSecret(keys.Dealer(), f.Secrets[keys.Dealer()][0]))
	batch, deposits := c.Batch(), must.Get(c.Deposits())
	return must.Get(lane.MixEnvelopes(keys.OfficeLodgingSecret(f.Secrets[0][0]), batch, must.Get(lane.MixDeposits(holders, batch, deposits)), nil))
}

func TestOnlyATrueTranscriptOfTheNextCutIsSaved(t *testing.T) {
	l := &log{Box: newPoolBox()}
	l.lodge(0, 0, poolBatch+poolFloor)
	l.closeLane(0)
	cuts := l.Cuts(0, 2)
	first, last := transcriptOf(*cuts[0]), transcriptOf(*cuts[1])
	swapped := transcriptOf(*cuts[0])
	swapped.Envelopes.Faces[0] = swapped.Envelopes.Faces[1]
	otherMembers := transcriptOf(Cut{box: l.Box, lodgers: slices.Concat(cuts[0].lodgers[1:], cuts[1].lodgers[:1])})
	for name, entry := range map[string][]byte{
		"out of turn":           MixedEntry(0, last),
		"with a ballot swapped": MixedEntry(0, swapped),
		"of other members":      MixedEntry(0, otherMembers),
		"of another lane":       MixedEntry(1, first),
		"of no lane":            MixedEntry(7, first),
		"cut short":             MixedEntry(0, first)[:1000],
	} {
		if l.add(entry).Mixed != 0 {
			t.Fatalf("a transcript %s is saved", name)
		}
	}
	lane := poolKeys().Lane(0)
	if !l.Says(record.PurposeCut, record.CutBody(lane, last.Batch)) || l.Says(record.PurposeCut, record.CutBody(lane, otherMembers.Batch)) {
		t.Error("the box should vouch for its own cuts, and for no others")
	}
	if event := l.add(MixedEntry(0, first)); event.Mixed == 0 || event.Complete != nil || l.add(MixedEntry(0, first)).Mixed != 0 {
		t.Fatal("the first transcript should be saved once, and leave the box incomplete")
	}
	if box := l.add(MixedEntry(0, last)).Complete; box == nil || box.Seal().Saved() != poolBatch+poolFloor {
		t.Error("the last transcript does not complete the box")
	}
}

package ballotbox

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/record"
	"referendum/shuffle/shuffletest"
)

// Replicas examine different groups of entries together, and must still agree.
func TestEffectsDoNotDependOnWhatIsExaminedTogether(t *testing.T) {
	examineInGroups(t, fed)
	examineInGroups(t, firstFed)
}

func examineInGroups(t *testing.T, fed *federationtest.Federation) {
	alone := scriptOf(t, fed)
	b, claim := alone.shuffled(1, shuffletest.First(32))
	unsigned, unsignedClaim := alone.shuffled(2, shuffletest.First(64)[32:])
	credential := unsigned.Roster.Joins[31].Credential
	unsignedClaim.Proof[bytes.Index(unsignedClaim.Proof, credential[:])+len(credential)+32] ^= 1 // in its signature
	forged := func(place int) record.Cast {
		c := cast(b, place, 0)
		c.Choice = 1
		return c
	}
	alone.cast(cast(b, 9, 0)) // before its run
	alone.commit(claim.Entry())
	alone.cast(forged(1), cast(b, 2, 0), forged(3))
	alone.commit(unsignedClaim.Entry())
	alone.cast(cast(b, 1, 0), cast(b, 2, 1), cast(unsigned, 1, 0), cast(b, 4, 2))
	alone.cast(forged(5))
	box := alone.commit(CloseEntry(0)).Closed
	alone.cast(cast(b, 6, 0), cast(b, 4, 2))
	alone.expect(claim.Run, record.Issued)
	alone.expect(unsignedClaim.Run, record.Void)
	if counts := box.Seal().Seal().Counts; !slices.Equal(counts, []uint64{2, 0, 1}) {
		t.Fatalf("counts %v", counts)
	}

	for size := 1; size <= len(alone.entries); size++ {
		together := scriptOf(t, fed)
		for group := range slices.Chunk(alone.entries, size) {
			if work := together.Examine(group); work != nil {
				work()
			}
			for _, e := range group {
				together.commit(e.Data)
			}
		}
		if !slices.EqualFunc(together.effects, alone.effects, bytes.Equal) || len(together.findings) != 0 {
			t.Errorf("in groups of %d: other effects, or %d findings left over", size, len(together.findings))
		}
	}
}

// One kind of token is checked at once, and the other later with the batch.
func TestABundleOfBothKindsOfTokenLosesOnlyItsForgeries(t *testing.T) {
	spec := federationtest.Flat(80, 40)
	spec.Referenda = []federation.DraftReferendum{{ID: "few"}, {ID: "many", Options: strings.Split("abcdefghi", "")}}
	s := scriptOf(t, federationtest.New(spec))
	b, claim := s.shuffled(1, shuffletest.First(32))
	s.commit(claim.Entry())
	var casts, want []record.Cast
	for i := range 30 {
		c := record.Cast{Ballot: record.NewBallot(s.manifest, claim.Run, i%2, &b.Seats[1+i].Tokens[i%2], 0)}
		if i%3 == 2 {
			c.Choice = 1
		} else {
			want = append(want, c)
		}
		casts = append(casts, c)
	}
	if saved := s.cast(casts...); !slices.Equal(saved, want) {
		t.Errorf("saved %d casts, want the %d that were not altered", len(saved), len(want))
	}
}

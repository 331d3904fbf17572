package federation_test

import (
	"bytes"
	"slices"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/sig"
)

func newSharedBox() *federationtest.Federation {
	spec := federationtest.Flat(40)
	spec.Offices[0].Reserve, spec.Offices[0].Places = 3, []federation.Place{{ID: "H", Name: "Hamlet", Voters: 6}, {ID: "I", Name: "Isle", Voters: 9}}
	return federationtest.New(spec)
}

func isEven(index int) bool { return index%2 == 0 }

// splitOfEvenKeys goes by the roll as a replica reads it from its disk.
func splitOfEvenKeys(vote *federationtest.Federation) *federation.Split {
	o := &vote.Manifest.Offices[0]
	roll := must.Get(must.Get(federation.ParseRoll(vote.Rolls[0].Encode())).ParseTowns(o, vote.Rolls[0].EncodeTowns()))
	split := federation.NewSplit(o)
	for i := 0; i < roll.Len(); i += 2 {
		split.Add(roll, i)
	}
	return split
}

func TestASplitPassesOnlyForItsOwnKeysAndTowns(t *testing.T) {
	t.Parallel()
	vote := newSharedBox()
	commitments, split := vote.Rolls[0].TownCommitments(), splitOfEvenKeys(vote)
	must.Do(vote.Manifest.CheckTownCommitments(0, commitments))
	must.Do(split.Check(commitments, isEven))
	if split.Check(commitments, func(i int) bool { return isEven(i) != (i < 2) }) == nil {
		t.Error("the split passes for other keys")
	}
	split.ByTown[0], split.ByTown[2] = split.ByTown[0]-1, split.ByTown[2]+1
	if split.Check(commitments, isEven) == nil {
		t.Error("the split passes with a voter in another town")
	}
}

// If a commitment followed from its own key and town alone, anybody could try each town.
func TestNoCommitmentCanBeGuessedWithoutEveryKeysTown(t *testing.T) {
	t.Parallel()
	roll := newSharedBox().Rolls[0]
	withHamletOf := func(index int) [][]byte {
		return slices.Collect(slices.Chunk(roll.WithTowns([]*federation.Roll{roll, must.Get(federation.NewRoll([]sig.PublicKey{roll.Key(index)}))}).TownCommitments(), 32))
	}
	all := slices.Concat(withHamletOf(0), withHamletOf(1))
	slices.SortFunc(all, bytes.Compare)
	if different := len(slices.CompactFunc(all, bytes.Equal)); different != 2*roll.Len() {
		t.Errorf("two rolls that differ in two keys' towns have only %d different commitments", different)
	}
}

func FuzzSplit(f *testing.F) {
	vote := newSharedBox()
	commitments, honest := vote.Rolls[0].TownCommitments(), splitOfEvenKeys(vote).Encode()
	f.Add(honest)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		split, err := federation.ParseSplit(&vote.Manifest.Offices[0], encoded)
		if passes := err == nil && split.Check(commitments, isEven) == nil; passes != bytes.Equal(encoded, honest) {
			t.Errorf("the split passes: %v", passes)
		}
	})
}

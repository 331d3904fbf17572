package federation_test

import (
	"slices"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/known"
	"referendum/sig"
)

func FuzzTowns(f *testing.F) {
	spec := federationtest.Flat(40, 40)
	spec.Offices[0].Places = []federation.Place{{ID: "H", Name: "Hamlet", Voters: 7}}
	vote := federationtest.New(spec)
	file, published := vote.Rolls[0].EncodeTowns(), must.Get(federation.ParseRoll(vote.Rolls[0].Encode()))
	if published.KnowsTowns() {
		f.Fatal("the published roll shows who lives in the hamlet")
	}
	f.Add(file)
	f.Add(file[1:])
	f.Add(slices.Concat(file[:20], []byte{file[20] ^ 1}, file[21:]))
	f.Fuzz(func(t *testing.T, given []byte) {
		roll, err := published.ParseTowns(&vote.Manifest.Offices[0], given)
		if (err == nil) != slices.Equal(given, file) || err == nil && (roll.Town(6) != 1 || roll.Town(7) != 0) {
			t.Errorf("%x gives %v", given, err)
		}
	})
}

// Whoever has the manifest and the published roll tries each set of three keys as the hamlet's.
func TestNobodyFindsTheKeysOfATinyHamlet(t *testing.T) {
	known.Bug(t, "tiny-hamlet-is-guessed", "the manifest confirms a guess")
	spec := federationtest.Flat(30, 40)
	spec.Offices[0].Places = []federation.Place{{ID: "H", Name: "Hamlet", Voters: 3}}
	vote := federationtest.New(spec)
	o, published := &vote.Manifest.Offices[0], must.Get(federation.ParseRoll(vote.Rolls[0].Encode()))
	for a := range published.Len() {
		for b := range a {
			for c := range b {
				guess := must.Get(federation.NewRoll([]sig.PublicKey{published.Key(a), published.Key(b), published.Key(c)}))
				if guess.Root() == o.JoinedRoots[1] || published.WithTowns([]*federation.Roll{published, guess}).TownsHash() == o.TownsHash {
					t.Fatalf("the manifest confirms a guess: the keys %d, %d and %d", c, b, a)
				}
			}
		}
	}
}

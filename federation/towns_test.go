package federation_test

import (
	"slices"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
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

package federation_test

import (
	"reflect"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
)

func TestAManifestKeepsOnlyASoundLineage(t *testing.T) {
	type votes = []federation.EarlierVote
	vote := func(hash byte, questions ...federation.EarlierQuestion) federation.EarlierVote {
		return federation.EarlierVote{Hash: [32]byte{hash}, Questions: questions}
	}
	repeated := federation.EarlierQuestion{ID: "rail", Fate: federation.Repeated, As: "federal"}
	finished := federation.EarlierQuestion{ID: "park", Fate: federation.Finished}
	for name, c := range map[string]struct {
		replaces byte
		earlier  votes
		sound    bool
	}{
		"the next vote":              {0, votes{vote(1, finished)}, true},
		"a second correction":        {2, votes{vote(2, repeated), vote(1, repeated, finished)}, true},
		"the next vote repeats":      {0, votes{vote(1, repeated)}, false},
		"it follows two":             {0, votes{vote(1, finished), vote(2, finished)}, false},
		"it replaces another":        {2, votes{vote(1, repeated)}, false},
		"a vote stands twice":        {1, votes{vote(1, repeated), vote(1, repeated)}, false},
		"a question has two fates":   {1, votes{vote(1, finished, finished)}, false},
		"a question has no fate":     {1, votes{vote(1, federation.EarlierQuestion{ID: "rail"})}, false},
		"it is repeated as a no-one": {1, votes{vote(1, federation.EarlierQuestion{ID: "rail", Fate: federation.Repeated, As: "rail"})}, false},
	} {
		f := federationtest.New(federationtest.Flat(1))
		f.Manifest.Replaces, f.Manifest.Earlier = [32]byte{c.replaces}, c.earlier
		m, err := federation.ParseManifest(federationtest.SignAnew(f.Organiser, f.Manifest.Encode()))
		if (err == nil) != c.sound {
			t.Errorf("%s: %v", name, err)
		}
		if err != nil {
			continue
		}
		part := must.Get(federation.ParsePart(must.Get(m.Parts()).Encode(0), m.Hash))
		if !reflect.DeepEqual(m.Earlier, c.earlier) || !reflect.DeepEqual(part.Manifest.Earlier, c.earlier) {
			t.Errorf("%s comes back as %+v", name, m.Earlier)
		}
	}
}

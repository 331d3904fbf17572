package setup

import (
	"path/filepath"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/merkle"
)

func TestAnOfficeThatMissedACorrectionKeepsItsCancellationsAfterTheFirstClose(t *testing.T) {
	spec := federationtest.Flat(1)
	first := federationtest.New(spec).Manifest
	spec.Referenda, spec.Replaces = []federation.DraftReferendum{{ID: "train", Question: "In other words?"}}, [32]byte{1}
	l := newLedger()
	must.Do(l.serve(first, nil))
	if due := l.lastCorrected(federationtest.New(spec).Manifest); due != hexOf(first.Hash) {
		t.Errorf("its roll must follow %q", due)
	}
}

func TestACorrectionFollowsEveryRollOfTheManifestThatItReplaces(t *testing.T) {
	spec := federationtest.Flat(5, 5)
	spec.Offices[1].Places = []federation.Place{{ID: "V", Name: "Village", Voters: 2}}
	f := federationtest.New(spec)
	file := put(t, filepath.Join(t.TempDir(), "manifest"), f.Frozen)
	town, host, village := f.Rolls[0].Root(), f.Manifest.Offices[1].JoinedRoots[0], f.Manifest.Offices[1].JoinedRoots[1]
	type follows = map[string][]merkle.Hash
	for name, c := range map[string]struct {
		follows follows
		without []string
		taken   bool
	}{
		"all follow":             {follows{"M0": {town}, "M1": {host}, "V": {village}, "NEW": nil}, nil, true},
		"merged and renamed":     {follows{"N0": {town}, "M1": {host, village}}, nil, true},
		"a village is excused":   {follows{"M0": {town}, "M1": {host}}, []string{"V"}, true},
		"nobody ran":             {follows{"M0": nil, "M1": nil, "V": nil}, []string{"TOP"}, true},
		"a village starts anew":  {follows{"M0": {town}, "M1": {host}, "V": nil}, []string{"M0"}, false},
		"renamed and anew":       {follows{"N0": nil, "M1": {host}, "V": {village}}, nil, false},
		"each follows the other": {follows{"M0": {town}, "M1": {village}, "V": {host}}, nil, false},
		"another vote's roll":    {follows{"M0": {{1}}}, []string{"TOP"}, false},
		"a stranger is excused":  {nil, []string{"TOP", "X"}, false},
	} {
		err := Correction{must.Get(ReadReplaced(file)), c.without}.check(c.follows)
		if taken := err == nil; taken != c.taken {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestASharedBoxRefusesAManifestThatHidesOneOfItsRolls(t *testing.T) {
	c := newCeremony(t)
	m := must.Get(c.freeze(t, sharingPlan))
	m.Offices[must.Get(FindOffice(m, "M1"))].JoinedRoots[1][0]++
	_, err := CheckEntry(m, must.Get(ReadEntry(c.files["M1"].Entry)), c.rolls...)
	wantError(t, err, "does not list each roll")
}

func TestEachRollOfASharedBoxMustKeepItsCancellations(t *testing.T) {
	spec, keys := federationtest.Flat(5, 5), t.TempDir()
	first := federationtest.New(spec)
	must.Do(NoteServing(first.Manifest, nil, keys, t.TempDir()))
	spec.Seed, spec.Replaces = 2, first.Manifest.Hash
	second := federationtest.New(spec)
	for _, forgetful := range []string{"", "TOWN", "VILLAGE"} {
		var rolls []*federation.Roll
		for i, place := range []string{"TOWN", "VILLAGE"} {
			label := federation.Label{Office: place}
			if place != forgetful {
				label.Follows = []merkle.Hash{first.Rolls[i].Root()}
			}
			key := second.Rolls[i].Key(0)
			rolls = append(rolls, must.Get(federation.ParseRoll(append(federation.RollStart(label, federation.Headcount{Voters: 1}), key[:]...))))
		}
		if err := CheckOrdersKept(second.Manifest, rolls, keys); forgetful == "" {
			must.Do(err)
		} else {
			wantError(t, err, "the roll of "+forgetful)
		}
	}
}

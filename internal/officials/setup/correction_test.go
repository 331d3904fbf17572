package setup

import (
	"path/filepath"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/merkle"
)

func TestAQuestionThatHasNotClosedIsPutAgainOnlyByItsCorrection(t *testing.T) {
	manifest := func(id, question string, replaces [32]byte) *federation.Manifest {
		spec := federationtest.Flat(1)
		spec.Referenda, spec.Replaces = []federation.DraftReferendum{{ID: id, Question: question}}, replaces
		return federationtest.New(spec).Manifest
	}
	var none [32]byte
	first := manifest("rail", "A railway?", none)
	second := manifest("rail", "The railway?", first.Hash)
	after := func(served ...*federation.Manifest) *ledger {
		l := newLedger()
		for _, m := range served {
			must.Do(l.serveQuestions(m, federationtest.Opens))
			l = must.Get(parseServed(l.encode()))
		}
		return l
	}
	for _, again := range []*federation.Manifest{manifest("RAIL", "The railway?", none), manifest("train", "A railway?", none)} {
		wantError(t, after(first).serveQuestions(again, federationtest.Opens), "has not closed")
		must.Do(after(first).serveQuestions(again, federationtest.Closes))
	}
	wantError(t, after(first, second).serveQuestions(manifest("rail", "Rails?", first.Hash), federationtest.Opens), "has not closed")
	after(first, manifest("park", "A park?", none), second, second, manifest("rail", "Rails?", second.Hash))
}

func TestAnOfficeThatMissedACorrectionKeepsItsCancellationsAfterTheFirstClose(t *testing.T) {
	spec := federationtest.Flat(1)
	first := federationtest.New(spec).Manifest
	spec.Referenda, spec.Replaces = []federation.DraftReferendum{{ID: "train", Question: "In other words?"}}, [32]byte{1}
	l := newLedger()
	must.Do(l.serve(first, nil))
	if due := l.behindMissed(federationtest.New(spec).Manifest, federationtest.Closes); len(due) != 1 {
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
		replaced, err := Correction{must.Get(ReadReplaced(file)), c.without}.check(c.follows)
		if taken := err == nil && replaced == f.Manifest.Hash; taken != c.taken {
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

func TestAQuestionHasNotClosedWhileItsPaperPollsAreOpen(t *testing.T) {
	l, spec := newLedger(), federationtest.Flat(1)
	spec.Referenda = []federation.DraftReferendum{{ID: "rail", PaperCloses: federationtest.Closes.AddDate(0, 0, 1)}}
	must.Do(l.serveQuestions(federationtest.New(spec).Manifest, federationtest.Opens))
	spec.Referenda[0].Question = "The railway?"
	wantError(t, l.serveQuestions(federationtest.New(spec).Manifest, federationtest.Closes), "has not closed")
}

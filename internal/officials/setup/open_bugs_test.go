package setup

import (
	"strings"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/known"
)

func TestNoMatterIsPutToOverlappingClassesInOtherWords(t *testing.T) {
	known.Bug(t, "one-matter-asked-twice", "the two totals can be subtracted")
	if _, err := classedCeremony(t).freeze(t, strings.ReplaceAll(classedPlan, "Shall a well be dug?", "Shall we build the railway?")); err == nil {
		t.Error("the two totals can be subtracted")
	}
}

func TestNoLaterVoteNamesAReplacedOfficialInAnotherFolder(t *testing.T) {
	known.Bug(t, "replaced-key-comes-back", "the next vote names the replaced key")
	f := federationtest.New(federationtest.Flat(30, 30))
	top, next := f.Manifest.Top, f.Manifest.Unamended()
	next.Hash[0]++
	board := federationtest.Succeed(f.Manifest.FirstBoard(top), 0, federationtest.Successor(0), f.Officials[top][1:]...)
	must.Do(NoteReplaced(f.Manifest, t.TempDir(), federation.LoggedBoard{Board: board}))
	if CheckNoneReplaced(next, t.TempDir()) == nil {
		t.Error("the next vote names the replaced key")
	}
}

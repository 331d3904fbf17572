package audit_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"referendum/audit"
	"referendum/internal/base/must"
	"referendum/record"
	"referendum/record/recordtest"
)

func TestAResidentSeesWhatWasDoneInHerName(t *testing.T) {
	n := finishedVote(t, townRuns()...)
	dir := download(t, n.Client())
	archive := must.Get(audit.OpenArchive(dir))
	usesOf := func(office, resident int) []audit.Use {
		uses, _, err := audit.UsesOf(t.Context(), archive, office, n.Rolls[office].Key(resident))
		must.Do(err)
		return uses
	}
	// Resident 0 took a token and cast no ballot, resident 3 dropped out of her run, and resident 300 never came.
	for resident, voted := range map[int]bool{0: true, 5: true, 3: false, 300: false} {
		uses := usesOf(town, resident)
		if len(uses) != 2 {
			t.Fatalf("resident %d: got %+v, want both questions", resident, uses)
		}
		for _, u := range uses {
			if u.Voted != voted || u.Unused() == voted {
				t.Errorf("resident %d: got %+v, want voted to be %v", resident, u, voted)
			}
		}
	}
	if u := usesOf(island, 0)[0]; !u.Failed || u.Unused() {
		t.Errorf("at an office that was recorded as failed: %+v", u)
	}
	if _, _, err := audit.UsesOf(t.Context(), archive, village, n.Rolls[town].Key(5)); !errors.Is(err, audit.ErrNotOnRoll) {
		t.Errorf("a code that is not on the roll: %v", err)
	}

	// An archive that lacks a batch's members must not tell one of them that nobody voted in her name.
	for _, transcripts := range must.Get(filepath.Glob(filepath.Join(dir, "offices", "TOWN", "transcript*"))) {
		must.Do(os.RemoveAll(transcripts))
	}
	if u := usesOf(town, 5)[0]; u.Unused() || u.Complete {
		t.Errorf("without the transcripts: %+v", u)
	}
}

// Resident 34's card is scanned after the online close, and resident 35 stays at home.
func TestACardThatIsScannedAfterTheCloseCannotBeHidden(t *testing.T) {
	t.Parallel()
	f := deskFederation()
	a := recordtest.NewDesk(f, 0, 0)
	honest := []*record.Order{a.Delegation(), a.Registration(34)}
	for name, c := range map[string]struct {
		shown           *[]*record.Order
		returned, whole bool
	}{
		"the whole record":                  {&honest, true, true},
		"no record":                         {nil, true, false},
		"a record from before the scan":     {new(honest[:1]), true, false},
		"an archive from before the scan":   {new(honest[:1]), false, false},
		"an archive from before the return": {&honest, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, dir := deskDay{late: [2][]*record.Order{honest}}.publish(t), t.TempDir()
			if c.returned {
				n.File(recordtest.Returned(f, recordtest.Uncounted(f, "A", 1, "")))
			}
			for replica := range 3 {
				showLate(n, replica, c.shown)
			}
			must.Get(audit.Download(t.Context(), n.Client(), dir, audit.Options{}))
			for resident, want := range map[int]bool{34: false, 35: c.whole} {
				uses, _, err := audit.UsesOf(t.Context(), must.Get(audit.OpenArchive(dir)), 0, f.Rolls[0].Key(resident))
				if must.Do(err); uses[0].Unused() != want {
					t.Errorf("resident %d: got %+v, want unused to be %v", resident, uses[0], want)
				}
			}
		})
	}
}

// A replacement has no vote in a question in which the lost letter has voted. To the log it is then like any spare letter.
func TestACodeWithoutAVoteProvesNothingAboutItsResident(t *testing.T) {
	t.Parallel()
	f := deskFederation()
	n := deskDay{sealed: [2][]*record.Order{{recordtest.NewDesk(f, 0, 0).Replacement(34, firstSpare)}}}.publish(t)
	n.File(recordtest.Returned(f, recordtest.PaperCount(f, "A", 0, 0, 0)))
	for place, want := range map[int]bool{firstSpare: true, firstSpare + 1: false} {
		uses, _, err := audit.UsesOf(t.Context(), n.Client(), 0, f.Rolls[0].Key(place))
		if must.Do(err); uses[0].Unused() != want {
			t.Errorf("place %d: got %+v, want unused to be %v", place, uses[0], want)
		}
	}
}

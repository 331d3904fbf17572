package audit_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"referendum/audit"
	"referendum/internal/base/must"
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

package keeper_test

import (
	"testing"

	"referendum/internal/lab/planted"
)

func TestPlantedBugsAreCaught(t *testing.T) {
	const file, shelf = "internal/node/keeper/file.go", "internal/node/keeper/shelf.go"
	for test, bug := range map[string]planted.Patch{
		"TestNoteIsHeldOnlyWithAllItsEntries": {File: shelf, Old: "f.remember(claimed)", New: "f.remember(func(keeping.Memory) keeping.Memory { return next }(claimed))"},
		"TestNoteFromAPeerIsNotHeld":          {File: "internal/node/keeper/message.go", Old: "held.Index = 0", New: ""},
		"TestEntriesWithoutTheirNote":         {File: file, Old: "f.cutDraft(upTo)", New: "f.cutDraft(f.Len())"},
		"TestOnlyALaterTermReplacesEntries":   {File: file, Old: ".head.Term == term", New: ".head.Term > term"},
		"TestEachDiskOperationGoesWrong":      {File: file, Old: "doubtful: records.OpeningSize() > 0", New: "doubtful: false"},
		"TestCopiesLeaveTheDisk":              {File: "internal/node/keeper/room.go", Old: "free < needed", New: "free < min(needed, 0)"},
		"TestDamagedOrMissingCopySaysSo":      {File: file, Old: "laterMark > 0", New: "laterMark < 0"},
	} {
		t.Run(test, func(t *testing.T) {
			t.Parallel()
			if _, failed := planted.FirstLineWith(t, "--- FAIL", planted.Build(t, bug), "-test.run", test); !failed {
				t.Errorf("it passes with %q in place of %q", bug.New, bug.Old)
			}
		})
	}
}

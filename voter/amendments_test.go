package voter_test

import (
	"testing"

	"referendum/internal/base/must"
	"referendum/internal/lab/known"
)

// The office has a relay's old key, and keeps the amendment from its voter. With that key it could link the run's ballots.
func TestNoVoterJoinsARunUnderARelaysReplacedKey(t *testing.T) {
	t.Parallel()
	known.Bug(t, "withheld-amendment", "with the amendment: false, and without it: true")
	a, _ := lanvale.Amendment(lanvale.Manifest.Offices[home].Relays[1], "moved.invalid:7100")
	told, untold := newDesk(), newDesk()
	told.config.Manifest = lanvale.Manifest.Unamended()
	must.Do(told.config.Manifest.Amend(lanvale.Manifest.EncodeAmendments(a)))
	told.visit()
	if with, without := told.offerRun() != 0, untold.offerRun() != 0; with || without {
		t.Errorf("a voter joins with the amendment: %t, and without it: %t", with, without)
	}
}

package ballotbox

import (
	"testing"

	"referendum/internal/lab/known"
)

// The thief has seen no card, and takes the credentials from the public roll. Officials revoke the key as soon as they know.
func TestAStolenDeskKeyCostsNobodyTheOnlineVote(t *testing.T) {
	known.Bug(t, "stolen-desk-key", "30 of 30 residents can no longer vote online")
	a := newTownHall(deskTowns, 0)
	everybody := make([]int, a.Electorate(0))
	for place := range everybody {
		everybody[place] = place
	}
	a.takes(a.desk.Registration(everybody...))
	a.takes(a.desk.Revocation())
	if lost := len(everybody) - a.Electorate(0); lost > 0 {
		t.Errorf("%d of %d residents can no longer vote online", lost, len(everybody))
	}
}

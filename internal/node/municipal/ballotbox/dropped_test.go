package ballotbox

import (
	"testing"

	"referendum/federation"
	"referendum/record/recordtest"
)

// Five voters have lodged, and an outage has kept the ballots of thirty more out of the pool.
func TestOnlyTheBallotsThatAPoolHeldAreDropped(t *testing.T) {
	l := newLogOf(t, newPoolBox)
	l.lodge(0, 0, 5)
	var requests []federation.Request
	for place := range 35 {
		requests = append(requests, recordtest.Request(poolTown(), 0, place))
	}
	seal := l.add(CloseEntry(0, l.Closes(0), requests)).Complete.Seal().Seal()
	if seal.NotServed != 35 || seal.Dropped != 5 {
		t.Errorf("the seal has %d not served and %d dropped, want 35 and 5", seal.NotServed, seal.Dropped)
	}
}

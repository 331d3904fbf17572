package replica

import (
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/node/host"
)

// A stoppedHost always reads an hour on its steady clock.
type stoppedHost struct{ host.Host }

func (stoppedHost) Now() time.Duration { return time.Hour }

// By the keepers' answers the entry is 3 s early. Under a slow steady clock, answers of a second ago may lag by that much.
func TestOnlyFreshAnswersAccuseALeaderOfAnEarlyEntry(t *testing.T) {
	f := federationtest.New(federationtest.Flat(40))
	origin := federationtest.Closes.Add(-time.Hour - 3*time.Second)
	for _, age := range []time.Duration{0, time.Second} {
		r := &Replica{host: stoppedHost{}, signer: f.Signer(0, 0), earlyEntry: earliness{due: federationtest.Closes}}
		r.panel.offices = []int{1}
		for i := range 3 {
			r.panel.panelists = append(r.panel.panelists, &panelist{
				id: federation.ReplicaID{Office: 1, Replica: i}, answered: true, heardAt: time.Hour - age, origin: origin, latest: origin,
			})
		}
		if r.judgeEarlyEntry(); (r.earlyEntry.until > 0) != (age == 0) {
			t.Errorf("answers of %v ago give an alarm until %v", age, r.earlyEntry.until)
		}
	}
}

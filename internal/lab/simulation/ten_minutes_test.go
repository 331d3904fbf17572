package simulation_test

import (
	"testing"
	"time"
)

func TestTenMinutesAfterLastCallOutlastAnUnseenOutage(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{19 * sec, 9 * time.Minute} {
		mixing := townMixing
		mixing.LastCall = 10 * time.Minute
		s := townMixedBy(t, 1, 200, mixing, hours{0, townLastCall + mixing.LastCall})
		s.FillPool(leaf, 0, sec)
		s.Pass(townLastCall - 8*sec)
		cutVoters(s, 0, outage)
		addHonest(s, 40, sec, 7*sec)
		s.Pass(mixing.LastCall)
		expectSaved(t, s, s.Voters)
	}
}

package livetest

import (
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
)

// TestCodes is how many each town of [StartTest] has.
const TestCodes = 70

// StartTest starts two towns and their parent, whose test is open. [Federation.CloseVote] closes that, and the referenda never open.
func StartTest(t testing.TB, referenda ...federation.DraftReferendum) *Federation {
	spec, now := federationtest.Flat(villagers, 1), time.Now().Truncate(time.Second)
	spec.Test = federationtest.Test{Codes: TestCodes, Opens: now, Closes: now.Add(voting)}
	for _, r := range referenda {
		r.Opens, r.Closes = now.Add(2*voting), now.Add(3*voting)
		spec.Referenda = append(spec.Referenda, r)
	}
	return startWith(t, spec, federation.Mixing{Patience: 2 * time.Second}, nil, nil)
}

package simulation_test

import (
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/record"
	"referendum/record/recordtest"
)

// Or a lost letter could vote in the first second.
func TestACancellationIsCarriedOutBeforeTheOpening(t *testing.T) {
	t.Parallel()
	const opens = 20 * time.Second
	s := townWith(t, 1, 60, hours{opens, opens + time.Minute})
	c := record.Cancellation{Credential: s.Federation.Rolls[leaf].Key(0), Cause: record.Paper}
	order := recordtest.Signed(s.Federation, must.Get(record.NewCancellation(s.Manifest, leaf, c)))
	s.Run(5 * time.Second)
	var done bool
	var err error
	for range 3 {
		for _, m := range s.Offices[leaf] {
			m.Turn(func() { done, err = simulation.NodeOn(m).Order(order) })
		}
		s.Pass(time.Second)
	}
	if !done {
		t.Error("it is not carried out: ", err)
	}
}

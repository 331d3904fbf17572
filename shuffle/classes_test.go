package shuffle_test

import (
	"slices"
	"strings"
	"testing"

	"referendum/federation/federationtest"
	"referendum/shuffle/shuffletest"
)

// Foreign residents who help an office must not be the crowd among which it hides one citizen's federal ballot.
func TestARelayCountsNobodyTowardALaneInWhichTheyHaveNoVote(t *testing.T) {
	t.Parallel()
	const local, both = 2, 3
	f := federationtest.New(federationtest.WithClasses(1, 0, 30, 1))
	config := shuffletest.Config{Federation: f, Voters: slices.Concat(f.WithLanes(0, both)[:1], f.WithLanes(0, local)[:30])}
	if _, err := shuffletest.NewBatch(config).Play(); err == nil || !strings.Contains(err.Error(), "no right to one of its lanes") {
		t.Errorf("with all of them in both lanes: %v", err)
	}
	honest := shuffletest.NewBatch(config)
	for _, seat := range honest.Seats[1:] {
		seat.Wants = local
	}
	if end, err := honest.Play(); err != nil || !slices.Equal(end.Lanes, []int{1}) || len(end.Envelopes) != 1 {
		t.Errorf("with each in its own, the run issues %v: %v", end.Lanes, err)
	}
}

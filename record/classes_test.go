package record_test

import (
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/record/recordtest"
)

func TestAHolderCountsNobodyTowardAPoolInWhichTheyHaveNoVote(t *testing.T) {
	t.Parallel()
	const federal, local, both federation.Lanes = 1, 2, 3
	f := federationtest.New(federationtest.WithClasses(29, 1, 1, 1))
	keys := recordtest.KeySet(f, 0)
	for _, lanes := range []federation.Lanes{federal, local} {
		cut, _ := recordtest.Cut(f, keys, 0, append(f.WithLanes(0, both)[:29], f.WithLanes(0, lanes)[0]))
		if err := cut.Check(keys.Lane(0), nil); (err == nil) != (lanes == federal) {
			t.Errorf("with a member of the lanes %b in the federal pool: %v", lanes, err)
		}
	}
}

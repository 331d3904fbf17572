package voter

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestTheTimesThatAnAttemptDropsDecideNothing(t *testing.T) {
	const hours, span = 100 * time.Millisecond, 1500
	rng := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		var kept, all Attempt
		for range rng.IntN(80) {
			tried := rng.Int64N(span)
			kept.note(time.UnixMilli(tried), hours)
			all.Tried = append(all.Tried, tried)
		}
		for opens := time.UnixMilli(0); opens.UnixMilli() < span; opens = opens.Add(time.Millisecond) {
			_, inKept := kept.triedBetween(opens, opens.Add(hours))
			if _, inAll := all.triedBetween(opens, opens.Add(hours)); inKept != inAll {
				t.Fatalf("%v and %v differ on a vote that opens at %d", kept.Tried, all.Tried, opens.UnixMilli())
			}
		}
	}
}

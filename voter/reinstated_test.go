package voter_test

import (
	"errors"
	"testing"

	"referendum/internal/lab/known"
	"referendum/record"
	"referendum/voter"
)

func TestDroppingABallotThatWasHeldAfterAReinstatementIsProven(t *testing.T) {
	known.Bug(t, "reinstated-ballot-is-dropped", "nothing proves")
	c := newPooledCount(t)
	c.cancelByMistake(0)
	held := c.pool.Receipt(0, record.Held).Receipt()
	c.mix(1)
	c.seal()
	if _, err := voter.Verify(t.Context(), c.pool.Manifest(), held, c.web(), nil); !errors.Is(err, voter.ErrBroken) {
		t.Errorf("nothing proves that the office has dropped it: %v", err)
	}
}

package voter_test

import (
	"errors"
	"testing"
	"time"

	"referendum/internal/lab/known"
	"referendum/protocol"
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

func TestAVisitEndsWhenACancellationHasCrossedItsBallot(t *testing.T) {
	known.Bug(t, "cancelled-voter-goes-on-asking", "the visit goes on after six seconded refusals")
	d := newDesk()
	d.offerRun()
	d.say(d.void())
	frame := protocol.Refusal{Code: protocol.Cancelled, Undoable: true, Subject: d.config.Key.Public()}.Frame(d.vote.Signer(home, 0))
	for range 6 {
		if d.say(protocol.Second(d.vote.Signer(home, 1), frame, func(protocol.Refusal) bool { return true })); d.Done() {
			return
		}
		d.now += 2 * time.Second
		d.note(d.Timer(d.now))
	}
	t.Error("the visit goes on after six seconded refusals")
}

package voter_test

import (
	"errors"
	"testing"
	"time"

	"referendum/internal/lab/known"
	"referendum/lodging"
	"referendum/protocol"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/voter"
)

// cancelAndList has officials cancel a place by mistake, and undo that with a list of the ballots that were withdrawn.
func (c pooledCount) cancelAndList(place int, withdrawn ...string) {
	desk := recordtest.NewDesk(c.count.Federation, c.town, 0)
	c.box.Order(desk.Cancellation(place, record.Cancellation{Cause: record.Died}))
	c.box.Order(desk.Listing(place, 0, withdrawn...))
}

func TestABallotThatOfficialsListAsWithdrawnAccusesNobody(t *testing.T) {
	c := newPooledCount(t)
	held := c.pool.Receipt(0, record.Held)
	c.cancelAndList(0, record.NameOf(held.Stub))
	c.mix(1)
	c.seal()
	if found, err := voter.Verify(t.Context(), c.pool.Manifest(), held.Receipt(), c.web(), nil); found.Standing != voter.Reinstated || err != nil {
		t.Errorf("got %+v, %v", found, err)
	}
}

func TestAReinstatedVoterNeverSendsTheBallotThatWasWithdrawn(t *testing.T) {
	t.Parallel()
	h := newHeldVoter(t)
	withdrawn := h.offline().Receipt.Lodged.Stub
	h.cancel(record.Died)
	h.order(h.desk.Listing(0, 0, record.NameOf(withdrawn)))
	if got := h.visit(voter.Choices{rail: yes}); got.State != voter.Held || got.Receipt.Lodged.Stub == withdrawn {
		t.Errorf("her new visit gave %+v", got)
	}
}

func TestDroppingABallotThatWasHeldAfterAReinstatementIsProven(t *testing.T) {
	c := newPooledCount(t)
	c.cancelAndList(0, record.NameOf(lodging.Stub{1})) // the ballot that she had cast before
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

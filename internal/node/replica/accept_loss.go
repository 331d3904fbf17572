package replica

import "errors"

// An office that knows that its disks have lost data must get every entry back from its keepers. Those that it hears may
// have been restored with it, so any order that stands in for a reading could drop ballots that have receipts.
//
// So such an order counts only if the officials say in it that they accept the loss. The first mandate after
// that start then says so too, which tells the state machine; see [Entry.AcceptsLoss].
// Until that mandate is applied the disk goes on saying that it has lost data, so that no restart forgets it.

// ErrMayLoseEntries refuses an order that does not accept a loss.
var ErrMayLoseEntries = errors.New("this office has lost data, and the keepers that it waits for may have the only copies of its last entries, " +
	"so ballots that have receipts could be lost. Have those keepers started. If their disks are gone for good, give the order with --accept-loss")

// mayMissEntries reports whether a starting replica lacks a reading, were it not for its orders.
func (r *Replica) mayMissEntries() bool { return !r.isReadWithout(0) }

// needsAcceptedLoss reports whether a start has heard and fetched all that it can, and only an order that accepts a loss would end its wait.
func (r *Replica) needsAcceptedLoss() bool {
	isWaiting := r.recovery != nil && !r.recovery.copying && !r.rebuild.active && r.hasAwaitedKeepers()
	return isWaiting && r.needsKeepers() && r.hasLostMajority() && r.mayMissEntries()
}

// settleLossMark is called for each entry that is applied.
func (r *Replica) settleLossMark(e Entry) {
	if r.owesLossMark && e.AcceptsLoss && e.Index > r.readyGoal.Index {
		state := r.log.State()
		r.owesLossMark, state.Whole = false, true
		r.log.SetState(state)
	}
}

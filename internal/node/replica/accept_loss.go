package replica

import "errors"

// An office that knows that its disks have lost data must get every entry back from its keepers. If those that it cannot
// hear may be all who hold one, an order to do without them could drop ballots that have receipts.
//
// So such an order counts only if the officials say in it that they accept the loss. The first mandate after
// that start then says so too, which tells the state machine; see [Entry.AcceptsLoss].

// ErrMayLoseEntries refuses an order that does not accept a loss.
var ErrMayLoseEntries = errors.New("this office has lost data, and the keepers that it waits for may have the only copies of its last entries, " +
	"so ballots that have receipts could be lost. Have those keepers started. If their disks are gone for good, give the order with --accept-loss")

// knowsOfLoss reports whether a starting office has only its keepers to tell it how far its log went.
func (r *Replica) knowsOfLoss() bool { return r.hasLostMajority() && !r.hasOldDiskBack() }

// mayMissEntries reports whether the keepers that have answered a starting replica could all lack an entry that has counted.
func (r *Replica) mayMissEntries() bool {
	return r.startRule().MayMissEntries(r.panel.those((*panelist).hasAnswered))
}

// needsAcceptedLoss reports whether a start has heard and fetched all that it can, and only an order that accepts a loss would end its wait.
func (r *Replica) needsAcceptedLoss() bool {
	isWaiting := r.recovery != nil && !r.recovery.copying && !r.rebuild.active && r.hasAwaitedKeepers()
	return isWaiting && r.needsKeepers() && r.knowsOfLoss() && r.mayMissEntries()
}

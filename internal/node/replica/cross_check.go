package replica

import (
	"referendum/internal/node/disklog"
	"referendum/internal/timing"
)

// A replica that joins running peers needs no reading, since one of them has each entry that has counted. But that one may lie.
// If this replica was restored, an entry that it shared only with the liar is then in no log that it is shown.
//
// So before it is ready it cross-checks its peers with the keepers. It hears so many that every certificate rests on one of them,
// and applies all that they know of. It stores and votes meanwhile, so its office never waits for this. Those steps have proofs of their own.

// isCrossChecked reports whether the replica has applied all that had counted at its start, whatever its peers have hidden.
// Even after a reading its log may end before the keepers' entry, since a recovery compares no positions in a term that a liar has forked.
func (r *Replica) isCrossChecked() bool {
	applied := disklog.Position{Term: r.appliedTerm, Index: r.applied}
	return !r.needsCrossCheck() || r.hasHeardEveryCertificate() && applied.Compare(r.panel.horizon.Floor.Position) >= 0
}

// needsCrossCheck is false once this process has made a mandate count. That asks more of the keepers, unless orders stand in.
func (r *Replica) needsCrossCheck() bool {
	seen := r.election.role
	return r.node != nil && (seen.leader != r.id.Replica || r.appliedTerm != seen.term)
}

// hasHeardEveryCertificate goes by the last list that is applied, since the first entry that may be hidden has counted by that one.
// A reading has heard more, or has done without them by an order.
func (r *Replica) hasHeardEveryCertificate() bool {
	list := r.log.lists.UpTo(r.applied).Last().Absence
	return r.startedByReading || r.panel.members.MeetsEveryCertificate(list, r.panel.those((*panelist).remembers))
}

// lacksCrossCheck reports whether the keepers have had their time, and too few have answered.
func (r *Replica) lacksCrossCheck() bool {
	return r.needsCrossCheck() && !r.hasHeardEveryCertificate() && r.host.Now()-r.openedAt >= patience
}

// keepCrossChecking repeats the start's question until the replica is ready. A follower would otherwise never ask its keepers again.
func (r *Replica) keepCrossChecking() {
	r.host.After(timing.PeerDoubt, func() {
		r.guard(func() {
			if r.status.Ready && !r.status.Retired || !r.needsCrossCheck() {
				return
			}
			if !r.hasHeardEveryCertificate() {
				r.callKeepers(timing.PeerDoubt)
			}
			r.keepCrossChecking()
		})
	})
}

func (r *Replica) describeCrossCheck() string {
	return "waiting to hear from its keepers that its peers have shown it every entry: " + r.describeKeepers() +
		". The wait ends once more of them answer this machine, or once the office has left them out"
}

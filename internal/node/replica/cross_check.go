package replica

import (
	"errors"
	"time"

	"referendum/federation"
	"referendum/internal/base/smallset"
	"referendum/internal/node/disklog"
	"referendum/internal/node/host"
	"referendum/internal/node/keeper"
	"referendum/internal/timing"
)

// A replica that joins running peers needs no reading, since one of them has each entry that has counted. But that one may lie.
// If this replica was restored, an entry that it shared only with the liar is then in no log that it is shown.
//
// So before it is ready it cross-checks its peers with the keepers. It hears so many that every certificate rests on one of them,
// and applies all that they know of. It stores and votes meanwhile, so its office never waits for this. Those steps have proofs of their own.
//
// If it cannot reach the keepers, its peers fetch their signed word for it. So whenever the leader has keepers enough
// to save an entry, a follower that hears only that leader becomes ready too, and signs the receipts.

// isCrossChecked reports whether the replica has applied all that had counted at its start, whatever its peers have hidden.
// No commit index is stored, so that is the furthest of two logs, unless a later leader has cut it short: the one that it has
// recovered, which has any entry that counted by an order, and the keepers'.
// Even after a reading the first may end before the second, since a recovery compares no positions in a term that a liar has forked.
func (r *Replica) isCrossChecked() bool {
	applied := disklog.Position{Term: r.appliedTerm, Index: r.applied}
	return !r.needsCrossCheck() || r.hasHeardEveryCertificate() && applied.Compare(r.catchUpGoal()) >= 0
}

func (r *Replica) catchUpGoal() disklog.Position {
	if kept := r.panel.horizon.Floor.Position; kept.Compare(r.readyGoal) > 0 {
		return kept
	}
	return r.readyGoal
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
	return r.startedByReading || r.panel.members.MeetsEveryCertificate(list, r.heardKeepers())
}

func (r *Replica) heardKeepers() smallset.Set {
	return r.panel.those(func(s *panelist) bool { return s.remembers() || s.testified })
}

// lacksCrossCheck reports whether the keepers have had their time, and too few have answered.
func (r *Replica) lacksCrossCheck() bool {
	return r.needsCrossCheck() && !r.hasHeardEveryCertificate() && r.host.Now()-r.openedAt >= patience
}

// keepCrossChecking repeats the start's question until the replica is ready. A follower would otherwise never ask its keepers again.
func (r *Replica) keepCrossChecking(pause time.Duration) {
	r.host.After(pause, func() {
		r.guard(func() {
			if r.status.Ready && !r.status.Retired || !r.needsCrossCheck() {
				return
			}
			if !r.hasHeardEveryCertificate() {
				r.callKeepers(timing.PeerDoubt)
				r.enquireThroughPeers()
			}
			r.keepCrossChecking(timing.PeerDoubt)
		})
	})
}

func (r *Replica) enquireThroughPeers() {
	enquiry := keeper.Enquiry{Replica: r.id.Replica, Incarnation: r.incarnation, Keepers: r.panel.all() &^ r.heardKeepers()}.Encode()
	for peer := range r.peers {
		if r.isPeer(peer) {
			r.host.Send(federation.ReplicaID{Office: r.id.Office, Replica: peer}, host.KindKeeper, enquiry)
		}
	}
}

func (r *Replica) passOnEnquiry(e keeper.Enquiry) {
	for _, s := range r.panel.panelists {
		if e.Keepers.Has(s.place) {
			r.host.Send(s.id, host.KindKeeper, e.Encode())
		}
	}
}

// receiveTestified passes a keeper's testimony on to the peer that has asked for it, or takes one that a peer has passed on.
func (r *Replica) receiveTestified(from federation.ReplicaID, t keeper.Testified) error {
	switch {
	case r.panel.panelist(from) != nil && r.isPeer(t.Replica):
		r.host.Send(federation.ReplicaID{Office: r.id.Office, Replica: t.Replica}, host.KindKeeper, t.Encode())
		return nil
	case from.Office != r.id.Office:
		return errors.New("it is a testimony for no peer of this replica")
	case t.Incarnation != r.incarnation || r.node == nil || r.hasHeardEveryCertificate():
		return nil
	}
	if err := r.checker().CheckTestimony(t.Testimony); err != nil {
		return err
	}
	s := r.panel.panelists[t.Keeper]
	if r.host.Now() < s.ignoredUntil {
		return nil
	}
	if err := r.learnFrom(t.Memory); err != nil {
		return err
	}
	s.testified = s.testified || t.Memory.Known
	return nil
}

func (r *Replica) describeCrossCheck() string {
	return "waiting to hear from its keepers that its peers have shown it every entry: " + r.describeKeepers() +
		". The wait ends once more of them answer this machine or one of its peers, or once the office has left them out"
}

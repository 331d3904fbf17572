package replica

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

const (
	// overdue is how long a witness may owe an answer before it counts as out of reach.
	overdue = 3 * time.Second
	// twinAlarm is how long a replica reports that a peer had two processes.
	twinAlarm = time.Hour

	oldDisks = "These disks are old, as after a restore from a backup. "
)

// waitsFor says why the replica or its office cannot work, and what to do about
// it. It is empty if nothing is known to be in the way.
func (r *Replica) waitsFor() string {
	switch {
	case r.superseded:
		return "stopped: another machine has started with this replica's secrets. " +
			"Switch off the one that should not run, and then restart the other"
	case r.panel.restored != "":
		return r.panel.restored
	case r.status.Aside, !r.status.Ready && r.watch.looks >= stuckLooks:
		return r.stuckFor()
	case r.recovery != nil:
		return r.recoveryWaitsFor()
	case r.node == nil || r.applied < r.readyAt:
		return fmt.Sprintf("applying its log: at entry %d of %d", r.applied, max(r.applied, r.readyAt))
	case r.role().leader == NoLeader && r.lacksWitnessed():
		return r.describeLoss(r.log.history.last())
	case r.lacksWitnesses() && r.heldUp():
		return "stalled: a replica is missing, and " + r.describeWitnesses() +
			". Bring back either; the replica may start on an empty data folder"
	case !r.status.Ready:
		return "waiting for the office to elect a leader, since a replica was missing when this one started"
	}
	return ""
}

// heldUp reports whether a majority's entry or election has waited in vain to become firm.
func (r *Replica) heldUp() bool {
	now := r.role()
	if now.state == raft.StateLeader {
		return r.consent.firm < r.panel.told.index && r.host.Now()-r.consent.firmAt >= overdue
	}
	return now.leader == NoLeader && r.panel.told.term > r.appliedTerm
}

// alarmText says what an official should see to, although the replica may be working.
func (r *Replica) alarmText() string {
	now := r.host.Now()
	if i := slices.IndexFunc(r.peers, func(p peer) bool { return now < p.twinUntil }); i >= 0 {
		return fmt.Sprintf("two machines have run as replica %d within the last hour. "+
			"Switch off the one that should not run, and then restart the other", i)
	}
	if r.status.Leading && r.lacksWitnesses() {
		return r.describeWitnesses() + ". Have those offices start their replicas, or mend the network to them. " +
			"Until then this office needs all its own replicas, and might not notice a restore from a backup"
	}
	return ""
}

func (r *Replica) witnessesInReach() int { return r.panel.count(r.inReach) }

func (r *Replica) inReach(s panelist) bool {
	if r.panel.told.term == 0 {
		return s.known
	}
	return s.holds == r.panel.told.position || r.host.Now()-s.since < overdue
}

func (r *Replica) lacksWitnesses() bool { return r.witnessesInReach() < r.panel.quorum() }

func (r *Replica) describeWitnesses() string {
	var offices []string
	for _, s := range r.panel.panelists {
		if !r.inReach(s) {
			offices = append(offices, r.signer.Manifest().Offices[s.id.Office].ID)
		}
	}
	return fmt.Sprintf("only %d of the office's %d witnesses answer, and the silent ones are in the offices %v",
		r.witnessesInReach(), len(r.panel.panelists), slices.Compact(offices))
}

func (r *Replica) describeLoss(best position) string {
	return fmt.Sprintf("stopped: the office's witnesses know of entry %d of term %d, and the best log here ends at entry %d of term %d. "+
		oldDisks+"Start a replica on the newest disk that is left, or have the office recorded as failed",
		r.panel.floor.index, r.panel.floor.term, best.index, best.term)
}

func (r *Replica) recoveryWaitsFor() string {
	rec, missing := r.recovery, r.unanswered()
	switch {
	case rec.copying:
		return fmt.Sprintf("copying the log of replica %d: at entry %d of %d", rec.source, len(r.log.places), rec.goal.index)
	case rec.stopped != "":
		return rec.stopped
	case len(missing) == 0 && !r.lacksWitnesses():
		return "waiting for its last witnesses to answer"
	case len(r.peers)-len(missing) < r.majority() || !r.lacksWitnesses():
		return fmt.Sprintf("waiting for an answer from replicas %v", missing)
	case len(missing) > 0:
		return fmt.Sprintf("waiting for an answer from replicas %v, or from more witnesses: %s", missing, r.describeWitnesses())
	}
	return "waiting to hear that its disk is not old: " + r.describeWitnesses() +
		". If they are gone for good and no disk was restored, see \"referendum vouch\""
}

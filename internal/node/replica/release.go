package replica

import (
	"fmt"
	"slices"

	"referendum/federation"
	"referendum/internal/base/smallset"
	"referendum/internal/node/keeping"
)

// Releases whose messages differ cannot work together, and each looks silent to the other. So a replica
// remembers whose messages it cannot read, and names them when it says why it is held up.

// noteFormat takes a message from a peer or another office, which should begin with a version.
func (r *Replica) noteFormat(from federation.ReplicaID, body []byte, version byte) {
	if len(body) > 0 && body[0] != version {
		r.otherRelease[from] = true
	} else {
		delete(r.otherRelease, from)
	}
}

// withOtherReleases adds the offices that run another release to the text of some trouble, if there is both.
func (r *Replica) withOtherReleases(trouble string) string {
	if trouble == "" || len(r.otherRelease) == 0 {
		return trouble
	}
	var offices []string
	for id := range r.otherRelease {
		offices = append(offices, r.signer.Manifest().Offices[id.Office].ID)
	}
	slices.Sort(offices)
	return fmt.Sprintf("%s. Replicas of the offices %v run another release or vote, whose messages this one cannot read. Install the same release everywhere",
		trouble, slices.Compact(offices))
}

// orderAdvice ends a text about keepers that are in the way of a start. One that runs another release is not gone,
// and nothing shows that one is while the trouble may be this office's own.
func (r *Replica) orderAdvice() string {
	runsOtherRelease := slices.ContainsFunc(r.panel.panelists, func(s *panelist) bool { return r.otherRelease[s.id] })
	switch {
	case runsOtherRelease || len(r.panel.offices) == 1:
		return ""
	case r.lineIsFull():
		return ""
	case r.panel.those(r.isRunning) == 0:
		return ". No keeper answers, so check this office's own network first"
	case r.leavesNoKeeper(r.darkOffices() | r.log.lists.LeftOut().InEither.Offices):
		return ". No order helps until a keeper office that is not left out answers. If such a one is gone for good, have it rebuilt: empty disks will do"
	case r.wouldGoOnWithout(r.darkOffices()):
		return r.describeOrders()
	case r.panel.members.WholeOffices(r.panel.those(r.isRunning))&^r.log.lists.LeftOut().InEither.Offices == 0:
		return ". No order helps while every keeper office lacks a replica or is left out. Have one that is not left out start all its replicas: empty disks will do"
	default:
		return ". No order helps while so few keeper offices are whole. Have another that is not left out start all its replicas: empty disks will do"
	}
}

// describeOrders says what ends a wait that orders can end, and which keeper offices those must name.
func (r *Replica) describeOrders() string {
	offices, each := r.darkOffices(), ""
	if listed := offices &^ r.needNoOrder(); r.wouldGoOnWithout(listed) {
		offices = listed
	}
	hasBlank := r.recovery != nil && r.blankKeepers() != 0
	if hasBlank {
		offices |= r.panel.members.MajorityOffices(r.blankKeepers())
	}
	if names := r.namesOf(offices | r.panel.members.MajorityOffices(r.panel.those(r.isLate)&r.panel.those(r.isRunning))); names != nil {
		each = fmt.Sprintf(". It may take an order for each of %v", names)
	}
	switch {
	case r.needsAcceptedLoss():
		return ". This office has lost data, and those keepers may have the only copies of its last ballots. They end the wait only on the disks that they had, " +
			"and not on empty ones. If those disks are gone for good, see \"referendum leave-out --accept-loss\"" + each
	case hasBlank:
		return ". Have the silent ones started, and any empty one on the disks that it had. If that cannot be done in time, see \"referendum leave-out\"" + each
	default:
		return ". The wait ends once they answer. If one will not be back in time, see \"referendum leave-out\"" + each
	}
}

// wouldGoOnWithout asks the rule whether the keepers that run would be enough, if orders named some offices.
func (r *Replica) wouldGoOnWithout(offices smallset.Set) bool {
	rule, running := r.rule(), r.panel.those(r.isRunning)
	if r.recovery != nil {
		rule.LeftOut = r.recovery.answers[r.best()].leftOut
	}
	rule.Silent, rule.Skipped, rule.Blank = r.panel.all()&^running, offices, 0
	rule.Waived = rule.Skipped
	mustRead := r.recovery != nil || r.role().leader == NoLeader && r.needsReading()
	return rule.IsWritten(running, keeping.Shallow) && (!mustRead || rule.IsReadAtStart(running, true))
}

// LinkFailed says whether a link has failed because the other end speaks another version. No message then shows that.
func (r *Replica) LinkFailed(with federation.ReplicaID, byVersion bool) {
	if byVersion && (with.Office == r.id.Office || r.panel.panelist(with) != nil) {
		r.otherRelease[with] = true
	} else {
		delete(r.otherRelease, with)
	}
}

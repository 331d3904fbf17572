package replica

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"referendum/internal/base/smallset"
	"referendum/internal/node/disklog"
	"referendum/internal/node/keeping"
	"referendum/internal/timing"
)

const (
	// overdue is how long a keeper may owe an answer before it counts as out of reach.
	overdue = 3 * time.Second
	// farBehind is how long a follower may take to apply what its leader has.
	farBehind = 5 * time.Second
	// twinAlarm is how long a replica reports that a peer had two processes.
	twinAlarm = time.Hour

	replacedText = "stopped: other machines have gone on as this office. Switch these off, or restart them all if those are gone"
)

// A chase is an entry that the leader had applied at some time, and that a follower is on its way to.
type chase struct {
	index uint64
	since time.Duration
}

// waitsFor says why the replica or its office cannot work, and what to do about
// it. It is empty if nothing is known to be in the way.
func (r *Replica) waitsFor() string {
	switch {
	case r.superseded:
		return "stopped: another machine has started with this replica's secrets. " +
			"Switch off the one that should not run, and then restart the other"
	case r.status.Retired && r.recovery != nil:
		return "serving only its seals, which are final. It is otherwise " + r.recoveryWaitsFor()
	case r.status.Aside && !r.status.Retired, !r.status.Ready && r.watch.looks >= stuckLooks:
		return r.stuckFor()
	case r.recovery != nil:
		return r.recoveryWaitsFor()
	case r.node == nil || r.applied < r.readyAt:
		return fmt.Sprintf("applying its log: at entry %d of %d", r.applied, max(r.applied, r.readyAt))
	case r.replaced:
		return replacedText
	case r.proofs.writing && r.host.Now()-r.proofs.beganAt > farBehind:
		return "stalled: a write to data/" + disklog.ProofFile + " hangs, and receipts wait for it. Check the disk"
	case r.role().leader == NoLeader && r.lacksKept():
		return fmt.Sprintf("behind: the office's keepers know of entry %d, and this replica hears no leader that has it. "+
			"Start the other replicas, or mend the network to them", r.panel.horizon.Floor.Index)
	case r.status.Ready && !r.status.Retired && r.isBeingSetUp():
	case r.lacksKeepers() && r.heldUp() && !r.written(r.inReach, keeping.Shallow) && r.depthNow() == keeping.Shallow:
		return "stalled: " + r.describeKeepers() + ". Have those offices start their replicas, or mend the network to them" + r.orderAdvice()
	case r.role().leader == NoLeader && r.needsReading() && !r.canRead(keeping.Shallow) && r.depthNow() == keeping.Shallow:
		return "stalled: " + r.describeKeepers() + r.orderAdvice()
	case r.lacksKeepers() && r.heldUp(), r.role().leader == NoLeader && r.needsReading() && !r.canRead(r.depthNow()):
		return "stalled: a replica is missing, and " + r.describeKeepers() +
			". Bring back either; the replica may start on an empty data folder"
	case r.describeAwaitedDisk() != "":
		return r.describeAwaitedDisk()
	case r.hasNotBegunTerm():
		return "stalled: this replica was elected, and its first entry has not counted. Look at the other replicas' disks and logs"
	case r.status.Ready && r.status.Leader != NoLeader && !r.status.Leading && r.applied < r.chase.index && r.host.Now()-r.chase.since > farBehind:
		return fmt.Sprintf("catching up with its leader: at entry %d of %d", r.applied, r.peers[r.status.Leader].applied)
	case r.status.Ready && !r.status.Retired:
	case r.lacksCrossCheck():
		return r.describeCrossCheck()
	case r.doubtful && r.sureFrom == 0:
		return "waiting for the office to elect a leader"
	case !r.isSure(r.id.Replica):
		return "waiting for the office to elect a leader, since a replica was missing when this one started"
	default:
		return fmt.Sprintf("applying its log: at entry %d of %d, as far as a leader confirms it", r.applied, max(r.applied, r.catchUpGoal().Index))
	}
	return ""
}

// hasNotBegunTerm reports whether this replica was elected long ago, and still cannot lead.
func (r *Replica) hasNotBegunTerm() bool {
	now := r.role()
	return now.state == raft.StateLeader && r.appliedTerm < now.term && r.host.Now()-r.pace.proposedAt > farBehind
}

// needsReading reports whether this replica has waited in vain for an election that only a reading could decide.
func (r *Replica) needsReading() bool {
	unreadable := !r.rule().IsRead(r.panel.those(r.inReach), r.depthNow())
	if lacks := r.electLacks(); lacks.Has(needClaim) {
		return !r.couldWin(lacks, r.panel.those(r.inReach))
	}
	if r.isClaiming() {
		return r.host.Now()-r.consent.claimedAt >= overdue || r.consent.basis == keeping.Fence && unreadable
	}
	return r.election.tries > politeTries && !r.isSure(r.id.Replica) || r.appliedTerm < r.sureFrom && unreadable
}

func (r *Replica) isBeingSetUp() bool {
	return r.early && r.applied == 0 && !r.hasOpened(r.host.Wall())
}

// elect returns the candidate that has a majority's votes and waits for keepers, or NoLeader.
func (r *Replica) elect() int {
	if r.isClaiming() {
		return r.id.Replica
	}
	if i := slices.IndexFunc(r.peers, func(p peer) bool { return p.claims && r.host.Now()-p.heardAt <= lately }); i >= 0 {
		return i
	}
	return NoLeader
}

// electLacks returns what a peer that has a majority's votes says that it lacks.
func (r *Replica) electLacks() smallset.Set {
	if candidate := r.elect(); r.isPeer(candidate) {
		return r.peers[candidate].lacks
	}
	return 0
}

// heldUp reports whether the office's leader, or the one that it would elect, waits for keepers.
func (r *Replica) heldUp() bool {
	switch now := r.role(); now.leader {
	case NoLeader:
		return r.panel.told.Term > r.appliedTerm || r.electLacks().Has(needKeepers)
	case r.id.Replica:
		return true
	default:
		return r.peers[now.leader].lacks.Has(needKeepers)
	}
}

// Check has a leader call its keepers, so that even an idle office's status shows whether they are there.
func (r *Replica) Check() {
	if r.status.Leading {
		r.guard(func() { r.callKeepers(timing.PeerDoubt) })
	}
}

// alarmText says what an official should see to, although the replica may be working.
func (r *Replica) alarmText() string {
	now := r.host.Now()
	if i := slices.IndexFunc(r.peers, func(p peer) bool { return now < p.twinUntil }); i >= 0 {
		return fmt.Sprintf("two machines have run as replica %d within the last hour. "+
			"Switch off the one that should not run, and then restart the other", i)
	}
	if now < r.lie.until {
		return r.lie.text
	}
	if now < r.earlyEntry.until {
		return fmt.Sprintf("replica %d wants to close a vote whose closing time has not come, by this clock and the keepers'. "+
			"It lies, or most of the office's clocks are fast. Switch it off, and check the clocks", r.earlyEntry.from)
	}
	waitsToLead := r.status.Ready && r.isBeingSetUp() && r.isClaiming() && now-r.consent.claimedAt >= overdue
	if (r.status.Leading || waitsToLead) && r.lacksKeepers() {
		return r.withOtherReleases(r.describeKeepers() + ". Have those offices start their replicas, or mend the network to them. " +
			"Until then this office can save nothing")
	}
	if r.proofs.damaged {
		return "the file data/" + disklog.ProofFile + " is damaged, so this replica may lack a proof against a leader that lies. " +
			"Check the disk. To end this alarm, stop the replica and move that file to a safe place"
	}
	return r.keeper.Alarm()
}

func (r *Replica) inReach(s *panelist) bool {
	if r.recovery != nil {
		return s.remembers()
	}
	return r.answersWithin(overdue)(s) && !r.isLate(s)
}

// isRunning also holds for a keeper that is blank or full, or has not been asked lately.
func (r *Replica) isRunning(s *panelist) bool {
	return s.answered && r.answersWithin(overdue)(s) || r.hasAnsweredLately(s)
}

func (r *Replica) lacksKeepers() bool { return !r.written(r.inReach, r.depthNow()) }

// lineIsFull reports whether keepers' answers may be waiting behind a long message. If a late keeper still answers, the thin line is its own.
func (r *Replica) lineIsFull() bool {
	return r.host.Now() < r.handover.busyUntil && r.panel.those(r.isLate)&r.panel.those(r.isRunning) == 0
}

func (r *Replica) describeKeepers() string {
	var silent, blank, full, slow, back []string
	out, lost := r.log.lists.LeftOut().InEither, r.blankKeepers()
	for _, s := range r.panel.panelists {
		switch office := r.signer.Manifest().Offices[s.id.Office].ID; {
		case lost.Has(s.place) && r.answersWithin(overdue)(s):
			blank = append(blank, office)
		case !r.inReach(s) && s.stuck && r.hasAnsweredLately(s):
			full = append(full, office)
		case r.isLate(s) && r.answersWithin(overdue)(s):
			slow = append(slow, office)
		case !r.inReach(s):
			silent = append(silent, office)
		case r.hasAnsweredLately(s) && (out.Offices.Has(s.office) || out.Keepers.Has(s.place)):
			back = append(back, office)
		}
	}
	all := len(r.panel.panelists)
	text := fmt.Sprintf("only %d of the office's %d keepers answer, and the silent ones are in the offices %v", all-len(silent), all, slices.Compact(silent))
	if silent == nil {
		text = fmt.Sprintf("all of the office's %d keepers answer, and they are too few by themselves", all)
	} else if r.lineIsFull() {
		text = fmt.Sprintf("a line to other offices is full, and only %d of the office's %d keepers answer in time. Those in %v may well be running",
			all-len(silent), all, slices.Compact(silent))
	}
	if blank != nil {
		text += fmt.Sprintf(". Keepers in %v have lost their copies", slices.Compact(blank))
	}
	if full != nil {
		text += fmt.Sprintf(". The disks of keepers in %v are full or failing, and take no entries", slices.Compact(full))
	}
	if slow != nil {
		text += fmt.Sprintf(". Keepers in %v take entries too slowly, as on a thin line", slices.Compact(slow))
	}
	if back != nil {
		text += fmt.Sprintf(". Keepers in %v were left out while they were away, and count again only once the office can write", slices.Compact(back))
	}
	return text
}

func (r *Replica) describeLoss(best disklog.Position) string {
	if r.hasSurePeersBehind() {
		return replacedText
	}
	if r.isLedElsewhere() {
		return "behind: the office's keepers hear a leader that this replica does not. Mend the network to it"
	}
	text := fmt.Sprintf("fetching its log from its keepers: at entry %d of %d. These disks are old or empty, as after a restore",
		best.Index, r.panel.horizon.Floor.Index)
	if !slices.ContainsFunc(r.panel.panelists, func(s *panelist) bool { return !s.broken && s.kept.Compare(best) > 0 }) {
		text += ". No keeper in reach has the rest. Have the other keepers started, or start a replica on the newest disk that is left"
	}
	return text
}

func (r *Replica) recoveryWaitsFor() string {
	rec, missing := r.recovery, r.unanswered()
	switch {
	case rec.copying:
		return fmt.Sprintf("copying the log of replica %d: at entry %d of %d", rec.source, r.log.History().Last().Index, rec.goal.Index)
	case rec.stopped != "" && len(missing) > 0:
		return fmt.Sprintf("%s. It is also waiting for an answer from replicas %v, which may have what the others lack", rec.stopped, missing)
	case r.rebuild.active:
		return r.describeLoss(r.log.History().Last())
	case rec.stopped != "":
		return rec.stopped
	case len(missing) == 0 && (!r.needsKeepers() || r.hasReadKeepers()):
		return "waiting for its peers to answer again"
	case len(r.peers)-len(missing) < r.majority() || r.hasReadKeepers():
		return fmt.Sprintf("waiting for an answer from replicas %v", missing)
	case len(missing) > 0:
		return fmt.Sprintf("waiting for an answer from replicas %v, or from more keepers: %s", missing, r.describeKeepers())
	}
	return "waiting to hear that its disk is not old: " + r.describeKeepers() + r.orderAdvice()
}

package keyring

import (
	"time"

	"referendum/federation"
	"referendum/internal/node/holder"
	"referendum/internal/node/host"
	"referendum/internal/node/uplink"
)

// A holder's replica gives the share only once it has fetched and audited the closed log. One is enough, and each costs
// the town the whole log. So the town serves the first that asks, and another only once that one is silent or has had its time.

const (
	// auditorSilence lets one of an auditor's signs be late.
	auditorSilence = 2*holder.SignEvery + holder.SignEvery/2
	// A liar can pretend to be at work, or that the line is full. So an audit has firstAuditTime, and timePerPiece for each piece,
	// which is over twice what one slow core needs. On top of that it has firstLineTime while the line is full. Each further
	// auditor has twice the first times of the one before, so that a load which they all share does not grow fast.
	firstAuditTime, timePerPiece, firstLineTime = 3 * time.Second, 100 * time.Millisecond, 2 * time.Minute
	// A silent auditor is replaced once so many warrants have had no answer. Followers wait longer, so that they do not each pick another.
	leadersWarrants, followersWarrants = 2, 4
	// fetches is how often an auditor may have the whole log unasked. It needs more than one only if it restarts.
	fetches = 3
)

// An auditor is a holder's replica that the town serves.
type auditor struct {
	heardAt    time.Duration
	unanswered int // warrants, since then

	timeLeft, lineTimeLeft time.Duration
	chargedAt              time.Duration

	piecesLeft int
	reading    int // pieces that are on their way from the disk
}

// auditors are those of one count.
type auditors struct {
	host   host.Host
	line   *uplink.Line
	pieces int // of the roll and the log

	all       map[federation.ReplicaID]*auditor
	wereHeard bool // since the last round
}

func (as *auditors) has(id federation.ReplicaID) bool { return as.all[id] != nil }

// someInTime reports whether an auditor that has time left passes a test.
func (as *auditors) someInTime(test func(*auditor) bool) bool {
	for _, a := range as.all {
		if a.timeLeft > 0 && test(a) {
			return true
		}
	}
	return false
}

// areHeard reports whether the town has good reason to wait for an audit. On a full line an auditor is silent until its next piece is whole.
func (as *auditors) areHeard() bool {
	return as.someInTime(func(a *auditor) bool {
		return as.host.Now() < a.heardAt+auditorSilence || as.line.Excuses(a.heardAt, holder.WindowBytes)
	})
}

// areAtWork is areHeard for each round of the errand, and uses up the auditors' time.
// A follower leaves the first round of a silence to the leader, or both would send the missing pieces.
func (as *auditors) areAtWork(leads bool) bool {
	now := as.host.Now()
	for _, a := range as.all {
		spent := now - a.chargedAt
		if as.line.IsBusy() || spent > 2*longestPause { // which only a full line does to the rounds
			excused := min(spent, a.lineTimeLeft)
			a.lineTimeLeft, spent = a.lineTimeLeft-excused, spent-excused
		}
		a.timeLeft, a.chargedAt = a.timeLeft-spent, now
	}
	wereHeard := as.wereHeard
	as.wereHeard = as.areHeard()
	return as.wereHeard || wereHeard && !leads
}

// asked notes that a replica has been sent the warrant. It will ask again for the pieces that it lacks.
func (as *auditors) asked(id federation.ReplicaID) {
	if a := as.all[id]; a != nil {
		a.unanswered++
		a.piecesLeft = max(a.piecesLeft, 2*holder.MaxWant)
	}
}

// hear takes a want, and returns nil if its sender is not to be served. One that asks for nothing is served by a colleague already.
func (as *auditors) hear(id federation.ReplicaID, want holder.Want, leads bool) *auditor {
	warrants := followersWarrants
	if leads {
		warrants = leadersWarrants
	}
	a, now := as.all[id], as.host.Now()
	if a == nil && len(want.Pieces) > 0 && as.someInTime(func(a *auditor) bool { return a.unanswered < warrants }) {
		return nil
	}
	if a == nil {
		a = &auditor{
			timeLeft: firstAuditTime<<len(as.all) + time.Duration(as.pieces)*timePerPiece, lineTimeLeft: firstLineTime << len(as.all),
			chargedAt: now, piecesLeft: fetches * as.pieces,
		}
		as.all[id] = a
	}
	a.heardAt, a.unanswered, as.wereHeard = now, 0, as.wereHeard || a.timeLeft > 0
	return a
}

// distrust stops the town from waiting for a replica that has lied.
func (as *auditors) distrust(id federation.ReplicaID) {
	if a := as.all[id]; a != nil {
		a.timeLeft = 0
	}
}

package keyring

import (
	"time"

	"referendum/federation"
	"referendum/internal/node/holder"
	"referendum/internal/node/host"
)

// A holder's replica gives the share only once it has fetched and audited the closed log. One is enough, and each costs
// the town the whole log. So the town serves the first that asks, and another only once that one is silent or has had its time.

const (
	// auditorSilence lets one of an auditor's signs be late.
	auditorSilence = 2*holder.SignEvery + holder.SignEvery/2
	// An audit has timePerPiece for each piece, which is over twice what one slow core needs. The first also has
	// firstAuditTime, and each further one twice as much as the last, so that a load which all holders share does not grow fast.
	firstAuditTime, timePerPiece = 3 * time.Second, 100 * time.Millisecond
	// fetches is how often an auditor may have the whole log unasked. It needs more than one only if it restarts.
	fetches = 3
)

// An auditor is a holder's replica that the town serves.
type auditor struct {
	heardAt    time.Duration
	unanswered int           // warrants, since then
	timeLeft   time.Duration // a liar can only pretend to be at work for so long
	piecesLeft int
	reading    int // pieces that are on their way from the disk
}

// auditors are those of one count.
type auditors struct {
	host   host.Host
	pieces int // of the roll and the log

	all      map[federation.ReplicaID]*auditor
	last     *auditor // the one that the town waits for, or nil
	lookedAt time.Duration
}

func (as *auditors) has(id federation.ReplicaID) bool { return as.all[id] != nil }

// isHeard reports whether the town has good reason to wait for an audit.
func (as *auditors) isHeard() bool {
	return as.last != nil && as.last.timeLeft > 0 && as.host.Now() < as.last.heardAt+auditorSilence
}

// isAtWork is isHeard for each round of the errand, and uses up the audit's time. A full line holds the rounds back, so its delays do not count.
func (as *auditors) isAtWork() bool {
	now := as.host.Now()
	if as.last != nil {
		as.last.timeLeft -= min(now-as.lookedAt, longestPause)
	}
	as.lookedAt = now
	return as.isHeard()
}

// asked notes that a replica has been sent the warrant. It will ask again for the pieces that it lacks.
func (as *auditors) asked(id federation.ReplicaID) {
	if a := as.all[id]; a != nil {
		a.unanswered++
		a.piecesLeft = max(a.piecesLeft, 2*holder.MaxWant)
	}
}

// hear takes word from a replica that audits or would like to. It returns nil if that one is not to be served.
// A silent auditor is given up only after a second warrant, since its audit would be lost, and the first reached the others no sooner.
func (as *auditors) hear(id federation.ReplicaID) *auditor {
	isVacant := as.last == nil || as.last.timeLeft <= 0 || as.last.unanswered > 1
	a := as.all[id]
	if a == nil && !isVacant {
		return nil
	}
	if a == nil {
		a = &auditor{timeLeft: firstAuditTime<<len(as.all) + time.Duration(as.pieces)*timePerPiece, piecesLeft: fetches * as.pieces}
		as.all[id] = a
	}
	if a.heardAt, a.unanswered = as.host.Now(), 0; a.timeLeft > 0 && a != as.last && !as.isHeard() {
		as.last, as.lookedAt = a, as.host.Now()
	}
	return a
}

// distrust stops the town from waiting for a replica that has lied.
func (as *auditors) distrust(id federation.ReplicaID) {
	if a := as.all[id]; a != nil {
		a.timeLeft = 0
	}
}

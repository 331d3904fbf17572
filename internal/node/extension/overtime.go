package extension

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/record"
)

// An office that is still serving voters, mixing or waiting for others looks like one that has failed. So its parent asks it before
// it acts on a declaration, and an office that has a leader objects. Any one replica's word is enough until [record.SealDue],
// so a liar gains no more than that time.
//
// The office's keepers pass on both question and answer, in case it is cut off from its parent. All show a town's latest
// notice, in case the parent has missed an extension.

const (
	// hearingTime is how long an office gets to answer. It allows for an election, and for a slow line.
	hearingTime = 5 * time.Second
	// refusalsForDown is how often a replica's link must fail, since the first may be one from before its restart.
	refusalsForDown = 2
)

// A hearing is what a parent has heard of an office that officials have declared as failed.
type hearing struct {
	since, asked time.Duration // the first and the last question, without a break between
	doubts       []int         // by replica: how many more failed links show that it is not at work
	atWorkUntil  time.Duration
}

// AtWork reports whether a declaration's office objects in time. While that is
// not known it asks the office, and must be called again and again.
func (l *Ledger) AtWork(d *record.Declaration) (atWork, known bool) {
	s, now := subject{d.Office, d.Referendum}, l.Host.Now()
	lastHardStop := NeedsClearanceUntil(l.Manifest, d).Add(l.Manifest.Mixing.Overtime)
	if !l.Manifest.TakesVoters() || !l.Clock().Before(lastHardStop) && l.isSealDue(s) {
		return false, true
	}
	h := l.hearing(s)
	anew := h.doubts == nil || now > h.asked+4*tellEvery
	if anew {
		h.since, h.doubts = now, slices.Repeat([]int{refusalsForDown}, len(l.Manifest.Offices[s.office].Replicas))
	}
	if anew || now >= h.asked+tellEvery {
		h.asked = now
		for _, office := range append(l.Manifest.WitnessOffices(s.office), s.office) {
			l.sendToOffice(office, s.append([]byte{version, topicAtWork}))
		}
	}
	atWork = now < h.atWorkUntil && !l.isSealDue(s)
	return atWork, atWork || slices.Max(h.doubts) <= 0 || now >= h.since+hearingTime
}

func (l *Ledger) isSealDue(s subject) bool {
	return !l.Clock().Before(record.SealDue(l.Manifest, l.Closes(s.office, s.referendum)))
}

func (l *Ledger) hearing(s subject) *hearing {
	if l.hearings[s] == nil {
		l.hearings[s] = new(hearing)
	}
	return l.hearings[s]
}

// LinkDown says that the link to a replica broke, or could not be made.
func (l *Ledger) LinkDown(peer federation.ReplicaID) {
	for s, h := range l.hearings {
		if s.office == peer.Office && peer.Replica < len(h.doubts) {
			h.doubts[peer.Replica]--
		}
	}
}

func (l *Ledger) keeps(keeper int, s subject) bool {
	return slices.Contains(l.Manifest.Offices[s.office].Keepers, keeper)
}

// askedIfAtWork gives no answer while the office has no leader, since it may be about to elect one, or never will.
func (l *Ledger) askedIfAtWork(from federation.ReplicaID, s subject) {
	l.show(from, s)
	if l.keeps(l.Self.Office, s) && from.Office != l.Self.Office && from.Office == l.Manifest.Offices[s.office].Parent {
		l.sendToOffice(s.office, s.append([]byte{version, topicAtWork}))
	}
	if l.Led() && s.office == l.Self.Office {
		l.send(from, s.append([]byte{version, topicWorking}))
	}
}

// takeWorking passes a child's word on, so that no leader records what another replica has refused.
func (l *Ledger) takeWorking(from federation.ReplicaID, s subject) {
	parent := l.Manifest.Offices[s.office].Parent
	if parent == l.Self.Office && (from.Office == parent || from.Office == s.office || l.keeps(from.Office, s)) {
		l.hearing(s).atWorkUntil = l.Host.Now() + hearingTime
	}
	if from.Office == s.office && (parent == l.Self.Office || parent >= 0 && l.keeps(l.Self.Office, s)) {
		l.sendToOffice(parent, s.append([]byte{version, topicWorking}))
	}
	if h := l.hearings[s]; h != nil && from.Office == s.office && from.Replica < len(h.doubts) && h.doubts[from.Replica] > 0 {
		h.doubts[from.Replica] = 0
		l.Cleared()
	}
}

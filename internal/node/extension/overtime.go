package extension

import (
	"slices"

	"referendum/federation"
	"referendum/record"
)

// An office that is still serving voters, mixing or waiting for others looks like one that has failed. So its parent asks it before
// it acts on a declaration, and an office that has a leader objects. Any one replica's word is enough until [record.SealDue],
// so a liar gains no more than that time. After it, an objection holds only while the embargo delays seals, and if a majority of
// the office has closed its polls. Each objection carries its replica's signed report of that, so what a replica of the parent
// has heard before, or has forgotten, decides nothing.
//
// The office's keepers pass on both question and answer, in case it is cut off from its parent. All show a town's latest
// announcement, in case the parent has missed an extension. The fault may be the parent's own, so it never goes by its own
// links alone. The office is down if its keepers find so too, or after a whole hearing in which those or the parent's own have answered.

// AtWork reports whether a declaration's office objects in time. While that is
// not known it asks the office, and must be called again and again.
func (l *Ledger) AtWork(d *record.Declaration) (atWork, known bool) {
	s, now := subject{d.Office, d.Referendum}, l.Host.Now()
	if !l.Manifest.TakesVoters() || !l.Clock().Before(record.EmbargoEnds(l.Manifest, d.Referendum)) && l.isSealDue(s) {
		return false, true
	}
	h := l.hearing(s)
	if h.asked.isBroken(now) || now >= h.asked.last+tellEvery {
		h.noteQuestion(now)
		for _, office := range l.askedOf(s) {
			l.sendToOffice(office, s.append([]byte{version, topicAtWork}))
		}
	}
	isDue, isDelayed := l.isSealDue(s), l.Embargo.DelaysSeals(s.referendum)
	atWork = now < h.atWorkUntil && (!isDue || isDelayed && l.Embargo.HasClosed(s.office, s.referendum))
	return atWork, atWork || h.isOver(now, isDue && !isDelayed)
}

// askedOf returns the offices that a parent asks in a hearing.
func (l *Ledger) askedOf(s subject) []int {
	offices := slices.Concat([]int{s.office}, l.Manifest.KeeperOffices(s.office), l.Manifest.KeeperOffices(l.Self.Office))
	return slices.Compact(slices.Sorted(slices.Values(offices)))
}

func (l *Ledger) isSealDue(s subject) bool {
	return !l.Clock().Before(record.SealDue(l.Manifest, l.Closes(s.office, s.referendum)))
}

func (l *Ledger) hearing(s subject) *hearing {
	if l.hearings[s] == nil {
		l.hearings[s] = &hearing{manifest: l.Manifest, office: s.office}
	}
	return l.hearings[s]
}

// LinkDown says that the link to a replica broke, or could not be made.
func (l *Ledger) LinkDown(peer federation.ReplicaID) {
	for _, h := range l.hearings {
		if h.doubts[peer] > 0 {
			h.doubts[peer]--
		}
	}
}

func (l *Ledger) keeps(keeper int, s subject) bool {
	return slices.Contains(l.Manifest.Offices[s.office].Keepers, keeper)
}

// askedIfAtWork gives no answer while the office has no leader, since it may be about to elect one, or never will.
func (l *Ledger) askedIfAtWork(from federation.ReplicaID, s subject) {
	l.show(from, s)
	if from.Office != l.Self.Office && from.Office == l.Manifest.Offices[s.office].Parent {
		answer := byte(topicAsking)
		if l.keeps(l.Self.Office, s) && l.passQuestionOn(s) {
			answer = topicDown
		}
		l.send(from, s.append([]byte{version, answer}))
	}
	if l.Led() && s.office == l.Self.Office {
		l.send(from, objection(s, l.Embargo.Report(s.referendum)))
	}
}

// passQuestionOn reports whether this keeper has found the office down.
func (l *Ledger) passQuestionOn(s subject) (down bool) {
	h, now := l.hearing(s), l.Host.Now()
	h.noteQuestion(now)
	l.sendToOffice(s.office, s.append([]byte{version, topicAtWork}))
	return h.expectsNoMoreOf(s.office) && now >= h.atWorkUntil
}

func (l *Ledger) takeAsking(from federation.ReplicaID, s subject) {
	if h := l.hearings[s]; h != nil {
		h.inTouch.note(l.Host.Now())
		if asking := h.keepers[from.Office]; asking != nil {
			asking.note(l.Host.Now())
		}
	}
}

// takeDown takes one replica's word, which says nothing of its peers' links.
func (l *Ledger) takeDown(from federation.ReplicaID, s subject) {
	l.takeAsking(from, s)
	isParent := l.Manifest.Offices[s.office].Parent == l.Self.Office
	if h := l.hearings[s]; isParent && h != nil && h.keepers[from.Office] != nil && (h.doubts[from] > 0 || !h.borneOut) {
		h.doubts[from], h.borneOut = 0, true
		l.Cleared()
	}
}

func objection(s subject, report []federation.ReplicaSignature) []byte {
	return federation.AppendSignatures(s.append([]byte{version, topicWorking}), report)
}

// takeWorking passes a child's word on, so that no leader records what another replica has refused.
func (l *Ledger) takeWorking(from federation.ReplicaID, s subject, report []federation.ReplicaSignature) {
	parent := l.Manifest.Offices[s.office].Parent
	isItsOwn := from.Office == s.office && (parent == l.Self.Office || parent >= 0 && l.keeps(l.Self.Office, s))
	if isItsOwn || parent == l.Self.Office && (from.Office == parent || l.keeps(from.Office, s)) {
		l.hearing(s).atWorkUntil = l.Host.Now() + hearingTime
		if parent == l.Self.Office {
			l.Embargo.TakeReport(s.office, s.referendum, report)
		}
	}
	if isItsOwn {
		l.sendToOffice(parent, objection(s, report))
	}
	if h := l.hearings[s]; h != nil && parent == l.Self.Office && isItsOwn && h.doubts[from] > 0 {
		h.doubts[from] = 0
		l.Cleared()
	}
}

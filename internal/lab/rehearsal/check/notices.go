package check

import (
	"slices"

	"referendum/record"
	"referendum/sig"
)

// notices are those that the replicas of an office show in one referendum.
type notices struct {
	replicas int // that have answered
	from     map[sig.PublicKey]bool
}

// AddNotices adds the notices that one replica shows. It is called once for each that answers.
func (l *Logs) AddNotices(at Place, shown []record.KeptOut) {
	l.change(at, func(log *sealedLog) {
		log.notices.replicas++
		for _, notice := range shown {
			log.notices.from[notice.Credential] = true
		}
	})
}

// checkNotice holds an office's list of those who say that they were kept out against what one voter was told.
func (t *trial) checkNotice(w *Witness, at Place) {
	log := t.Logs.at(at)
	if !log.notices.from[w.credential] {
		// A majority has signed for the notice, so any majority has a replica that shows it.
		if slices.Contains(w.noticed, at.Referendum) && log.notices.replicas > t.scenario.Replicas/2 {
			t.add(punctual, at, "%s was told that their notice is recorded, and no replica shows it", w)
		}
		return
	}
	wasRefused := slices.ContainsFunc(w.refusals, func(r refusal) bool { return r.referendum == at.Referendum })
	switch {
	case t.loggedIn(w, at) >= 0 || log.notServed[w.credential]:
		t.add(once, at, "%s has a notice, and the seal counts them too", w)
	case !wasRefused:
		t.add(told, at, "%s has a notice, and was never refused", w)
	case w.arrival > t.scenario.Referenda[at.Referendum].Closes+slack && !t.untimely[w.Office]:
		t.add(hours, at, "%s came after the close, and has a notice", w)
	}
}

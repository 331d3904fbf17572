package extension

import (
	"slices"

	"referendum/federation"
	"referendum/record"
)

// An end that the holders have logged only allows a failure, and the office that asked for it may never record one. So a town
// that finds nothing else in its way appeals to the offices above it, in turn. Each logs the appeal, and records no failure while the
// town may be serving by it. Its log says which came first.

// appealMark is the first byte of the entry that logs an appeal, which is its own effect. An announcement follows.
const appealMark = 0x89

// A standing is what an office's log had of a town when it took its intent or its appeal.
type standing int

const (
	timely   standing = iota // at a holder: nothing
	tooLate                  // a closing or a failure
	declared                 // only an end
	upheld                   // at an office above: no failure
	failed                   // a failure
	standings
)

// allows reports whether a town may carry out an extension, if the offices answer so.
func allows(m *federation.Manifest, s subject, answers func(office int, is standing) bool) bool {
	mostHolders := func(are ...standing) bool {
		return m.MostRecorders(s.office, slices.DeleteFunc(slices.Clone(m.Recorders(s.office)), func(holder int) bool {
			return !slices.ContainsFunc(are, func(is standing) bool { return answers(holder, is) })
		}))
	}
	return mostHolders(timely) || mostHolders(timely, declared) && !slices.ContainsFunc(above(m, s), func(office int) bool { return !answers(office, upheld) })
}

// above returns the offices that can record a failure which leaves a town's ballots out.
func above(m *federation.Manifest, s subject) (offices []int) {
	for o := s.office; o != m.Referenda[s.referendum].District; o = m.Offices[o].Parent {
		offices = append(offices, m.Offices[o].Parent)
	}
	return offices
}

func (l *Ledger) takeAppeal(from federation.ReplicaID, n record.Announcement) {
	if l.ready && from.Office == n.Office && l.isAbove(n) && !l.offerAppeal(n) {
		l.send(from, l.loggedMessage(n, l.appeals))
	}
}

func (l *Ledger) isAbove(n record.Announcement) bool {
	return slices.Contains(above(l.Manifest, townOf(n)), l.Self.Office)
}

func (l *Ledger) lacksAppeal(n record.Announcement) bool {
	return l.isAbove(n) && n.Order.Extend.Closes.After(l.appeals[townOf(n)].closes)
}

// offerAppeal reports whether the appeal is news.
func (l *Ledger) offerAppeal(n record.Announcement) bool {
	if !l.lacksAppeal(n) {
		return false
	}
	if l.CheckSeated(&n.Order.Document) == nil {
		l.appealBacklog.Offer(townOf(n), n.Append([]byte{appealMark}))
	}
	return true
}

func (l *Ledger) applyAppeal(n record.Announcement) {
	s, is := townOf(n), upheld
	if slices.ContainsFunc(n.Path(l.Manifest), func(office int) bool { return l.Ended(office, s.referendum) != "" }) {
		is = failed
	}
	l.appeals[s] = plea{n.Order.Extend.Closes, is}
	l.appealBacklog.Settle(s)
	if l.ready {
		l.sendToOffice(n.Office, l.loggedMessage(n, l.appeals))
	}
}

// mayServeOnAppeal is [Ledger.mayServe] for an office above a town.
func (l *Ledger) mayServeOnAppeal(s subject) bool {
	return !l.isKnownClosed(s) && (l.appealBacklog.Has(s) || l.Clock().Before(l.appeals[s].closes))
}

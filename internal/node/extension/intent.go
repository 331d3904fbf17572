package extension

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"referendum/federation"
	"referendum/record"
	"referendum/sig"
)

// Before a town carries out an extension, most of its holders log its intent. That keeps them from logging an
// end, since the town may be serving voters by now. It holds up nothing else, since the town may have closed first.

// IntentMark is the first byte of the entry that logs an intent, which is its own effect. An announcement follows.
const IntentMark = 0x87

// An intention is an extension that this town has been ordered, and that waits for its holders.
type intention struct {
	town    subject
	answers [standings]voices
	next    time.Duration // nobody is asked before it
	agreed  func()
}

// A plea is the latest intent or appeal of a town in an office's log.
type plea struct {
	closes   time.Time
	standing standing
}

type intentionKey struct {
	referendum int
	closes     int64 // in Unix seconds
}

// Intend returns the clearance with which this town may carry out an extension, once most of its holders
// have logged the intent in time. Until then it returns nil, asks them, and calls agreed once they have. It repeats nothing by itself, since the
// officials repeat their order. It is record.ErrCannotAmend if too many of them have taken the town for closed.
func (l *Ledger) Intend(order *record.Order, agreed func()) (Clearance, error) {
	m, town, key := l.Manifest, l.Self.Office, intentionKey{order.Extend.Referendum, order.Extend.Closes.Unix()}
	if l.intentions[key] == nil {
		l.intentions[key] = &intention{town: subject{town, key.referendum}}
		for is := range standings {
			l.intentions[key].answers[is] = voices{}
		}
		l.disclaim(order.Extend, time.Second)
	}
	i := l.intentions[key]
	// A town that can log nothing must not keep its own failure from being recorded.
	speaks := l.Host.Now() >= i.next && l.Led()
	if speaks {
		i.next = l.Host.Now() + tellEvery
	}
	if l.isAgreed(i) {
		var c Clearance
		for _, is := range []standing{timely, declared} {
			c = append(c, i.answers[is].statements(m, m.Recorders(town), loggedAnswer(i.town, order.Extend.Closes, is))...)
		}
		c = append(c, i.answers[upheld].statements(m, above(m, i.town), loggedAnswer(i.town, order.Extend.Closes, upheld))...)
		if speaks { // the leader may be cut off from the holders
			l.sendToOffice(town, append([]byte{version, topicCleared}, c.Attach(nil)...))
		}
		return c, nil
	}
	if !l.mayBeAgreed(i) {
		return nil, fmt.Errorf("%w: its holders have taken %s for closed, so that it can be recorded as failed or counted", record.ErrCannotAmend, m.Offices[town].ID)
	}
	if i.agreed = agreed; speaks {
		n := record.Announcement{Office: town, Order: order}
		l.ask(m.Recorders(town), i.answers[timely], n.Append([]byte{version, topicIntent}))
		if l.appealsTo(i) != nil {
			l.ask(l.appealsTo(i), i.answers[upheld], n.Append([]byte{version, topicAppeal}))
		}
	}
	return nil, nil
}

// appealsTo returns the offices above the town, up to the first that has not upheld its appeal. An appeal holds
// up a declaration, so none is made while the holders or an office further down may yet stand in the way.
func (l *Ledger) appealsTo(i *intention) []int {
	m, town := l.Manifest, i.town.office
	ended := i.answers[declared].holders(m, town)
	if len(ended) == 0 || !m.MostRecorders(town, append(ended, i.answers[timely].holders(m, town)...)) {
		return nil
	}
	offices := above(m, i.town)
	if next := slices.IndexFunc(offices, func(office int) bool { return i.answers[upheld].majority(m, office) == nil }); next >= 0 {
		return offices[:next+1]
	}
	return offices
}

// disclaim tells those who were asked, ever more seldom, once this town has closed without an extension that it intended.
func (l *Ledger) disclaim(e *record.Extension, pause time.Duration) {
	if last := l.Latest(e.Referendum); last != nil && !last.Extend.Closes.Before(e.Closes) || l.Clock().After(e.Closes) {
		return
	}
	if town := l.Self.Office; l.ready && l.Closed(e.Referendum) {
		asked := slices.Concat(l.Manifest.Recorders(town), l.appealsTo(l.intentions[intentionKey{e.Referendum, e.Closes.Unix()}]))
		l.ask(asked, nil, l.signed(endedAnswer(subject{town, e.Referendum})))
		pause *= 2
	}
	l.Host.After(pause, func() { l.disclaim(e, pause) })
}

func (l *Ledger) isAgreed(i *intention) bool {
	return allows(l.Manifest, i.town, func(office int, is standing) bool { return i.answers[is].majority(l.Manifest, office) != nil })
}

// mayBeAgreed takes each office that has not answered to give the best answer.
func (l *Ledger) mayBeAgreed(i *intention) bool {
	excludedBy := [standings][]standing{timely: {tooLate, declared}, declared: {tooLate}, upheld: {failed}}
	return allows(l.Manifest, i.town, func(office int, is standing) bool {
		return !slices.ContainsFunc(excludedBy[is], func(other standing) bool { return i.answers[other].majority(l.Manifest, office) != nil })
	})
}

func (l *Ledger) takeLogged(from federation.ReplicaID, signature sig.Signature, s subject, closes time.Time, is standing) {
	if i := l.intentions[intentionKey{s.referendum, closes.Unix()}]; i != nil && s == i.town && is < standings && !l.isAgreed(i) {
		if i.answers[is][from] = signature; l.isAgreed(i) {
			i.agreed()
		}
	}
}

// takeCleared takes the holders' answers from another replica of the town.
func (l *Ledger) takeCleared(c Clearance) {
	for _, answer := range c {
		for _, signed := range answer.Signatures {
			if bytes.HasPrefix(answer.Body, []byte{version, topicLogged}) { // which is believed only by its signature
				l.Peer(federation.ReplicaID{Office: answer.Office, Replica: signed.Replica}, slices.Concat(answer.Body, signed.Signature[:]))
			}
		}
	}
}

// takeIntent is for a holder.
func (l *Ledger) takeIntent(from federation.ReplicaID, n record.Announcement) {
	if l.ready && from.Office == n.Office && l.Manifest.RecordsFor(l.Self.Office, n.Office) && !l.offerIntent(n) {
		l.send(from, l.loggedMessage(n, l.intents))
	}
}

func (l *Ledger) loggedMessage(n record.Announcement, pleas map[subject]plea) []byte {
	s := townOf(n)
	return l.signed(loggedAnswer(s, n.Order.Extend.Closes, pleas[s].standing))
}

func (l *Ledger) lacksIntent(n record.Announcement) bool {
	return l.Manifest.RecordsFor(l.Self.Office, n.Office) && n.Order.Extend.Closes.After(l.intents[townOf(n)].closes)
}

// offerIntent reports whether the intent is news.
func (l *Ledger) offerIntent(n record.Announcement) bool {
	if !l.lacksIntent(n) {
		return false
	}
	if l.CheckSeated(&n.Order.Document) == nil {
		l.intentBacklog.Offer(townOf(n), n.Append([]byte{IntentMark}))
		l.endBacklog.Settle(townOf(n))
	}
	return true
}

func (l *Ledger) applyIntent(n record.Announcement) {
	s, is := townOf(n), timely
	if l.Ended(s.office, s.referendum) != "" {
		is = tooLate
	} else if l.ended[s] {
		is = declared
	}
	l.intents[s] = plea{n.Order.Extend.Closes, is}
	l.intentBacklog.Settle(s)
	l.endBacklog.Settle(s)
	if l.ready { // the town is most likely waiting
		l.sendToOffice(n.Office, l.loggedMessage(n, l.intents))
	}
}

// mayServe reports whether a town may be open by an intent, also one that is still on its way into the log.
func (l *Ledger) mayServe(s subject) bool {
	return !l.isKnownClosed(s) && (l.intentBacklog.Has(s) || l.Clock().Before(l.intents[s].closes))
}

func (l *Ledger) isKnownClosed(s subject) bool {
	return l.Ended(s.office, s.referendum) != "" || l.disclaimed[s]
}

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

// IntentMark is the first byte of the entry that logs an intent, which is its own effect. A notice follows.
const IntentMark = 0x87

// An intention is an extension that this town has been ordered, and that waits for its holders.
type intention struct {
	timely, late voices
	next         time.Duration // nobody is asked before it
	agreed       func()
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
		l.intentions[key] = &intention{timely: voices{}, late: voices{}}
		l.disclaim(order.Extend, time.Second)
	}
	i := l.intentions[key]
	// A town that can log nothing must not keep its own failure from being recorded.
	speaks := l.Host.Now() >= i.next && l.Led()
	if speaks {
		i.next = l.Host.Now() + tellEvery
	}
	if l.isAgreed(i) {
		c := i.timely.statements(m, m.Holders(town), loggedAnswer(subject{town, key.referendum}, order.Extend.Closes, false))
		if speaks { // the leader may be cut off from the holders
			l.sendToOffice(town, append([]byte{version, topicCleared}, c.Attach(nil)...))
		}
		return c, nil
	}
	if _, left := i.late.split(m, town); !m.MostHolders(town, left) {
		return nil, fmt.Errorf("%w: its holders have taken %s for closed, so that it can be recorded as failed or counted", record.ErrCannotAmend, m.Offices[town].ID)
	}
	if i.agreed = agreed; speaks {
		l.ask(m.Holders(town), i.timely, record.Notice{Office: town, Order: order}.Append([]byte{version, topicIntent}))
	}
	return nil, nil
}

// disclaim tells the holders, ever more seldom, once this town has closed without an extension that it intended.
func (l *Ledger) disclaim(e *record.Extension, pause time.Duration) {
	if last := l.Latest(e.Referendum); last != nil && !last.Extend.Closes.Before(e.Closes) || l.Host.Wall().After(e.Closes) {
		return
	}
	if town := l.Self.Office; l.ready && l.Closed(e.Referendum) {
		l.ask(l.Manifest.Holders(town), nil, l.signed(endedAnswer(subject{town, e.Referendum})))
		pause *= 2
	}
	l.Host.After(pause, func() { l.disclaim(e, pause) })
}

func (l *Ledger) isAgreed(i *intention) bool {
	holders, _ := i.timely.split(l.Manifest, l.Self.Office)
	return l.Manifest.MostHolders(l.Self.Office, holders)
}

func (l *Ledger) takeLogged(from federation.ReplicaID, signature sig.Signature, s subject, closes time.Time, late bool) {
	switch i := l.intentions[intentionKey{s.referendum, closes.Unix()}]; {
	case i == nil || s.office != l.Self.Office || l.isAgreed(i):
	case late:
		i.late[from] = signature
	default:
		i.timely[from] = signature
		if l.isAgreed(i) {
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
func (l *Ledger) takeIntent(from federation.ReplicaID, n record.Notice) {
	if l.ready && from.Office == n.Office && l.Manifest.HoldsFor(l.Self.Office, n.Office) && !l.offerIntent(n) {
		l.send(from, l.loggedMessage(n))
	}
}

func (l *Ledger) loggedMessage(n record.Notice) []byte {
	s := townOf(n)
	return l.signed(loggedAnswer(s, n.Order.Extend.Closes, l.intents[s].late != ""))
}

func (l *Ledger) lacksIntent(n record.Notice) bool {
	return l.Manifest.HoldsFor(l.Self.Office, n.Office) && n.Order.Extend.Closes.After(l.intents[townOf(n)].closes)
}

// offerIntent reports whether the intent is news.
func (l *Ledger) offerIntent(n record.Notice) bool {
	if !l.lacksIntent(n) {
		return false
	}
	if l.CheckSeated(&n.Order.Document) == nil {
		l.intentBacklog.Offer(townOf(n), n.Append([]byte{IntentMark}))
		l.endBacklog.Settle(townOf(n))
	}
	return true
}

func (l *Ledger) applyIntent(n record.Notice) {
	s := townOf(n)
	l.intents[s] = hours{n.Order, n.Order.Extend.Closes, l.whyLate(s)}
	l.intentBacklog.Settle(s)
	l.endBacklog.Settle(s)
	if l.ready { // the town is most likely waiting
		l.sendToOffice(n.Office, l.loggedMessage(n))
	}
}

// mayServe reports whether a town may be open by an intent, also one that is still on its way into the log.
func (l *Ledger) mayServe(s subject) bool {
	hasClosed := l.Ended(s.office, s.referendum) != "" || l.closedBy[s].majority(l.Manifest, s.office) != nil
	return !hasClosed && (l.intentBacklog.Has(s) || l.Clock().Before(l.intents[s].closes))
}

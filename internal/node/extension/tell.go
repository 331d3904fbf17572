package extension

import (
	"fmt"
	"slices"
	"time"

	"referendum/federation"
	"referendum/record"
	"referendum/sig"
)

// tellEvery paces a question that has had no answer.
const tellEvery = 250 * time.Millisecond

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
// have logged that in time. Until then it returns nil, asks them, and calls agreed once they have. It repeats nothing by itself, since the
// officials repeat their order. It is record.ErrCannotAmend if too many of them have taken the town for closed.
func (l *Ledger) Intend(order *record.Order, agreed func()) (Clearance, error) {
	m, town, key := l.Manifest, l.Self.Office, intentionKey{order.Extend.Referendum, order.Extend.Closes.Unix()}
	if l.intentions[key] == nil {
		l.intentions[key] = &intention{timely: voices{}, late: voices{}}
	}
	i := l.intentions[key]
	if l.isAgreed(i) {
		return i.timely.statements(m, m.Holders(town), loggedAnswer(subject{town, key.referendum}, order.Extend.Closes, false)), nil
	}
	if _, left := i.late.split(m, town); !m.MostHolders(town, left) {
		return nil, fmt.Errorf("%w: its holders have taken %s for closed, so that it can be recorded as failed or counted", record.ErrCannotAmend, m.Offices[town].ID)
	}
	i.agreed = agreed
	if now := l.Host.Now(); now >= i.next {
		i.next = now + tellEvery
		l.ask(m.Holders(town), i.timely, noticeMessage(record.Notice{Office: town, Order: order}))
	}
	return nil, nil
}

func (l *Ledger) isAgreed(i *intention) bool {
	holders, _ := i.timely.split(l.Manifest, l.Self.Office)
	return l.Manifest.MostHolders(l.Self.Office, holders)
}

func noticeMessage(n record.Notice) []byte { return n.Append([]byte{version, topicNotice}) }

func (l *Ledger) loggedMessage(n record.Notice) []byte {
	s := subject{n.Office, n.Order.Extend.Referendum}
	return l.signed(loggedAnswer(s, n.Order.Extend.Closes, l.known[s].late != ""))
}

func (l *Ledger) takeLogged(from federation.ReplicaID, signature sig.Signature, s subject, closes time.Time, late bool) {
	if last := l.latest[s.referendum]; last.Order != nil && last.Office == s.office && last.Order.Extend.Closes.Unix() == closes.Unix() {
		l.told[s.referendum][from] = signature
	}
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

// audience returns the offices that this one tells. Each parent tells the next.
func (l *Ledger) audience(referendum int) (offices []int) {
	m, self := l.Manifest, l.Self.Office
	if m.Offices[self].Municipal() {
		offices = m.Holders(self)
	}
	if parent := m.Offices[self].Parent; m.Referenda[referendum].District != self && !slices.Contains(offices, parent) {
		offices = append(offices, parent)
	}
	return offices
}

// tell sends the latest notices until they are answered, or their time has passed.
func (l *Ledger) tell() {
	if !l.ready || l.telling || len(l.latest) == 0 {
		return
	}
	for _, referendum := range l.Manifest.Offices[l.Self.Office].Referenda {
		n := l.latest[referendum]
		if n.Order == nil || !l.Host.Wall().Before(n.Order.Extend.Closes) {
			continue
		}
		if sent := l.ask(l.audience(referendum), l.told[referendum], noticeMessage(n)); sent {
			l.telling = true
		}
	}
	if l.telling {
		l.Host.After(tellEvery, func() {
			l.telling = false
			l.tell()
		})
	}
}

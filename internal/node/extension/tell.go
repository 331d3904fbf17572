package extension

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/record"
	"referendum/sig"
	"referendum/wire"
)

// tellEvery paces a question that has had no answer.
const tellEvery = 250 * time.Millisecond

// longestPause is the most time between two copies of an announcement.
const longestPause = 2 * time.Second

func announcementMessage(n record.Announcement) []byte {
	return n.Append([]byte{version, topicAnnouncement})
}

func (l *Ledger) takeAnnouncement(from federation.ReplicaID, n record.Announcement) {
	if l.ready && l.believes(from, n) && !l.offer(n) {
		e := n.Order.Extend
		l.send(from, wire.AppendBool(wire.AppendU64(townOf(n).append([]byte{version, topicNoted}), uint64(e.Closes.Unix())), e.Paper))
	}
}

// believes reports whether a replica's announcement may be logged. An order is public, and does not show that the town has carried it
// out. So it takes a majority of an office that can know: the town, one of its holders, or one above it.
func (l *Ledger) believes(from federation.ReplicaID, n record.Announcement) bool {
	m := l.Manifest
	if len(l.news(n)) == 0 {
		return true
	}
	if !m.Covers(from.Office, n.Office) && !m.RecordsFor(from.Office, n.Office) {
		return false
	}
	order := n.Order.Hash()
	l.passedOn[passer{from, n.Office, pollOf(n)}] = order
	senders, saying := &m.Offices[from.Office], 0
	for replica := range senders.Replicas {
		if l.passedOn[passer{federation.ReplicaID{Office: from.Office, Replica: replica}, n.Office, pollOf(n)}] == order {
			saying++
		}
	}
	return saying >= senders.Majority()
}

// A passer is a replica that has passed on an announcement about a town.
type passer struct {
	federation.ReplicaID
	town int
	poll
}

func (l *Ledger) takeNoted(from federation.ReplicaID, s subject, closes time.Time, paper bool) {
	p := poll{s.referendum, paper}
	if last := l.latest[p]; last.Order != nil && last.Office == s.office && last.Order.Extend.Closes.Unix() == closes.Unix() {
		l.told[p][from] = sig.Signature{}
	}
}

// fetch asks a town and its holders for its latest announcement, since officials speak of one that has not come.
func (l *Ledger) fetch(s subject) {
	if now := l.Host.Now(); now >= l.fetchAt[s] {
		l.fetchAt[s] = now + tellEvery
		l.ask(askedAbout(l.Manifest, s.office), nil, s.append([]byte{version, topicFetch}))
	}
}

// show sends the latest announcement of a town, if this is that town or one of its holders, and has any. The town sends that of each poll.
func (l *Ledger) show(to federation.ReplicaID, s subject) {
	orders := []*record.Order{l.known[s].order}
	if s.office == l.Self.Office {
		orders = []*record.Order{l.latest[poll{s.referendum, false}].Order, l.latest[poll{s.referendum, true}].Order}
	}
	for _, order := range orders {
		if l.ready && order != nil && l.Manifest.Offices[s.office].Municipal() {
			l.send(to, announcementMessage(record.Announcement{Office: s.office, Order: order}))
		}
	}
}

// audience returns the offices that this one tells. Each parent tells the next.
func (l *Ledger) audience(referendum int) (offices []int) {
	m, self := l.Manifest, l.Self.Office
	if m.Offices[self].Municipal() {
		offices = m.Recorders(self)
	}
	if parent := m.Offices[self].Parent; m.Referenda[referendum].District != self && !slices.Contains(offices, parent) {
		offices = append(offices, parent)
	}
	return offices
}

// tell is a round of the outbox. It sends the latest announcements until they are answered, or their hard stop has passed.
func (l *Ledger) tell() (again bool) {
	for _, referendum := range l.Manifest.Offices[l.Self.Office].Referenda {
		for _, p := range []poll{{referendum, false}, {referendum, true}} {
			n := l.latest[p]
			if n.Order == nil || !l.Clock().Before(n.Order.Extend.Closes.Add(l.Manifest.Mixing.Overtime)) {
				continue
			}
			if sent := l.ask(l.audience(referendum), l.told[p], announcementMessage(n)); sent {
				again = true
			}
		}
	}
	return again
}

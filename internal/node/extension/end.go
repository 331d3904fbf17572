package extension

import (
	"errors"
	"time"

	"referendum/federation"
	"referendum/record"
	"referendum/sig"
	"referendum/wire"
)

// An office above a town may have missed its extension, and cannot tell a dead town from one that is cut
// off. So before it records a failure, it has most of the town's holders log an end: no extension
// is running, and any later one needs an appeal. A town carries out an extension only once most of its
// holders have logged the intent in time. The two majorities share a holder, whose log says which came first.

// EndMark is the first byte of the entry that logs an end, which is its own effect. The town and the declaration of topicEnd follow.
const EndMark = 0x86

// openEnd checks that an entry has the officials' signatures, so that no parent can forestall an extension by itself.
func (l *Ledger) openEnd(entry []byte) (_ subject, _ *record.Declaration, valid bool) {
	m, r := l.Manifest, wire.NewReader(entry[1:])
	town := r.U32()
	d, err := record.OpenDeclaration(m, r.Rest())
	if err != nil || !m.HasOffice(town) || !m.Covers(d.Office, town) {
		return subject{}, nil, false
	}
	return subject{town, d.Referendum}, d, true
}

// askedToEnd is for a holder, and for the town itself, which can say that it has closed.
func (l *Ledger) askedToEnd(from federation.ReplicaID, known time.Time, entry []byte) {
	switch s, d, valid := l.openEnd(entry); {
	case !valid || !l.ready:
	case l.Of(s.office, s.referendum) != nil && l.Of(s.office, s.referendum).Extend.Closes.Unix() > known.Unix():
		l.show(from, s) // or the asker would take the seal for overdue, and pass over an objection
	case l.ended[s], s.office == l.Self.Office && l.Closed(s.referendum):
		l.send(from, l.signed(endedAnswer(s)))
	case l.isByReplaced(d):
	case l.mayEnd(s):
		l.endBacklog.Offer(s, entry)
	default: // the asker may have missed it
		l.show(from, s)
	}
}

// isByReplaced lets a successor pass of whom this holder has not heard, since the town that would have told it has failed.
func (l *Ledger) isByReplaced(d *record.Declaration) bool {
	return errors.Is(l.CheckSeated(&d.Document), federation.ErrReplaced)
}

func (l *Ledger) lacksEnd(s subject) bool {
	return l.Manifest.RecordsFor(l.Self.Office, s.office) && !l.ended[s]
}

func (l *Ledger) mayEnd(s subject) bool {
	return l.lacksEnd(s) && !l.Clock().Before(l.Closes(s.office, s.referendum)) && !l.mayServe(s)
}

func (l *Ledger) offerEnd(entry []byte) {
	if s, d, valid := l.openEnd(entry); valid && !l.isByReplaced(d) && l.mayEnd(s) {
		l.endBacklog.Offer(s, entry)
	}
}

func (l *Ledger) judgeEnd(entry []byte) []byte {
	if s, _, valid := l.openEnd(entry); !valid || !l.lacksEnd(s) {
		return nil
	}
	return entry
}

func (l *Ledger) applyEnd(effect []byte) {
	s, d, valid := l.openEnd(effect)
	if !valid {
		return
	}
	l.ended[s] = true
	l.endBacklog.Settle(s)
	if l.ready {
		l.sendToOffice(l.Manifest.Offices[d.Office].Parent, l.signed(endedAnswer(s)))
	}
}

// An enquiry is what an office above a town has heard of its end.
type enquiry struct {
	ended voices
	next  time.Duration // nobody is asked before it
}

// MayBeOpen returns the towns, at or beneath a declaration's office, that may be serving an extension for all
// that this replica knows. It asks them and their holders, and Config.Cleared says when there is news.
func (l *Ledger) MayBeOpen(d *record.Declaration) (towns []int) {
	if !l.Clock().Before(NeedsClearanceUntil(l.Manifest, d)) {
		return nil
	}
	for _, town := range townsOf(l.Manifest, d) {
		if s := (subject{town, d.Referendum}); !l.hasEnded(s) || l.mayServeOnAppeal(s) {
			towns = append(towns, town)
			l.enquire(s, d)
		}
	}
	return towns
}

// WithClearance returns what to propose for the entry of a declaration, once [Ledger.MayBeOpen] has no town left.
func (l *Ledger) WithClearance(d *record.Declaration, entry []byte) []byte {
	m := l.Manifest
	var c Clearance
	for _, town := range townsOf(m, d) {
		s := subject{town, d.Referendum}
		if !l.hasEnded(s) { // so it is late enough to do without
			return entry
		}
		c = append(c, l.enquiries[s].ended.statements(m, askedAbout(m, town), endedAnswer(s))...)
	}
	return c.Attach(entry)
}

// townsOf returns the towns with voters at or beneath a declaration's office.
func townsOf(m *federation.Manifest, d *record.Declaration) (towns []int) {
	for town := range m.Offices {
		if o := &m.Offices[town]; o.Municipal() && o.Electorate > 0 && m.Covers(d.Office, town) {
			towns = append(towns, town)
		}
	}
	return towns
}

// askedAbout returns the offices that can tell of a town's end.
func askedAbout(m *federation.Manifest, town int) []int {
	return append([]int{town}, m.Recorders(town)...)
}

func (l *Ledger) enquire(s subject, d *record.Declaration) {
	if l.enquiries[s] == nil {
		l.enquiries[s] = &enquiry{ended: voices{}}
	}
	if q, now := l.enquiries[s], l.Host.Now(); now >= q.next {
		q.next = now + tellEvery
		question := wire.AppendU64([]byte{version, topicEnd}, uint64(l.Closes(d.Office, d.Referendum).Unix()))
		question = append(wire.AppendU32(question, s.office), d.Encode()...)
		l.ask(askedAbout(l.Manifest, s.office), q.ended, question)
	}
}

// hasEnded stays true once it is.
func (l *Ledger) hasEnded(s subject) bool {
	q := l.enquiries[s]
	if q == nil {
		return false
	}
	holders := q.ended.holders(l.Manifest, s.office)
	return l.Manifest.MostRecorders(s.office, holders) || q.ended.majority(l.Manifest, s.office) != nil
}

func (l *Ledger) takeEnded(from federation.ReplicaID, signature sig.Signature, s subject) {
	l.takeDisclaimer(from, signature, s)
	if l.enquiries[s] == nil || l.hasEnded(s) {
		return
	}
	l.enquiries[s].ended[from] = signature
	if l.hasEnded(s) {
		l.Cleared()
	}
}

// Package extension makes an extension of the hours known to all who go by an office's
// closing time: its holders, who record no closing before it, and the offices above,
// which record no failure before it.
//
// Each of those keeps a [record.Announcement] in its log, once the town has carried the order out. A town does that
// only once most of its holders have logged its intent, and an office above asks those holders before it
// records a failure. The officials ask them all whether they have the announcement. It runs in host turns.
package extension

import (
	"fmt"
	"slices"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/node/boards"
	"referendum/internal/node/embargo"
	"referendum/internal/node/host"
	"referendum/internal/node/outbox"
	"referendum/internal/node/proposer"
	"referendum/internal/node/replica"
	"referendum/internal/node/uplink"
	"referendum/merkle"
	"referendum/record"
)

// EntryMark is the first byte of the entry that logs an announcement, which is its own effect. The announcement follows.
const EntryMark = 0x88

// earlierMark is what releases up to 0.9.0 logged for an intent and an announcement alike. A holder takes it for an
// intent. A town that has carried the order out says so again whenever it starts.
const earlierMark = 0x83

// Owns reports whether an entry or effect with some first byte is a Ledger's.
func Owns(mark byte) bool {
	return mark == EntryMark || mark == earlierMark || mark == IntentMark || mark == appealMark || mark == EndMark || mark == disclaimerMark
}

// Config is what a Ledger needs.
type Config struct {
	Host     host.Host
	Line     *uplink.Line
	Manifest *federation.Manifest
	Self     federation.ReplicaID
	Signer   *federation.Signer
	Propose  func(entry []byte) error
	// Ended says what in the applied state has taken an office for closed. It is empty if nothing has.
	Ended func(office, referendum int) string
	// Moved is called whenever [Ledger.Closes] has a later answer.
	Moved func(office, referendum int)
	// Clock returns a time that most of the office's clocks have reached.
	Clock func() time.Time
	// Closed reports whether this office is a town whose log has closed a referendum's last poll.
	Closed func(referendum int) bool
	// Embargo tells whether a child has no seal only because it has had to wait for other towns' polls.
	Embargo *embargo.Embargo
	// Led reports whether this replica follows a leader, or leads a majority.
	Led func() bool
	// CheckSeated says whether those who signed an order hold their seats in the applied log.
	CheckSeated func(*record.Document) error
	// Cleared is called whenever [Ledger.MayBeOpen] has one town less, or [Ledger.AtWork] may know more.
	Cleared func()
}

// A Ledger is what one replica knows of extensions.
type Ledger struct {
	Config
	ready bool

	// The applied state.
	known      map[subject]hours
	intents    map[subject]plea             // of the towns whose keys this office holds
	appeals    map[subject]plea             // of the towns beneath it
	latest     map[poll]record.Announcement // of this office and those beneath it
	whole      map[int]time.Time            // the latest closing time of an order for all of this office, by referendum
	ended      map[subject]bool             // the towns whose failure this holder has allowed
	disclaimed map[subject]bool             // the towns that have closed in spite of a plea

	offered map[subject]time.Time // the latest that has been on its way into the log
	backlog proposer.Backlog[subject]
	told    map[poll]voices // who has said that its log has the latest
	outbox  outbox.Outbox

	passedOn          map[passer]merkle.Hash    // the last order of each
	fetchAt           map[subject]time.Duration // nobody is asked before it
	intentions        map[intentionKey]*intention
	intentBacklog     proposer.Backlog[subject]
	appealBacklog     proposer.Backlog[subject]
	disclaimerBacklog proposer.Backlog[subject]
	endBacklog        proposer.Backlog[subject]
	hearings          map[subject]*hearing
	enquiries         map[subject]*enquiry
	closedBy          map[subject]voices // the replicas that say that their town has closed in spite of its intent
}

// A subject's office is a child of this one, or one whose keys it holds.
type subject struct{ office, referendum int }

// A poll tells the orders for a referendum's paper polls alone from those that keep it open online. The latest of each kind is passed on.
type poll struct {
	referendum int
	paper      bool
}

func pollOf(n record.Announcement) poll { return poll{n.Order.Extend.Referendum, n.Order.Extend.Paper} }

type hours struct {
	order  *record.Order
	closes time.Time
	online time.Time // the latest of an order that was not for paper alone, or zero
	late   string    // what Ended said when the announcement was applied
}

// New returns the state before the first entry.
func New(c Config) *Ledger {
	backlog := proposer.Backlog[subject]{Host: c.Host, Self: c.Self, Propose: c.Propose}
	l := &Ledger{
		Config: c, known: map[subject]hours{}, latest: map[poll]record.Announcement{}, whole: map[int]time.Time{}, offered: map[subject]time.Time{},
		backlog: backlog, intentBacklog: backlog, appealBacklog: backlog, endBacklog: backlog, told: map[poll]voices{},
		passedOn: map[passer]merkle.Hash{}, fetchAt: map[subject]time.Duration{}, intents: map[subject]plea{}, appeals: map[subject]plea{}, hearings: map[subject]*hearing{},
		ended: map[subject]bool{}, intentions: map[intentionKey]*intention{}, enquiries: map[subject]*enquiry{}, closedBy: map[subject]voices{},
		disclaimed: map[subject]bool{}, disclaimerBacklog: backlog,
	}
	l.outbox = outbox.Outbox{Host: c.Host, Line: c.Line, Longest: longestPause, Round: l.tell}
	return l
}

// Closes returns when the last poll, online or paper, closes at an office and all beneath it. An announcement counts from
// when it is offered, so that a leader never proposes behind it what it forbids.
func (l *Ledger) Closes(office, referendum int) time.Time {
	s := subject{office, referendum}
	return slices.MaxFunc([]time.Time{l.Manifest.Referenda[referendum].LastPoll(), l.known[s].closes, l.offered[s]}, time.Time.Compare)
}

// Latest returns the order that keeps this office, or one beneath it, open longest. It may be nil.
func (l *Ledger) Latest(referendum int) *record.Order {
	online, paper := l.latest[poll{referendum, false}].Order, l.latest[poll{referendum, true}].Order
	if online == nil || paper != nil && paper.Extend.Closes.After(online.Extend.Closes) {
		return paper
	}
	return online
}

// Beneath returns until when this office was extended as a whole, if it was, and by id
// the latest closing time of each child at or beneath which there is an extension. Both are of the online polls.
func (l *Ledger) Beneath(referendum int) (whole time.Time, children map[string]time.Time) {
	children = map[string]time.Time{}
	for _, child := range l.Manifest.Offices[l.Self.Office].Children {
		if h, extended := l.known[subject{child, referendum}]; extended && h.late == "" && !h.online.IsZero() {
			children[l.Manifest.Offices[child].ID] = h.online
		}
	}
	return l.whole[referendum], children
}

// Of is like Latest for this office, a child, or one whose keys it holds.
func (l *Ledger) Of(office, referendum int) *record.Order {
	if office == l.Self.Office {
		return l.Latest(referendum)
	}
	return l.known[subject{office, referendum}].order
}

// subjects returns what an announcement speaks of, as far as this office is concerned.
func (l *Ledger) subjects(n record.Announcement) (subjects []subject) {
	m := l.Manifest
	if m.RecordsFor(l.Self.Office, n.Office) {
		subjects = append(subjects, subject{n.Office, n.Order.Extend.Referendum})
	}
	for _, office := range n.Path(m) {
		if m.Offices[office].Parent == l.Self.Office {
			subjects = append(subjects, subject{office, n.Order.Extend.Referendum})
		}
	}
	return slices.Compact(subjects)
}

// news returns the subjects that an announcement would change. A holder goes only by the last poll, but a parent also states the online close.
func (l *Ledger) news(n record.Announcement) []subject {
	return slices.DeleteFunc(l.subjects(n), func(s subject) bool {
		e, known := n.Order.Extend, l.known[s]
		if !e.Paper && l.Manifest.Offices[s.office].Parent == l.Self.Office {
			return !e.Closes.After(known.online)
		}
		return !e.Closes.After(known.closes)
	})
}

// Notify reports whether the log has an announcement's time or a later one, and otherwise asks those who can
// know whether the town has carried it out. Anybody may have sent it, so it is never logged on that word.
// It is record.ErrCannotAmend if the announcement came too late, or is no business of this office.
func (l *Ledger) Notify(n record.Announcement) (done bool, _ error) {
	subjects, unseated := l.subjects(n), l.CheckSeated(&n.Order.Document)
	switch {
	case subjects == nil:
		return false, fmt.Errorf("%w: this office is neither a holder of %s nor above it", record.ErrCannotAmend, l.Manifest.Offices[n.Office].ID)
	case !l.ready:
		return false, api.ErrNotReady
	case unseated != nil && len(l.news(n)) > 0:
		// If a town carried the order out before its signer was replaced, that town passes it on.
		return false, boards.Refusal(unseated, record.ErrCannotAmend)
	case len(l.news(n)) > 0:
		l.fetch(townOf(n))
		return false, nil
	}
	for _, s := range subjects {
		if late := l.known[s].late; late != "" {
			return false, fmt.Errorf("%w: %s", record.ErrCannotAmend, late)
		}
	}
	return true, nil
}

// offer reports whether the announcement is news.
func (l *Ledger) offer(n record.Announcement) bool {
	news := l.news(n)
	for _, s := range news {
		if closes := n.Order.Extend.Closes; closes.After(l.offered[s]) {
			l.offered[s] = closes
			l.backlog.Settle(s)
			l.moved(s)
		}
		l.backlog.Offer(s, n.Append([]byte{EntryMark}))
	}
	return len(news) > 0
}

// moved keeps out of the log whatever was on its way there under the old closing time.
func (l *Ledger) moved(s subject) {
	l.endBacklog.Settle(s)
	l.Moved(s.office, s.referendum)
}

// Offer takes an entry that begins with one of the marks, and tries to get it into the log.
func (l *Ledger) Offer(entry []byte) {
	if entry[0] == disclaimerMark {
		if s, isNews := l.openDisclaimer(entry); isNews {
			l.disclaimerBacklog.Offer(s, entry)
		}
		return
	}
	if entry[0] == EndMark {
		l.offerEnd(entry)
		return
	}
	switch n, err := record.OpenAnnouncement(l.Manifest, entry[1:]); {
	case err != nil:
	case entry[0] == IntentMark:
		l.offerIntent(n)
	case entry[0] == appealMark:
		l.offerAppeal(n)
	default:
		l.offer(n)
	}
}

// Judge implements replica.Machine.
func (l *Ledger) Judge(e replica.Entry) []byte {
	if e.Data[0] == disclaimerMark {
		if _, isNews := l.openDisclaimer(e.Data); !isNews {
			return nil
		}
		return e.Data
	}
	if e.Data[0] == EndMark {
		return l.judgeEnd(e.Data)
	}
	n, err := record.OpenAnnouncement(l.Manifest, e.Data[1:])
	if err != nil || !l.lacks(e.Data[0], n) {
		return nil
	}
	return e.Data
}

func (l *Ledger) lacks(mark byte, n record.Announcement) bool {
	switch mark {
	case IntentMark:
		return l.lacksIntent(n)
	case appealMark:
		return l.lacksAppeal(n)
	}
	return len(l.news(n)) > 0
}

// Apply implements replica.Machine.
func (l *Ledger) Apply(_ replica.Entry, effect []byte) {
	if effect[0] == disclaimerMark {
		l.applyDisclaimer(effect)
		return
	}
	if effect[0] == EndMark {
		l.applyEnd(effect)
		return
	}
	n, err := record.OpenAnnouncement(l.Manifest, effect[1:])
	if err != nil {
		return
	}
	if effect[0] == IntentMark {
		l.applyIntent(n)
		return
	}
	if effect[0] == appealMark {
		l.applyAppeal(n)
		return
	}
	for _, s := range l.news(n) {
		if effect[0] == earlierMark && l.Manifest.RecordsFor(l.Self.Office, s.office) {
			if l.lacksIntent(n) {
				l.applyIntent(n)
			}
			continue
		}
		e, h := n.Order.Extend, l.known[s]
		if e.Closes.After(h.closes) {
			h.order, h.closes, h.late = n.Order, e.Closes, l.Ended(s.office, s.referendum)
		}
		if !e.Paper {
			h.online = e.Closes
		}
		if l.known[s] = h; !l.offered[s].After(h.closes) {
			l.backlog.Settle(s) // an announcement that is still news comes again, since it has not been noted
		}
		l.moved(s)
	}
	if l.Manifest.Covers(l.Self.Office, n.Office) {
		l.Extended(n)
	}
}

// Extended takes an announcement of this office or one beneath it, at its place in the log.
func (l *Ledger) Extended(n record.Announcement) {
	e := n.Order.Extend
	if !e.Paper && l.Manifest.Covers(n.Order.Office, l.Self.Office) && e.Closes.After(l.whole[e.Referendum]) {
		l.whole[e.Referendum] = e.Closes
	}
	if last := l.latest[pollOf(n)].Order; last == nil || e.Closes.After(last.Extend.Closes) {
		l.latest[pollOf(n)], l.told[pollOf(n)] = n, voices{}
		if l.ready {
			l.outbox.Send()
		}
	}
}

// Changed implements replica.Machine.
func (l *Ledger) Changed(status replica.Status) {
	wasReady := l.ready
	l.ready = status.Ready
	l.intentBacklog.Changed(status)
	l.appealBacklog.Changed(status)
	l.backlog.Changed(status)
	l.endBacklog.Changed(status)
	l.disclaimerBacklog.Changed(status)
	if l.ready && !wasReady {
		l.outbox.Send()
	}
}

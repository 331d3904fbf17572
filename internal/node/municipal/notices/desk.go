package notices

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/replica"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/record"
)

const (
	// collectFor is how long notices wait for each other, so that many share an entry.
	collectFor = 200 * time.Millisecond
	// maxCallers bounds the connections that wait at one replica. A voter who finds no room asks again.
	maxCallers = 8 * perEntry
)

// Config ties a Desk to its replica.
type Config struct {
	Host    host.Host
	Signer  *federation.Signer
	Roll    *federation.Roll
	Box     *ballotbox.Box
	Clock   func() time.Time // the office's
	Propose func(entry []byte) error
}

// A Desk takes notices at one replica, and gets them into the log. It answers a voter only from what the
// replica has applied, so no failover takes an answer back.
type Desk struct {
	Config
	book

	status   replica.Status
	callers  []caller
	next     []record.KeptOut // for the leader's next entry
	underWay bool             // the leader's last entry is not applied yet
	ticking  bool
}

// A caller is a voter whose notice is signed, and not in the log yet.
type caller struct {
	conn   host.Conn
	notice record.KeptOut
	came   time.Duration
	dueAt  time.Duration // a follower does not offer it again before
}

// New returns the state before the first entry.
func New(c Config) *Desk {
	return &Desk{Config: c, book: book{
		manifest: c.Signer.Manifest(), office: c.Signer.ID().Office, roll: c.Roll, box: c.Box, recorded: map[int]federation.Lanes{},
	}}
}

// Take takes the body of a voter's frame. The connection is the desk's from then on, and ends with the answer.
func (d *Desk) Take(conn host.Conn, body []byte) {
	k, err := protocol.ParseNotice(body)
	switch {
	case err != nil:
		d.Host.Hangup(conn)
	case !d.wants(k):
		d.answer(conn, k)
	case len(d.callers) >= maxCallers || !d.isSigned(k):
		d.Host.Hangup(conn)
	default:
		// A credential has one place, so that nobody can fill the room alone.
		d.dismiss(func(c caller) bool { return c.notice.Credential == k.Credential })
		d.callers = append(d.callers, caller{conn: conn, notice: k, came: d.Host.Now()})
		d.tickSoon()
	}
}

// Offer takes notices that another replica wants in the log.
func (d *Desk) Offer(entry []byte) {
	_, notices := decode(entry)
	notices = slices.DeleteFunc(notices, func(k record.KeptOut) bool { return !d.hasRoomFor(k) })
	for _, k := range record.SignedKeptOut(d.manifest, d.office, notices) {
		d.collect(k)
	}
	d.tickSoon()
}

// Apply implements replica.Machine.
func (d *Desk) Apply(_ replica.Entry, effect []byte) {
	d.apply(effect)
	d.underWay = false
	d.next = slices.DeleteFunc(d.next, func(k record.KeptOut) bool { return !d.wants(k) })
	var waiting []caller
	for _, c := range d.callers {
		if d.wants(c.notice) {
			waiting = append(waiting, c)
		} else {
			d.answer(c.conn, c.notice)
		}
	}
	d.callers = waiting
	d.tickSoon()
}

// Changed implements replica.Machine. What a leader had collected is offered again while its voters wait.
func (d *Desk) Changed(status replica.Status) {
	if !status.Leading || status.Term != d.status.Term {
		d.next, d.underWay = nil, false
	}
	if status.Leader != d.status.Leader || status.Term != d.status.Term {
		for i := range d.callers {
			d.callers[i].dueAt = 0
		}
	}
	d.status = status
}

// taking returns the lanes that take notices now.
func (d *Desk) taking() (lanes federation.Lanes) {
	for lane := range d.box.Closed().All() {
		if d.Clock().Before(d.Until(lane)) {
			lanes |= federation.Lane(lane)
		}
	}
	return lanes
}

func (d *Desk) wants(k record.KeptOut) bool {
	_, lanes := d.lacks(k)
	return lanes&d.taking() != 0
}

func (d *Desk) isSigned(k record.KeptOut) bool {
	return len(record.SignedKeptOut(d.manifest, d.office, []record.KeptOut{k})) == 1
}

// hasRoomFor reports whether this replica leads, and its next entry could take a notice.
func (d *Desk) hasRoomFor(k record.KeptOut) bool {
	sameVoter := func(other record.KeptOut) bool { return other.Credential == k.Credential }
	return d.status.Leading && len(d.next) < perEntry && d.wants(k) && !slices.ContainsFunc(d.next, sameVoter)
}

func (d *Desk) collect(k record.KeptOut) {
	if d.hasRoomFor(k) {
		d.next = append(d.next, k)
	}
}

// answer says only what is public, so it needs no signature of the voter.
func (d *Desk) answer(conn host.Conn, k record.KeptOut) {
	noted := protocol.Noted{Credential: k.Credential, Clock: d.Clock()}
	if voter, onRoll := d.roll.Index(k.Credential); onRoll {
		noted.Recorded, noted.InSeal = k.Lanes&d.recorded[voter], k.Lanes&d.box.Listed(voter)
	}
	for lane := range d.manifest.Offices[d.office].Lanes().All() {
		noted.Closes = append(noted.Closes, d.box.Closes(lane))
		if !d.box.Closed().Has(lane) && !noted.Clock.Before(d.box.Closes(lane)) {
			noted.Closing |= federation.Lane(lane)
		}
	}
	d.Host.Reply(conn, noted.Frame(d.Signer))
	d.Host.Hangup(conn)
}

// dismiss hangs up on some callers without an answer.
func (d *Desk) dismiss(which func(caller) bool) {
	for _, c := range d.callers {
		if which(c) {
			d.Host.Hangup(c.conn)
		}
	}
	d.callers = slices.DeleteFunc(d.callers, which)
}

func (d *Desk) tickSoon() {
	if !d.ticking && (len(d.callers) > 0 || len(d.next) > 0 && !d.underWay) {
		d.ticking = true
		d.Host.After(collectFor, d.tick)
	}
}

func (d *Desk) tick() {
	d.ticking = false
	now := d.Host.Now()
	d.dismiss(func(c caller) bool { return now-c.came >= timing.NoticeWait })
	if d.status.Leading {
		d.propose()
	} else {
		d.passOn()
	}
	d.tickSoon()
}

// propose has one entry under way at a time, so an office that cannot commit does not fill its log.
func (d *Desk) propose() {
	if d.underWay {
		return
	}
	for _, c := range d.callers {
		d.collect(c.notice)
	}
	if notices := d.next; len(notices) > 0 {
		d.next, d.underWay = nil, true
		if d.Propose(encode(d.taking(), notices)) != nil {
			d.underWay = false
		}
	}
}

// passOn offers the leader the notices that have waited longest. The leader may have had no room for one,
// so each is offered again once it has waited twice as long.
func (d *Desk) passOn() {
	leader := federation.ReplicaID{Office: d.office, Replica: d.status.Leader}
	if len(d.callers) == 0 || leader.Replica == replica.NoLeader || leader == d.Signer.ID() {
		return
	}
	var notices []record.KeptOut
	now := d.Host.Now()
	for i := range d.callers {
		if c := &d.callers[i]; now >= c.dueAt && len(notices) < perEntry {
			notices, c.dueAt = append(notices, c.notice), now+max(now-c.came, 2*collectFor)
		}
	}
	if len(notices) > 0 {
		d.Host.Send(leader, host.KindOffer, encode(d.taking(), notices))
	}
}

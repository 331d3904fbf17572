package door

import (
	"time"

	"referendum/internal/node/host"
	"referendum/internal/node/replica"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/wire"
)

// A Trouble is the last span in which voters may have failed to join, on a host's clock.
type Trouble struct{ Began, Ended time.Duration }

// Over returns when everyone whom the trouble kept away from an office has joined.
func (t Trouble) Over(office timing.Office) time.Duration {
	return t.Ended + timing.WayBack(t.Ended-t.Began, office)
}

// Add takes in a later span. If some voters were not back yet when that began, their
// search has gone on, and the two count as one.
func (t *Trouble) Add(later Trouble, office timing.Office) {
	if later.Began < t.Over(office) {
		later = Trouble{min(t.Began, later.Began), max(t.Ended, later.Ended)}
	}
	*t = later
}

// Encode says how long before now the trouble began and ended, since hosts share no clock.
func (t Trouble) Encode(now time.Duration) []byte {
	return wire.AppendU64(wire.AppendU64(nil, uint64(now-t.Began)), uint64(now-t.Ended))
}

// ParseTrouble decodes what Encode made, as of its own now.
func ParseTrouble(b []byte, now time.Duration) (Trouble, error) {
	const year = uint64(365 * 24 * time.Hour)
	r := wire.NewReader(b)
	began, ended := min(r.U64(), year), min(r.U64(), year)
	return Trouble{now - time.Duration(max(began, ended)), now - time.Duration(ended)}, r.Done()
}

// A watch is what a door knows of its own trouble.
type watch struct {
	// added doors report only overload and pauses. One that is down or has no leader turns
	// its voters away at once, and costs them no more than any way back allows for.
	added    bool
	trouble  Trouble
	overload Trouble // the last in which it turned voters away, or kept them waiting
	looked   time.Duration
	seen     time.Duration // what the host then said of itself
	reported time.Duration
	led      bool          // it has had a leader and the time, and so knows how long it was down
	lost     time.Duration // since when the last leader may have been of no use
	hungUp   time.Duration // when the link to the leader last broke
}

func newWatch(h host.Host, added bool) watch {
	now := h.Now()
	w := watch{added: added, led: added, trouble: Trouble{now, now}, looked: now, lost: now, seen: h.Troubled(), hungUp: now - time.Hour}
	w.overload = Trouble{now - time.Hour, now - time.Hour}
	if added {
		w.trouble = w.overload
	}
	return w
}

// gainLeader notes the end of a time without one.
func (d *Door) gainLeader() {
	now := d.Host.Now()
	if d.added {
		if d.seen = max(d.seen, d.Host.Troubled()); d.matters(d.trouble) {
			d.report() // ahead of the joins whose round trips that trouble has stretched
		}
		return
	}
	d.noteStart()
	// A leader that hung up, and was replaced before anyone was turned away, has made no search longer.
	if change := (Trouble{d.lost, now}); d.lost < d.leaderless || now-d.leaderless >= timing.LeaderWait {
		d.troubled(change.Began, now)
	} else if breadth := protocol.Breadth(d.office()); change.Over(breadth) > d.trouble.Over(breadth) {
		d.trouble = change
	}
	d.report()
}

// noteStart notes the time for which a new process has been down, as soon as it can serve.
func (d *Door) noteStart() {
	if now := d.Host.Now(); !d.led && d.leader != replica.NoLeader && d.knowsTime() {
		d.led = true
		d.troubled(min(d.leaderless, now-d.Clock().Sub(d.lastServed())), now)
		d.report()
	}
}

// lastServed returns since when a new process has been down, for all that it knows.
func (d *Door) lastServed() time.Time {
	since := d.Clock()
	for _, referendum := range d.office().Referenda {
		if opens := d.Signer.Manifest().Referenda[referendum].Opens; opens.Before(since) {
			since = opens
		}
	}
	if d.Diary != nil && d.Diary.last.After(since) && d.Diary.last.Before(d.Clock()) {
		return d.Diary.last
	}
	return since
}

// keepDiary notes that the door is serving, while a restart could put off a close.
func (d *Door) keepDiary() {
	if d.Diary == nil || !d.led || d.leader == replica.NoLeader || d.matters(d.trouble) {
		return
	}
	now, mixing := d.Clock(), d.Signer.Manifest().Mixing
	if now.Sub(d.Diary.last).Abs() < timing.Pulse {
		return
	}
	for lane := range d.office().Lanes().All() {
		if left := d.Closes(lane).Sub(now); left < mixing.LastCall+timing.LongWait && left > -mixing.Overtime && !d.Log.Closed().Has(lane) {
			d.Diary.note(now)
			return
		}
	}
}

// cutOff notes that the leader has not been heard for too long.
func (d *Door) cutOff() {
	if now := d.Host.Now(); !d.added {
		d.troubled(now, now)
	}
}

func (d *Door) troubled(began, ended time.Duration) {
	d.trouble.Add(Trouble{began, ended}, protocol.Breadth(d.office()))
}

// Look notes any trouble since the last look, and keeps the leader told of it. It is called
// in every turn, of which heartbeats make enough.
func (d *Door) Look() {
	now := d.Host.Now()
	if now-d.looked < timing.Soon {
		return
	}
	switch last := d.Host.Troubled(); {
	case now-d.looked >= timing.Stall:
		d.troubled(d.looked-timing.Unnoticed, now) // as the others date a leader that falls silent
	case last > d.seen && (!d.added || d.leader != replica.NoLeader):
		d.seen = last
		d.troubled(min(d.looked, last), last)
	}
	if last := d.Host.TurnedAway(); last > max(d.overload.Ended, 0) {
		d.overload.Add(Trouble{min(d.looked, last), last}, protocol.Breadth(d.office()))
	}
	d.looked = now
	d.noteStart()
	d.keepDiary()
	d.tellStuckDial()
	// A note may be lost, so it is repeated for as long as it matters.
	if now-d.reported >= timing.Tick && (d.matters(d.trouble) || d.matters(d.overload)) {
		d.report()
	}
}

// matters reports whether voters may still be on their way back from some trouble.
func (d *Door) matters(t Trouble) bool { return d.Host.Now() < t.Over(protocol.Breadth(d.office())) }

func (d *Door) report() {
	if d.leader == replica.NoLeader || !d.led {
		return
	}
	d.reported = d.Host.Now()
	if d.matters(d.overload) {
		d.Outbox.Add(d.leader, Note{Kind: Overloaded, Body: d.overload.Encode(d.reported)})
	}
	d.Outbox.Add(d.leader, Note{Kind: Troubled, Body: d.trouble.Encode(d.reported)})
}

// LinkDown says that the link to another replica of the office has broken. It is called
// before the door hears what that does to the office.
func (d *Door) LinkDown(peer int) {
	if peer == d.leader {
		d.hungUp = d.Host.Now()
	}
}

// loseLeader notes when a change of leader began. A process that ends hangs up on its
// voters as it does on its peers. One that falls silent keeps them until they notice.
func (d *Door) loseLeader() {
	now := d.Host.Now()
	d.leaderless, d.lost = now, now
	if now-d.hungUp >= timing.Tick {
		d.lost -= timing.Unnoticed
	}
}

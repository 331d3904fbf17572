package voter

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"referendum/protocol"
)

const (
	// RoomLook is the pause between two looks at the waiting room. It is the same in every town.
	RoomLook = 5 * time.Second
	// CastLook takes its place just before and after Cast.
	CastLook = time.Second
	// nearLook does for a voter who is to be called within ten seconds.
	nearLook = 500 * time.Millisecond
)

// A Room is a device's view of the waiting room. Nothing ever waits for it: a voter goes by the last file that has come.
type Room struct {
	// Fetch gets the file, which is the same for all voters.
	Fetch func(context.Context) ([]byte, error)

	last  atomic.Pointer[roomFile]
	asked atomic.Int64 // when the last look began, in Unix nanoseconds
}

type roomFile struct {
	content []byte
	came    time.Time
}

// Look fetches the file once. Call it when a voter appears, and after each [RoomLook] or [CastLook] until she casts. From then on [Vote] does.
func (r *Room) Look(ctx context.Context) {
	r.asked.Store(time.Now().UnixNano())
	ctx, cancel := context.WithTimeout(ctx, RoomLook)
	defer cancel()
	if content, err := r.Fetch(ctx); err == nil {
		r.last.Store(&roomFile{content, time.Now()})
	}
}

// isFull reports whether the voter's office has somebody wait for her turn.
func (c *Config) isFull() bool {
	if c.Room == nil || c.Room.last.Load() == nil {
		return false
	}
	sheet := protocol.FindSheet(c.Manifest.InForce(), c.Office, c.Room.last.Load().content, c.Memo)
	return sheet.LagAt(max(time.Since(sheet.At), 0)) > 0
}

// checkRoom gives the session any file that has come, and fetches the next unless one was asked for within some time.
func (d *driver) checkRoom(ctx context.Context, every time.Duration) (effects []Effect) {
	room, now := d.config.Room, d.now()
	if room == nil {
		return nil
	}
	file := room.last.Load()
	if file != d.read {
		d.read, effects = file, d.session.Look(now, time.Since(file.came), file.content)
	}
	if time.Duration(time.Now().UnixNano()-room.asked.Load()).Abs() >= every {
		go room.Look(ctx)
	}
	return effects
}

// A place is where a voter stands in the waiting room. Its times are on the session's clock.
type place struct {
	sheet protocol.Sheet
	// zero is the office's time when the session's clock began, as the quickest sheet has shown. So a billboard that
	// passes sheets on ever later does not make them look younger.
	zero  time.Time
	ahead time.Duration // how far the turns have yet to move before it is hers
	told  time.Duration // when that was last reported
	ends  time.Duration // when she heeds the room no more
}

// Look takes the file of the waiting room, which came some time ago. It may be called before Start.
func (s *Session) Look(now, ago time.Duration, file []byte) []Effect {
	p, c := &s.place, &s.config
	// She keeps a sheet that the file lacks, since a billboard that has just restarted has none.
	if sheet := protocol.FindSheet(c.Manifest.InForce(), c.Office, file, c.Memo); sheet.At.After(p.sheet.At) {
		if p.sheet = sheet; sheet.At.Add(ago - now).After(p.zero) {
			p.zero = sheet.At.Add(ago - now)
		}
	}
	if !s.begun {
		return nil
	}
	s.now = now
	return s.flush()
}

// LookEvery returns how often the voter should look at the waiting room.
func (s *Session) LookEvery() time.Duration {
	if p := &s.place; p.ahead > 0 && p.ahead < 10*max(p.sheet.Pace, p.sheet.Usual) {
		return nearLook
	}
	if !s.begun || s.now-s.started < RoomLook { // a sheet may be just on its way
		return CastLook
	}
	return RoomLook
}

// takePlace decides for how long the voter heeds the room. A leader that lies could call nobody, so she turns
// to the doors herself while that still leaves two of the longest ways back before the earliest close. No plan
// with less time after last call gets a room. Only in a rehearsal, which is short, must she rely on the office to stay open.
// One whom an earlier visit has dated may be more punctual than her turn shows, and does not wait at all.
func (s *Session) takePlace() {
	if s.wallet.Ticket.Lanes == 0 && !s.unsure {
		s.place.ends = s.started + max(s.config.Manifest.Mixing.LastCall-lastRounds, lastRounds) - s.used()
	}
}

// awaitTurn holds the dialer until the voter's turn is called, and returns when to check again.
func (s *Session) awaitTurn() time.Duration {
	p, d := &s.place, &s.dialer
	before := p.ahead
	p.ahead = 0
	// A sheet is over by either clock. Otherwise a billboard could hold voters with the sheets of an earlier rush.
	if waited := s.now - s.started; s.now < p.ends && !s.unsure && s.config.Began.Add(waited).Sub(p.sheet.At) < p.sheet.Life {
		now := p.zero.Add(s.now)
		called := now.Add(protocol.TurnSpread - p.sheet.LagAt(now.Sub(p.sheet.At)))
		p.ahead = max(protocol.Turn(s.config.Key.Public(), now.Add(-waited)).Sub(called), 0)
	}
	d.held = p.ahead > 0
	if d.held && len(d.calls) > 0 && !slices.ContainsFunc(d.calls, func(c *call) bool { return c.opened }) {
		d.close() // each would send the office a packet every second
	}
	if len(d.calls) > 0 || s.done {
		return never
	}
	if !d.held {
		if before > 0 {
			d.found()
			d.dialAt = s.now
			s.followEnquiry()
		}
		return never
	}
	if before == 0 || s.now >= p.told+time.Second {
		p.told = s.now
		s.out.report(Progress{Stage: AwaitingTurn, Wait: p.ahead})
	}
	return s.now + min(p.ahead/4+20*time.Millisecond, time.Second) // no pace is quicker than fourfold
}

// steer has the dialer begin at a replica that is up, and at the leader half as often as at each other.
func (d *dialer) steer(sheet *protocol.Sheet) {
	if !d.office.Large || d.office.Doors > 0 {
		return
	}
	for range 8 {
		d.next = int(d.random() % uint64(len(d.replicas)))
		if replica := d.replicas[d.next].Replica; sheet.Down>>replica&1 == 0 && (replica != sheet.Leader || d.random()&1 == 0) {
			return
		}
	}
}

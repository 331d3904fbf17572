package voter

import (
	"context"
	"math/bits"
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
	// firstLook is the longest that a vote waits for a device's first look.
	firstLook = 500 * time.Millisecond
)

// A Room is a device's view of the waiting room. A voter goes by the last file that has come, and waits only briefly for the first.
type Room struct {
	// Fetch gets the file, which is the same for all voters.
	Fetch func(context.Context) ([]byte, error)

	last  atomic.Pointer[roomFile]
	asked atomic.Int64 // when the last look began, in Unix nanoseconds
	ended atomic.Bool  // some look has, with or without a file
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
	r.ended.Store(true)
}

// refresh begins a look, unless one has begun within some time.
func (r *Room) refresh(ctx context.Context, every time.Duration) {
	if now := time.Now().UnixNano(); time.Duration(now-r.asked.Load()).Abs() >= every {
		r.asked.Store(now)
		go r.Look(ctx)
	}
}

// awaitFirstLook keeps a program that starts only when its voter casts from dialling a full office out of turn.
func (r *Room) awaitFirstLook(ctx context.Context) {
	const step = 5 * time.Millisecond
	if r == nil || r.ended.Load() {
		return
	}
	r.refresh(ctx, RoomLook)
	for began := time.Now(); !r.ended.Load() && time.Since(began) < firstLook && ctx.Err() == nil; {
		time.Sleep(step)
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
	room.refresh(ctx, every)
	return effects
}

// A place is where a voter stands in the waiting room. Its times are on the session's clock.
type place struct {
	sheet protocol.Sheet
	// zero is the office's time when the session's clock began, as the quickest sheet has shown. So a billboard that
	// passes sheets on ever later does not make them look younger.
	zero   time.Time
	ahead  time.Duration // how far the turns have yet to move before it is hers
	told   time.Duration // when that was last reported
	heeded bool          // the sheet holds somebody, and she goes by it
	ends   time.Duration // when she heeds the room no more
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
	// A sheet may be just on its way. One that has called her may be taken back, if the office cannot let her in.
	if !s.begun || s.now-s.started < RoomLook || s.place.heeded && s.place.ahead == 0 && s.dialer.chosen == nil {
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
	before, age := p.ahead, p.zero.Add(s.now).Sub(p.sheet.At)
	p.ahead, p.heeded = 0, false
	// A sheet is over by either clock. Otherwise a billboard could hold voters with the sheets of an earlier rush.
	if waited := s.now - s.started; s.now < p.ends && !s.unsure && s.config.Began.Add(waited).Sub(p.sheet.At) < p.sheet.Life {
		now := p.zero.Add(s.now)
		called := now.Add(protocol.TurnSpread - p.sheet.LagAt(age))
		p.heeded = p.sheet.LagAt(age) > 0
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
	quickest := max(p.sheet.Pace/time.Second+1, 4)
	return s.now + min(p.ahead/quickest+20*time.Millisecond, time.Second)
}

// steer has the dialer begin at a follower that is up. Every voter's answer and ballots cross the leader's link, so that
// fills first. Only if fewer than two followers are up does the leader take voters too, half as many as a follower.
func (d *dialer) steer(sheet *protocol.Sheet) {
	if !d.office.Large || d.office.Doors > 0 {
		return
	}
	short := len(d.replicas)-bits.OnesCount(uint(sheet.Down)) <= 2
	for range 16 {
		d.next = int(d.random() % uint64(len(d.replicas)))
		if replica := d.replicas[d.next].Replica; sheet.Down>>replica&1 == 0 && (replica != sheet.Leader || short && d.random()&1 == 0) {
			return
		}
	}
}

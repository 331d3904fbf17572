// Package guestbook keeps the joins that a replica has seen and that its office's log still lacks.
//
// A seal lists the voters who asked in time and were not served, and takes them from the log. A leader
// logs each join as it gets it, but it may fail first, or lie. So each replica also writes down the joins
// of its own door, before the voter gets a ticket, and hands them in until the log has them. The
// followers replace a leader that will not log them. Everything here runs in host turns.
//
// A join is *missing* once its replica has applied all the entries that were waiting when it looked,
// and the log still lacks it. Only missing joins are handed in. A log that is merely slow therefore
// causes no more messages, and no complaint.
package guestbook

import (
	"hash/crc32"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/disklog"
	"referendum/internal/node/host"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/municipal/door"
	"referendum/internal/node/replica"
	"referendum/internal/timing"
)

const (
	// lookEvery is how long a join waits before the book looks for it in the log, and then between the looks.
	lookEvery = timing.QueuedEvery
	// mostAtOnce bounds the joins of one note, whose signatures the receiver checks in one turn.
	mostAtOnce = 512
	// mostParcels bounds the notes of added doors that wait for the log.
	mostParcels = 256
)

// A Log is what a Book needs of its replica.
type Log interface {
	ProposeUnhurried(entry []byte) error
	// Progress returns the index of the last entry that the replica has applied, and of the last that it has.
	Progress() (applied, last uint64)
	// Unseat ends the leader's term.
	Unseat()
}

// Config is what a Book works with.
type Config struct {
	Host   host.Host
	Signer *federation.Signer
	Roll   *federation.Roll
	Box    *ballotbox.Box
	Log    Log
	Outbox *door.Outbox
	// Clock returns the office's time.
	Clock func() time.Time
	// Shut returns the lanes whose doors are shut. It is called only while this replica leads.
	Shut func() federation.Lanes
}

// A Book is one replica's record of joins.
type Book struct {
	Config
	file   *file
	office *federation.Office

	joins   []*join                  // oldest first
	lanes   map[int]federation.Lanes // all those of a voter's joins, by place on the roll
	parcels []parcel                 // oldest first
	lookAt  time.Duration
	stop    func() // nil unless a look is due

	leader     int
	term       uint64
	complaints map[int]time.Duration // when each replica last complained of this leader
}

type join struct {
	ballotbox.Waiter
	voter, slot int
	dueAt       time.Duration // of the next look for it
	isMarked    bool          // that look has begun
	mark        uint64        // the end of the log at that time
	ignored     int           // how often this leader has been handed it while it could not refuse it
}

// A parcel is a note from a [Courier]. Its joins are missing only if the log lacks them once it has been applied up to the mark.
type parcel struct {
	joins []ballotbox.Waiter
	mark  uint64
}

// Open reads the book on a disk.
func Open(config Config, disk disklog.Disk) (*Book, error) {
	opened, err := disk.Open(File)
	if err != nil {
		return nil, err
	}
	m := config.Signer.Manifest()
	b := &Book{
		Config: config, file: &file{host: config.Host, disk: opened, seed: crc32.ChecksumIEEE(m.Hash[:])}, office: &m.Offices[config.Signer.ID().Office],
		lanes: map[int]federation.Lanes{}, leader: replica.NoLeader, complaints: map[int]time.Duration{},
	}
	err = b.file.read(func(slot int, w ballotbox.Waiter) {
		if voter, onRoll := b.Roll.Index(w.Request.Credential); onRoll {
			b.keep(&join{Waiter: w, voter: voter, slot: slot}) // the log has yet to be replayed, so it cannot say which are needed
		}
	})
	if err != nil {
		config.Host.Log().Warn("cannot read all the joins that this door has seen", "error", err)
	}
	return b, nil
}

// Close closes the file.
func (b *Book) Close() error { return b.file.disk.Close() }

// Enter implements door.Book. It writes a genuine join down, unless the book or the log has as much.
func (b *Book) Enter(w ballotbox.Waiter, kept func()) {
	b.add(&join{Waiter: w, dueAt: b.Host.Now() + lookEvery})
	b.file.afterSync(kept)
	b.file.write()
}

func (b *Book) add(j *join) {
	if j.voter, j.Lanes = b.news(j.Waiter); j.Lanes != 0 {
		j.slot = b.file.add(j.Waiter)
		b.keep(j)
		b.lookIn(max(j.dueAt-b.Host.Now(), 0))
	}
}

func (b *Book) keep(j *join) {
	b.joins = append(b.joins, j)
	b.lanes[j.voter] |= j.Lanes
}

// news returns the open lanes of a join in which neither the book nor the log has its voter.
func (b *Book) news(w ballotbox.Waiter) (voter int, lanes federation.Lanes) {
	voter, onRoll := b.Roll.Index(w.Request.Credential)
	if !onRoll {
		return 0, 0
	}
	w.Lanes &= b.Box.Clock().Opened &^ b.lanes[voter]
	return voter, b.Box.Unlogged(voter, w)
}

func (b *Book) isOld(w ballotbox.Waiter) bool {
	_, lanes := b.news(w)
	return lanes == 0
}

// Follow names the leader, which is none while the replica is catching up. A new one gets all joins at once.
func (b *Book) Follow(leader int, term uint64) {
	if leader == b.leader && term == b.term {
		return
	}
	b.leader, b.term = leader, term
	clear(b.complaints)
	for _, j := range b.joins {
		j.dueAt, j.isMarked, j.mark, j.ignored = 0, true, 0, 0
	}
	for i := range b.parcels {
		b.parcels[i].mark = 0
	}
	if len(b.joins)+len(b.parcels) > 0 {
		b.lookIn(0)
	}
}

// Note takes a door.Unlogged or a door.Complaint.
func (b *Book) Note(term uint64, from int, note door.Note) {
	isReplica := from < len(b.office.Replicas)
	if note.Kind == door.Complaint {
		if isReplica && term == b.term {
			b.complaints[from] = b.Host.Now()
		}
		return
	}
	some := ballotbox.ParseWaiters(note.Body)
	some = some[:min(len(some), mostAtOnce)]
	if isReplica {
		b.takeMissing(some)
	} else if some = slices.DeleteFunc(some, b.isOld); len(some) > 0 && len(b.parcels) < mostParcels {
		_, last := b.Log.Progress()
		b.parcels = append(b.parcels, parcel{slices.Clone(some), last})
		b.lookIn(0)
	}
}

// takeMissing enters joins that another server has checked. That one may lie, so the signatures are checked again.
func (b *Book) takeMissing(some []ballotbox.Waiter) {
	for _, w := range b.Box.Genuine(slices.DeleteFunc(some, b.isOld)) {
		b.add(&join{Waiter: w, isMarked: true})
	}
	b.file.write()
}

func (b *Book) lookIn(wait time.Duration) {
	at := b.Host.Now() + wait
	if b.stop != nil {
		if b.lookAt <= at {
			return
		}
		b.stop()
	}
	b.lookAt, b.stop = at, b.Host.After(wait, b.look)
}

// look forgets the joins that the log has, and deals with those that are missing.
func (b *Book) look() {
	if b.stop = nil; b.leader == replica.NoLeader {
		return
	}
	b.forgetLogged()
	applied, last := b.Log.Progress()
	for ; len(b.parcels) > 0 && b.parcels[0].mark <= applied; b.parcels = b.parcels[1:] {
		b.takeMissing(b.parcels[0].joins)
	}
	missing := b.missing(applied, last)
	switch {
	case len(missing) == 0:
	case b.leader == b.Signer.ID().Replica:
		b.propose(missing)
	default:
		b.handIn(missing)
	}
	if len(missing) == mostAtOnce {
		b.lookIn(timing.Slack)
	} else if len(b.joins)+len(b.parcels) > 0 {
		b.lookIn(lookEvery)
	}
}

func (b *Book) forgetLogged() {
	clear(b.lanes)
	b.joins = slices.DeleteFunc(b.joins, func(j *join) bool {
		if j.Lanes = b.Box.Unlogged(j.voter, j.Waiter); j.Lanes == 0 {
			b.file.release(j.slot)
			return true
		}
		b.lanes[j.voter] |= j.Lanes
		return false
	})
}

// missing returns as many such joins as a note holds, and sets the time of the next look for each.
func (b *Book) missing(applied, last uint64) (missing []*join) {
	now := b.Host.Now()
	for _, j := range b.joins {
		if j.dueAt > now {
			continue
		}
		if !j.isMarked {
			j.isMarked, j.mark = true, last
		}
		if j.mark <= applied && len(missing) < mostAtOnce {
			j.dueAt, j.isMarked, missing = now+lookEvery, false, append(missing, j)
		}
	}
	return missing
}

// propose logs missing joins. It leaves out the lanes whose doors are shut, or one lying server could still let a latecomer in.
// If the log is busy or the doors open again, a later look proposes them.
func (b *Book) propose(joins []*join) {
	var some []ballotbox.Waiter
	shut := b.Shut()
	for _, j := range joins {
		if lanes := j.Lanes &^ shut; lanes != 0 {
			some = append(some, ballotbox.Waiter{Lanes: lanes, Request: j.Request})
		}
	}
	if len(some) > 0 {
		_ = b.Log.ProposeUnhurried(ballotbox.WaitersEntry(some))
	}
}

// Requests returns those that the book has for a lane, by place on the roll. A close lists them, even if they came too late to be logged.
func (b *Book) Requests(lane int) map[int]federation.Request {
	requests := map[int]federation.Request{}
	for _, j := range b.joins {
		if j.Lanes.Has(lane) {
			requests[j.voter] = j.Request
		}
	}
	return requests
}

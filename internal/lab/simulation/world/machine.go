package world

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/disklog"
	"referendum/internal/node/host"
	"referendum/internal/node/replica"
	"referendum/internal/timing"
)

// A Program is what a machine runs.
type Program interface {
	Peer(from federation.ReplicaID, kind host.Kind, body []byte)
	LinkDown(peer federation.ReplicaID)
	Flush()
	// Err is asked after every turn. An error ends the process.
	Err() error
}

// A Machine runs one replica, one process at a time.
type Machine struct {
	ID   federation.ReplicaID
	Disk *Disk
	// Skew is how far its clock is ahead.
	Skew time.Duration
	// Lag is added to the time that its messages take, in and out.
	Lag time.Duration
	// Overload is zero while it has room for all voters.
	Overload Overload
	// Proxied says that voters reach it through a proxy, and that it knows so.
	Proxied bool
	// Room, if set, gives each of its processes the way to a waiting room.
	Room func(host.Host) host.Room
	// Stopped, if set, is told whenever a process ends: with the program's
	// error, or with nil if it was killed.
	Stopped func(error)

	world      *World
	boot       func(host.Host, disklog.Disk) (Program, error)
	process    *process // nil while it is down
	isolated   int
	outdatable bool
	dark       bool // without power, so that it does not even refuse connections
}

// Add adds a machine with an empty disk. It calls boot at each Start.
func (w *World) Add(id federation.ReplicaID, boot func(host.Host, disklog.Disk) (Program, error)) *Machine {
	m := &Machine{ID: id, world: w, boot: boot}
	m.Disk = &Disk{machine: m}
	w.machines[id] = m
	return m
}

// Program returns what is running, or nil.
func (m *Machine) Program() Program {
	if m.process == nil {
		return nil
	}
	return m.process.program
}

// Note records an event of the kind Happened.
func (m *Machine) Note(format string, args ...any) {
	m.world.emit(Event{Kind: Happened, Machine: m.ID, Body: fmt.Appendf(nil, format, args...)})
}

// Start starts a process, unless one runs.
func (m *Machine) Start() {
	if m.process != nil {
		return
	}
	m.Note("starts")
	w := m.world
	p := &process{machine: m, rand: w.NewRand(), born: w.now - w.Between(0, time.Hour), callers: map[federation.ReplicaID]*process{}}
	p.log = slog.New(slog.NewTextHandler(p, &slog.HandlerOptions{Level: p, ReplaceAttr: dropTime}))
	m.process, m.dark, p.troubled = p, false, p.Now()
	program, err := m.boot(p, mount{m.Disk, p})
	if err != nil {
		p.end(err)
		return
	}
	p.program = program
	p.turn(func() {})
}

// Kill ends the process. Its links break, and its unsynced writes survive.
func (m *Machine) Kill() {
	if m.process != nil {
		m.process.end(nil)
	}
}

// Stop ends the process in good order, if its program has a way to.
func (m *Machine) Stop() {
	if program, ok := m.Program().(io.Closer); ok {
		m.Note("is stopped, with the error %v", program.Close())
	}
	m.Kill()
}

// CutPower ends the process without a word to anyone, and tears whatever is not
// synced.
func (m *Machine) CutPower() {
	m.Note("loses power")
	m.dark = true
	m.Disk.tear()
	m.Kill()
}

// Pause holds back the process's turns until resume is called.
func (m *Machine) Pause() (resume func()) {
	p := m.process
	if p == nil {
		return func() {}
	}
	m.Note("is paused")
	wake := p.pause.stop()
	return func() {
		m.Note("resumes")
		p.troubled = p.Now()
		wake()
	}
}

// Leap has the time of day and the running process's steady clock jump ahead together, as when their source fails.
func (m *Machine) Leap(by time.Duration) {
	m.Note("has its clocks leap by %v", by)
	m.Skew, m.outdatable = m.Skew+by, true
	m.process.born -= by
}

// Turn gives fn a turn in the running process, if there is one.
func (m *Machine) Turn(fn func()) {
	if m.process != nil {
		m.process.turn(fn)
	}
}

// A process is the host.Host of one run of a program.
type process struct {
	machine *Machine
	program Program
	rand    io.Reader
	log     *slog.Logger
	born    time.Duration

	pause      stall
	troubled   time.Duration // when it started, or last resumed
	turnedAway time.Duration // when its overload last cost a voter a dial
	stuckDial  time.Duration
	failedDial time.Duration

	linked    []*process                        // those it has exchanged messages with
	callers   map[federation.ReplicaID]*process // the last to send it a message, for each replica
	farewells host.Farewells[*Link]
	links     []*Link // voters' connections: number n at n-1
}

func (p *process) alive() bool { return p.machine.process == p }

func (p *process) Troubled() time.Duration   { return max(p.troubled, p.turnedAway) }
func (p *process) TurnedAway() time.Duration { return p.turnedAway }
func (p *process) StuckDial() time.Duration  { return p.stuckDial }
func (p *process) FailedDial() time.Duration { return p.failedDial }

func (p *process) noteFailedDial(accepted time.Duration, isStuck bool) {
	if isStuck {
		p.stuckDial = accepted
	} else {
		p.failedDial = accepted
	}
}

// FailDial has the machine find that a dial from timing.Unacked ago has said nothing.
func (m *Machine) FailDial() {
	if p := m.process; p != nil {
		p.noteFailedDial(p.Now()-timing.Unacked, false)
	}
}

// StickDial has the machine find that a dial from timing.Unacked ago has got stuck before its join.
func (m *Machine) StickDial() {
	if p := m.process; p != nil {
		p.noteFailedDial(p.Now()-timing.Unacked, true)
	}
}

func (p *process) Room() host.Room {
	if p.machine.Room == nil {
		return nil
	}
	return p.machine.Room(p)
}

func (p *process) whenAwake(fn func()) {
	p.pause.do(func() {
		if p.alive() {
			fn()
		}
	})
}

func (p *process) turn(fn func()) {
	p.whenAwake(func() {
		fn()
		if p.alive() {
			p.program.Flush()
		}
		if err := p.program.Err(); err != nil {
			p.end(err)
		}
		if check := p.machine.world.AfterTurn; check != nil && p.alive() {
			check(p.machine)
		}
	})
}

func (p *process) end(err error) {
	if !p.alive() {
		return
	}
	m := p.machine
	m.Note("stops: %v", err)
	m.process = nil
	for _, other := range p.linked {
		m.world.reportDown(m, other)
	}
	for _, link := range p.links {
		link.serverDied()
	}
	if errors.Is(err, replica.ErrBehind) { // a server opens such a replica anew, and goes on
		m.Start()
		return
	}
	if m.Stopped != nil {
		m.Stopped(err)
	}
}

func (p *process) link(other *process) {
	if !slices.Contains(p.linked, other) {
		p.linked, other.linked = append(p.linked, other), append(other.linked, p)
	}
}

func (p *process) Now() time.Duration { return p.machine.world.now - p.born }
func (p *process) Wall() time.Time    { return p.machine.world.Wall().Add(p.machine.Skew) }
func (p *process) Rand() io.Reader    { return p.rand }
func (p *process) Log() *slog.Logger  { return p.log }

func (p *process) After(d time.Duration, fn func()) func() {
	stopped := false
	stop := p.machine.world.After(d, func() {
		p.turn(func() {
			if !stopped { // it may have come due during a pause
				fn()
			}
		})
	})
	return func() {
		stopped = true
		stop()
	}
}

// Compute never waits, since a simulated machine has processors enough.
func (p *process) Compute(work, done func()) { p.Work(work, done) }

func (p *process) Check(work, done func()) { p.Work(work, done) }

// Work does the work at one moment and reports it at a later one, so that a
// crash can come before, between or after.
func (p *process) Work(work, done func()) {
	w := p.machine.world
	w.After(w.Weather.Work.draw(w), func() {
		p.whenAwake(func() {
			p.machine.Disk.serve(work, func() {
				w.After(w.Between(0, 100*time.Microsecond), func() { p.turn(done) })
			})
		})
	})
}

// Level turns the process's log off while nobody wants it.
func (p *process) Level() slog.Level {
	if p.machine.world.Logs {
		return slog.LevelDebug
	}
	return math.MaxInt
}

// Write takes one line of the process's log.
func (p *process) Write(line []byte) (int, error) {
	p.machine.world.emit(Event{Kind: Logged, Machine: p.machine.ID, Body: bytes.Clone(bytes.TrimSpace(line))})
	return len(line), nil
}

func dropTime(groups []string, a slog.Attr) slog.Attr {
	if len(groups) == 0 && a.Key == slog.TimeKey {
		return slog.Attr{}
	}
	return a
}

// Package world simulates machines, disks and a network for code that is written
// against [host.Host]. Everything happens on one goroutine, in simulated time,
// and follows from a seed, so a run can be repeated exactly.
//
// The package knows nothing of votes. It is for tests, and no command imports it.
package world

import (
	"container/heap"
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
)

// A World holds the machines and the queue of what is yet to happen to them.
type World struct {
	votersCut  int   // how many cuts of the voters' network are in force
	spared     []int // by that
	lostVoters []int // the addresses that are cut off by themselves
	lostWays   []way // the routes of single addresses that are broken
	filter     *filter
	behindNAT  []int // the addresses that servers see as one

	// Rand is the source of every choice that the world makes.
	Rand *rand.Rand
	// Weather may be changed at any time.
	Weather Weather
	// Drop, if set, is shown each message that is sent, and may have it lost.
	Drop func(Event) bool
	// Gaps must be added before the packets that they strike are sent.
	Gaps []Gap
	// Logs says whether the machines' log lines are made, as events.
	Logs bool
	// AfterTurn, if set, is called after each turn that a machine survives.
	AfterTurn func(*Machine)

	epoch    time.Time
	now      time.Duration
	queue    queue
	planned  uint64
	machines map[federation.ReplicaID]*Machine
	cuts     map[route]int
	refusals map[route]int // the cuts that the sender hears of
	lines    []*Line
	taps     []func(Event)
	digest   uint32
}

// New returns an empty world in calm weather, whose clock reads epoch.
func New(seed uint64, epoch time.Time) *World {
	return &World{
		Rand:     rand.New(rand.NewPCG(seed, 0)),
		Weather:  Calm,
		epoch:    epoch,
		machines: map[federation.ReplicaID]*Machine{},
		cuts:     map[route]int{},
		refusals: map[route]int{},
	}
}

// Now returns the time since the world began.
func (w *World) Now() time.Duration { return w.now }

// Wall returns the true time of day.
func (w *World) Wall() time.Time { return w.epoch.Add(w.now) }

// After has fn called in d from now, unless stop is called first.
func (w *World) After(d time.Duration, fn func()) (stop func()) {
	w.planned++
	s := &step{at: w.now + max(d, 0), order: w.planned, fn: fn}
	heap.Push(&w.queue, s)
	return func() { s.fn = nil }
}

// RunUntil takes steps until done reports true, and reports whether it did so
// within limit.
func (w *World) RunUntil(limit time.Duration, done func() bool) bool {
	end := w.now + limit
	for !done() {
		if len(w.queue) == 0 || w.queue[0].at > end {
			w.now = end
			return false
		}
		if s := heap.Pop(&w.queue).(*step); s.fn != nil {
			w.now = s.at
			s.fn()
		}
	}
	return true
}

// Run lets d pass.
func (w *World) Run(d time.Duration) { w.RunUntil(d, func() bool { return false }) }

// Chance reports true with probability p.
func (w *World) Chance(p float64) bool { return p > 0 && w.Rand.Float64() < p }

// Between returns a random duration from lo to hi.
func (w *World) Between(lo, hi time.Duration) time.Duration {
	return lo + time.Duration(w.Rand.Int64N(int64(hi-lo)+1))
}

// Pick returns a random item.
func Pick[T any](w *World, items []T) T { return items[w.Rand.IntN(len(items))] }

// NewRand returns a stream of random bytes of its own, seeded from the world's.
func (w *World) NewRand() *rand.ChaCha8 {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], w.Rand.Uint64())
	return rand.NewChaCha8(seed)
}

// Digest sums up every event so far. Two runs of one seed agree on it.
func (w *World) Digest() uint32 { return w.digest }

// An EventKind says what a machine saw or did.
type EventKind uint8

// The kinds of event.
const (
	Sent         EventKind = iota + 1 // a message to Peer
	Received                          // a message from Peer
	Connected                         // a voter's connection
	FrameIn                           // a frame from a voter
	FrameOut                          // a frame to a voter
	Disconnected                      // by either end
	Logged                            // Body is the line
	Happened                          // a start, a stop or a fault; Body says which
)

// An Event is something that one machine saw or did.
type Event struct {
	At      time.Duration
	Kind    EventKind
	Machine federation.ReplicaID
	Body    []byte

	// Of a message.
	Peer    federation.ReplicaID
	Message host.Kind

	// Of a voter's connection. Address stands for the voter's network address.
	Conn    host.Conn
	Address int
}

// Tap shows see every event from now on. It must not change an event's body.
func (w *World) Tap(see func(Event)) { w.taps = append(w.taps, see) }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (w *World) emit(e Event) {
	e.At = w.now
	if e.Kind != Logged {
		w.digest = crc32.Update((w.digest*31+uint32(w.now))*31+uint32(e.Kind), castagnoli, e.Body)
	}
	for _, see := range w.taps {
		see(e)
	}
}

type step struct {
	at    time.Duration
	order uint64 // breaks ties
	fn    func()
}

type queue []*step

func (q queue) Len() int      { return len(q) }
func (q queue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *queue) Push(s any)   { *q = append(*q, s.(*step)) }

func (q queue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].order < q[j].order
}

func (q *queue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// Package scheduler is what the leader of a municipal office does for its voters:
// it admits them to the line, decides when a batch starts, takes each run as far
// as the log, tells its voters how it ended, and proposes the close.
//
// A Scheduler lasts one term and stores nothing. A run that it had not got into
// the log when the term ended is void, and its voters join again. It runs in host
// turns. All its fixed times are in package timing.
//
// A voter is in the line, in a run, or following a run that is on its way through
// the log. The invariants:
//
//   - A credential has at most one join in the line or in a run (present). A run
//     keeps its members present until its entry is applied, so no two holds of one
//     term spend the same entitlement.
//   - A pad key is seated once.
//   - Every run ends with an entry: a hold, a verdict or a void.
//   - A voter who has sent a vector is told how that run ended before it is seated again.
//   - A lane closes only when no run of it is under way.
package scheduler

import (
	"math/big"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/municipal/door"
	"referendum/internal/timing"
	"referendum/shuffle"
)

// The limits of a leader.
const (
	// MaxWaiting voters fill the line. More are refused, with a time to retry.
	MaxWaiting = 32_768
	// The next two count a run once for each of its lanes, as its bytes and its work do.

	// maxRunning bounds the memory of the runs under way, and the vectors that a
	// door may have to pass on at once.
	maxRunning = 640
	// maxBacklog is how many may be past their vectors and not yet issued. No batch
	// starts while so many are, so under overload the line grows and runs stay quick.
	maxBacklog = 256
)

// A Log is what a Scheduler needs of its replica.
type Log interface {
	Propose(entry []byte) error
	Clock() (time.Time, bool)
}

// Config is what a Scheduler works with.
type Config struct {
	// Host must do nothing more for the Scheduler once its term is over.
	Host   host.Host
	Signer *federation.Signer
	Roll   *federation.Roll
	Box    *ballotbox.Box
	Log    Log
	Outbox *door.Outbox
	Term   uint64
	// Follow asks for [Scheduler.Ended] to be called for a run.
	Follow func(shuffle.RunID)
}

// A Scheduler is the leader's part in one term.
type Scheduler struct {
	Config
	manifest *federation.Manifest
	office   *federation.Office

	seats     map[seat]*voter
	present   map[int]*voter // by place on the roll
	sentAway  []*voter       // those whose stay the office ended in the last TicketWait, the oldest first
	pasts     map[int]*past
	seen      big.Int // a bit for each place on the roll that has joined in this term
	line      line
	policy    policy
	runs      []*run // oldest first
	byID      map[shuffle.RunID]*run
	followers map[shuffle.RunID][]*voter
	relays    []relay
	nextRelay int
	hours     hours
	calendar  calendar

	offset   time.Time     // turns the host's steady clock into the office's time
	queuedAt time.Duration // when the voters were last told that they still wait
	lastHeld time.Duration // when the log last held a run

	stale    bool // something has changed since the last Flush
	wakeAt   time.Duration
	stopWake func()
}

// New returns the scheduler of a replica that has begun to lead.
func New(config Config) *Scheduler {
	m := config.Signer.Manifest()
	office := &m.Offices[config.Signer.ID().Office]
	s := &Scheduler{
		Config: config, manifest: m, office: office,
		seats: map[seat]*voter{}, present: map[int]*voter{}, pasts: map[int]*past{},
		byID: map[shuffle.RunID]*run{}, followers: map[shuffle.RunID][]*voter{},
		policy: newPolicy(m.Mixing), relays: make([]relay, len(office.Relays)),
		offset: config.Host.Wall().Add(-config.Host.Now()), stale: true,
	}
	s.calendar = inheritCalendar(s.Box, s.now())
	s.disturb()
	return s
}

// now returns the office's time: that of a majority of its replicas, as last
// heard. One wrong clock neither opens a referendum nor strands its voters.
func (s *Scheduler) now() time.Time {
	now, _ := s.clock()
	return now
}

func (s *Scheduler) clock() (now time.Time, agreed bool) {
	steady := s.Host.Now()
	if now, agreed = s.Log.Clock(); agreed {
		s.offset = now.Add(-steady)
	}
	return s.offset.Add(steady), agreed
}

// Flush ends a turn, by starting whatever the turn has made due.
func (s *Scheduler) Flush() {
	if !s.stale {
		return
	}
	s.stale = false
	now, agreed := s.clock()
	if !agreed {
		s.disturb()
		s.wakeIn(timing.Hold)
		return
	}
	s.keepHours(now)
	s.startBatches(now)
	s.keepCalendar(now)
	s.close(now)
	s.tellQueued()
}

// wakeBy makes sure of a Flush by a time of the office's, unless it is zero. That
// clock may step, so no timer is trusted for long.
func (s *Scheduler) wakeBy(t, now time.Time) {
	if !t.IsZero() {
		s.wakeIn(min(t.Sub(now), timing.QueuedEvery))
	}
}

// wakeIn makes sure of a Flush within d.
func (s *Scheduler) wakeIn(d time.Duration) {
	d = max(d, time.Millisecond)
	at := s.Host.Now() + d
	if s.stopWake != nil {
		if s.wakeAt <= at {
			return
		}
		s.stopWake()
	}
	s.wakeAt, s.stopWake = at, s.Host.After(d, func() {
		s.stale, s.stopWake = true, nil
		if s.Host.Now()-at >= timing.Regather {
			s.disturb() // this process stood still for so long that its voters have turned away
		}
	})
}

// Status describes the line, and counts the runs under way.
func (s *Scheduler) Status() (api.QueueStatus, int) {
	status := api.QueueStatus{Length: s.line.len(), Gathering: s.calendar.named()}
	if since, ok := s.line.oldest(); ok {
		status.OldestWaitMS = s.now().Sub(since).Milliseconds()
	}
	return status, len(s.runs) + len(s.Box.Holds())
}

// Package coordinator is what only the leader of a municipal office does: it
// admits voters to the queue, takes each batch through the shuffle, and
// proposes the outcomes and the close to the log.
//
// A Coordinator lasts one term and stores nothing. Whatever it had not yet got
// into the log when the term ended is void, and its voters join again. It runs
// in host turns.
package coordinator

import (
	"math/big"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/municipal/door"
	"referendum/internal/node/municipal/queue"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

// The limits of a leader. Beyond them voters are refused, with a time to retry.
const (
	MaxRuns    = 64
	MaxWaiting = 16_384
)

const (
	// recheck is the longest that the coordinator trusts a timer to match the
	// office's clock, which may step.
	recheck = time.Second
	// retrySoon is the pause after the log or the clock was not to be had.
	retrySoon = 50 * time.Millisecond
)

// A Log is what a Coordinator needs of its replica.
type Log interface {
	Propose(entry []byte) error
	Clock() (time.Time, bool)
}

// News is how a run's members hear of it once they are past their vectors.
type News interface {
	// Begin says that relays may now ask about a run.
	Begin(roster *shuffle.Roster)
	// Summed gives its members. The status, unless nil, says who is missing.
	Summed(run shuffle.RunID, members shuffle.Places, status []byte)
	// Abandon ends a run that will have no outcome, as no vector was asked for.
	Abandon(run shuffle.RunID)
	// Send sends a relay what is for it alone.
	Send(relay federation.ReplicaID, d protocol.Dispatch)
}

// Config is what a Coordinator works with.
type Config struct {
	Host   host.Host
	Signer *federation.Signer
	Roll   *federation.Roll
	Box    *ballotbox.Box
	Log    Log
	Outbox *door.Outbox
	News   News
	Relays Relays
	Term   uint64
}

// A Coordinator is the leader's part in one term.
type Coordinator struct {
	Config

	manifest  *federation.Manifest
	referenda []int
	began     time.Duration
	stopped   bool

	queue   *queue.Queue[*voter]
	seats   map[seat]*voter
	present map[int]*voter           // waiting or reserved, by place on the roll
	pasts   map[int]*past            // of voters who have been in a run without tokens
	keys    map[sig.ExchangeKey]bool // of those present
	seen    big.Int                  // a bit for each place on the roll that has joined in this term
	joins   recentNonces
	quiet   []*voter // seated voters, by when their next keep-alive is due
	runs    map[shuffle.RunID]*run
	bundles map[shuffle.RunID]awaited
	closing queue.Lanes // referenda whose close has been proposed

	bundlesTake time.Duration // lately, from a run's issue into the log

	lastCall   lastCall
	roundTrips roundTrips
	next       nextRelay

	// offset turns the host's steady clock into the office's time.
	offset time.Time
	// dropouts counts the times that a voter left a run and was not back at once.
	dropouts int
	// away holds the cleared of void runs who are on their way back.
	away []*absence

	stale    bool // the queue has changed since it was last looked at
	wakeAt   time.Duration
	stopWake func()
}

// New returns the coordinator of a replica that has begun to lead.
func New(config Config) *Coordinator {
	m, office := config.Signer.Manifest(), config.Signer.ID().Office
	c := &Coordinator{
		Config: config, manifest: m, referenda: m.Offices[office].Referenda, began: config.Host.Now(),
		queue: queue.New[*voter](m, office),
		seats: map[seat]*voter{}, present: map[int]*voter{}, pasts: map[int]*past{}, runs: map[shuffle.RunID]*run{},
		keys: map[sig.ExchangeKey]bool{}, bundles: map[shuffle.RunID]awaited{},
		offset: config.Host.Wall().Add(-config.Host.Now()),
		stale:  true,
	}
	c.queue.Gather(c.now().Add(regather))
	return c
}

// Stop ends the term. Timers and work that are under way then do nothing.
func (c *Coordinator) Stop() { c.stopped = true }

func (c *Coordinator) after(d time.Duration, fn func()) (stop func()) {
	return c.Host.After(d, c.whileLeading(fn))
}

func (c *Coordinator) whileLeading(fn func()) func() {
	return func() {
		if !c.stopped {
			fn()
		}
	}
}

// now returns the office's time: that of a majority of its replicas, as last
// heard. One wrong clock neither opens a referendum nor strands its voters.
func (c *Coordinator) now() time.Time {
	now, _ := c.clock()
	return now
}

func (c *Coordinator) clock() (now time.Time, agreed bool) {
	steady := c.Host.Now()
	if now, agreed = c.Log.Clock(); agreed {
		c.offset = now.Add(-steady)
	}
	return c.offset.Add(steady), agreed
}

// Flush ends a turn, by starting whatever the turn has made due.
func (c *Coordinator) Flush() {
	if !c.stale {
		return
	}
	c.stale = false
	now, agreed := c.clock()
	if !agreed {
		c.wakeIn(retrySoon)
		return
	}
	c.close(now)
	c.advance(now)
	c.callDoors(now)
	for len(c.runs) < MaxRuns {
		batch, again := c.queue.Next(now, c.absent())
		if batch.Tickets == nil {
			c.wakeBy(again, now)
			break
		}
		c.start(batch)
	}
	c.announce(now)
	c.keepAlive()
}

// absent counts the voters on the roll who have no token and no join.
func (c *Coordinator) absent() int { return c.Box.Unserved() - len(c.present) }

func (c *Coordinator) wakeBy(t, now time.Time) {
	if !t.IsZero() {
		c.wakeIn(min(t.Sub(now), recheck))
	}
}

// wakeIn makes sure that the queue is looked at within d.
func (c *Coordinator) wakeIn(d time.Duration) {
	d = max(d, time.Millisecond)
	at := c.Host.Now() + d
	if c.stopWake != nil {
		if c.wakeAt <= at {
			return
		}
		c.stopWake()
	}
	c.wakeAt, c.stopWake = at, c.after(d, func() { c.stale, c.stopWake = true, nil })
}

// Applied takes an outcome that the log has applied.
func (c *Coordinator) Applied(outcome *record.Outcome) {
	if r := c.runs[outcome.Run]; r != nil {
		r.applied(outcome.Kind)
	}
}

// Status describes the queue, and counts the runs under way.
func (c *Coordinator) Status() (api.QueueStatus, int) {
	status := api.QueueStatus{Length: c.queue.Len()}
	if since, ok := c.queue.Oldest(); ok {
		status.OldestWaitMS = c.now().Sub(since).Milliseconds()
	}
	return status, len(c.runs)
}

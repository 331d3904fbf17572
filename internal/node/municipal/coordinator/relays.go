package coordinator

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/municipal/queue"
	"referendum/protocol"
	"referendum/shuffle"
)

// The leader picks the next run's relay before the run starts, and has the voters
// dial it. No step then waits for a dial, and no run sets out for a relay that is
// known to be down.
const (
	// lead covers an ordinary voter's dial, and finding out that a relay is silent.
	// It is no longer, because handshakes that come together cost the relay less.
	lead = time.Second
	// All offices start their final batches together, so each dials for its own at
	// another of finalLeads times before last call.
	finalLeads    = 16
	finalLeadStep = 300 * time.Millisecond
	// trustEarly leaves a margin within protocol.EarlyLife for the invitation's way.
	trustEarly = protocol.EarlyLife - maxRoundTrip
	// earlyDials bounds the connections that one join can waste.
	earlyDials = 2
	// runsPerRelay under way at once bring it some 600 connections a second.
	runsPerRelay = 6
)

// Relays says which of the office's relays answer.
type Relays interface {
	// Probe says how a relay seems. It also asks the relay, for the next call.
	Probe(relay int) Health
}

// Health is what probes have shown of a relay.
type Health struct {
	Well      bool
	Since     time.Duration // when it was last heard after a failure
	RoundTrip time.Duration
}

// nextRelay is the relay of the next run.
type nextRelay struct {
	index int
	told  []*voter // who are waiting, and have dialled it
}

func (c *Coordinator) relays() []federation.ReplicaID {
	return c.manifest.Offices[c.Signer.ID().Office].Relays
}

// announce names the relay to the voters who are about to start.
func (c *Coordinator) announce(now time.Time) {
	finalLead := lead + time.Duration(c.Signer.ID().Office%finalLeads)*finalLeadStep
	soon := c.queue.Soon(now, lead, finalLead, c.absent())
	if len(soon)+len(c.next.told) == 0 {
		return
	}
	c.checkRelay()
	c.renewSlowDials(now)
	for _, ticket := range soon {
		if v := ticket.Voter; v.dialled == 0 && v.early > 0 {
			c.countOn(v)
			c.tell(v, protocol.Relay{Index: c.next.index}.Frame())
		}
	}
	c.wakeIn(keepAliveTick) // to probe again
}

// renewSlowDials stops counting on a slow voter's connection that would be too old
// for the final batch, while there is still time to make another.
func (c *Coordinator) renewSlowDials(now time.Time) {
	if left := c.queue.NextLastCall(now).Sub(now); 0 < left && left <= queue.SlowLead {
		stale := c.Host.Now() + left + queue.MaxGrace - trustEarly
		c.forgetDials(func(v *voter) bool { return v.dialled < stale && v.ticket.Slow() })
	}
}

// countOn notes that a waiting voter was given cause to dial the next relay.
func (c *Coordinator) countOn(v *voter) {
	v.dialled, v.early, c.next.told = c.Host.Now(), v.early-1, append(c.next.told, v)
}

// checkRelay moves on from a relay that is not well, if another is. It counts on
// no connection that may have been lost, or that its voter will find too old.
func (c *Coordinator) checkRelay() {
	health := c.Relays.Probe(c.next.index)
	if !health.Well {
		c.moveOn()
	}
	stale := max(health.Since, c.Host.Now()-trustEarly)
	c.forgetDials(func(v *voter) bool { return v.dialled < stale })
}

// moveOn takes the next relay that is well, and reports whether there was one.
func (c *Coordinator) moveOn() bool {
	relays := len(c.relays())
	for step := 1; step < relays; step++ {
		index := (c.next.index + step) % relays
		if c.Relays.Probe(index).Well {
			c.useRelay(index)
			return true
		}
	}
	return false
}

func (c *Coordinator) useRelay(index int) {
	if index != c.next.index {
		c.forgetDials(everyone)
		c.next.index = index
	}
}

// forgetDials stops counting on the early connections of some waiting voters.
func (c *Coordinator) forgetDials(lost func(*voter) bool) {
	c.next.told = slices.DeleteFunc(c.next.told, func(v *voter) bool {
		if v.run == nil && lost(v) {
			v.dialled = 0
		}
		return v.run != nil || v.dialled == 0 || c.present[v.index] != v
	})
}

func everyone(*voter) bool { return true }

// steer returns the roster whose run has the next relay.
func (c *Coordinator) steer(roster *shuffle.Roster) *shuffle.Roster {
	c.checkRelay()
	roster = roster.Through(c.Signer, c.relays()[c.next.index])
	c.useRelay(c.manifest.FirstRelay(roster.Office(), roster.Run)) // the same, unless no pace would do
	return roster
}

// takeTurns spreads runs over the relays, as far as that wastes no connection or one
// has too many. If none seems well, the leader is probably the one that lags, so it uses them all.
func (c *Coordinator) takeTurns() {
	c.forgetDials(func(*voter) bool { return false })
	if len(c.next.told)+len(c.away) > 0 && c.runsAt(c.next.index) < runsPerRelay || c.moveOn() {
		return
	}
	if !c.Relays.Probe(c.next.index).Well {
		c.useRelay((c.next.index + 1) % len(c.relays()))
	}
}

func (c *Coordinator) runsAt(relay int) (runs int) {
	for _, r := range c.runs {
		if r.relay == relay {
			runs++
		}
	}
	return runs
}

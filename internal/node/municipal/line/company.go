package line

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/timing"
)

// This file decides who shuffles and who lodges. A voter waits only for a batch that is likely to
// come in time, and otherwise lodges. So no run need leave anybody behind, or wait for anybody.
// A line that is long because the office is overloaded has company enough, and goes on waiting.

// prospects are what a leader knows of its voters' chances of a run. All times are on the host's clock, since
// the office's may be far out for a moment, and a time taken then would hold the line for as long.
type prospects struct {
	arrivals   forecast      // of newcomers, whenever they began
	regathered time.Duration // when those who are on their way back from a fault have joined
	keyless    time.Duration // since when a batch has waited for a relay's key with no run under way, or zero
	slow       float64       // the share of slow voters among the latest
}

// serveLine starts the runs that are due, and asks those to lodge who will have none.
func (l *Line) serveLine(now time.Time) {
	if l.Box.Keys() == nil {
		l.wakeIn(timing.Tick)
		return
	}
	open := l.taking()
	for _, v := range l.queue.aside.Items() {
		l.ask(v, open)
	}
	l.fillPools(open)
	shuffling := open &^ l.Box.BelowFloor()
	l.askBeforeHardStop(shuffling, open, now)
	if !l.relayAnswers() {
		l.askFirst(shuffling, l.roomToLodge(), open)
	}
	for l.hasRoom() && !l.seatsAreTaken() && !l.Runs.Full() && l.Runs.Ready() {
		voters, lanes := l.nextRun(shuffling, now)
		if voters == nil {
			break
		}
		l.start(voters, lanes, now)
	}
	l.askLonely(open, now)
}

// hasRoom reports whether another run may start. In overtime a leader keeps to a busy one's limit, since
// the total waits for every run that the log has by the hard stop.
func (l *Line) hasRoom() bool {
	var running, backlog int
	for _, b := range l.batches {
		running += b.lanes.Len()
		if b.collected {
			backlog += b.lanes.Len()
		}
	}
	return running < maxBusy || running < maxRunning && backlog < busyBacklog && l.hours.overdue == 0
}

// isBehind reports whether so many runs wait for their entries that the next would only wait behind them.
// Such an office lets few voters in, so its line may be short while thousands wait outside. Short batches and
// lodgements cost more for each ballot, and would put it further behind. So they do while a run is under way and others wait for their turn.
func (l *Line) isBehind() bool {
	unapplied := 0
	for _, b := range l.batches {
		if b.ended {
			unapplied += b.lanes.Len()
		}
	}
	return unapplied >= busyBacklog || l.turns.Holds() && len(l.batches) > 0
}

// taking returns the lanes that take ballots now.
func (l *Line) taking() federation.Lanes {
	return l.hours.opened &^ (l.hours.stopped | l.hours.closing | l.Box.Closed())
}

// askFirst has the first n who wait for any of some lanes lodge in all of theirs that are open.
func (l *Line) askFirst(lanes federation.Lanes, n int, open federation.Lanes) {
	if n <= 0 || l.queue.wanting.atLeast(1, lanes) == 0 {
		return
	}
	for _, v := range l.queue.first(lanes, n) {
		l.ask(v, open)
	}
}

// lodgingBatches is how many batches of voters may be lodging at once for want of a relay.
const lodgingBatches = 4

// roomToLodge returns how many more may. Relays that are only overloaded look like dead ones. So a long
// line lodges no faster than the office takes it, and the rest shuffle once a relay is back.
func (l *Line) roomToLodge() int { return lodgingBatches*l.manifest.Mixing.Batch - l.lodging() }

// fillPools asks just as many as each pool lacks of its floor. The rest of a crowd can then shuffle.
func (l *Line) fillPools(open federation.Lanes) {
	for lane := range l.queue.wanting.atLeast(1, open&l.Box.BelowFloor()).All() {
		l.askFirst(federation.Lane(lane), l.manifest.Mixing.Floor-l.Box.Pool(lane).Held-l.coming(lane), open)
	}
}

// relayAnswers asks the relays for keys once a batch may need one. It reports false if none has come for long.
func (l *Line) relayAnswers() bool {
	c, now := &l.prospects, l.Host.Now()
	needed := l.queue.len() >= l.manifest.Mixing.Floor || c.keyless != 0 && l.queue.len() > 0
	if needed {
		l.Runs.StockUp()
	}
	if l.Runs.Ready() || len(l.batches) > 0 {
		c.keyless = 0
	} else if needed && c.keyless == 0 {
		c.keyless = now
	}
	if needed && !l.Runs.Ready() {
		l.wakeIn(timing.Tick)
	}
	return c.keyless == 0 || now-c.keyless < timing.NoRelay+l.relayDetour()
}

// nextRun returns the voters and lanes of a batch that is due, if any. The most wanted
// lane leads, and each other goes along that a floor of the batch want.
func (l *Line) nextRun(shuffling federation.Lanes, now time.Time) ([]*voter, federation.Lanes) {
	floor, wanting := l.manifest.Mixing.Floor, &l.queue.wanting
	for _, lead := range slices.SortedStableFunc(wanting.atLeast(floor, shuffling).All(), func(a, b int) int { return wanting[b] - wanting[a] }) {
		size := l.batchSize(lead, shuffling, now)
		if size == 0 {
			continue
		}
		voters := l.queue.first(federation.Lane(lead), size)
		var members census
		for _, v := range voters {
			members.add(v.lanes, 1)
		}
		return voters, members.atLeast(floor, shuffling)
	}
	return nil, 0
}

// batchSize returns how many of those who wait for a lane start a run now.
func (l *Line) batchSize(lane int, shuffling federation.Lanes, now time.Time) int {
	p, needed := l.queue.party(lane), l.policy.needed()
	full := max(l.manifest.Mixing.Batch, needed)
	switch regathered := l.hasRegathered(); {
	case p.reruns >= needed && regathered:
		return l.policy.evenShare(p.reruns, full, needed) // by themselves, since a newcomer may jam them again
	case p.waiting >= full:
		return full
	case !regathered:
	case p.reruns >= l.manifest.Mixing.Floor:
		return p.waiting // they have just shown that they answer
	case l.isBehind():
	case p.waiting >= needed && (p.reruns > 0 || l.reached(l.patienceEnds(l.queue.first(federation.Lane(lane), 1)[0], shuffling), now)):
		return p.waiting
	}
	return 0
}

// patienceEnds returns when a voter has waited long enough for a full batch in some of its lanes.
func (l *Line) patienceEnds(v *voter, lanes federation.Lanes) time.Time {
	return l.policy.due(earliest(v.since, l.timeOf(v.joined)), l.firstLastCall(v.lanes&lanes))
}

// expect keeps short batches waiting for voters who will be back within d.
func (l *Line) expect(d time.Duration) {
	l.prospects.regathered = max(l.prospects.regathered, l.Host.Now()+d)
}

// hasRegathered reports whether those whom a fault has scattered are back, and makes sure of a Flush when they are.
func (l *Line) hasRegathered() bool {
	wait := l.prospects.regathered - l.Host.Now()
	if wait > 0 {
		l.wakeIn(wait)
	}
	return wait <= 0
}

// steadyTime returns the host's clock, as a forecast takes it.
func (l *Line) steadyTime() time.Time { return time.Time{}.Add(l.Host.Now()) }

// askLonely has voters lodge from the front of the queue, until it comes to one whose batch is
// likely. Those behind that one have more time.
func (l *Line) askLonely(open federation.Lanes, now time.Time) {
	if !l.hasRegathered() || l.isBehind() {
		return
	}
	for l.queue.wanting.atLeast(1, open) != 0 {
		v := l.queue.first(open, 1)[0]
		v.hopeful = l.hasCompany(v, v.lanes&open, now)
		if v.hopeful {
			l.wakeIn(timing.Tick) // the forecast falls while nobody comes
			return
		}
		l.ask(v, open)
	}
}

// hasCompany reports whether a batch of one of a voter's lanes is there, or is likely before the voter's
// time is up. To wait in vain is worst, so it takes more to begin a wait than to go on with one.
func (l *Line) hasCompany(v *voter, lanes federation.Lanes, now time.Time) bool {
	wanting := &l.queue.wanting
	lane := slices.MaxFunc(slices.Collect(lanes.All()), func(a, b int) int { return wanting[a] - wanting[b] })
	lacking := l.policy.needed() - wanting[lane]
	if lacking <= 0 {
		return true
	}
	until := latest(l.patienceEnds(v, lanes), l.timeOf(v.queued+min(timing.Company, l.manifest.Mixing.Patience)))
	if l.reached(until, now) || lacking > l.absent(lane) {
		return false
	}
	share := float64(wanting[lane]) / float64(l.queue.len())
	least, most := l.prospects.arrivals.expect(l.steadyTime(), until.Sub(now), share)
	return lacking <= least || v.hopeful && lacking <= most
}

// absent returns about how many on the roll have neither a token in a lane nor a join. It is never too many.
func (l *Line) absent(lane int) int {
	return max(l.Box.Electorate(lane)-int(l.Box.Tokens(lane))-len(l.present), 0)
}

// slowShare is the share of slow voters from which they are each other's company, or the fault is the office's.
const slowShare = 0.25

// holdsUp takes each new join, and reports whether its voter would hold up a batch of quicker ones.
func (c *prospects) holdsUp(v *voter) bool {
	const weight = 1.0 / remembered
	c.slow *= 1 - weight
	if v.pace.Allowed() < timing.Slow {
		return false
	}
	c.slow += weight
	return c.slow < slowShare
}

// mostFailures is how many runs a voter may leave, and how many may be void, before it lodges.
const mostFailures = 2

// runsFail reports whether runs have shown themselves to be of no use to a voter.
func (l *Line) runsFail(v *voter) bool {
	p := l.pasts[v.index]
	return p != nil && (p.tooSlow || p.strikes >= mostFailures || p.voids >= mostFailures)
}

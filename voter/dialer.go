package voter

import (
	"cmp"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/timing"
)

const never = time.Duration(math.MaxInt64)

// early ends a dial just before the kernel would send it once more, which it does on the second.
const early = 50 * time.Millisecond

// pausesPerLongDial is how far apart the long dials of a long search are, in pauses between rounds.
const pausesPerLongDial = 6

// A dialer keeps one working connection to one of an office's replicas. It searches in the
// rounds that package timing describes, and so is back within [timing.WayBack]. While a dial
// goes unanswered it starts the next one beside it. So a dead replica costs little time, and
// a slow voter, whose first dial still ends first, is not moved on by mistake.
type dialer struct {
	replicas []federation.ReplicaID
	office   timing.Office
	out      *outbox
	random   func() uint64

	next   int // the replica to dial
	dialAt time.Duration
	calls  []*call // dials under way, or only the chosen call
	chosen *call

	held      bool          // the waiting room has not called the voter
	joined    bool          // a door has taken the voter's join in this visit
	searching bool          // since the voter last heard from a leader
	since     time.Duration // when that began
	silent    uint32        // a bit for each door at which a dial of it has run out
	round     round

	slackEnds time.Duration // see thrift.go
	shutOut   bool          // the office has shown in this search that it is overloaded, or down

	quickest  time.Duration // of the visit's dials that succeeded, or 0
	longAt    time.Duration // when a dial last had the longest time
	longTried uint32        // a bit for each door that has had such a dial, until all have
}

// A round is one try at each replica.
type round struct {
	began   time.Duration
	search  time.Duration // how long the search had lasted then
	tried   int
	passed  []int         // the replicas that were still being dialled when their turn came
	ranOut  int           // dials on which nothing came
	plain   int           // failures that show no sign of overload
	least   time.Duration // of the pause after it, as the office has asked
	thrifty bool          // it has only one dial
	luck    uint64        // shortens that pause, so that those who failed together return apart
}

// A call is one connection, from its dial on.
type call struct {
	link     Link
	replica  int
	dialled  time.Duration
	deadline time.Duration    // to be given up at this time, unless it speaks
	opened   bool             // its dial has succeeded
	excused  bool             // it has had more time for a standstill, and not spoken since
	briefed  bool             // it began with an enquiry, which has been answered
	notice   federation.Lanes // those of the notice with which it began, if any
}

// spread gives a voter of a large office its own order. Replica 0 usually leads, and
// so is first half as often as each other. If all kept one order, the voters of a
// dead or busy replica would all turn to the same one.
func (d *dialer) spread(seed uint64) {
	random, followers := rand.New(rand.NewPCG(seed, 0)), d.replicas[1:]
	random.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
	d.next = (random.IntN(2*len(d.replicas)-1) + 1) / 2
}

func (d *dialer) close() {
	for _, c := range d.calls {
		d.out.close(c.link)
	}
	d.calls, d.chosen, d.dialAt = nil, nil, never
}

func (d *dialer) find(link Link) *call { return findCall(d.calls, link) }

func findCall(calls []*call, link Link) *call {
	if i := slices.IndexFunc(calls, func(c *call) bool { return c.link == link }); i >= 0 {
		return calls[i]
	}
	return nil
}

// choose ends the race in favour of winner.
func (d *dialer) choose(winner *call) {
	d.calls = slices.DeleteFunc(d.calls, func(other *call) bool { return other == winner })
	d.close()
	d.calls, d.chosen, d.next = []*call{winner}, winner, d.after(winner.replica)
}

// shun dials a replica no more. No connection may be open.
func (d *dialer) shun(replica int) {
	d.replicas = slices.Concat(d.replicas[replica+1:], d.replicas[:replica])
	d.next = 0
}

func (d *dialer) send(frame []byte) {
	d.out.add(Effect{Action: Send, Link: d.chosen.link, Data: frame})
}

func (d *dialer) after(replica int) int { return (replica + 1) % len(d.replicas) }

// found ends the search.
func (d *dialer) found() {
	d.searching, d.shutOut, d.silent, d.longTried, d.round = false, false, 0, 0, round{}
}

// searched returns how long the search has lasted.
func (d *dialer) searched(now time.Duration) time.Duration {
	if !d.searching {
		return 0
	}
	return now - d.since
}

// drop gives a call up. The next dial is due at once, unless the round is over.
func (d *dialer) drop(failed *call, now time.Duration) {
	d.out.close(failed.link)
	d.calls = slices.DeleteFunc(d.calls, func(other *call) bool { return other == failed })
	switch {
	case d.chosen == failed:
		d.chosen = nil
	case now >= failed.deadline && failed.deadline-failed.dialled >= timing.DialWait-early:
		d.silent |= 1 << failed.replica
		if failed.dialled >= d.round.began {
			d.round.ranOut++
		}
	}
	d.dialAt = now
	// An old dial was no try of this round's, and a long pause must not follow without one.
	if r := &d.round; r.search >= timing.DialWait && r.tried >= len(d.replicas) && slices.Contains(r.passed, failed.replica) {
		r.passed = slices.DeleteFunc(r.passed, func(replica int) bool { return replica == failed.replica })
		r.tried, d.next = len(d.replicas)-1, failed.replica
	}
}

// exhausted reports whether the round has failed.
func (d *dialer) exhausted() bool { return d.roundIsOver() && len(d.calls) == 0 }

// roundIsOver reports whether each replica has had its turn, or enough have. An open dial costs
// an overloaded office a packet each second, and of more doors than can be dead one would have
// answered. Only an ordinary office's first round tries them all regardless.
func (d *dialer) roundIsOver() bool {
	if d.round.thrifty && d.round.ranOut+len(d.calls) > 0 {
		return true
	}
	return d.round.tried >= len(d.replicas) || d.sparing() && d.round.ranOut+len(d.calls) > d.office.MayBeDead()
}

func (d *dialer) sparing() bool { return d.office.Large || d.round.search > 0 }

// due returns the time of the next dial.
func (d *dialer) due() time.Duration {
	r := &d.round
	switch {
	case d.held:
		return never
	case !d.roundIsOver():
		return d.dialAt
	case d.sparing() && len(d.calls) > d.office.MayBeDead(), r.thrifty && len(d.calls) > 0:
		return never
	}
	pause := d.office.Pause(r.search)
	if r.plain > len(d.replicas)/2 {
		pause = min(pause, timing.MostPause)
	}
	if d.joined {
		pause = min(pause, timing.NearPause)
	}
	if d.isDropped() || r.thrifty && r.ranOut > 0 {
		pause = max(pause, timing.Quiet)
	}
	pause = max(pause, r.least*3/2)
	return max(d.dialAt, r.began+pause-time.Duration(r.luck%uint64(pause/3+1)))
}

// isDropped reports whether a large office has left more dials unanswered than dead doors would explain.
func (d *dialer) isDropped() bool {
	return d.office.Large && d.round.plain == 0 && d.silent != 0 && d.unanswered() > d.office.MayBeDead()
}

// unanswered counts the doors that have let a dial run out, or have one open.
func (d *dialer) unanswered() int {
	doors := d.silent
	for _, c := range d.calls {
		doors |= 1 << c.replica
	}
	return bits.OnesCount32(doors)
}

// dial starts the next dial, if one is due. A replica that is being dialled already is passed over.
func (d *dialer) dial(now time.Duration, first func() []byte) {
	for now >= d.due() {
		if !d.searching || d.roundIsOver() {
			d.beginRound(now)
		}
		replica := d.next
		d.next = d.after(replica)
		d.round.tried++
		if slices.ContainsFunc(d.calls, func(other *call) bool { return other.replica == replica }) {
			d.round.passed = append(d.round.passed, replica)
			continue
		}
		d.calls = append(d.calls, &call{link: d.out.dial(d.replicas[replica], first()), replica: replica, dialled: now, deadline: now + d.patience(now, replica) - early})
		d.dialAt = now + timing.Gap(d.round.search)
	}
}

func (d *dialer) beginRound(now time.Duration) {
	if !d.searching {
		d.searching, d.since = true, now
	} else if len(d.calls) == 0 && d.round.plain == 0 && d.round.tried >= len(d.replicas) {
		d.next = d.after(d.next) // so that each in turn gets the long dial; after a short round this one has yet to be tried
	}
	d.shutOut = d.shutOut || d.isDropped()
	d.round = round{began: now, search: now - d.since, luck: d.random(), thrifty: d.shutOut && len(d.calls) == 0 && d.hasSlack(now)}
}

// patience returns how long a new dial may take. Each has time for a slow line, and some for one that
// is slower still. The longest time comes round to every door in turn, so a search of any length
// connects on each line on which a first dial would.
func (d *dialer) patience(now time.Duration, replica int) time.Duration {
	due := d.longDialIsDue(now)
	if due && bits.OnesCount32(d.longTried) >= len(d.replicas) {
		d.longTried = 0
	}
	switch {
	case len(d.calls) == 0 && !d.sparing(), due && d.longTried&(1<<replica) == 0:
		d.longAt, d.longTried = now, d.longTried|1<<replica
		return timing.DialLimit
	case d.round.thrifty:
		return max(timing.DialWait, min(2*d.quickest, d.leastDial()))
	case d.round.search > 0 && d.round.search < timing.DialLimit && d.round.tried == 1:
		return max(timing.Slowest, d.leastDial())
	}
	return d.leastDial()
}

// leastDial gives a line that has shown itself slower than any promised one the same time to spare.
func (d *dialer) leastDial() time.Duration {
	return min(timing.LeastDial+max(d.quickest-3*timing.SlowLine, 0), timing.DialLimit)
}

// longDialIsDue spaces the long dials, since each sends an overloaded office three times the packets.
func (d *dialer) longDialIsDue(now time.Duration) bool {
	if d.round.thrifty && d.round.search < timing.LongWait {
		return false
	}
	return d.round.search >= timing.DialLimit && (d.longTried == 0 || now-d.longAt >= pausesPerLongDial*d.office.Pause(d.round.search))
}

// connected notes that a dial has succeeded. If that took long, the line is slow, or the office or
// this device is overloaded. Another dial would fare no better, and would add to the load. So the
// unfinished dials end, the next is put off, and the door gets twice as long again for its answer.
func (d *dialer) connected(c *call, now time.Duration) {
	c.opened = true
	took := now - c.dialled
	d.quickest = min(cmp.Or(d.quickest, took), took)
	if took <= timing.DialWait {
		return
	}
	c.deadline = max(c.deadline, now+min(2*took, timing.DialLimit))
	d.dialAt = max(d.dialAt, now+timing.DialWait)
	unfinished := func(other *call) bool { return !other.opened }
	for _, other := range d.calls {
		if unfinished(other) {
			d.out.close(other.link)
		}
	}
	d.calls = slices.DeleteFunc(d.calls, unfinished)
}

// renew gives a dial on which a frame has come the time for its next.
func (c *call) renew(now time.Duration) { c.deadline = max(c.deadline, now+timing.LeastDial) }

// catchUp gives each connection time to be read, after this device has stood still.
func (d *dialer) catchUp(now time.Duration) {
	for _, c := range d.calls {
		if !c.excused {
			c.deadline, c.excused = max(c.deadline, now+timing.CatchUp), true
		}
	}
}

// overdue returns a connection that has been silent for too long, or nil.
func (d *dialer) overdue(now time.Duration) *call {
	if i := slices.IndexFunc(d.calls, func(c *call) bool { return c.deadline <= now }); i >= 0 {
		return d.calls[i]
	}
	return nil
}

// deadline is the next time at which the dialer has something to do.
func (d *dialer) deadline() time.Duration {
	at := d.due()
	for _, c := range d.calls {
		at = min(at, c.deadline)
	}
	return at
}

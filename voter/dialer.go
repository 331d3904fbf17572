package voter

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/timing"
)

const never = time.Duration(math.MaxInt64)

// A dialer keeps one working connection to one of an office's replicas. It dials
// them in order, and while a dial goes unanswered it starts the next one beside it.
// So a dead replica costs little time, and a slow voter, whose first dial still
// ends first, is not moved on by mistake.
type dialer struct {
	replicas []federation.ReplicaID
	out      *outbox

	next     int // the replica to dial
	dialAt   time.Duration
	calls    []*call // dials under way, or only the chosen connection
	chosen   *call
	failures int // since the voter last got anywhere
}

// A call is one connection, from its dial on.
type call struct {
	link     Link
	replica  int
	dialled  time.Duration
	deadline time.Duration // to be given up at this time, unless it speaks
	briefed  bool          // it began with an enquiry, which has been answered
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

func (d *dialer) find(link Link) *call {
	if i := slices.IndexFunc(d.calls, func(c *call) bool { return c.link == link }); i >= 0 {
		return d.calls[i]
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

// drop gives a connection up. It returns how long to pause before the next dial,
// which is no time at all until every replica has had its turn.
func (d *dialer) drop(failed *call) time.Duration {
	d.out.close(failed.link)
	d.calls = slices.DeleteFunc(d.calls, func(other *call) bool { return other == failed })
	if d.chosen == failed {
		d.chosen = nil
	}
	if d.failures++; d.failures%len(d.replicas) != 0 {
		return 0
	}
	return doubled(timing.LeastPause, d.failures/len(d.replicas)-1, timing.MostPause)
}

func doubled(least time.Duration, times int, most time.Duration) time.Duration {
	return max(least, min(least<<min(times, 8), most))
}

// dial starts the next dial, if one is due and some replica has no connection yet.
func (d *dialer) dial(now time.Duration, stagger time.Duration, first func() []byte) {
	if now < d.dialAt {
		return
	}
	d.dialAt = never
	for range d.replicas {
		replica := d.next
		d.next = d.after(replica)
		if !slices.ContainsFunc(d.calls, func(other *call) bool { return other.replica == replica }) {
			d.calls = append(d.calls, &call{d.out.dial(d.replicas[replica], first()), replica, now, now + timing.DialLimit, false})
			d.dialAt = now + stagger*time.Duration(len(d.calls))
			return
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
	at := d.dialAt
	for _, c := range d.calls {
		at = min(at, c.deadline)
	}
	return at
}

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
	lines    []*line // dials under way, or only the chosen line
	chosen   *line
	failures int // since the voter last got anywhere
}

// A line is one connection.
type line struct {
	link     Link
	replica  int
	dialled  time.Duration
	deadline time.Duration // to be given up at this time, unless it speaks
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
	for _, line := range d.lines {
		d.out.close(line.link)
	}
	d.lines, d.chosen, d.dialAt = nil, nil, never
}

func (d *dialer) find(link Link) *line {
	if i := slices.IndexFunc(d.lines, func(l *line) bool { return l.link == link }); i >= 0 {
		return d.lines[i]
	}
	return nil
}

// choose ends the race in favour of winner.
func (d *dialer) choose(winner *line) {
	d.lines = slices.DeleteFunc(d.lines, func(other *line) bool { return other == winner })
	d.close()
	d.lines, d.chosen, d.next = []*line{winner}, winner, d.after(winner.replica)
}

// shun dials a replica no more. No line may be open.
func (d *dialer) shun(replica int) {
	d.replicas = slices.Concat(d.replicas[replica+1:], d.replicas[:replica])
	d.next = 0
}

func (d *dialer) send(frame []byte) {
	d.out.add(Effect{Action: Send, Link: d.chosen.link, Data: frame})
}

func (d *dialer) after(replica int) int { return (replica + 1) % len(d.replicas) }

// drop gives a line up. It returns how long to pause before the next dial,
// which is no time at all until every replica has had its turn.
func (d *dialer) drop(failed *line) time.Duration {
	d.out.close(failed.link)
	d.lines = slices.DeleteFunc(d.lines, func(other *line) bool { return other == failed })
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

// dial starts the next dial, if one is due and some replica has no line yet.
func (d *dialer) dial(now time.Duration, stagger time.Duration, first func() []byte) {
	if now < d.dialAt {
		return
	}
	d.dialAt = never
	for range d.replicas {
		replica := d.next
		d.next = d.after(replica)
		if !slices.ContainsFunc(d.lines, func(other *line) bool { return other.replica == replica }) {
			d.lines = append(d.lines, &line{d.out.dial(d.replicas[replica], first()), replica, now, now + timing.DialLimit})
			d.dialAt = now + stagger*time.Duration(len(d.lines))
			return
		}
	}
}

// overdue returns a line that has been silent for too long, or nil.
func (d *dialer) overdue(now time.Duration) *line {
	if i := slices.IndexFunc(d.lines, func(l *line) bool { return l.deadline <= now }); i >= 0 {
		return d.lines[i]
	}
	return nil
}

// deadline is the next time at which the dialer has something to do.
func (d *dialer) deadline() time.Duration {
	at := d.dialAt
	for _, line := range d.lines {
		at = min(at, line.deadline)
	}
	return at
}
